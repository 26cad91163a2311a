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

## Version 0.5, with read leases

The target was 0.7 of version 0.4's CPU time. **It is missed: 0.87.** Three alternating runs of
`fleet --peers --api table --scale 0.1 --records 3000000 --warm-up 25s --duration 15s` on 32 idle cores, without a violation:

| Figure | `94799d98` | `6f390b3d` with `--read-leases` |
| --- | --- | --- |
| µs per operation | 1,062; 941; 918 | 814; 821; 834 |
| Calls per operation | 1.64 | 1.58 |
| MB from the store; between peers | 999 to 1,006; 278 | 529 to 555; 346 |
| Peak MiB | 179 to 184 | 203 to 204 |

The benchmark's own code in the instances is unchanged. Leases alone had saved nothing on real machines: 890 against 898 µs.

### Roofline

A leased poll wakes a thread three times: for its request, at the replica, and for the reply. With the other operations that is about 4 wake-ups and 3.2 socket writes per operation.
`perf` counted 3.5 sleeps in the poller, **1.4 wake-ups of a second thread and 0.9 of the monitor thread**. The kernel has 31% of the samples, allocation and collection about 15%, and the benchmark's pipe and checks under 10%.
No other function has 3%. So 0.7 would need about a quarter of all user code gone, or a design with fewer messages than one call per read.

### Changes

Runs of identical builds differed by up to 5% on the loaded machine, which is more than most of these changes gain. The table therefore has what each one removed from a profile or a counter, and **no timing of its own**.

| Change | Removed |
| --- | --- |
| Leased replies carry the clock reading. See [the fleet's size](fleet-size.md) | About 0.13 calls per operation among 120 instances: those that no other counter explains |
| [Polls use the predicted ETag](put-copies.md) | The body of most polls, which were three quarters of all GETs. Its MD5 costs 0.3% |
| Replicas get their part of a new upper node | About half of the bytes from the store |
| `background.Scope`: no context, channel or timer until a call blocks | Part of the 5% in package `context`, and the hedge's timer |
| A write deadline is set only when the socket is full | 0.9% |
| `GrowStack` no longer clears 20 KiB per call and 10 KiB per handler | 0.3% on the caller's side |
| Replies below 512 bytes are not compressed, and none is copied to be decompressed | Part of 2.4% |
| A read of one key shares no load, and a reply updates its cache item in place and seldom reads the clocks | Part of 2.3% |
| Together: allocations per operation, with the warm-up and the benchmark's | 255 (56 KB) in version 0.4, and 191 (42 KB) now |

**Scopes.** A waiting goroutine has to learn of a cancellation, which would arm every scope above it. A call to a method that usually takes under 12.5 ms therefore waits without that for up to 50 ms, until
the peer's watchdog runs. Only the application's own cancellation, and `Close`, are noticed that late. The first rule used the ping delay, which false alarms raise. Few calls qualified, and a run side by side showed no gain: 637 against 634 µs.

### Not built

| Idea | Reason |
| --- | --- |
| The connection's reader runs the handler until that blocks | About 2%. Each connection would keep a large stack, and a handler that blocks without its context would delay pings |
| One watchdog timer that is never reset | Its resets cause 0.25 of the 1.4 wake-ups. But it would fire 20 to 40 times per second, which costs as much. Sharing the 50 ms sample of the lag would delay failure detection |
| A reply with only the value of one key | About 4%, for a second implementation of floors, fences and deletions |
| Cached signatures and checksums for the polls and copies of one PUT | 0.8% and 1% |
| A faster store stand-in | At five times the load it took 56 cores, its profile is flat, and it sent 4.2 GB/s. Fewer downloads gain more |

## A second attempt at 0.7

### Counts per operation

`perf` on the 24 instances of `fleet --peers --api table --read-leases --scale 0.04` at `4b59af8b`, on a busy machine. The layout had merged into one busy head.

| Count | Per operation | Of which |
| --- | --- | --- |
| Calls between peers | 1.45 | 0.93 first reads; 0.25 further reads of a lookup or a config; 0.14 absence checks; 0.07 commits; 0.08 invalidations and renewals of leases |
| System calls | 30 | 10 `epoll_pwait`; 6 `recvfrom`; 3 `sendto`; 3 writes for hand-offs; 3 on the benchmark's pipe; about 3 `futex` |
| Allocations, with the warm-up's and the benchmark's | 304 (63 KB) | About a third for the 4.6 listed records per operation |

The allocations are the totals of a run of 8 + 35 s over the operations of its window, and so are not comparable with the table above.

### Rooflines

Builds without one source of wake-ups ran side by side at scale 0.03, six times. The host starved three of those runs. These are the other three, in which the instances still waited for their cores for 44 to 75 of about 770 core-seconds.

| Build | µs per operation | Gain |
| --- | --- | --- |
| `94799d98` | 1,178; 1,220; 1,209 | |
| `4b59af8b` with leases | 1,015; 970; 993 | |
| The lag's sample and the check of fitness once per second, instead of 20 and 10 times | 975; 980; 989 | 1% |
| Also a watchdog of 2 s, which wakes no thread | 952; 962; 938 | 4% |
| The heap on huge pages, by `madvise` | 971; 975; 948 | 3% |
| `GOMAXPROCS=1` | 890; 861; 869 | 12% |

The last two are the application's choice, and not specific to this version.

### Changes

Five builds ran side by side at scale 0.03 on idle cores, six times. The time of a merge to one head varies, and moved the calls of a window between 51,300 and 54,000, and the ratio by 0.021 per 1,000 calls.
The last column corrects each run to 52,500 calls with that slope. Each row includes those above it.

| Change | µs per operation | Against `94799d98`: mean and range |
| --- | --- | --- |
| `94799d98` | 1,179; 1,061; 1,087; 1,038; 1,078; 1,055 | |
| Before | 962; 906; 916; 862; 869; 889 | 0.823 (0.819 to 0.830) |
| Pages: strings and raw JSON skip `json.Unmarshal`, append keys need no `fmt`, and a scan of cached nodes arms no timer | 976; 868; 856; 842; 861; 861 | 0.811 (0.803 to 0.820) |
| Point reads: no copy of the reply's fragment or head, and no list of start keys | 932; 871; 860; 814; 900; 848 | 0.809 (0.803 to 0.817) |
| One watchdog timer for all peers, which no call stops (`5af49f9e`). **Reverted** | 941; 876; 904; 851; 846; 870 | 0.807 (0.800 to 0.812) |

Only the first gain is outside the noise. The two that were kept remove 15% of the allocations and 6% of their bytes.

### Wrong guesses

- An instance at a hundredth of the load uses 10 ms of CPU time per second, mostly for timers, so I expected 5% from the periodic ones. Under load they cost 1%.
- A third of the allocations looked like a third of the allocator's 10%. But the cost follows the bytes, and those are messages, heads and nodes.

### What stands in the way

**The count of messages.** An operation takes 1.45 to 1.58 calls where version 0.4 took 1.64, and each wakes two processes on cold caches. In the runs above,
commits across two heads meant 3.8% more calls, and with their PUTs 5% more CPU time. Sockets, TLS and the scheduler have about 35% of the profile, the benchmark's pipe 7%, and allocation and collection 14%.
Below those, the largest items are `encoding/json` with 3.3%, compression with 2.6% and the search of the trees with 2.4%.

Removing every periodic timer and the watchdog would give about 0.78. A ratio of 0.7 needs reads without a call: a lease at the caller, with an invalidation for each instance that has read a key.
With random routing, 600 instances and 2.5 million pointers, few polls would find their key there.

The other two limits are store requests:

| Figure | Limit | Measurement |
| --- | --- | --- |
| A leased poll's p99 of 5 ms (goal 3) | About 0.8% of the polls fetch a leaf, so the p99 is the p99.8 of the others, which includes waits for a PUT of the key | With 14 s of warm-up and a third of the members, the p99 is 24 to 41 ms at the same median. See [the tail of reads](read-tail.md#what-remains) |
| `publish` p50 of 125 ms (goal 110) | Two PUTs, each after the rest of [the one in flight](put-in-flight.md) | Where slugs and orgs had merged into one head, the same runs had a p50 of 74 to 79 ms |
