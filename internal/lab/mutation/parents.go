package mutation

var ignoreLaterClaim = []Edit{{"table/parent_claim.go", `!isAvailable && !c.isOwnVersion(&newest)`, `!isAvailable && false`}}

// ignoreRepetition also removes the checks for a repetition without a claim, which would stop the call too.
var ignoreRepetition = []Edit{ignoreLaterClaim[0], {"table/parent_repetition.go", `if timestamp <= after {`, `if true {`}}

// parentMutations break the operations on one parent of a group, and incremental exports.
var parentMutations = []Mutation{
	{"deletion-of-parent-covers-other-group", removalTests, "TestDeleteParentSparesGroupOfSameName", []Edit{
		{"table/parent_delete.go", `strings.HasPrefix(parent.prefix, table.prefix)`, `true`},
	}},
	{"undo-reverts-other-writers", removalTests, "TestRefusedRestoreAndImportAreUndone", []Edit{
		{"table/parent_restore.go", `|| j.isUndo && !j.claim.isOwnVersion(&version)`, ``},
	}},
	{"parent-operation-ignores-later-claim", removalTests, "TestResumedUndoKeepsResultOfRepetition", ignoreLaterClaim},
	{"simulated-parent-operation-resumes-unfenced", "internal/lab/sim", "TestTenants", ignoreRepetition},
	{"audited-parent-operation-resumes-unfenced", "cmd/ledger", "TestAuditOfMixedFleetHasNoViolation", ignoreRepetition},
	{"undo-ignores-unclaimed-repetition", removalTests, "TestResumedUndoKeepsResultOfUnclaimedRepetition", []Edit{
		{"table/parent_repetition.go", `err == nil && len(unmade) == 0`, `false && len(unmade) == 0`},
	}},
	{"undo-ignores-history-gap", removalTests, "TestResumedUndoKeepsUnclaimedRepetitionAfterErasureOfStream", []Edit{
		{"table/parent_repetition.go", `isMade[change.Key] || head`, `isMade[change.Key] || false && head`},
	}},
	{"stream-erasure-starts-below-acquisition", removalTests, "TestErasureOfStreamSucceedsAfterRestoreInOtherPartition", []Edit{
		{"table/range_delete.go", `r.parent == nil && r.acquisitionKey != ""`, `false`},
	}},
	{"deletion-ignores-later-restore", removalTests, "TestResumedDeletionKeepsParentAfterRestoreWithoutChange", []Edit{
		{"table/parent_claim.go", `err == nil && wasAcquired`, `false && wasAcquired`},
	}},
	{"deletion-ignores-unclaimed-restore", removalTests, "TestResumedDeletionKeepsRecordsOfUnclaimedRestore", []Edit{
		{"table/removal_check.go", `len(values) > 0`, `len(values) < 0`},
	}},
	{"erasure-accepts-fence-of-earlier-purge", removalTests, "TestRepeatedErasureReportsUnclaimedCopyOfPurgedValue", []Edit{
		{"table/removal_check.go", `min(purgedTimestamp, timestamp)`, `0`},
	}},
	{"drop-does-not-fence-restores", removalTests, "TestResumedRestoreWritesNoDroppedValue", []Edit{
		{"table/drop.go", `if table.infix != "" {`, `if false {`},
	}},
	{"parent-operation-keeps-outdated-check", removalTests, "TestRepetitionWritesWhatWasUndoneDuringItsCheck", []Edit{
		{"table/parent_claim.go", `err == nil && isOutdated`, `false && isOutdated`},
	}},
	{"parent-operation-replaces-later-commit", removalTests, "TestParentOperationAndItsUndoKeepConcurrentCommits", []Edit{
		{"table/parent_write.go", `getValueTimestamp(&stored[position]) != change.replacedTimestamp`, `false`},
	}},
	{"import-commits-events-in-parallel", removalTests, "TestInterruptedAndRepeatedImportCommitsStreamInOrder", []Edit{
		{"table/parent_write.go", `strings.HasPrefix((*group)[0].Key, logPrefix)`, `logPrefix == ""`},
	}},
	{"ordered-batch-does-not-wait", "internal/transfer", "TestOrderedBatchStartsOnlyAfterPreviousBatchSucceeds", []Edit{
		{"internal/transfer/batch.go", `previousResult != nil &&`, `false &&`},
	}},
	{"restore-is-not-protected", removalTests, "TestRetentionWaitsForRestore", []Edit{
		{"table/parent_restore.go", `defer j.protection.Release(ctx)`, `j.protection.Release(ctx)`},
	}},
	{"restore-omits-idempotency-records", removalTests, "TestRestoreOfDeletedParentRestoresIdempotencyRecords", []Edit{
		{"table/parent_idempotency.go", `err != nil || !hasDeletion`, `true`},
	}},
	{"range-deletion-ignores-filter", removalTests, "TestLargeParentIsDeletedInOneTransactionAndCanBeRestored", []Edit{
		{"internal/format/head/deletion.go", `d.Filter.MatchesVersion(version)`, `true`},
	}},
	{"filtered-deletion-ignores-new-index", removalTests, "TestPausedDeletionOfParentCoversNewIndex", []Edit{
		{"table/parent_delete.go", `readCatalog(run.Context, run.Transaction)`, `readCatalog(run.Context, newCurrentSession(r.engine))`},
	}},
	{"restore-passes-erasure", removalTests, "TestRestoreWritesNoValueErasedDuringItsClosure", []Edit{
		{"table/parent_restore.go", `run.Context, erasureKey)`, `run.Context)`},
	}},
	{"restore-ignores-history-gap", removalTests, "TestRestoreKeepsHistoryUniquenessAndErasures", []Edit{
		{"table/parent_restore.go", `len(gaps) > 0`, `len(gaps) < 0`},
	}},
	{"restore-accepts-unchanged-holder", removalTests, "TestRestoreBelowIndexBuildNeedsDeclarationAndNoDuplicate", []Edit{
		{"table/parent_dependencies.go", `return node.conflict`, `node.change.Key = key`},
	}},
	{"restore-divides-cycle-of-holders", removalTests, "TestRestoreUndoesRotationOfUniqueValues", []Edit{
		{"table/parent_dependencies.go", `} else if !holder.isListed {`, `} else if false {`},
	}},
	{"restore-trusts-erased-index", removalTests, "TestRecordWithoutManifestIsRefusedAfterErasureOfLaterHolder", []Edit{
		{"table/parent_unlisted.go", `if mayLackEntries {`, `if mayLackEntries && false {`},
	}},
	{"parent-import-trusts-edited-record", removalTests, "TestImportOfParentChangesNothingOnConflict", []Edit{
		{"table/parent_parser.go", `strings.EqualFold(line.Checksum, record.computeChecksum())`, `true`},
	}},
	{"increment-keeps-removed-keys", "admin", "TestIncrementPassesOnRemovalsOfRecordsAndIndexEntries", []Edit{
		{"admin/import_increments.go", `m.replacesKey(earlier.Key)`, `false`},
	}},
	{"increment-omits-replaced-keys", "admin", "TestIncrementPassesOnRemovalsOfRecordsAndIndexEntries", []Edit{
		{"internal/read/versions.go", `gap.Keys.ContainsKey(version.Key) &&`, `false &&`},
	}},
	{"increment-keeps-earlier-erased-versions", "admin", "TestIncrementPassesOnErasureOfEarlierVersions", []Edit{
		{"admin/import_erasures.go", `floor.Pattern.MatchesKey(key)`, `false`},
	}},
	{"import-accepts-missing-increment", "admin", "TestBrokenChainOfIncrementsIsRefused", []Edit{
		{"admin/import_increments.go", `next.Since > earlier.Timestamp`, `false`},
	}},
}
