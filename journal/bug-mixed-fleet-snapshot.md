# Snapshots showed two claims during a rolling deployment

**Found by** an independent model-run test of [the timestamp oracle](bug-clock-offset-shows-two-claims.md), before its release.

**Symptom.** All clocks were right. A new instance deleted a claim. An instance of version 0.3 saw that, and inserted its own in another partition.
17 of 26 snapshots had both claims. Neither release alone showed that.

**Cause.** A round ended at the ceiling, about 1.2 s in the future. New writers committed above it at once, and were visible during their commit wait.
Version 0.3 ignores the oracle, so it committed at its wall time, within the snapshot.

**Fix.** A writer waits for the floor before it sends its Commit, and the reader before it advances the heads. With that alone, each snapshot would stop
all writers for 1.2 s. The reader therefore only selects the ceiling at first. The round ends at that time, or when a writer needs a higher ceiling.

**Test.** `TestCommitAboveSnapshotIsInvisibleBeforeItsWallTime` fails without the fix. `TestConcurrentSnapshotsStarveNoWriter` bounds the wait.

**Cost.** A round takes up to one more PUT, and a writer can hold its intents while it waits. Commits of version 0.3 are still ordered only by the clocks.
In virtual time at 50 ms per request, the slowest commit beside one snapshot of 600 busy partitions took 0.9 s. Beside four readers that open snapshots without
a pause for 30 s, it took up to 3.8 s in 320 runs, against 1.4 s in 10 runs before.
