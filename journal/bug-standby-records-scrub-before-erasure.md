# A standby records a scrub before it has erased the values

**Found by** an independent model-run test of standbys and backups, with separate processes.

**Symptom.** An index was dropped in format 3, and the primary was finalized. The replicator died just after its next checkpoint. After a forced promotion and a finalization,
all 1,500 values of the index were still in the manifests. Without a fault, a backup of the standby at that checkpoint kept them through all later increments.

**Cause.** One version of the catalog records that a table's manifests are scrubbed. A finalization and an increment both trust it.
A standby in format 3 copied that version without the scrub, which needs format 4, and left the scrub to its own upgrade after the checkpoint.

**Fix.** A scrub is always in the pass that has its record, so it leaves the trees before the checkpoint, and a promotion finishes it. The standby activates format 4 before it stages such a pass.
The primary has done so by then. The standby's upgrade no longer has a scrub of its own.

**Cost.** That pass waits for the format fence and for the scrub, so the lag rises once. It was not timed.
If the replicator dies during the scrub, a backup of the standby gets a retryable error until another has finished it, as during any erasure.

**Test.** `TestStandbyRecordsNoScrubBeforeItsErasure` kills the replicator at each PUT, and then promotes the standby or takes two backups of it.
