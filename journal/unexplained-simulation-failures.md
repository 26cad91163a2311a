# Rare simulation failures

A seed does not replay exactly under a plain `go test`, and none of these runs had a trace. Each symptom now has a scripted test and a fix.
No run of the simulation has shown one again, before or after its fix, so the causes of the original runs are inferred.

| Seed | Failure | Cause that gives this symptom |
| --- | --- | --- |
| `TestLifecycle` 1043, peers | After an erasure had returned, a head of the unique index held an erased value, in one of about 1,000 runs | [The cursor of a trim](bug-compaction-cursor-keeps-erased-key.md). A [late intent](bug-late-upload.md), which is open, would explain it too |
| `TestTenants` 31 | `EraseRecord` returned `ErrInvalidArgument`, for a timestamp that was 4 s in the future | [A backward step of the clock](bug-own-timestamp-is-in-future.md) |
| `TestTenants` 1028, peers | A restore was refused with "this call would replace only commits that have followed its start" | [A start that the instance's clock dated](bug-timely-restore-is-refused.md) |

## Runs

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

## Open: two seeds of version 0.5

At `10a14f6d`, `TestSimulation` ran seeds 900000 to 900699 and 910000 to 915999, each with the default fleet and with `-fleet=peers`. Two of the 13,400 runs failed. Neither has a directed test yet.

### Seed 910105, with peers: timestamp order

A commit sorts 45 minutes before one that was acknowledged before it began. Six replays gave the same history.
It is fixed: [the member had no estimate of the fleet's time](bug-unmeasured-member-uses-own-clock.md) when its clock stepped.

### Seed 912265: progress

A transaction with a timeout of 250 ms was refused after the faults had ended. It spent all of that time outside requests, probably in a backoff. It has not been replayed.
