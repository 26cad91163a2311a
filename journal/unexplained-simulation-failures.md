# Rare simulation failures

## Three failures without a trace

A seed does not replay exactly under a plain `go test`, and none of these runs had a trace. Each symptom now has a scripted test and a fix.
No run of the simulation has shown one again, before or after its fix, so the causes of the original runs are inferred.

| Seed | Failure | Cause that gives this symptom |
| --- | --- | --- |
| `TestLifecycle` 1043, peers | After an erasure had returned, a head of the unique index held an erased value, in one of about 1,000 runs | [The cursor of a trim](bug-compaction-cursor-keeps-erased-key.md). A [late intent](bug-late-upload.md), which is open, would explain it too |
| `TestTenants` 31 | `EraseRecord` returned `ErrInvalidArgument`, for a timestamp that was 4 s in the future | [A backward step of the clock](bug-own-timestamp-is-in-future.md) |
| `TestTenants` 1028, peers | A restore was refused with "this call would replace only commits that have followed its start" | [A start that the instance's clock dated](bug-timely-restore-is-refused.md) |

A later failure with the same message had [another cause](bug-erasure-lists-other-subtotals.md). That concerns only aggregates, so it does not explain seed 1043.

### Runs

To widen the window of the first failure, a temporary check searched every revision of the index heads for erased values, from the end of an erasure's sweep of the indexes.

| Code | Runs | Result |
| --- | --- | --- |
| Before the fixes | `TestLifecycle` with peers and that check, 300 seeds from 1040 | No violation. The check matched only in the purges of 10 seeds. In the four that were read, a repetition of the erasure had listed the keys again |
| Before the fixes | `TestTenants`, 300 seeds from 1000 | No failure |
| After the fixes | `TestLifecycle` with peers and that check, which now ignored repetitions, 700 seeds from 20000 | No failure and no match |
| After the fixes | `TestTenants` 31, and 1028 with peers, 30 runs each | No failure |
| After the fixes | `TestSimulation`, `TestRemovals` and `TestOutcomes`, 1,000 seeds each from 730000 | No failure |

At c2de9258, both seeds of `TestTenants` failed in another way: a call was [refused after a slow first read](bug-slow-store-clock-refuses-removal.md), even after the faults had ended.
In seed 1028, that read included the nodes of the claim, which are no longer timed. In seed 31, `DeleteParent` read about ten heads one after another, which took over 500 ms.
Nothing has changed that, so without a store time a repetition may not help.

## Two seeds of version 0.5

At `10a14f6d`, `TestSimulation` ran seeds 900000 to 900699 and 910000 to 915999, each with the default fleet and with `-fleet=peers`. Two of the 13,400 runs failed. Both are fixed.

### Seed 910105, with peers: timestamp order

A commit sorted 45 minutes before one that was acknowledged before it began. [The member had no estimate of the fleet's time](bug-unmeasured-member-uses-own-clock.md) when its clock stepped.

### Seed 912265: progress

Transactions with a timeout of 250 ms were refused for 60 s after the faults had ended, without a request. The first guess, from the error's text, was a backoff. That was wrong.
The seed passed 320 runs in the build of `scripts/build-simulation.sh`, and failed within 200 in a plain build. Replay a failure in both.

The trace showed a new instance whose wall clock was 2.8 s behind. At its first check it was undecided and used that clock, so it did not narrow its bounds of the store's time.
It changed to the store's time 0.7 s later. Each transaction then waited for the width of the bounds, which is up to 1 s, until the next check a minute later.

| Option | Result |
| --- | --- |
| Narrow the bounds at every check, whichever clock is in use | Not built. It misses a clock that steps between two checks, and costs GETs where nothing waits |
| Narrow them whenever a transaction waits | Not built. If the store's servers disagree, the bounds stay wide and the GETs never end |
| A separate interval of a minute, which only an instance on the store's time begins | Chosen. `TestShortCallsCommitAfterChangeToStoreTime` fails without it |

The first version of that test passed without the fix: `OpenDatabase` happened to cross a whole second, which narrowed the bounds to 100 ms. Both tests of short calls now open at a whole second.

## The long run of version 0.5

Each run had a new seed, from 2000000 to 2075719 and from 3000000 to 3040999, plus the base of its test. The build was that of `scripts/build-simulation.sh`.
The code changed during the run, so each batch used a recent commit, and the second table gives the count for each.

| Test | Seeds | Failed |
| --- | --- | --- |
| `TestSimulation` | 79,500 | 2 |
| `TestSimulation` with `-fleet=peers` | 11,000 | 1 |
| `TestReadLeases` | 6,600 | 0 |
| `TestRemovals` | 7,600 | 0 |
| `TestOutcomes` | 8,600 | 0 |
| `TestRemovalsWithReadLeases` | 1,400 | 0 |
| `TestTenants` | 740 | 0 |
| `TestLifecycle` | 640 | 0 |
| `TestDeletions` | 640 | 0 |
| All | 116,720 | 3 |

| Commit | Seeds |
| --- | --- |
| 4b59af8b | 7,500 |
| 5d4950bf | 9,700 |
| 35354cce | 9,800 |
| 3aea4aba | 6,300 |
| c971a4f7 | 13,800 |
| 08309f1d | 9,100 |
| 738a9a72 | 11,120 |
| a71eaea4 | 13,220 |
| faf09145 | 9,060 |
| cd679884 | 16,120 |
| 97c53093 | 11,000 |

| Seed | Failure | Cause |
| --- | --- | --- |
| 2022498, peers, at 35354cce | Timestamp order, by 30 s, and by up to an hour in replays | [The end of the holdover](bug-unmeasured-member-uses-own-clock.md#the-end-of-the-holdover). Before the fix the seed failed within 10 runs and within 20. After it, 40 runs passed |
| 3027410, at cd679884 | Progress: transactions with a timeout of 250 ms were refused for 60 s | [A resigned member is no clock reference](bug-resigned-reference-delays-commits.md). It is open |
| 2070250, at cd679884 | Progress: the same refusals, in store-only mode | What remains of seed 912265. The narrowing ended after one GET, and was not repeated for a minute. Probably the estimate of the round trip was still high from the faults, so that the bounds counted as narrow. Only a narrowing that fails now delays the next one (`TestShortCallsCommitAtStoreTimeAfterSlowReplies`). The seed then passed 20 runs |

A seed of `TestSimulation` took about 0.5 s of CPU time, with a flat profile. One of `TestTenants`, `TestLifecycle` or `TestDeletions` took about ten times as long, hence their small share.
These simulations have no standby. The randomized tests of the other packages ran with more seeds than in CI, from 0, and none failed:

| Tests | Commit | Seeds of each |
| --- | --- | --- |
| The three comparisons of restores in `admin`, and `TestFeedsEqualModel` | 38192513 | 40 |
| `TestCollectGarbageBesideKilledWriters`, `TestExportIsSnapshotThatRestores` | 38192513 | 100 |
| `TestSchemaChangesBesideConcurrentWriters`, `TestListingsMatchModel` | 38192513 | 60 |
| The three randomized tests of standbys in `admin` | 738a9a72 | 30 |

## Seeds that timed out under load

On a machine with a load of 200, seed 6 of `TestLifecycle` exceeded its 2 minutes. Under the race detector it exceeded its 10 minutes, as did seeds 6 and 8 of `TestDeletions`.
None is a livelock. The first ended in each of 11 replays, after 15 to 24 s of CPU time, at 4b59af8b too. Under the detector the three took 126, 16 and 52 s.
Their stack dumps have 1,400 to 8,100 goroutines in a paused process: timers fire during a simulated pause, so retries accumulate.

The limit was in real time. `startWatchdog` now extends it while the process is short of CPU time, and still ends a livelock or a deadlock.
