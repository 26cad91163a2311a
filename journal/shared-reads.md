# A record that every transaction reads

Read locks on one global record would put 12,000 requests per second on its head.

## The candidate is not strictly serializable

The starting design proposes to prewrite, validate the read by GET, and keep the record's clock above the commit timestamp.
That orders timestamps correctly, but has a counterexample:

1. T validates the record and pauses before its flip.
2. W rewrites the record and is acknowledged.
3. R reads one of T's keys, finds T pending, and returns the old value.
4. T flips.

T precedes W, W precedes R in real time, and R precedes T.

## Options

| Option | Verdict |
| --- | --- |
| One read lock per instance, which W revokes | W cannot stop a frozen instance's flip on another head without a timeout |
| Readers wait for T, or always abort it | Polls would wait for, or abort, every publish |
| **R checks T's unlocked reads too** | Chosen. R aborts T only if the record has changed, which happens once in 10 s |

T is then serialized at its flip or just before W, whichever is earlier. It must hold all of its intents at that point, so
the writes to the status object are prewritten too. Exclusive intents on the hottest pointers would be held 73% of the time
(2.5 writes/s for 290 ms). Blind writes whose attempts have the same unlocked keys and flip on that same head therefore
stack, and the head's clock orders them.

## Result

`TestVirtual`, `shared-read`, one run each:

| Scale | Commits/s | p50 / p99 | PUTs per commit | Poll p99 |
| --- | --- | --- | --- | --- |
| 0.1 | 599 | 290 / 653 ms | 4.88 | 156 ms |
| 1 | 6,013 | 294 / 698 ms | 4.83 | 148 ms |

The simulation found one fault in it: a read of a committed but unresolved intent could get a commit timestamp below that
version.

A transaction without a lock costs one more round trip and one more PUT, so a head offers this only once most of its
requests are contended read locks. Table schemas do not use it: a fence in each head refuses old versions at no cost.

Read locks are contended if the head has lost a race recently, or holds 16 intents. Lost races alone missed a head that only
its owner writes: its readers kept their locks, which delayed the writer. With peers at scale 0.05 in virtual time, the second
condition cut the slower of two writes from 2,426 ms to 630 ms, and raised `publish` from 227 / 509 ms to 295 / 698 ms (p50 / p99).
