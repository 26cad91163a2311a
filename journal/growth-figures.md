# The growth targets, measured together

Figures are single runs in peer mode at `a71eaea4`, **in virtual time** unless a row says otherwise. Computation and transfers take no virtual time, so rates are upper bounds and latencies lower bounds.
Real processes were not run: other work kept the machine's 32 cores at a load of 110 to 200. No run had a violation. Times are in ms.

| Target | Required | Measured | Miss, and its cause |
| --- | --- | --- | --- |
| Five times the load for 3 minutes | 99.9% answered; `publish` p99 320 | **Not run again.** Real machines at `9bf2bd98`: 99.83%; 595 | **Missed.** [Merges overloaded owners](reads-during-layout-changes.md), and one head [stayed slow](slow-owners.md). The fixes have not run at that size. The first minute, without merges, had 332 |
| Its bill per operation, against full load | 1.0 | **Not run again.** That run: $2.38 per million commits | Not compared, because no run at full load has that commit |
| One org's burst of a minute, from its 10th second | 6,000/s; p99 450 | 6,048/s, all answered; 317. `poll` p99 99 | Met only in virtual time. [Real processes](partition-ceiling.md#real-processes) last answered **31 to 39%**, on a machine that this load saturates |
| A time-ordered index | 6,000/s; p99 450 | 6,007/s, all answered; 225 | |
| One global log | The same | 6,000/s, none failed; 354 from an empty database, and 264 from its 8th second | |
| Other orgs' p99 beside one org with 600 publishes/s; with 4.5 MB/s | 1.5 times 186; no failure | 195; 184. None failed | |
| The same beside 4.7 MB/s, in a database of one partition | 1.5 times | 21 of 24 runs, before the changes to splits | **Missed in 3 runs.** [The split, and lost PUTs of the large head before it](tenant-isolation.md#a-second-look-at-the-bulk-writer) |
| 10,000 waiting agents per instance, after five faults | None stale; `notify` p99 500 | None stale. At most 383 in each second, from 3 s after the last fault | **Missed during the faults** (1,028 to 6,205), and so over the 30 s after them (1,868). A third of three instances had lost its peers, its process or the store |
| Ordered feed over 1,500 partitions | Lag p99 2,000 | 1,654 | |
| `hot-counter` | 3,500 commits/s | 5,745; p99 105 | Met only in virtual time. Real processes last had **2,957 to 3,286**, in an earlier version |
| `hot-closure --api table` | 400 commits/s | 507; p99 648 | |
| 300 closures on 30 members: alone; with 63 KiB; beside 100 adds/s; beside 100 merges/s | 400 in each | 1,174; 997; 960; 1,048. None failed | |

No goal beyond the required figures was tried. [Transactions that rewrite dozens of contended keys](bug-contended-kinds.md) still starve in an overload.

## Commands

Each row ran as `go test ./internal/lab/bench -v -run 'TestVirtual$' -args -peers FLAGS`.

| Row | `FLAGS` |
| --- | --- |
| One org | `-api=table -scale=1 -instances=24 -top-orgs=1 -read-factor=0.005 -records=1 -warm-up=5s -phase=10s,load=37.5 -phase=50s,load=37.5` |
| Index | `-workload=time-index -api=table -scale=0.1 -load-factor=10 -read-factor=0.002 -records=1 -warm-up=15s -duration=10s` |
| Other orgs | `-workload=W -api=table -scale=0.1 -read-factor=0.1 -records=1 -warm-up=15s -duration=20s`, for `fleet`, `giant-tenant` and `bulk-tenant` |
| Agents | `-workload=watch -instances=3 -scale=0.03 -load-factor=0.13 -records=300000 -org-partitions=300 -slug-partitions=2 -set MergeDelay=0 -warm-up=6s -connect-at=6s -read-factor=2 -cores=1`, then phases of 5 s with `throttle=34`, `peer-cut=34`, `kill=400`, `freeze=34` and `store-cut=34`, and one of 30 s |
| Feed | Those of [the change feed](change-feed.md#an-ordered-feed-over-1500-partitions) |
| Hot workloads | `-workload=W -scale=0.01 -records=1 -warm-up=8s -duration=10s` |

The global log, the database of one partition and the last row have no workload. They ran as temporary tests on `ledgertest` peers, and the first two checked no stored value.
A closure of the last row also reads a second record, inserts one and has an idempotency key. The final count was right in each run. Adds and merges used a raw key, because a table's counter cannot be rewritten.
