# Combiner groups at full load

## Problem

On 150 clients and 64 storage nodes, store-only mode answered 76% of the publishes, where `ab1da0b` answered 96%. It did not recover from a restart.

I hashed the object names in the logged store errors to their shards. All seven directories of `ab1da0b` were in the shard of `outboxes/1`. Those of the
new code were in or beside that shard, or that of the busiest org's head. Every busy head entered group 1, and left only once that combiner had
*applied* 300 to 525 requests per second. One directory and one instance got up to 1,600 per second, and failed before that.

## The model

`TestVirtual -storage-nodes` has one queue per node, and the stand-in's replicas, spreading, penalties and refusals. The omitted orgs are a constant load.

```sh
go test ./internal/lab/bench -timeout 0 -v -run 'TestVirtual$' -args -scale=1 -api=table -tick=2ms -network-delay=4ms \
  -profile=standard,object-limits -storage-nodes=64 -storage-bandwidth=100e6 -storage-base-load=38e6 \
  -top-orgs=200 -cores=0.32 -set=CacheSize=16000000 -warm-up=12s -phase=4s
```

I fitted the bandwidth to the machines: with 120 MB/s the old code answered 92%. The cores follow from a real combiner's 89% at 1,230 requests per second.
A virtual second takes about 20 s of CPU time, so **each figure is one run** unless stated. The model has no memory. Nothing here has run on real machines yet.

| Failed publishes in second | 6 | 7 | 8 | 9 | 10 | 11 |
| --- | --- | --- | --- | --- | --- | --- |
| Machines, all orgs | 13 | 332 | 622 | 945 | 934 | 947 |
| Model of `c8ae5f1`, 200 orgs | 494 | 567 | 685 | 719 | 695 | 750 |
| Model of the final code | 0 | 0 | 0 | 0 | 0 | 0 |

## Steady load

These 200 orgs have 27% of the publishes and nearly all combined ones. Their p99 is about the p99.7 of the whole.

| Each row adds to the one above | Answered | `publish` p50 / p99 |
| --- | --- | --- |
| `c8ae5f1` | 51% | 4,774 / failed |
| A head enters a group with room, of 80 requests per second instead of 300. Late polls back off | 99.88% | 456 / 2,824 |
| The final code. The model's penalties were corrected in between | 100% | 324 / 762 |

| Option | Verdict |
| --- | --- |
| Enter the tree of groups at a deeper level | Not built. A full leaf starts two groups with one light head each |
| Enter up to the highest group seen | Not built. New heads would keep that group alive for ever |
| **Draw among the lowest groups with room, by the heads that the writer has read** | Chosen. About 22 groups, and no shared state |
| A former combiner forwards requests | Deleted. The sender posts again anyway, and a third of the commits were forwarded while groups formed |
| Poll intervals follow the 97th percentile | Replaced by at most 1.75 medians. One slow shard tripled every interval: a result was seen 180 ms after its PUT was sent, and is now after 75 |
| Senders shed by the combiner's lag | Replaced by the delay of their own postings, which also covers the store |

Smaller groups have a price. They send a LIST every 25 ms instead of 12 to 33, and a combiner above its capacity stops duplicating GETs. At scale 0.1, in two runs each,
the `publish` p99 rose from 328 to 344-351 ms, and the bill from $14.3-14.4 to $14.6-14.7. With a killed combiner, the `hot-counter` p99 fell from 854 to 648 ms.

## Faults

These runs have `-top-orgs=12 -storage-base-load=52e6 -cores=0.31`. Twice the load doubles only those orgs, so **it is milder than on machines**.

| Each row adds to the one above | Recovery from a restart |
| --- | --- |
| The rules above. A combined head's flush needs no tokens, and large slow replies pace their head | None in 15 s, in two runs |
| A new combiner ends the claim of the dead one. Senders bypass a large head at random times | 7 and 8 s |
| It reads 64 outboxes at a time after its first LIST | 5 s |
| Nobody races with a late combiner | 4 s |

In the first row, a claim's timeout had grown with the slow round trips to 7 s or more. The busiest head filled without a flush, and then stayed unchanged. Its senders
wrote it themselves, 1,000 times per second with 400 KB, and its node refused nearly all. That outlasted the load.

| Fault | Result |
| --- | --- |
| 12 s at twice the load, two runs | 98 and 99% answered, and all afterwards. 4 of 449 and 4 of 154 failures were unknown outcomes |
| Loss of the busiest node, without a catch-up | No failure |
| 40% of 60 instances throttled | The others answered all. Their p99 was over 1 s for at most 2 s, and then 419 ms |

## An empty database still misses its 30 s

At scale 0.2 it recovers in 13 s. At full load, with a twentieth of the reads, 53 to 76% of the publishes are answered after 26 to 28 s, and the share is rising.

| Observation | Change |
| --- | --- |
| Retries raced with the combiner and won. Its batches of 560 requests lost, and fell below the watermark | Nobody races with a late combiner |
| 170 new instances, which still counted as short-lived, flushed the full head at once | They leave a combined head to its combiner. With both, the first split moved from about 12 s to 7 |
| Three or four postings per publish go to 100 groups. Slot searches and lease reads are a quarter of the GETs | None |
| All senders refuse and resume together, with a period of 6 s | None. A window of postings per instance is the next thing to try |

## Wrong guesses

- Combiners lacked retry tokens, or hedges fed themselves. True hedges were 2.5% of the requests in the model's overload. The budget is unchanged.
- A waiting Commit posts a Hold. I built a rule against that, and deleted it: only prewrites and waits for blockers send one.
- The layout was at fault. Both releases ran on the same 100,036 partitions.

The final check on the machines waited 60 s while it confirmed slugs. I could not reproduce that. Each batch now has 5 s, and its slugs are otherwise read singly.
