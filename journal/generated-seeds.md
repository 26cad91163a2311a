# The seeds 5001-5150 of `generated`

All figures are from virtual time, one run each unless stated. Two runs of one seed differ by up to 0.3 in `goodput_ratio`, so only large effects mean something.

## Problem

The aim is that no seed collapses or fails to recover, and that 95% meet every property, in both modes. **It is not met.**

| At "Back off outside the turn if a call rewrites several keys" | Finished, of 150 | Met every property | Missed `recovery_s` | `goodput_ratio` below 0.5 | Stopped after 10 minutes |
| --- | --- | --- | --- | --- | --- |
| Store-only | 112 | 96 (86%) | 5 | 2 | 5 |
| Peers | 102 | 85 (83%) | 2 | 2 | 3 |

The sweep was stopped with 121 finished runs in store-only mode, of which 104 passed, and 112 with peers, of which 91 passed. 8 and 7 more had timed out.

No run had a violation. The cheapest seeds ran first, and the expensive ones miss more often, so the share of all 300 is probably lower.
No full sweep preceded the changes below. On stores of 40 ms or more, 86 of 103 finished runs then met every property.

## The cost of a seed

The finished runs took about 60 s of CPU on average. Those that were stopped run thousands of transactions per second on a store of a few milliseconds.
The time is in the library, not in the harness.

| Cost | Share in an affected seed | Change |
| --- | --- | --- |
| Compression | 25-55% | None in the library. **The runs of this entry used a build without compression**, whose instances shared decoded objects. Its size thresholds were doubled, except in the earliest runs |
| `FindBlockers` | 30% | It uses a sorted set for small intents too, skips the locks that are queued behind the request, and can stop at the first blocker |
| One call to the owner per previewed key | 17% | One call per head. In store-only mode, grouping raised the median of `large-transaction` by 20 ms, and was removed |

## Faults found

Traces of single calls showed each of these.

| Seed | Fault | Change | Effect |
| --- | --- | --- | --- |
| 5002, peers | A lost PUT was not hedged for 1 s per outstanding MB. A flush stalled for up to 4.5 s, and its full head refused all writes | The allowance follows the measured upload rate | `goodput_ratio` from 0 to 0.96, with the next four |
| 5011, peers | A plan sees no intents at an owner, so a retry saw no queue and kept its priority. It invalidated the running member, which then did the same | The keys are previewed, and a retry goes last | |
| 5015 | A lock that arrived late was older than the running member | A member checks for predecessors again in the head that it is about to read | |
| 5084 | A shared range lock counted as a turn of its own | Only conflicting locks count | |
| 5046 | A lock holder waited for a flush, whose space blind inserts then took | It gets 1 MiB more | 0.58-0.75 to 0.87-1.0 in store-only mode, with the previous row |
| 5011, peers | A lock holder read through replicas that had to fetch the newest nodes | It reads at the owner | `recovery_s` from 23 to 9 |
| 5004 | The intents of a lost race got no Abort, and were kept while the attempt waited for a turn whose holder they blocked. Each stall lasted one lease | An Abort unless the keys are new. Intents on contended keys are not kept | 15 to 90 commits per second in the overload |
| 5008 | 40% of the successful PUTs stored only rejections, and the lock holder lost to new locks | The sender rejects a stale Commit itself. In a queue, locks do not race, and its members race longer | The second part lowered the mean `request_ratio` of ten runs from 1.55 to 1.18, with a limit of 6 races |
| 5060 | A claim lasted 2 s on any store, so five flushes invalidated each other | It scales with the round trip | Not measured alone |
| 5121 and 5125, peers | The waiters for one key took all handlers of its owner | They get a third, and the others wait at their callers | 5121: `publish_p99_ratio` from 25 to 0.86 |
| 5088 | A call that backed off in its turn stopped every queue that shared a waiter with its keys | With several keys, it backs off outside | `recovery_s` from 27 to 4-9 |
| 5041 | A timestamp that a reservation had put 600 ms ahead counted as waiting time of the winner | The lead is excluded | The p90 after the overload from 1.9 to 1.4 s. It landed after the sweep |

Twenty runs of seeds that had missed a property, at least once, were repeated after most of these changes. Fifteen passed. Part of that is regression to the mean.

## Options that gained nothing

| Option | Runs | Mean `goodput_ratio`, without / with | Remark |
| --- | --- | --- | --- |
| Lock at once after a backoff | 16 | 0.82 / 0.79 | |
| A stricter gate, with a quarter of the bonus for age | 16 | 0.82 / 0.80 | Mean `recovery_s` from 3 to 12 |
| A bonus near the deadline | 17-20 | 0.84 / 0.84 | |
| A chance that falls twice as fast with the turns | 10 | 0.78 / 0.77 | |
| Twice the lease for queued attempts, to save Holds | 10 | 0.78 / 0.74 | |
| "Admit calls to a lock queue in order of age" | 14 | 0.83 / 0.82 | The two seeds that it was meant for did not finish |
| "Let an older loser end the backoff of a deferring call" | 2 | | 5041: `recovery_s` 21 / 19 |

## Two changes to the harness

An independent review accepted both. No limit changed, but **both make some seeds pass that did not**.

- A step had a Poisson count of arrivals. In seed 5043, 47 uncontended transactions arrived instead of 70, all were answered, and `goodput_ratio` was 0.69. Each kind now has its expected count, at random times.
- `request_ratio` subtracts the rate of the light fleet. Its baseline could exceed the total of a later step, which left a denominator near 0. It is now at most the rate of the quietest step.

## The remaining misses

S is store-only mode and P is peer mode. Short-lived handles have no peers in either. A seed in parentheses is assigned from its counters alone.

| Mechanism | Property | Seeds |
| --- | --- | --- |
| A turn in a lock queue takes 5 to 9 round trips: a status poll, the head, nodes or values, and a PUT that competes with locks, Holds and flushes. Races before saturation reach up to twice that throughput | `goodput_ratio` 0.56-0.70 | 5015 SP, 5098 S, (5016 P, 5104 S, 5132 S, 5139 S) |
| The load after the overload is then close to the queue's throughput. Its backlog drains slowly and in random order, so some calls keep timing out | `recovery_s` | 5004 SP, 1012 |
| Short-lived handles race for one head, and the lock holder of another table keeps losing | `goodput_ratio`, `request_ratio` | 5008 SP, (5025 S) |
| Every call may join behind one lock, and locks take 5 round trips to appear. The queue jumps to 17 turns, and most members time out | `goodput_ratio` 0.24-0.53 | 5084 SP |
| Without an owner, calls lose races in chains, and wait for over a second between them | `recovery_s` 18-21 | 5041 S, (5121 S) |
| A split gains for single keys, and divides a contended kind that the sample of commits underweights. Short-lived handles never merge | `recovery_s` | 5123 S |
| One timeout at the low load, in a kind of large values. A repetition passed | `recovery_s` | (5093 S) |
| A kind with many keys, or keys in two queues, sees a longer queue than its rivals and seldom joins | `lowest_answered_share` 0.01-0.05 | 5050 S in an earlier run, (5002 P, 5013 P) |
| All tables share one head, which its flushes limit. Every transaction spans records and indexes, so no split gains | `goodput_ratio` 0.39-0.66 | 5046 P, (5108 SP) |
| The requests at the peak are few, and background work or read-only calls exceed them later | `request_ratio` 2.1-2.6 | (5066 P, 5121 P, 5128 P, 5139 P) |
| A step has only 20 to 60 commits, and the ratio divides the lowest by the highest | `goodput_ratio` 0.63-0.70 | 1011 in 2 of 10 runs, (5149 SP) |
| Not diagnosed | `goodput_ratio` 0.63, 0.38; `recovery_s` | 5072 P, 5142 SP; 5143 P |

Seeds 1009 and 1010 passed 10 of 10 runs. Those and the runs of 1011 used the ordinary build.

One untried gain: `table` reads each rewritten record twice, and no cache holds an external value. That is one of the five phases of a turn in seed 1011.
