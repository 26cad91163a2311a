# Chance failures and the duration of CI

## Problem

`.ci/run` failed twice on unchanged code, and took 17.6 minutes on 32 idle cores. Goroutine order is not deterministic in a `synctest` bubble, so every
statistic in a test is a random variable. With 2,150 tests in three builds and 600 mutations, a rate of 1 in 300 in a few of them is enough.

## Mutations

Nine mutations named a batch of simulation seeds, and one survived.

| Option | Result |
| --- | --- |
| More seeds until one fails | Not built. It lowers the rate of a miss without bounding it, and each change of the library moves that rate |
| The runtime overlay of `scripts/build-simulation.sh` | Not built. A batch would replay, but whether it detects a mutation would still change with every commit |
| A script per mutation | Chosen. Each failed in 40 of 40 runs, in 0.01 to 0.3 s instead of 15 to 100 s |

Six of the nine exist to show that the simulation's clients can detect a fault. Their scripts therefore use those clients and their checks, with the random faults off.
The first script for a superseded tombstone passed on its mutation: the suspended compaction had planned its step before the key was written again.

Each mutation then ran 6 times, and 25 or 100 times more by its cost. `instance-publishes-erased-start-key` survived 27 of 100 runs after failing in all 6, and now has a unit test.

## Tests

Every test ran between 1 and 100 times, by its cost, and the simulations and benchmarks up to 20 times more.

| Test | Finding | Now |
| --- | --- | --- |
| `TestStoreOnlyModeNeedsMoreStoreCapacityThanPeerMode`: 25% of the publishes succeeded, expected 40% | No regression. Version 0.4 has a median of 75% and a minimum of 46% in 190 runs, and this version 75% and 48%. The window had 4 s and 118 calls, and the calls in flight fail together. In runs of 36 s, both versions have single windows near 50% between windows of 75%. The 25%, with 22 unknown outcomes, did not recur in 490 runs, but does in longer ones: see below | The 40% in 4 s, and also 55% in 24 s. The second alone was weaker |
| `TestReadOfBusyHeadsStoresShortBarriers`: a commit took 798 ms, expected 750 | 13 of 90 runs exceed 550 ms. The wrong guess was the barriers: most slow commits start after their removal. A trace showed their head moving to another group of combiners. A review found that they also need the reader | With one group, 120 runs stay below 550 ms, and the bound is 650 ms. With moves the bound is 1 s: 750 ms needs a change of the library |
| `TestAuditOfMixedFleetHasNoViolation` | Found by reading: a slow start could use up the 4 s before a required kind of round | Each kind runs at least once |
| `TestLargeTransactionsDoNotOverflowSlot` | It sometimes stores more than the 1,000 objects that a helper listed | The helper reads every page |
| `TestActivityListsOwnerWithoutReportAsSilent` | A rare data race: it replaced the clock of a running instance after `synctest.Wait`, which orders only earlier accesses | The instance's store hides the viewers |
| `TestDirectoryBucketPassesConformanceChecksAcrossSessions`: one `SignatureDoesNotMatch` | The stand-in gave every session one access key ID, by which the SDK caches its derived key. A late request of the previous session could put that key back | One ID per session |

The first two replacements were weaker, and further runs contradict both findings:

- The dip recurs. One of 93 runs had windows of 74, 61, 47, 76, 32 and 34%, with 38 unknown outcomes in one window; no other window had more than 3. The cause is unknown. A mean over 24 s hides one such window, so the test also has its bound of 40% for the first 4 s again. That run's mean, 54%, would fail too.
- A slow commit needs both a move and the reader. Of 120 runs each, none exceeded 550 ms without the reader (94 of them had moves), none with one group, and 15 with both. `TestReadOfMovingHeadsStoresShortBarriers` keeps that case, with a bound of 1 s. One of 236 runs exceeds the original 750 ms.

### A move waited for a lease that every sender left to the others

A trace of the slow commits showed 275 ms between the head's move and the first PUT of the new group's lease. Both senders to that head were combiners of other groups.
A combiner left a free lease to others for a whole lease timeout, so that roles spread.

| Option | Result |
| --- | --- |
| A sender that yields writes the head itself | Not built. At full load, 22 combiners would race with each new one, and [such races cost it its backlog](combiner-groups.md) |
| Combiners do not yield | Not built. A seventh of the new groups would then go to an instance that has a role |
| **A combiner yields for 50 ms and one more read. An instance that is short of CPU yields as before** | Runs above 550 ms fell from 28 of 200 to 9 of 840, with a maximum of 685 ms. The bound is 750 ms again |

### A combined head stalled on a saturated store

With 400 requests per second for a load that needs 1,000, 3 of 1,132 runs of 28 s had a window of 4 s with 9 to 36 unknown outcomes. The failed commits had waited 4.5 s for the busiest head.
That was too rare to trace, so I measured the longest pause between two stored revisions of that head in each run. The four longest had one pattern: the store refused the combiner's PUT a few times, and then lost a copy or its reply.
Each refusal had doubled the hedge delay, and the hedge needed a token, so one loss cost up to 2 s. Two or three in a row would explain 4.5 s; no trace has such a run.

| Each row adds to the one above | Runs | With a pause above 1.5 s | Longest pause |
| --- | --- | --- | --- |
| Before | 40 | 9 | 2.7 s |
| Only a hedge that is sent doubles the delay of a shared request, and an overdue one needs no token | 60 | 2 | 2.5 s |
| A combiner's PUT is shared even if it has only that instance's requests | 60 | 2 | 2.6 s, with two losses |

The 2.5 s of the second row were such a PUT. A loss still costs four hedge delays, 0.8 s here: an earlier hedge would add copies to the very object that is congested.
`TestCombinerRepeatsLostPutSoonAfterRefusals` fails without either change.

## A second search

CI failed again, in a test of 20 ms that fails once in a hundred runs. So this search ran each test about in inverse proportion to the root of its cost. Other load shared the machine.

| What ran | Runs | Failures |
| --- | --- | --- |
| 2,158 of 2,363 tests, each in its own processes: 1,882 at least 25 times, and 1,134 at least 100 times | 234,000 | 0 |
| The whole suite, on successive commits and both toolchains | 5 complete runs, of the 10 planned | 0 |
| 585 of 650 mutations, 20 or 100 times each | 41,000 | 0 survivors |
| The generated seeds of CI | 5 each, and 20 of the short ramp of 1011 | 0 |

The other 205 tests mostly take over 2 s, and ran only in the whole suites. That was the gap: the second test below is one of them, and a run of `.ci/run` found it.

| Test | Rate | Cause | Now |
| --- | --- | --- | --- |
| `TestRacingPublishersStoreEveryStartInFewPages` | 13 of 1,500 | The library: a publisher dropped its start keys after six lost races for a page | It tries until its task times out, with a backoff of at most four round trips. 0 of 1,500; the slowest took 4.3 s of the 10, and 5 s with a limit of eight |
| Seed 1011 on its short ramp | 0 of 20. A normal model of its steps gives 0.7% | The lowest of eight counts of about 52 is divided by the highest. That ratio was 0.63 to 0.89, and the limit is 0.6 | **Open.** Dividing by the median, with the same floor in commits, would only halve the rate |

`TestAttemptContinuesAcrossMergesOfAllItsHeads` now counts the intents, and so fails in 200 of 200 runs of the mutation that it used to miss.
The rollout test still skips in a checkout without the previous release's commit: it builds that release, which has 4 MB of source.

The timeouts of `.ci/run` are in real time. With a load average of 100 to 260 on 32 cores, a run took 52 minutes, and its three test steps exceeded them.

## Required paths of the simulations

A batch of 10 seeds must reach each of its paths twice. Each batch ran four to six times with the counters of every seed. Two paths depended on a few seeds and on the order of goroutines.
The chances are estimates from those few runs, with independent seeds.

| Path | Totals | Chance of a miss | Now |
| --- | --- | --- | --- |
| `copy/planned_promotion` | 8 to 15 | About 1 in 100,000 | In every fifth seed, all operators run planned promotions, and the faults end before their last tries. 30 of 30 such seeds reached it |
| `tenant/feed_gap` | 8 to 290, mostly from one seed | About 1 in 1,000 | Every fifth seed erases a write that the stopped consumer has not read. 28 of 28 runs reached it |
| `tenant/export_beside_erasure` | 8 to 16 | About 1 in 100,000 | Unchanged |
| `deletion/complete_expiry` | 6 in every run | The seed alone decides it | Unchanged |

The lowest total of every other path was at least 2.8 times its minimum. All 664 mutations then failed their tests in five of five runs.

## A fault in the order of timestamps

`TestMembersKeepOrderWhileTheirMedianChanges` failed in about 1 of 180 subtests: a commit sorted up to 16 ms before an acknowledged one. A script that only removes members, at random instants, failed in each of 12 processes within 40 s.

When the fleet's time moves back, a member's time stays at a floor until the new time reaches that. A commit slept for its distance from the members that still used the previous time, but a time at the floor
does not advance during a sleep. The wait now includes the remaining time at the floor. The script then passed 1,625 of 1,625 runs. `TestWaitInTransitionOutlastsFloor` checks every instant of that period.

## Duration

The steps took 18,000 s of CPU time, which is 9.4 minutes on 32 cores. The race tests took 8,500 s of that, in four shards per package, and the longest shard took 776 s on one core.

- The race tests now run in shards of five from one queue, and the simulation divides its seeds among workers there too. Five consecutive tests per shard gave one of 712 s on a busy machine, because costly tests are neighbors. They are now interleaved.
- Three sequences of steps overlap, instead of three stages that each waited for their slowest package.
- The mutations use the ordinary build cache, and all share one build. Their own cache compiled the module a further time.
- `nice` for the race tests was rejected: it would starve those that use real time.

One run then took 14.7 minutes, and one beside other load 21.4. The race step is still the critical path: it compiled for 342 s beside the linter, and its two longest shards took 481 and 465 s. Not tried: a lower priority for the linter, and shards of one test for the simulations.
