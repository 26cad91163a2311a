package mutation

var ignoreLaterClaim = []Edit{{"internal/jobs/recordremoval/parent_claim.go", `!isAvailable && !c.IsOwnVersion(&newest)`, `!isAvailable && false`}}

// ignoreRepetition also removes the checks for a repetition without a claim, which would stop the call too.
var ignoreRepetition = []Edit{ignoreLaterClaim[0], {"internal/jobs/tenant/repetition.go", `if timestamp <= after {`, `if true {`}}

// parentMutations break the operations on one parent of a group, and incremental exports.
var parentMutations = []Mutation{
	{"undo-reverts-other-writers", removalTests, "TestRefusedRestoreAndImportAreUndone", []Edit{
		{"internal/jobs/tenant/restore.go", `|| j.isUndo && !j.Claim.IsOwnVersion(&version)`, ``},
	}},
	{"parent-operation-ignores-later-claim", removalTests, "TestResumedUndoKeepsResultOfRepetition", ignoreLaterClaim},
	{"simulated-parent-operation-resumes-unfenced", "internal/lab/sim", "TestTenants", ignoreRepetition},
	{"audited-parent-operation-resumes-unfenced", "cmd/ledger", "TestAuditOfMixedFleetHasNoViolation", ignoreRepetition},
	{"undo-ignores-unclaimed-repetition", removalTests, "TestResumedUndoKeepsResultOfUnclaimedRepetition", []Edit{
		{"internal/jobs/tenant/repetition.go", `err == nil && len(unmade) == 0`, `false && len(unmade) == 0`},
	}},
	{"undo-ignores-history-gap", removalTests, "TestResumedUndoKeepsUnclaimedRepetitionAfterErasureOfStream", []Edit{
		{"internal/jobs/tenant/repetition.go", `isMade[change.Key] || head`, `isMade[change.Key] || false && head`},
	}},
	{"parent-operation-keeps-outdated-check", removalTests, "TestRepetitionWritesWhatWasUndoneDuringItsCheck", []Edit{
		{"internal/jobs/recordremoval/parent_claim.go", `err == nil && isOutdated`, `false && isOutdated`},
	}},
	{"parent-operation-replaces-later-commit", removalTests, "TestParentOperationAndItsUndoKeepConcurrentCommits", []Edit{
		{"internal/jobs/tenant/write.go", `getValueTimestamp(&stored[position]) != change.replacedTimestamp`, `false`},
	}},
	{"import-commits-events-in-parallel", removalTests, "TestInterruptedAndRepeatedImportCommitsStreamInOrder", []Edit{
		{"internal/jobs/tenant/write.go", `strings.HasPrefix((*group)[0].Key, logPrefix)`, `logPrefix == ""`},
	}},
	{"ordered-batch-does-not-wait", "internal/transfer", "TestOrderedBatchStartsOnlyAfterPreviousBatchSucceeds", []Edit{
		{"internal/transfer/batch.go", `previousResult != nil &&`, `false &&`},
	}},
	{"restore-is-not-protected", removalTests, "TestRetentionWaitsForRestore", []Edit{
		{"internal/jobs/tenant/restore.go", `defer j.protection.Release(ctx)`, `j.protection.Release(ctx)`},
	}},
	{"restore-omits-idempotency-records", removalTests, "TestRestoreOfDeletedParentRestoresIdempotencyRecords", []Edit{
		{"internal/jobs/tenant/idempotency.go", `err != nil || !hasDeletion`, `true`},
	}},
	{"restore-passes-erasure", removalTests, "TestRestoreWritesNoValueErasedDuringItsClosure", []Edit{
		{"internal/jobs/tenant/restore.go", `run.Context, erasureKey)`, `run.Context)`},
	}},
	{"restore-ignores-history-gap", removalTests, "TestRestoreKeepsHistoryUniquenessAndErasures", []Edit{
		{"internal/jobs/tenant/restore.go", `len(gaps) > 0`, `len(gaps) < 0`},
	}},
	{"restore-accepts-unchanged-holder", removalTests, "TestRestoreBelowIndexBuildNeedsDeclarationAndNoDuplicate", []Edit{
		{"internal/jobs/tenant/dependencies.go", `return node.conflict`, `node.change.Key = key`},
	}},
	{"restore-divides-cycle-of-holders", removalTests, "TestRestoreUndoesRotationOfUniqueValues", []Edit{
		{"internal/jobs/tenant/dependencies.go", `} else if !holder.isListed {`, `} else if false {`},
	}},
	{"restore-trusts-erased-index", removalTests, "TestRecordWithoutManifestIsRefusedAfterErasureOfLaterHolder", []Edit{
		{"internal/jobs/tenant/unlisted.go", `if mayLackEntries {`, `if mayLackEntries && false {`},
	}},
	{"parent-import-trusts-edited-record", removalTests, "TestImportOfParentChangesNothingOnConflict", []Edit{
		{"internal/jobs/tenant/parser.go", `strings.EqualFold(line.Checksum, record.computeChecksum())`, `true`},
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
