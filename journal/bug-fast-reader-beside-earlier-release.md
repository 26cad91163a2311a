# A reader's fast clock breaks snapshots of an earlier release's commits

**Ended** in version 0.5, beside which no release that ignores the oracle may run. The two waits and their tests are deleted.

**Status.** Fixed for a single reader whose lead the store's time shows. Otherwise open until every writer is upgraded.

**Found by** an independent model-run test of snapshots, on real processes.

**Symptom.** All writers ran version 0.3 with correct clocks. The only reader ran version 0.4, 600 ms ahead. In four runs, 9 of 30, 2 of 11 and twice 0 of 12
reads had a commit that began after a missing one was acknowledged.

**Cause.** Earlier releases [ignore the oracle](bug-mixed-fleet-snapshot.md), and commit at their wall time or just above the head's clock. The reader's timestamp
is in their future. A commit in a head that has reached it is above the snapshot, and a later commit in another head is within it. The first one does not wait
for its timestamp, because the head has stored the reader's wall time.

## Options

| Option | Verdict |
| --- | --- |
| **Wait until the store's time has reached the timestamp, before the last advance of the heads** | Chosen, but it fails alone. The pass before the round has already moved some heads to the reader's wall time, which can be above the timestamp |
| **Also wait out the lead before the round** | Chosen |
| Always wait 2 s | Not built. Every snapshot of busy partitions would take 4 s longer, also in an upgraded fleet |
| Make earlier releases obey the fence | Not possible: a fence refuses only the requests that declare it |

**Cost.** None unless the wall clock is above the upper bound of the store's time, by at most 2 s. A call that needs a round then waits up to twice for
its distance from the lower bound, at most 2 s each. A store whose clock is slow causes the same waits.

## What remains

- The store reports no time, its clock is ahead too, or its bounds are too wide to show the lead.
- Another read at a fast clock advances heads during the round. That can be another snapshot of the same instance.
- A writer's clock differs from that of an earlier release's writer.

## Tests

`TestFastReaderSeesOneClaimOfWritersWithoutOracle` fails without either wait. `TestEveryFastReaderSeesOneClaimOfWritersWithoutOracle` shows the first two remaining
cases, and is expected to fail. Their writers are version 0.4's, with an oracle that has no round and no floor.

Two reruns of the reproduction had no violation in 14 reads each. That is weak evidence, since half of the runs before the fix had none either.

**Independent test.** With writers of fa7faaa and a reader 900 ms ahead, 0 of 46 reads were wrong, against 41 of 71 before.
With the store's clock 1.5 s behind, the two waits made 28 of 31 snapshots exceed a timeout of 3 s, against 0 of 22. The waits stay, because they replace wrong answers.
