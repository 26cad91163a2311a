# Pages that pass emptied partitions

`churn` inserts at one end of a table and deletes at the other. Its head splits about once per second, partitions never merge, and so a
page from the deleted end passes ever more empty ones. A real run on a machine that lacked CPU showed the median growing by a factor of
1.83 in two minutes, against a limit of 1.25.

I blamed the faster splits of `empty-start.md`. That was wrong: the earlier code splits more, and grows as much. Its one passing run had
hidden the fault. One run each of `TestVirtual -workload=churn -scale=0.001 -duration=120s`:

| Code | Splits | `list` p50 / p99, ms | Growth of the p50 | GETs per page |
| --- | --- | --- | --- | --- |
| `55ac414` | 206 | 790 / 1,281 | 1.35 | 292 |
| With the faster splits | 132 | 793 / 1,269 | 1.26 | 279 |
| **A page loads at once as many heads as the last page of that range passed** | 121 | 575 / 894 | 1.10 | 345 |

The read-ahead used to double from one head, which took a round trip per doubling, and was limited to 64.

This flattens the latency up to 1,024 partitions, and not the cost: every empty partition is still a GET per page, and a PUT
if the page needs a timestamp. Only merging partitions would remove that. It needs a head that can give up its range, whereas
the directory and the reclamation of nodes both rely on heads that only shrink, so it is not built.
