# How a combiner finds requests

Both variants use one single-writer outbox per instance and group, so the object count is bounded and nothing is deleted.

| Variant | Method |
| --- | --- |
| **LIST** (default) | LIST the group every 12-33 ms, then GET the outboxes whose ETag changed |
| GET (`OutboxGetInterval`) | GET every known outbox at an interval. A LIST every 100 ms only discovers new ones |

`TestVirtual`, one run each. Bills are in dollars per million commits.

| Workload | Variant | Commits/s | p99 | LISTs | GETs | Bill |
| --- | --- | --- | --- | --- | --- | --- |
| `fleet --scale 0.1` (60 instances) | LIST | 605 | 349 ms | 0.13 | 5.75 | 19.93 |
| | GET every 50 ms | 605 | 340 ms | 0.02 | 7.48 | 20.06 |
| | GET every 20 ms | 605 | 343 ms | 0.02 | 10.45 | 21.23 |
| `hot-counter` (300 instances) | LIST | 1,405 | 451 ms | 0.06 | 5.36 | 7.91 |
| | GET every 50 ms | 1,498 | 452 ms | 0.01 | 7.68 | 8.53 |

I expected GET polling to save a whole round trip. It saves about 9 ms, because an early Commit waits for its Prewrite
anyway. Its cost is instances times groups: at 600 instances each combiner would send 12,000 GETs per second, which is five
cores, and seven groups would add $5.60 to the bill. LIST stays the default. The GET variant remains as a switch for stores
whose LIST is slow.

Not built: one new object per request, which needs DELETE, and outboxes shared between instances, whose lost races (9% at
1.5 requests per second) fall on the slowest path.

## Polling for results

A writer polls the head from 90 ms on, every 20 ms. On a counter at 1,500 commits/s the head is over 100 KB, and 300 real
processes spent 17 ms of CPU per commit on ten polls, which capped the rate at 1,161/s. An interval that grew with the
head's size gave 5.4 GETs per commit instead of 8.3. The interval now also depends on the transaction's age
(`combined-commit-latency.md`).
