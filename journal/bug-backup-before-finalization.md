# A chain of backups that began in format 1 lacked commits

**Found by** an independent model-run test of backups.

**Symptom.** A backup was taken while the upgrade of format 1 was pending. A commit of version 0.1, which had been cut off meanwhile, was acknowledged later.
No increment ever had it. With one head ten minutes ahead, the increments also lacked the commits of version 0.4. Cursors, feeds and `AsOf` had the same gap.

**Cause.** While the upgrade is pending, no PUT may advance the clock of a head. A reader instead took five quiet seconds for proof that nothing would commit
below its timestamp. Only a stored clock proves that.

**Fix.** The quiet period is gone, and a read that needs a clock advanced gets `ErrUpgradePending`. So do backups and increments.

A full export still works, because nothing has to continue from it. It lists the heads before and after its reads, and writes its last line only if none has changed.
Its header has another database ID, so an import refuses increments on top of it. `FinalizeUpgrade` revokes the exports that fa7faaa has recorded in format 1,
so their chains end with an error. A chain in a database that fa7faaa has finalized cannot be recognized, and needs a new destination.

**Rejected.** Leaving the export unrecorded but with the real ID: on an idle database, the first export after the finalization has the same timestamp, and records it.
Keeping scans under one observation: a scan yields entries before it can know that no head has changed.

**Tests.** `TestPendingUpgradeRefusesReadsAtUnstoredTimestamp`, `TestNoIncrementContinuesExportFromBeforeFinalization` and `TestFinalizationRevokesRecordedExports` failed
before the fix. `TestExportBesideLegacyWriterLacksTrailer` guards the new check.

**Cost.** Before the finalization, a canary cannot run feeds, backups, or most listings of several partitions. An export no longer waits 5 s.

## A private copy replaces the observation

Format 3 first deleted the observation, and so refused every export of format 1. That left an operator without a backup before an irreversible step.

| Option | Result |
| --- | --- |
| Restore the observation, which pretends to advance a clock | It covers one kind of PUT. A read also aborts attempts and creates the heads of unfinished splits, so a crashed writer could stop the export. It needs a branch in the read path |
| **Finalize a private copy, and export that** | Chosen. An overlay store keeps every PUT in memory. The read path has no special case, and backups work too |

The finalization reads every head. If two listings of the heads, before and after it, are equal, the copy is one state. The digest of that listing is the
ID in the output, so processes share a backup only of the same state, and nothing continues it. The cost is the memory of all heads.
Tests: `TestBackupOfLegacyDatabaseRestoresAndChangesNoObject`, `TestPrivateCopyFinishesWorkOfKilledInstancesWithoutPut`.
