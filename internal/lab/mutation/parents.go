package mutation

const tenantTests = "internal/jobs/tenant"

// restartEachCall gives each call of a tenant import or restore its own job.
var restartEachCall = []Edit{
	{"internal/jobs/tenant/job.go", `p := r.Parent`, `p := r.Parent; request.ID = fmt.Sprintf("%x", r.Engine.GetResolver().Partitions.NewRequestID())`},
	{"internal/jobs/tenant/job.go", `err == nil && len(versions)+len(gaps) > 0`, `len(versions)+len(gaps) < 0`},
}

// ignoreJobState also lets a batch replace later commits.
var ignoreJobState = []Edit{
	{"internal/jobs/jobs.go", `err == nil && record.UpdateTimestamp != j.UpdateTimestamp`, `record.ID == ""`},
	{"internal/jobs/cutoff.go", `if len(uncertain) == 0 {`, `if true {`},
	restartEachCall[0], restartEachCall[1],
}

// parentMutations break the operations on one parent of a group, and incremental exports.
var parentMutations = []Mutation{
	{"range-deletion-ignores-filter", removalTests, "TestFilteredRangeDeletionDeletesOnlyEntriesOfItsParent", []Edit{
		{"internal/format/head/deletion.go", `d.Filter.MatchesVersion(version)`, `true`},
	}},
	{"parent-operation-ignores-job-id", removalTests, "TestStalledParentOperationKeepsCommitAfterRepetition", restartEachCall},
	{"simulated-parent-operation-resumes-unfenced", "internal/lab/sim", "TestScriptedResumptionOfStalledParentOperations", ignoreJobState},
	{"audited-parent-operation-resumes-unfenced", "cmd/ledger", "TestAuditOfMixedFleetHasNoViolation", ignoreJobState},
	{"parent-operation-ignores-generation", removalTests, "TestErasureOfEmptyParentSupersedesImportDuringItsCheck", restartEachCall[1:]},
	{"parent-operation-keeps-outdated-check", removalTests, "TestNewJobWritesWhatWasRevertedDuringItsCheck", []Edit{
		{"internal/jobs/tenant/job.go", `len(versions)+len(gaps) == 0 &&`, `len(versions)+len(gaps) >= 0 &&`},
	}},
	{"parent-operation-replaces-later-commit", removalTests, "TestParentOperationAndItsCancellationKeepConcurrentCommits", []Edit{
		{"internal/jobs/cutoff.go", `stored[index].Timestamp > b.getReplacedTimestamp(changes[index])`, `false`},
	}},
	{"parent-operation-ignores-later-deletion", removalTests, "TestRepetitionKeepsDeletionOfKeyThatWasAbsentAtItsStart", []Edit{
		{"internal/jobs/cutoff.go", `stored[index].IsTombstone() || `, ``},
	}},
	{"parent-operation-logs-no-batch", removalTests, "TestCancellationAtEachStepRevertsParent", []Edit{
		{"internal/jobs/tenant/commit.go", `if writeCount > 0 {`, `if writeCount < 0 {`},
	}},
	{"cancellation-replaces-concurrent-commit", removalTests, "TestCancellationKeepsCommitThatFollowsItsScan", []Edit{
		{"internal/jobs/tenant/commit.go", `return state.IsWritable(), nil`, `return true, nil`},
	}},
	{"import-commits-events-in-parallel", removalTests, "TestInterruptedAndRepeatedImportCommitsStreamInOrder", []Edit{
		{"internal/jobs/tenant/write.go", `strings.HasPrefix((*group)[0].Key, logPrefix)`, `logPrefix == ""`},
	}},
	{"ordered-batch-does-not-wait", "internal/transfer", "TestOrderedBatchStartsOnlyAfterPreviousBatchSucceeds", []Edit{
		{"internal/transfer/batch.go", `previousResult != nil &&`, `false &&`},
	}},
	{"restore-is-not-protected", removalTests, "TestRetentionWaitsForRestore", []Edit{
		{"internal/jobs/tenant/restore.go", `plan = changePlan{j.ParentWriter,`, `j.protection.Release(ctx); plan = changePlan{j.ParentWriter,`},
	}},
	{"retention-ignores-unfinished-job", tenantTests, "TestCancellationIsExactAfterRetentionPass", []Edit{
		{"internal/jobs/removal/job_protection.go", `protection.Timestamp >= purge.MaxEndTimestamp`, `true`},
	}},
	{"restore-ignores-range-deletion", tenantTests, "TestRestoreKeepsRangeDeletionOfAbsentRecord", []Edit{
		{"internal/jobs/cutoff.go", ` && isRangeDeleted[index]`, ` && len(isRangeDeleted) < 0`},
	}},
	{"cancellation-takes-reversal-for-own-version", tenantTests, "TestCancellationInCopyWithoutHistoryKeepsInsertedRecords", []Edit{
		{"internal/jobs/batch_log.go", `l.origins[transaction] = originTransparent`, `l.origins[transaction] = originInsertion`},
	}},
	{"restore-omits-idempotency-records", removalTests, "TestRestoreOfDeletedParentRestoresIdempotencyRecords", []Edit{
		{"internal/jobs/tenant/idempotency.go", `err != nil || !hasDeletion`, `true`},
	}},
	{"restore-passes-erasure", removalTests, "TestRestoreWritesNoValueErasedDuringItsClosure", []Edit{
		{"internal/jobs/overlap.go", `earlier.State != StateInterrupted`, `false`},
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
