# A degraded store or zone

Ledger recovered from a lost zone in 2 s, and did far worse under milder faults. Unless a section says otherwise, its figures are from virtual time, with 12 or 30 peers,
600 publishes per second, the standard profile and a deadline of 5 s. Each is one run.

## 1% of the requests get 503 at random

After any 503, a large reply that took twice the lowest median *ever seen* counted as one refusal per 64 KiB. A head of 400 KB was congested after one such reply, and stayed so.

| Rule for a slow reply | `poll` p99 | Failed publishes of 12,000 |
| --- | --- | --- |
| Before | 757 ms | 286 |
| It must also exceed the lowest tail ever seen | 621 ms | 21 |
| **It must exceed the tail of the last 10 to 20 s, and starts no congestion while under a sixteenth of the operations are refused** | Under 200 ms | 0 |

I first blamed the spread of the latency alone: a sixth of the standard profile's replies take twice its lowest median. But these instances had started on a faster store, and a minimum without
an age never accepts a slower one. The last row has two parts because the baseline needs 20 s to follow a slowdown. A queue is drained by the pacing before that.

One run on real machines then failed 0.2% of its calls, on the two machines with the newest instances. That has not recurred: at `9cee9332`, a deployment beside these refusals failed no call at full size, with a `poll` p99 of 176 ms.
Nor did one in the model with 60 members. The library had hardly changed, so the cause is unknown.

Copies of PUTs still stop for 2 s after any 503. The `publish` p99 was 141 ms without the refusals and 142 ms with them.

## A third of the members reach the store four times more slowly

One probe is the quicker of two PUTs, so it takes 160 ms on average at 80 to 320 ms, and a fault needed 250 ms. The slow members kept their heads, and the `publish` p99 at the others was 570 ms.
With a series of probes, three runs of three were under 500 ms from 20 s on.

| Option | Verdict |
| --- | --- |
| A lower threshold for one probe | Not built. The distributions overlap, so heads would move when the whole store slows down |
| Compare the members' medians | Not built. An idle member's median is up to 30 s old, so in a slowdown of the whole store every owner would seem slow |
| Members without units probe too | Not built. A store that is always slow would cost each of them PUTs. A head may therefore pass through several slow members, for a few seconds each |
| A series, whose peers' delay is remembered for a minute | In 2 of 40 runs a slow member kept its head. In the one that was traced, each probe had reached mostly slow peers |
| **A series, repeated after 2, 4, ... 60 s while the median is above 100 ms** | 120 of 120 runs moved the heads, and 120 of 120 moved none when all members were slow |

A series ends once three more probes were slow than not, or the reverse. A probe costs 8 PUTs, so a member with units spends about 24 PUTs per minute on a store that is always slow (computed).

## The store becomes five times slower

I expected a deadline check with the old round trip. It was the backlog rule: the queue behind the first slow PUTs was older than four *old* round trips, so the owner refused 150 to 200 writes. Callers
then throttled the head, down to 44 writes per second, and sent no Commit with under 2 s left. A queue that is younger than 1 s now refuses only the writes with less than four times its age left.

| | Failed publishes of 3,000 in the first 5 s |
| --- | --- |
| Before all changes here | 371, of which 93 were unknown |
| With 16 MiB instead of 1 MiB in a flush's outstanding PUTs | 264. The flush was not the cause |
| **The backlog rule**, four runs | 0, 0, 0 and 3 |

A store that becomes over ten times slower still meets the backlog rule.

### The split that follows

All of this load goes to one head, which grows to 2.5 MB on the slow store and splits after 3 to 7 s. The Commits that miss the split's PUT and now span two heads must be aborted, and start again with Prewrites.
That needs five round trips in sequence: the split, the creation of the new head, the Abort, the Prewrite and the Commit. A trace of every PUT showed up to four more:

| Needless round trip | Cause | Fix |
| --- | --- | --- |
| A GET of the new head by its creator | An idle member hedges by its old latency estimate, and the hedge's refusal often arrives first | The creation is a swap, which waits for either copy |
| A GET before the Commit is rerouted, and one before the Abort | They accepted a revision of 200 and 125 ms, and on this store each is older than that when its PUT returns | An owner's revision may have any age, as it only routes the request |
| A PUT for the first request of a burst | The owner's own call arrives 2 ms before the others. The wait for those applied only to a head's first request | It applies for four round trips after any rerouted write |

| | Runs with a p99 above 2 s in the first 5 s | Highest p99 |
| --- | --- | --- |
| Before | 21 of 44 | 2.5 s, and one run with 83 failures |
| The first fix | 2 of 4 | 2.4 s |
| **All three**. The last two were not measured apart | 0 of 70 | Under 2 s, and no failure |

Not built: a later split, which would only move the same delay out of the measured seconds; and a Commit that needs no Abort after `CodeWrongRange`, which is unsafe once a relay or a failover has made a second copy.

**Still open:** in the run with 83 failures, one PUT of the head took 2.5 s. That was 1 of 114 runs, and fits [a lost PUT whose hedge waits for a flush](bug-flush-delays-hedge.md).

## The bucket limits its GETs

`TestVirtual -peers -api=table -scale=0.05 -profile=realistic,bucket-limit=0.1 -warm-up=15s -duration=15s` admits 550 GETs per second. Without a limit it sends 740, of which 320 load nodes into cold caches.

A member's GETs serve the reads of the whole fleet. Limiting its own calls to 3 lowered no load, and refused commits that needed hardly a GET. Late reads were hedged to members without their nodes, which doubled the node GETs.

| Each row adds to the one above | Publishes | Polls | Lookups | Unknown outcomes | GETs sent per second |
| --- | --- | --- | --- | --- | --- |
| Before | 41% | 88% | 21% | 2 | 1,300 |
| Refusals do not limit the calls of a member that reaches the owners | 78% | 81% | 67% | 7 | 1,600 |
| **While the store refuses: no hedges to peers, no prefetch of leaves, and a fifth of the GETs of a head**, two runs | 94%, 93% | 90%, 93% | 87%, 90% | 40, 82 | 1,090, 1,460 |

The second row and the first run of the third also ignored a growing latency, which still limits a member. The three parts of the third row were not measured apart.

**This misses the target of 99.9%, and it costs unknown outcomes:** Commits that admission used to refuse now wait at the owner. With `-scale=0.02 -records=20000 -warm-up=10s -duration=12s`, seeds 1 and 2:

| | `bucket-limit=0.05`: publishes | Polls | Unknown | `0.03`: publishes | Polls | Unknown |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 71%, 73% | 94%, 92% | 0, 0 | 24%, 24% | 43%, 50% | 14, 2 |
| **Now** | 97%, 93% | 95%, 88% | 12, 25 | 60%, 64% | **24%, 23%** | **102, 83** |
| And a write's node GETs are retried without tokens | 93%, 90% | 91%, 83% | 36, 24 | 59%, 51% | 33%, 13% | 125, 140 |
| Or those of an owner's flush are | 96%, 90% | 96%, 82% | 11, 26 | 64%, 68% | 36%, 42% | 74, 87 |
| Or no Commit is sent with under 2 s left | 87%, 76% | 87%, 85% | 2, 1 | 56%, 77% | 31%, 23% | 117, 135 |

None of the last three is clearly better, so none is kept. After 6 s at four times the load with `bucket-limit=0.05`, every publish and poll of the next 8 s was answered, against 49% and 77% before.

### Pacing reads, and sharing nodes

A count by object and priority showed that nine tenths of the admitted GETs were nodes for reads, and that two thirds of all requests were refused. A store refuses at random, so a commit that needs three nodes
in sequence waited for tokens three times. With the reads paced, two thirds of the admitted GETs were of nodes that another member already had. The first command of this section, one run each unless two figures are given:

| Each row adds to the one above | 550 GETs per second: publishes | Polls | Lookups | 275: publishes | Polls | Lookups |
| --- | --- | --- | --- | --- | --- | --- |
| As above | 93% | 92% | 89% | 36% | 32% | 20% |
| The node GETs of reads are paced, by 800 ms times the share of refusals | 97% | 61% | 23% | 98% | 58% | 14% |
| Refused GETs need no token, a replica repeats a read whose node was replaced, and an owner withdraws late Commits | 100% | 48% | 18% | | | |
| Nodes are loaded through one member | 100% | 97.5% | 93% | 100% | 71% | 44% |
| 400 ms, and the state lasts for 5 s | 100% | 99.98% | 99.8% | 99.7% | 76% | 51% |
| 300 ms, by the share of requests; only commits retry without tokens | | | | 99.9%, 99.7% | 63%, 87% | 47%, 48% |
| **80 ms at a quarter, growing with the cube** | 100% | 99.5% | 99.0% | 99.98%, 99.98% | 59%, 72% | 37%, 40% |

With a warm-up of 30 s before the limit of 275, the last row but one answered every call. Pacing alone made reads worse, probably because it also limited the few replicas that had the demand. Sharing spreads the GETs over all members.
A linear rule trades publishes at the severe limit for reads at the mild one.

## A store of 2 to 6 ms

A batch forms only during the previous PUT, and flushes end sooner, so each carries less.

| Store | Head PUTs per second | Node PUTs | GETs | $ per million commits | `publish` p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| 20 to 80 ms | 19 | 160 | 200 | 1.81 | 82 / 138 |
| 2 to 6 ms | 230 | 220 | 400 | 4.32 | 6 / 19 |
| 2 to 6 ms, and `planGroupCommit` waits until 16 ms after the last PUT began | 77 | 220 | 1,050 | 3.06 | 9 / 20 |

The larger batches earn polls, which are useless beside a deliberate wait. That wait was not kept at first, for fear of closed loops. The final design has three parts:

- A busy owner spaces its PUTs by 20 ms, unless it has 16 requests, or none has arrived for a round trip. The last condition is what spares closed loops.
- It sends no copies or polls on such a store.
- Before a flush it waits for 14 times what a round trip is below 40 ms, or until the buffers have six times their usual size.

| 2 to 6 ms, 5 s | Head PUTs | Flushes | Nodes | $ per million commits | p50 / p99, ms | Commits per second of 1, 4 and 16 closed loops |
| --- | --- | --- | --- | --- | --- | --- |
| Before, one run | 1,191 | 95 | 998 | 4.07 | 6 / 11 | 218, 492, 2,287 |
| 16 ms; 8 round trips and four times the size; 18 runs | 442-485 | 15-17 | 691-854 | 2.15-2.65 | 11 / 20-32 | 241, 443, 2,382 (one run) |
| **As above**, 8 runs | 360-410 | 11-15 | 614-736 | 1.97-2.26 | 12 / 24-34 | 193-212, 439-474, 2,108-2,260 |

The standard store costs 1.7 to 1.9, so the second row sometimes exceeded 1.5 times that. The parts were not measured apart, and only on one head.

## Machines whose host takes CPU time

At five times the load on 400 machines, 11 had lost 28 to 70% of their CPU time, and two heads caused most of the tail. The planner had three faults, which its model shows:

| Fault | Fix |
| --- | --- |
| A replica that is its member's only unit never moved. In a large fleet that is the usual case | A member that lags three times as long as the median loses every busy unit. A head follows only if the whole machine lags |
| A machine that had lost its units had the lowest load, and was the cheapest destination again | The cost grows with the cube of the peak slowdown, whose half-life is 15 s |
| Failovers counted as moves, so a head stayed with its next owner for 32 or 128 s, however slow | A failover resets that time, and a slow machine ignores it |

**The gain on real machines is not measured.** On one machine, `steal=10,owners` at 1.6 times the load failed no call before or after. Those members use under 0.2 cores, and give up their work by the older rule within 4 s.
The p99 at the others was then 211 to 231 ms before, and 212 to 223 after, in three runs each.

Not kept: a limit on calls that follows the lowest of eight lag samples, so that bursts do not lower it. No run showed a gain, and the two worst machines had hardly any idle time.

## Unknown outcomes in an overload

With 0.07 cores per instance and twelve times the load, 0 to 1% of the failed publishes were unknown in six runs, although callers still failed over from running members. They were last retries with under 200 ms left.
Requiring the longer commit time for 4 s after a refusal made no difference in three runs (0 to 0.3%), and is not kept.

## All faults at peak load

Measured at a71eaea4, once per mode, and without a violation. The 32 cores were busy with other work, so the rows are from virtual time unless they say otherwise:
`TestVirtual -workload=fleet -peers -api=table -scale=0.05 -records=1 -warm-up=14s`, with 30 instances and a quiet phase after each fault. The rows with a bucket limit have the usual records.
Times are the `publish` p99 in ms at healthy instances. Where the target starts after some seconds, the figure is the **worst single second** from then on, which is stricter.

**This scale hides faults.** At full load on real machines, the same commit [collapsed in both cuts of the peer network](bug-peer-cut-collapses.md), and paused owners kept the p99 at 1,000 to 1,330.

| Event | Required | Without leases | With leases |
| --- | --- | --- | --- |
| 10% killed per minute; a deployment at the pace of 5 minutes; growth from 3 to 30 in 9 s | 400 | 189; 200; 360 | 306; 187; 339 |
| 5%, all owners, at a quarter of their CPU (`-cores=0.25`) | 99.9%, 500 | 100%, **973** | 100%, **1,690** |
| The same for 14% of 15 real processes | The same | 100%, **819** | 100%, 440 |
| 5%, all owners, pause; flap | 500 from 5 s on | 239; 321 | 343; 256 |
| They cannot PUT; are 500 ms late | The same | 257; 348 | 278; 326 |
| A third reach the store four times more slowly | 500 from 20 s on | 324 | 453 |
| A third lose their peer network | From 5 s on, 2,000 there and 500 elsewhere | 1,116; 369 | 1,147; 369 |
| 1% of the requests get 503 | `poll` p99 200 | 98 | 11 |
| The store becomes five times slower | No publish fails | None; 1,188 | None; 1,306 |
| The bucket admits 78%; 39%, after a warm-up of 30 s | 99.9% of the publishes, 99% of the reads | Every publish, poll and lookup | The same |
| 78% from a cold start | The same | 100%; polls 100%, lookups 100% | 100%; 100%, 99.98% |
| 39% from a cold start | The same | 100%; **84%, 50%** | 100%; **84%, 45%** |
| Twice the load (`-cores=0.25`) | Recovered in 15 s, under 1% unknown | At once; 1 of 1,511 | 5 s; no failure |
| Four times | The same | 5 s; 1 of 4,871 | 6 s; **352 of 6,497** |
| Restart; loss of a storage node (15 real processes) | Recovered in 15 s | 1 s; no failure | 1 s; no failure |
| A third cut off from everything for 25 s | The others keep 99.9% | 100%, also on its return | The same |
| All peer traffic cut for 20 s | 99% of the publishes; recovered in 15 s | 100%, and 51% of the polls; 2 s | 100%, and 55%; 3 s |
| Empty database | Recovered in 30 s | No failure | No failure |
| 3 million agents connect | | **Not measured** here | |
| Store-only, `-scale=0.1`: empty database; twice the load; restart | Recovered in 30, 15 and 15 s | No failure; no failure; 1 s. Neither the CPU nor the store had a limit | |
| Store-only: loss of a storage node | Recovered in 15 s | **Not measured.** With real processes, the busy machine failed 81% of the publishes before any fault | |

| Miss | Cause |
| --- | --- |
| Throttled owners | The first 1 to 3 s, until they have given up their work. From 3 s on, the worst second was 335 without leases and 548 with them. The real runs shared their cores with five times as many runnable threads |
| Reads at 39% from a cold start | [The bucket admits fewer GETs than there are nodes to load](bug-bucket-limit-fails-calls.md) |
| Unknown outcomes at four times the load with leases | Not traced. Callers marked 14 running members in the first second, [the open bug](bug-overload-causes-failover.md), and a head split in the last. The run without leases had 2 marks and no split |

With real processes, throttled members had recovered in the first second after the fault in both modes.

### An earlier measurement

Real processes on 32 cores, `fleet --peers --api table --scale 0.1 --records 1`, after a warm-up of 14 s. Events followed each other in twelve runs without a violation, and no instance exceeded 248 MiB.
Each figure is one phase of 4 to 20 s; a pair is two runs. Times are the `publish` p99 in ms, at healthy instances.

| Event | Required | Measured | With read leases |
| --- | --- | --- | --- |
| 10% killed per minute; a deployment at the pace of 4 minutes; growth from 6 to 60 in 9 s | 400 | 209; 213; 385 | Deployment: 218 |
| 5% at a quarter of their CPU | 99.9%, 500 | 100%, 207 and 216 | |
| 5% of the members, all owners, pause; flap | 500 from 5 s on | 233, 232; 201, 217 | 217; 208 |
| They cannot PUT; are 500 ms late | The same | **796, 693**, from the next phase's fault in the last second, as no quiet phase followed, and about 200 before it; 187, 203 | |
| A third reach the store four times more slowly | 500 from 20 s on | 195, 209 | |
| A third lose their peer network | 2,000 there, 500 elsewhere | 1,271, 1,546; 278, **753** ([the cause](bug-isolated-owner-keeps-head.md), probably) | |
| 1% of the requests get 503 | `poll` p99 200 | 104, 107 | |
| The store becomes five times slower | No publish fails | None; 1,105, 1,422 | None; 1,024 |
| The bucket admits 78%; 39% (virtual time, cold) | 99.9% of the publishes, 99% of the reads | 100% and 99.0-99.5%; 99.98% and **37-72%** | |
| Twice the load; four times | Recovered in 15 s, under 1% unknown | No failure; 99.88% answered, none unknown, recovered at once | |
| Restart; loss of a storage node | Recovered in 15 s | 1 s; no failure | |
| A third cut off from everything for 20 s | The others keep 99.9% | 100% in virtual time | 100%, also on its return |
| All peer traffic cut for 20 s | 99% of the publishes; recovered in 15 s | 100%, and 20% of the polls; 3 s | |
| Empty database (virtual time, half the publishes, a twentieth of the reads) | Recovered in 30 s | No failure | |
| 3 million agents connect | | **Not measured** | |
| Store-only: twice the load; restart | Recovered in 15 s | No failure; 1 s. The other two events were not measured | |

One drawn combination with leases, a peer cut of 31% with `bucket-limit=0.16` at 1.6 times the load, left the connected members 99.98% of their publishes and **97%** of their polls. Their worst second had a p99 of 1,382.
The isolated ones answered **11%** of theirs, and the fleet's recovery took 10 s.
