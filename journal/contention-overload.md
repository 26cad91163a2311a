# Conflicts past their capacity

All figures are from `generated` in virtual time, one run per seed unless stated. Two runs of one seed differ by up to 0.2 in `goodput_ratio`,
and sometimes by one step in the saturating rate. So only large effects mean something.

## Problem

Of the seeds 3001-3024, 11 met every property, 7 missed one, and 6 were stopped after minutes. Of the 14 that finished among the next 30, 7 missed one.
The limit on concurrent calls never acts here: the store is healthy, and the calls wait for each other.

| Class | Seeds | Cause |
| --- | --- | --- |
| No recovery | 3010, 3017 | Splits during the overload lowered the capacity for good |
| No recovery | 3003, 3009 | The load after the overload was still 85-100% of one kind's capacity |
| Goodput | 3034, 3037 | Those splits, and a queue of 9 where 3 were intended |
| Goodput | 3024 | A turn in the queue takes 5 round trips, and a race 2.5 |
| Requests | 3040, 3047 | Polls of combined heads and of blockers, and checks from outside the queue |
| Starvation | 3019, 3049 | Long queues, with the locks of processes that had exited |

## The cost of a seed

I did not make seeds cheaper. Compression takes 28% of the CPU time, and the rest is flat. The expensive seeds are mostly stores of a few
milliseconds, on which 37 s of overload and recovery are over 10,000 round trips. Shorter phases would be an easier workload.

## Splits

A head without room for its small updated values split through its transactions, and so did each piece. Every transaction then held its keys
across more heads.

| Commits per second at the peak | 3010 | 3017 | 3034 |
| --- | --- | --- | --- |
| Before | 24 | 10 | 7 |
| No split at all | 49 | | 16 |
| No combining | 17 | | 7 |
| No such split while the head has a queue | 26 | 9 | 7 |
| None if its buffer has a rewritten key | 29 | 19 | 16 |
| Nor if it has intents (with the gate below) | 53 | 22 | 16 |
| **The same, unless most requests insert** | 52 | 23 | 16 |

The rows from the fourth on include the slower polls below. My first guess was the queue as the signal, but the splits come before it. Index heads
see no reads, so they need the rule about intents. Without the exception for inserts, `fleet --api table` from an empty database kept a `publish`
median of 340 ms instead of 175-184.

On a store of 5-21 ms, seed 4010 reached the split at 300 requests per second, which raised `request_ratio` to 2.4. With that rate scaled by the head's PUTs per second it is 1.0.
Virtual time charges nothing for the bytes of a head, so these runs favor few partitions. A congested head splits as before.

## The gate of a queue

Locks appear about 11 round trips after the check, so everyone who looked in that time joined. In 3037 members waited for 112 round trips of their 153.

| `goodput_ratio` | 3024 | 3037 | 3040 | 3047 |
| --- | --- | --- | --- | --- |
| A fixed limit of 3 turns (three runs) | 0.44-0.58 | 0.59-0.81 | 0.63-0.73 | 0.49-0.88 |
| A chance of 37% behind two turns, and a bonus for spanning several queues | 0.75 | 0.84 | 0.84 | 0.77 |
| 50% behind one turn, 18% behind two, no bonus | 0.73 | 0.89 | 1.00 | 0.88 |
| **100% behind one, 20% behind two** | 0.58 | 0.71 | 0.86 | 0.63 |

In the last row three seeds saturated one step later than in some rows above, so they faced twice the overload. I chose it unmeasured against the third, so that one lock
at low load deflects nobody. `large-transaction` gains too: over six seeds its 30-key p99 is 641-804 ms instead of 621-1,145, and its 200-key p99 1,007-1,347 instead of 769-2,444.

Slower polls, for locks, Holds and Aborts and far from one's turn, showed no gain by themselves beyond the noise (3047: `request_ratio` 4.8 to 3.2; 3040: 2.2 to 3.0). I kept them,
because those polls were a quarter to a half of the application's requests in the overload.

## Short-lived processes

| Change | Gain by itself |
| --- | --- |
| A wait ends 6 round trips before the deadline, and the call waits for its Abort | 3049: `goodput_ratio` 0.44 to 1.0, and its rarest kind from 0 to 11% answered. 3019: 3% to 9%. None for 4011 and 4021. The runs of 3049 and 3019 also added the next change |
| The round trip is guessed from three requests, instead of 80 ms until the sixteenth | Not measured alone |
| The search for an outbox slot takes at most two rounds instead of four | 5003, whose handles use up all 1,000 slots: `publish_p99_ratio` 1.62 to 1.08. That run missed `recovery_s` instead, after three splits |

## A change to the harness

The load after the overload was a quarter of the saturating rate, which should be 31-62% of the capacity. A rare kind passes its capacity several
steps before its deficit reaches 10, and no system answers 99.9% at 85-100% of its capacity. That load is now at most 62.5% of the saturated kind's best
step. **This is easier for the seeds that it affects.** An independent review accepted it with a floor of an eighth of the saturating rate, so that a starved kind
cannot lower it further. The report has the load as `recovery_rate_per_s`.

## What remains

Of the new seeds 5001-5106, 71 met every property, 13 missed one, and 22 were stopped. The first 24 ran before the change to the slot search, which one of them prompted.

- Six seeds still fail a few transactions at the load after the overload: 5013, 5032, 5038, 5045, 5051 and 5071. Only 5013 is examined. One of its kinds takes 3 s of its 5 at that load.
- Where all transactions share a key, the queue has about half the throughput of a race (3024).
- A transaction of many keys finds longer queues, and joins less often (4011, 4% answered).
- On stores of 1-3 ms, the answers of 5006 fell by 45% in the step to 1,067 transactions per second. That run was stopped after 10 CPU-minutes, and is not diagnosed.
