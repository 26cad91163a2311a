# CPU per operation at full load

## Problem

An operation took 1,657 µs [on real machines](peer-full-load.md), against a target of 1,200, and no function of the library had 3% of a profile.
Unless stated, figures are from `fleet --peers --api table` on 32 otherwise idle cores. The host's other tenants moved them by up to 20%
from one minute to the next. So most comparisons run both builds **side by side**, at scale 0.05 each. Similar builds then differ by about 1%.

## Roofline

| Bound | µs per operation |
| --- | --- |
| `c8ae5f1` at the ordinary load | 1,317 to 1,470 |
| The same with one processor | 964 |
| The same code on saturated cores, whose caches are warm | 579 |

An instance sleeps between any two events, about five times per operation, and each event starts on cold caches. More than half of the cost is that.
Removing instructions gains little, because the next function takes over their cache misses. What counts is how often a thread wakes, and how many do.
Go's profiler shows neither the monitor thread nor the kernel. `perf` showed 13 voluntary context switches per operation.

| Calls per publish at full load | Before | After |
| --- | --- | --- |
| First read of the idempotency record | 1 | 0 |
| Base revisions of two heads | About 1.5 | The same |
| Absence checks | 2 | 1 |
| Prewrite, Commit, Resolve | 3 | 3 |

## What each change gains alone

The first five rows are single consecutive runs at scale 0.1, before and after which the unchanged code took 1,510 and 1,310 µs. The others ran side by side.

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| `rawio` on the store's sockets. The monitor thread fell from 7% to 1.2% | 1,310 to 1,510 | 1,270 | Kept |
| The benchmark's server reuses goroutines, and each writes its own response | 1,270 | 1,156 | Kept. **This gain is the benchmark's, not the library's** |
| Package `handoff` for peer requests and replies | 1,156 | 1,053 | Kept |
| A replica searches once per strong read, not twice | 1,053 | 1,045 | Kept. Trees fell from 5.6% to 4.0% of the profile |
| Fewer goroutines, stack copies and allocations | 1,045 | 1,078 | Kept, without a measurable gain |
| No first read of the idempotency record | 1,207 | 1,182 | Kept: 0.07 fewer calls per operation |
| One call for a page of an indexed table, and none for the absence check of a prewritten insert | 1,277 | 1,249 | Kept: 0.10 fewer calls. Not timed apart |
| "Send a request to another owner from its submitter's goroutine" | 1,149 | 1,142 | Reverted |
| No compression of replies below 512 bytes | 1,090 | 1,092 | Not kept |
| "Write the TLS records of a large message with one system call" | 1,112; 916 | 1,108; 927 | Reverted. It saved 1% of the packets |
| "Try fewer contexts, timers and wake-ups per call", without its chain of hand-offs | 1,173; 1,007; 1,039 | 1,154; 974; 1,013 | Reverted. It omits safeguards |
| That chain, which wakes the readers of one fetch on one thread | 1,015 | 1,022 | Reverted |

**Hand-offs.** A channel send wakes an idle thread, although the sender is about to block. A goroutine that the poller makes runnable wakes none.
The receiver therefore waits for an event descriptor. A busy process polls late, so only one such hand-off is outstanding at a time, and the others are ordinary.
I did not let a connection's reader run the handler: a strong read would block that connection for 65 ms.

**The second call of a page** was visible only as 4,200 more further reads per second than the workload explains. The first call asked for 51 entries, and every second entry was a manifest.

### Together

The later build also has the other changes of that period. One of them shares a connection between two members.

| Figure | `c8ae5f1` | Afterwards |
| --- | --- | --- |
| Scale 0.1, three alternating runs: µs per operation | 1,470; 1,317; 1,364 | 1,062; 1,023; 1,007 |
| Calls per operation; TCP segments per second | 1.84; 72,600 to 74,500 | 1.67; 65,500 to 66,300 |
| `publish` p50 / p99 | 168 / 278; 167 / 274; 168 / 279 | 168 / 275; 168 / 270; 170 / 282 |
| Per month | $55,100 to $55,800 | $54,000 to $54,600 |
| Scale 0.025 at 2.5 times the load on 8 cores, side by side: µs | 812; 825 | 766; 757 |
| Its `publish` p50 / p99 | 195 / 347; 199 / 387 | 179 / 295; 178 / 309 |
| One processor per instance, side by side: µs | 964 | 819 |

## No first read

A call commits over a [refusal](idempotency-records.md) only if that was stored before the call reached the refusal's age. Every call proved that in advance, with a strong read.
Almost none finds a refusal.

| Option | Verdict |
| --- | --- |
| The first read also serves as the absence check | The Commit would often wait for it |
| The absence check serves as the first read | A replica's revision may lack a new refusal, so an immediate repetition would fail |
| **The owner logs when it saw each revision, and a call that finds a refusal asks it** | Chosen, for heads with replicas. After a change of owner, such a call may fail once with `ErrRetryable` |

The 1% of publishes whose slug is taken gain most. They waited for twice their first read, and then read the record again. Their refusal is conditional, so it finds a concurrent commit anyway.

## Not built

| Idea | Reason |
| --- | --- |
| The owner supplies the base revision | The network may duplicate a message, and each copy would get another one |
| Extrapolated base revisions | An instance hears from a slug head every 3 s, and a revision is valid for 1 s. A change of load would cause retries |
| Base revisions from replicas, with the absence check | Replicas on slow machines would delay every Prewrite |
| Resolves in batches between owners | Two owners share about three commits per second |
| Fewer TCP acknowledgements, which are about half of the packets | Linux delays one by 40 ms on a local network, and most replies take longer |

## Latency

A replica that calls every 20 ms instead of 25 gained 3 ms at the `poll` p50, for 0.035 to 0.055 more calls per operation. The p99 with 2 billion records needs 11 ms, so the interval stayed.

A queueing model with PUTs of 21.3 to 81.3 ms, 0.7 ms between them, 4 ms of hops and the profile's lost requests gives the one-machine figures.
**The target of 165 ms for the p50 is below that floor.**

| Model | p50 / p99 | If PUTs apply at the end of their interval | More GETs per PUT |
| --- | --- | --- | --- |
| As built: a hedge after 93 ms | 166 / 267 | 166 / 266 | |
| A hedge after 83 ms | 166 / 264 | 166 / 263 | |
| A GET after 55 ms, which may confirm the PUT | 166 / 261 | 166 / 262 | 0.45 |
| A GET after 15 ms | 159 / 254 | 166 / 264 | 1 |

The last row would meet the target, but only because the stand-in applies a PUT in the middle of its latency.

## Wrong guesses

- I predicted 2.5% for bypassing the caller's queue, from its share of the profile. It gained 0.6%.
- I expected most of the gain from fewer calls. Those gave 4%, and waking fewer threads gave the rest.
- A run under `perf` takes 10% more CPU time, which I first read as a regression.
