# The full load after the fixes of the collapses

## Questions for real machines

The fixes of the peer cuts, the bucket limit and the clock steps have run only in virtual time, which has hidden a collapse three times. Only 600 instances with 2 billion records can answer these:

1. Which of the faults still collapse, with a database of format 4?
2. What does a busy owner compute, and do the slowest publishes follow the stolen CPU time of its machine?
3. Do twice as many heads lower the p99 on the same trees, and what do they cost?
4. After the changes that follow from those answers: how do version 0.5 and the new code compare on the same machines, and what gives way at twice the load?

## The first run, at `1213537c`

`fleet --scale 1 --peers --api table` with 2 billion records in format 4, on 120 clients of 4 cores and 72 storage nodes of 3. Twenty clients loaded the data: half had finished after 424 s, and the last after 610.
The hosts withheld a median of 5% of a client's CPU time, a tenth of the clients lost over 25 to 35%, and the worst 51 to 65%. No run had a violation. Times are in ms, and each figure is one run.

| Window | `publish` p50 / p99 / p99.9 | `poll` p99 | First read p99 | Per month |
| --- | --- | --- | --- | --- |
| 30 s with the profiler | 166 / 397 / 698 | 252 | 851 | $51,000 |
| 15 s | 165 / 349 / 576 | 181 | 805 | $50,600 |

**Why the last were last.** The guess had been stolen CPU time at owners. That is one of three causes.

| Cause | Measurement |
| --- | --- |
| One org head that is too large for its flushes | 500 to 600 requests per second and 420 to 480 KB, against 300 and 130 KB in the others. Above 256 KiB it gets no copies of its PUTs. It made 11.5 revisions per second instead of 22, and had 164 of the slowest polls' 334 ms in the first window. Its machine lost under 16% |
| Owners on slow machines | In the second window, the eight members with most of the slowest publishes' time had lost 34, 20, 6, 29, 24, 25, 7 and 8% |
| Callers on slow machines | Three of 120 machines had 140 of the slowest publishes' 503 ms. Each has 0.83% of all calls, so two of them fill the slowest 1% wherever the heads are |

A busy owner uses 40 to 48% of a core: 16% of that for store requests, 7% for compression, 5% for MD5 and 5% for garbage collection. System calls are 14% of the whole. No single function is worth a tenth.

**The faults.**

| Fault | Version 0.5 | `1213537c` | What the counters show |
| --- | --- | --- | --- |
| A third lose their peers | The others answer 68% of their publishes, the third 22%; 18% unknown | 94.3% and 93.8%; 1.1% unknown | Half of the others' publishes fail for 2 s. Their p99 is under 500 only after 17 s. The cut members' units move from the fourth second on |
| All peer traffic is cut | 37%; 29% unknown | 65%; 10% unknown; 272 MiB | **The store is not the limit:** it refused nothing, and its nodes were a third idle. The org heads' owners used 110 to 124% of a core, for 1,100 to 1,800 GETs and 300 to 500 uncached nodes per second each |
| A new bucket's limit | Polls fall to 78%; 11% of the publishes fail afterwards | 99.90% of the publishes, 96% of the polls; nothing afterwards | 60,000 pings and 3,000 hedged requests per second |
| The store is five times slower | 0.2% fail | None fails | |
| 5% flap | The others' p99 is 510 | **1,530** | Heads have two writers |
| 5% pause every other second | Over 1,200 for 5 s | 2,900 at first, and under 500 after 7 s; 53 publishes fail | |
| Clocks step by up to 3 s | Slow for 12 s after the step back | Still slow 12 s after the step back, at a p99 of 500 | |

**Wrong guess.** The model of the peer cut had limited the storage nodes' bandwidth, and passed with 99.85%. It charged too little CPU time for a store request and had shallow trees, so it could not show the real limit.

A third run halved `TargetDemand`. Its report was lost, so the third question stayed open.

## The second run, at `b61b9776` and `a216478f`

The same sizes, on other machines: the hosts withheld a mean of 13 to 17%. Version 0.5 loaded the data in format 3. `b61b9776` and version 0.5 then alternated three times; [where the time goes](where-the-time-goes.md) has the result.
During the first pair, some links to two storage nodes were reported as silent. Finalization to format 4 took 2.1 s, and the faults ran at `a216478f`. No run had a violation.

| Fault | `1213537c` | `a216478f` | Verdict |
| --- | --- | --- | --- |
| A third lose their peers | 94.3% at the others, 93.8% at that third; 1.1% unknown | 99.99% and 99.4%; 0.01% unknown. From 5 s on, no failure at the others and a p99 of 314 to 494. From 10 s on, 99.97% at that third | **Met,** except for the memory, and for that third's p99 of 2.1 to 2.6 s |
| 5% pause every other second | p99 2,900 at first; 53 failures | 927 in the first second, then 269 to 417; no failure | **Met** |
| 5% flap | The others' p99 is 1,530; the flapping members answer 96% of their polls | 292 to 348 from 5 s on; they answer all polls and 99.8% of their publishes | **Met** at the others |
| All peer traffic is cut | 65%; 10% unknown; 272 MiB | 52%; 10% unknown; 378 MiB. From 10 s on 83% instead of 64%, but 5 to 14% from the third to the eighth second | Missed, and **worse at its start** |
| A new bucket's limit | 99.90% of the publishes, 96% of the polls, 92% of the lookups | 98.9%, 93%, 76% | Missed, and **worse**. The caches were colder, and large heads were moved as slow |
| Restart of all instances | Not run | 16 s. Version 0.5 took 13 | Missed |
| An empty database, at the full load from its first second | Not run | 68% of the publishes in the 40th second. One head of 3 MB made 0.4 revisions per second | Missed. Version 0.5 took 32 s after a ramp of 4 s |

One instance had 335 MiB before the first fault. The reports have only each process's peak, so the later phases' own memory is unknown unless it was higher.

**Wrong guesses.**

- I took the first run's tail for the effect of stolen time and of the trees. Much of it was the layout: heads had merged during the warm-up. On the unmerged layout, version 0.5 reached 300 ms once.
- The model of the complete cut, now with CPU-bound owners, passed with 99.7%. It has hidden that collapse four times, and a pass there is no evidence.

**For the next run.** Add the other clients only after the load has ended: one slow loader delayed both runs, by 3 and 8 minutes.

## The third run

**Questions.** Do the fixes of the empty database, of the bucket's limit and of the complete cut work at full size, and have they left the steady state and the zone's cut alone? Their models have passed wrongly before.

The same sizes at `d717700d`, in format 4, with 15 to 17% stolen. Twenty loaders of 8 cores took 6.6 minutes. No run had a violation, every final check was complete, and no instance exceeded 239 MiB.

| Fault | `a216478f` | `d717700d` | Verdict |
| --- | --- | --- | --- |
| None | `publish` p99 306; first read 1,368 | 338 and 347, with a p99.9 of 835 and 510; first read 1,253 and 915 | Missed. The machines differ, so a regression is neither shown nor excluded |
| A third lose their peers | 99.99% at the others; 0.01% unknown | No publish fails at the others; 0.03% unknown. That third answers all from 10 s on | Met, except for a p99 of 799, 584 and 596 ms in three seconds after the fifth |
| All peer traffic is cut | 52%; 10% unknown; 378 MiB | 98.1%, and 98.7% from 10 s on; 0.29% unknown; 238 MiB | **No collapse,** but 99% and 0.1% are missed. The remaining failures are not traced |
| A new bucket's limit | 98.9% of the publishes, 93% of the polls, 76% of the lookups | 99.996%, 99.1%, 97.3%; 94% of the listings and 47% of the history reads. No poll or publish failed from 4 s after it | Met for publishes and polls. The other reads need more nodes than the limit admits. The phase came first this time, on warmer caches |
| 5% flap | 292 to 348 | 333 to 410; the flapping members answer all reads and 99.9% of their publishes | Met |
| An empty database | 68% in the 40th second; 284 MiB | Recovered in 10 s; 230 MiB. 852 of 23,477 failures are unknown | Met, except for those unknown outcomes |
| Restart of all instances | 16 s | 16 s; 239 MiB | Missed by 1 s |
| A storage node is killed, and replaced empty after 10 s | Not run | No failure in 25 s | Met. Version 0.5's late member did not recur, and its cause stays unknown |

The complete cut and the empty database were reproduced on real processes of one machine before these fixes, and not only in the model. Both fixes then held at full size.

**Two figures above were misread.** The first read of 1,253 ms [includes the restarts](first-read.md#at-full-size), and was 567 without them. The 16 s of both restarts count from the start of the phase, a second before the instances die.
The reports' own target has 15 s, which meets the limit, against 13 s for version 0.5. Nine tenths of the recovery are no slower: 203 publishes failed in its ninth second, against 335.
The difference is a tail of about 100 failed polls per second, in orgs of all sizes. That fits one slow calling machine, and one had lost 63% of its CPU time.

**The model disagrees.** At `b0f496fd`, [the model of the complete cut](mailbox-capacity.md#results) answered 55% in one run, with 7% unknown, after 98.4% in a run with other flags. Its admission oscillated with a period of 8 s.
Its heads made 27 revisions per second after the cut and 55 before, so two had probably merged as the cut began, as in 3 of 13 earlier runs. That is not traced, and `c997dd14` also raises the bytes from the store, which the model limits.
An overloaded owner in a cut is therefore still not harmless. The full load stays just within the owners' capacity.

## The fourth run

**Questions.** Do the changes to the mailboxes' admission bring the complete cut to 99% answered and 0.1% unknown, and does the zone's cut recover without failures?
Their model has passed wrongly four times. Do the faults that last ran at earlier commits still pass, after the changes to turns, snapshots and clock references?

The same sizes at `e7847859`, in format 4. The hosts were quieter than before: a mean of 9% stolen, a median of 5%. Twenty loaders of 8 cores took under 6 minutes. No run had a violation, and every final check was complete.

| Fault | `d717700d` | `e7847859` | Verdict |
| --- | --- | --- | --- |
| None | `publish` p99 338 and 347 | 146 / 258 / 377; first read 552 | The p99 is met for the first time. No change in between aimed at it, so I credit the hosts |
| A third lose their peers | p99 584 to 799 in three seconds after the fifth | 270 to 494 from 5 s on, and no failure. That third answers all from 10 s on; one unknown outcome | Met. The model's failures after the cut did not show |
| All peer traffic is cut | 98.7% from 10 s on; 0.29% unknown | 99.99%; one unknown outcome. All calls are answered 3 s after it | Met, but see below |
| A new bucket's limit | 97.3% of the lookups, 94% of the listings, 47% of the history reads | 98.6%, 96.3%, 60% | Missed for those reads |
| 5% pause; a slower store; clock steps | Earlier commits | No failure. The steps delay commits for 5 s and 3 s | Met |
| Restart of all instances | 15 s; 239 MiB | 10 s; 288 MiB | Met, except for the memory |
| An empty database | 10 s; 3.6% of the failures unknown | 9 s; 93 of 18,010 | Met |

**What the mailboxes' changes gain.** The same commit without `f99fb5a6` and `bcce4bc7` alternated with it on the same machines, for a cut of 20 s.

| Code | Publishes answered | From 10 s on | Unknown outcomes, of 120,000 |
| --- | --- | --- | --- |
| With them | 99.98%, 99.84%, 99.91% | 99.99%, 100%, 100% | 1, 10, 4 |
| Without them | 99.89%, 99.97%, 99.42% | 100%, 100%, 99.56% | 13, 2, 86 |

Both meet the figures, so the gain over the third run belongs to the hosts, and not to those changes. They may narrow the worst case; three runs do not show that. On slower hosts the cut may still miss.

**Memory at a start.** Five runs began seconds after the previous run's instances had closed. In three, one instance had 301, 369 and 307 MiB before the first fault. The one of 369 MiB owned no head, and used 7% of a core afterwards.
The one start whose log I read had a median `publish` of 2.7 s in its first 5 s, against 0.2 s on the newly loaded database. The 335 MiB of the second run may have the same cause. The reports have only each process's peak. [The first members had kept all heads](bug-first-members-keep-all-heads.md) in those three starts.

| Phase of the steady window | Limit | Measured | Up to the 90% | Why the last were last |
| --- | --- | --- | --- | --- |
| `publish` | 100 / 152: two round trips | 146 / 258 | 66 in the prewrite, 69 in the commit, 4 in other peer calls | 143 in the commit and 108 in the prewrite. Two caller machines have a fifth of that time |
| `poll` | 50 / 79: one round trip | 77 / 156 | 72 in the read of the head | The same two machines |

**On one machine,** `e8cadda1` alternated three times with `e3397aa0`, which precedes the fixes to turns, snapshots and memory. In peer mode, `publish` had a p99 of 201, 208 and 196 against 225, 209 and 199.
Its median and its CPU time per operation were within the range of the earlier commit, or just below it.

## The fifth run

**Questions.** Does the final code of this version keep the steady state and the faults' figures at full size? Which allocation takes an instance above 256 MiB when all instances start on a loaded database, and has its fix held?
Do the flapping members and the loss of a storage node, which last ran at `d717700d`, still pass? One machine cannot hold 600 instances or 2 billion records, and the models have passed wrongly before.

The same sizes at `a75b7d12`, in format 4, on the quietest hosts so far: a mean of 3 to 4% stolen. No run had a violation, and every final check was complete. [The manual](../docs/performance.md#full-load) has the figures.

| Question | Answer |
| --- | --- |
| The steady state | `publish` p99 237, 243, 252 and 261 in four starts. Nothing since the fourth run aimed at it, so I credit the hosts again |
| The cuts, pauses, flaps, a slower store, a lost storage node, an empty database | Met |
| A new bucket's limit | Lookups now reach 99.1%. Listings and history reads still miss |
| Clock steps | **Missed in two of three runs,** by [a delay that did not end](bug-clock-step-delays-commits.md#a-delay-that-does-not-end). The fourth run had only one such step |
| Restart of all instances | 19 and 13 s, and 14 s without `1a477fb7`. In the first, about 100 polls per second failed for eight more seconds, which fits one slow instance. One restart had 287 MiB; that stays open |

**Memory at a start.** [The first members of a new fleet had inherited all heads](bug-first-members-keep-all-heads.md). Each of these starts followed the previous fleet's end within seconds:

| Code | Starts | Publishes that failed in the first 3 s | Heads moved for load in the first 4 s | Largest instance, MiB |
| --- | --- | --- | --- | --- |
| With `1a477fb7` | 4 | 0 | 0 | 234 to 236 |
| The same, in the run that later lost a storage node | 1 | 30 | 0 | 260, at an unknown time |
| Without it | 1 | 1,117 | 15 | 303 |

| Phase of the first steady window | Limit | Typical | Slowest 1% |
| --- | --- | --- | --- |
| `publish` | 100 / 152: two round trips | 140 | 237 |
| `poll` | 50 / 79: one round trip | 73 | 138 |

Both are within twice the limit. I did not attribute this run's time again, because nothing on their paths has changed since the fourth run.
