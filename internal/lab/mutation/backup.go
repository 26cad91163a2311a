package mutation

// backupMutations break export, import and history floors.
var backupMutations = []Mutation{
	{"resumed-backup-omits-later-commits", "admin", "TestBackupHasCommitThatPrecedesDelayedPassStart", []Edit{
		{"admin/backup.go", `Timestamp >= lastCommit`, `Timestamp >= lastCommit*0`},
	}},
	{"restore-as-of-ignores-floors", "admin", "TestRestoreAsOfBesideRemovalsIsExactOrRefused", []Edit{
		{"admin/restore_as_of.go", `f.minTimestamp <= f.timestamp`, `true`},
	}},
	{"import-copies-jobs", "admin", "TestOnlyRestoreOfWholeDatabaseTakesOverJobs", []Edit{
		{"admin/import_spool.go", `isJobKey(record.Key) || `, ``},
	}},
	{"import-relies-on-unfinished-import", "admin", "TestCancellationKeepsValuesOfLaterImport", []Edit{
		{"admin/import_conflict.go", ` && len(holders) == 0`, ``},
	}},
	{"interrupted-import-keeps-erased-key", "admin", "TestOnlyErasureInItsScopeStopsImport", []Edit{
		{"internal/jobs/overlap.go", `removeBounds(scope, j.Scope)`, `scope`},
	}},
	{"canceled-load-creates-database", "admin", "TestPausedLoadCreatesNoDatabaseAfterCancellation", []Edit{
		{"internal/jobs/load/load.go", `err = job.updateRecord(ctx, func(stored *record) { stored.Result = result })`, `job.Result = result`},
	}},
	{"restore-ends-with-overtaken-pass", "admin", "TestResumedBackupPassesErasure", []Edit{
		{"admin/restore.go", `isComplete[index] &&`, ``},
	}},
	{"read-only-rejection-from-cached-head", "admin", "TestCachedReadOnlyHeadRefusesNoLaterWrite", []Edit{
		{"internal/format/head/read_only.go", ` || r == ReadOnlyRejection`, ``},
	}},
	{"read-only-leaves-intents", "admin", "TestPausedWriterCannotCommitInReadOnlyDatabase", []Edit{
		{"admin/read_only.go", `func(*head.Intent) bool { return true }`, `func(*head.Intent) bool { return false }`},
	}},
	{"feed-skips-changes-after-restore", "admin", "TestFeedContinuesOnRestoredDatabase", []Edit{
		{"internal/feed/origin.go", `&& !rewinds:`, `&& false:`},
	}},
	{"export-ends-with-erased-value", "admin", "TestExportBesideErasureRestoresLaterState", []Edit{
		{"admin/export_scan.go", `isCurrent && last.Flags&head.FlagErased != 0`, `false`},
	}},
	{"export-ends-below-floor", "admin", "TestExportBesideErasureRestoresLaterState", []Edit{
		{"admin/export_scan.go", `> s.header.Timestamp`, `> head.MaxTimestamp`},
	}},
	{"export-protects-no-key", "admin", "TestRetentionWaitsForExport", []Edit{
		{"admin/export_pass.go", `defer protection.Release(ctx)`, `protection.Release(ctx)`},
	}},
	{"increment-keeps-erased-value", "admin", "TestIncrementPassesOnErasureOfEndedValue", []Edit{
		{"admin/import_erasures.go", `len(f.sharedErasedKeys)+len(f.erasedKeys) > 0`, `false`},
	}},
	{"import-accepts-increment-of-bucket-copy", "admin", "TestIncrementOfRestoredDatabaseIsRefused", []Edit{
		{"admin/import_increments.go", `case namesDatabases && !slices`, `case false && !slices`},
	}},
	{"read-below-history-floor", "admin", "TestRestoreWithoutHistoryRefusesEarlierReads", []Edit{
		{"internal/read/floor.go", `if s.snapshot == nil ||`, `if true ||`},
	}},
	{"history-continues-from-missing-version", "admin", "TestRestoreWithoutHistoryRefusesEarlierReads", []Edit{
		{"internal/read/floor.go", `scan.After == 0 || floorErr == nil`, `true`},
	}},
	{"export-omits-history-floors", "admin", "TestRestoreWithoutHistoryRefusesEarlierReads", []Edit{
		{"admin/export_pass.go", `merged.Floors.AddFloors(floors...)`, `floors[:0]`},
	}},
	{"merge-drops-history-floors", "admin", "TestKeyFloorSurvivesSplitMergeAndExport", []Edit{
		{"internal/format/head/merge.go", `h.HistoryFloors = mergeFloors(h.HistoryFloors, upper.HistoryFloors, upper.Keys.Start, h.HasFormat(codec.Format4))`, `_ = codec.Format4`},
	}},
	{"restored-clock-below-export", "admin", "TestExportFromClockAheadRestoresAndStaysWritable", []Edit{
		{"internal/partition/bulk/load.go", `w.head.Clock = max(w.head.Clock, timestamp)`, ``},
	}},
	{"export-before-first-commit", "admin", "TestExportBeforeFirstCommitIsError", []Edit{
		{"admin/export_pass.go", `err = p.requireEarlierCommit(ctx)`, ``},
	}},
	{"import-of-empty-file", "admin", "TestExportTruncatedAtAnyByteIsRefused", []Edit{
		{"internal/transfer/reader.go", `case r.LineCount == 0:`, `case false:`},
	}},
	{"batch-follows-failed-batch", "internal/transfer", "TestNoBatchStartsAfterFailedBatch", []Edit{
		{"internal/transfer/batch.go", `err := sourceContext.Err(); err != nil`, `err := ctx.Err(); err != nil`},
	}},
	{"import-checks-conflicts-only-in-advance", "admin", "TestLiveImportKeepsValueCommittedAfterItsCheck", []Edit{
		{"admin/import_commit.go", `overwrites: c.options.Overwrite`, `overwrites: true`},
	}},
	{"import-replaces-later-commit", "admin", "TestResumedImportKeepsLaterCommits", []Edit{
		{"admin/import_conflict.go", `case state.HasLaterCommit:`, `case false:`},
	}},
	{"import-writes-before-conflict-check", "admin", "TestLiveImportChangesValuesOnlyWithOverwrite", []Edit{
		{"admin/import_commit.go", `, PrepareStart: c.checkConflicts`, ``},
	}},
	{"import-conflicts-with-refusal", "admin", "TestImportedIdempotencyRecordReplacesRefusal", []Edit{
		{"admin/import_conflict.go", `txn.OutranksRecord(&record, stored)`, `false`},
	}},
	{"import-writes-record-from-plain-line", "admin", "TestImportRefusesPlainLineWithReservedKey", []Edit{
		{"admin/format.go", `if line.TransactionID == "" {`, `if false {`},
	}},
}
