package mutation

// idempotencyMutations break idempotency records, refusals, and the replay of records of format 1.
var idempotencyMutations = []Mutation{
	{"deleted-legacy-record-is-forgotten", scenarios, "TestLegacyIdempotencyRecordsReplayAfterRangeDeletion", []Edit{
		{"internal/txn/legacy.go", `if isRecord {`, `if isRecord && false {`},
	}},
	{"ordinary-legacy-value-is-replayed", scenarios, "TestLegacyValueReplaysOnlyUnderDeclaredPrefix", []Edit{
		{"internal/txn/idempotency.go", `if entry.Key == state.LegacyKey {`, `if false {`},
	}},
	{"retention-removes-legacy-record", scenarios, "TestRetentionDestroysLegacyResultAndKeepsCallCommitted", []Edit{
		{"internal/format/compaction/purge.go", `case s.mayBeLegacyRecord(items[index:]):`, `case false:`},
	}},
	{"record-is-ordinary-key", scenarios, "TestIdempotencyRecordIsHiddenFromReadsAndWrites", []Edit{
		{"idempotency.go", `prefix + keyrange.RecordMarker + name`, `prefix + "#" + name`},
	}},
	{"record-key-is-ambiguous", scenarios, "TestIdempotencyKeyIsDistinctFromOtherPrefixesAndOrdinaryKeys", []Edit{
		{"idempotency.go", `prefix + keyrange.RecordMarker + name`, `prefix + name + keyrange.RecordMarker`},
	}},
	{"ordinary-key-is-replayed", scenarios, "TestIdempotencyKeyIsDistinctFromOtherPrefixesAndOrdinaryKeys", []Edit{
		{"internal/format/tree/entry.go", `d.GetVersion() != 1 || `, ``},
	}},
	{"scan-returns-records", scenarios, "TestIdempotencyRecordIsHiddenFromReadsAndWrites", []Edit{
		{"internal/read/scan.go", `isRecord && !w.rest.IncludesRecords`, `isRecord && false`},
	}},
	{"scan-reads-every-record", scenarios, "TestListingSeeksPastIdempotencyRecords", []Edit{
		{"internal/read/scan.go", `w.rest.Keys = w.rest.Keys.SkipRange(skipped, w.rest.Reverse)`, ``},
	}},
	{"failure-stores-no-refusal", scenarios, "TestFailedRepetitionRejectsLateFlip", []Edit{
		{"internal/txn/idempotency.go", `outcome == nil || !state.hasFailed`, `true || !state.hasFailed`},
	}},
	{"commit-ignores-refusal", scenarios, "TestFailedRepetitionRejectsLateOutbox", []Edit{
		{"internal/txn/idempotency.go", `= head.OperationCompareAndSet,`, `= head.OperationPut,`},
	}},
	{"call-commits-over-refusal-of-later-revision", scenarios, "TestFailedRepetitionRejectsCallPausedInClosure", []Edit{
		{"internal/txn/idempotency.go", ` && state.refusal.Revision <= state.firstView.Revision`, ``},
	}},
	{"paused-call-ignores-first-view", scenarios, "TestFailedRepetitionRejectsCallPausedInClosure", []Edit{
		{"internal/txn/idempotency.go", `state.firstView.HasWritesOf(state.refusal.Transaction)`, `true`},
	}},
	{"paused-call-ignores-duration", scenarios, "TestFailedRepetitionRejectsCallPausedBeforeFirstRequest", []Edit{
		{"internal/txn/idempotency.go", `state.firstReadDuration >= state.refusalAge`, `false`},
	}},
	{"refusal-ignores-earlier-age", scenarios, "TestRefusalOfSlowCallKeepsLaterFailureFinal", []Edit{
		{"internal/txn/idempotency.go", `state.latestStart = start`, ``},
	}},
	{"slow-call-keeps-refusal-age", scenarios, "TestSlowProcessesCommitAfterFailureInFastOne", []Edit{
		{"internal/txn/idempotency.go", ` && !errors.Is(outcome, errSlowFirstRead)`, ``},
	}},
	{"owner-dates-refusal-by-earlier-revision", scenarios, "TestFailedRepetitionRejectsCallWithoutFirstRead", []Edit{
		{peerPackage + "/revision_ages.go", `logged.revision >= revision && `, ``},
	}},
	{"owner-dates-refusal-by-other-head", peerPackage, "TestRevisionLogNeverOverstatesAnAge", []Edit{
		{peerPackage + "/revision_ages.go", ` && logged.keys.ContainsKey(key)`, ``},
	}},
	{"call-without-first-read-ignores-its-age", scenarios, "TestFailedRepetitionRejectsCallWithoutFirstRead", []Edit{
		{"internal/txn/idempotency.go", `state.getAge()-storedAge >=`, `-storedAge >=`},
	}},
	{"stale-absence-hides-record", scenarios, "TestFailedInsertReplaysCommitThatReplicaHasNotSeen", []Edit{
		{"internal/txn/idempotency.go", ` || c.idempotency.isRecordCondition(outcome)`, ``},
	}},
	{"record-ends-wait", scenarios, "TestIdempotencyRecordEndsNoWait", []Edit{
		{"internal/read/recheck.go", `if c.isAwaited != nil {`, `if false {`},
	}},
	{"request-digest-is-ignored", scenarios, "TestRequestDigestDetectsReusedKey", []Edit{
		{"internal/txn/idempotency.go", `stored.requestDigest != state.RequestDigest`, `false`},
	}},
	{"legacy-record-is-not-checked", scenarios, "TestLegacyIdempotencyRecordsReplay", []Edit{
		{"internal/txn/idempotency.go", `key := state.LegacyKey; key != ""`, `key := state.LegacyKey; false`},
	}},
	{"legacy-intent-is-not-marked", scenarios, "TestLegacyIdempotencyRecordsReplay", []Edit{
		{"internal/format/head/encoding.go", `tree.GetFlags(d)`, `tree.Flags(d.GetByte())`},
	}},
	{"legacy-import-is-not-recognized", scenarios, "TestLegacyIdempotencyRecordsReplay", []Edit{
		{"internal/read/legacy.go", `&& imports[entry.Transaction]`, `&& false`},
	}},
	{"legacy-put-is-replayed", scenarios, "TestLegacyPutIsNoIdempotencyRecord", []Edit{
		{"internal/read/legacy.go", ` && imports[entry.Transaction]`, ``},
	}},
	{"legacy-record-is-exported-unmarked", scenarios, "TestIdempotencyRecordsOfBothFormatsSurviveExportAndImport", []Edit{
		{"admin/export_scan.go", `s.legacyImports.MayBeRecord(version)`, `false`},
	}},
	{"legacy-outbox-is-applied", "internal/delivery/outbox", "TestRequestsOfOlderFormatAreIgnored", []Edit{
		{"internal/delivery/outbox/encoding.go", ` || d.GetVersion() < codec.BaseVersion`, ``},
	}},
}
