package mutation

// storeMutations break the handling of stores that reject or refuse requests, or ignore conditions, and the batches that save PUTs.
var storeMutations = []Mutation{
	{"poll-confirms-unchanged-object", "internal/storeio", "TestPollConfirmsNoPutThatHasLost", []Edit{
		{"internal/storeio/speculation.go", `x.name, predicted.ETag)`, `x.name, predicted.ETag)
		if err == nil {
			err = objectstore.ErrNotModified
		}`},
	}},
	{"read-converts-legacy-head", scenarios, "TestReadsDoNotConvertLegacyDatabase", []Edit{
		{"internal/partition/directory/descriptor.go", `client.SetWriteGate(format.checkPut)`, ``},
	}},
	{"export-ignores-legacy-writer", scenarios, "TestExportBesideLegacyWriterLacksTrailer", []Edit{
		{"internal/migration/private_copy.go", `currentID != stateID`, `currentID != currentID`},
	}},
	{"write-finalizes-upgrade", scenarios, "TestIdleLegacyDatabaseKeepsItsFormatUntilUpgradeIsFinal", []Edit{
		{"internal/partition/directory/upgrade.go", `return errReadOnlyFormat`, `return f.AdvanceStage(ctx, Upgrade{codec.FormatVersion, StageMigrating})`},
	}},
	{"upgrade-keeps-watermark", scenarios, "TestFinalizationRefusesRequestsFromFormat2Views", []Edit{
		{"internal/format/head/upgrade.go", `h.endAttemptsBelow(h.Revision, wallTime)`, ``},
	}},
	{"merge-ignores-formats", scenarios, "TestMergeOfDifferentFormatsRefusesRequestsFromFormat2Views", []Edit{
		{"internal/format/head/merge.go", `h.upgradeFormat(max(h.FormatVersion, upper.FormatVersion), wallTime)`, `h.FormatVersion = max(h.FormatVersion, upper.FormatVersion)`},
	}},
	{"closure-ignores-upgrade", scenarios, "TestClosureThatSawPendingUpgradeDoesNotCommitAfterFinalization", []Edit{
		{"internal/txn/run.go", `c.declareFormat(t)`, ``},
	}},
	{"upgrade-keeps-intents", scenarios, "TestFinalizationResumesAfterCrashAtEveryPut", []Edit{
		{"internal/migration/heads.go", `status.State == head.StatePending`, `true`},
	}},
	{"rejected-probe-passes", scenarios, "TestStoreIsProbedWhenWritePermissionArrives", []Edit{
		{"internal/storeio/conditions.go", `c.isUnverified.Store(err != nil)`, ``},
	}},
	{"rejection-ignores-other-copies", scenarios, "TestRejectionAfterUnansweredPutHasUnknownOutcome", []Edit{
		{"internal/storeio/swap.go", `x.unrejectedPutCount == 0`, `x.rejection != nil`},
	}},
	{"rejection-ignores-stored-posting", scenarios, "TestRejectionAfterStoredPostingHasUnknownOutcome", []Edit{
		{"internal/delivery/outbox/outbox.go", `p.storedCount > 0`, `false`},
	}},
	{"failed-condition-skips-directory-sync", "objectstore/filestore", "TestEveryAnswerAboutObjectFollowsDirectorySync", []Edit{
		{"objectstore/filestore/put.go", `err == nil || errors.Is(err, objectstore.ErrPreconditionFailed)`, `err == nil`},
	}},
	{"put-has-no-checksum", "objectstore/s3store", "TestOnlyPutHasSignedChecksumAndEncryptionHeaders", []Edit{
		{"objectstore/s3store/client.go", `httpRequest.Header[checksumHeader] =`, `_, _ = checksumHeader,`},
	}},
	{"batch-resolves-pending-insert", scenarios, "TestBatchKeepsIntentOfRunningInsert", []Edit{
		{"internal/conflict/batch.go", `if status.State == head.StatePending {`, `if status.State != head.StateCommitted { status.State = head.StateAborted }; if false {`},
	}},
	{"slow-poll-causes-repost", scenarios, "TestSlowPollsCauseNoRepost", []Edit{
		{"internal/delivery/outbox/route.go", `view.RequestedAt.Sub(posting.PostedAt)`, `time.Since(posting.PostedAt)`},
	}},
	{"senders-bypass-congested-combiner", scenarios, "TestSendersLeaveCongestedHeadToItsCombiner", []Edit{
		{"internal/policy/delivery.go", `if isCongested {`, `if false {`},
	}},
	{"senders-bypass-at-once", scenarios, "TestFewSendersBypassCombinerOfLargeBusyHead", []Edit{
		{"internal/delivery/outbox/route.go", `r.bypassRank * float64(`, `0 * float64(`},
	}},
	{"dead-combiner-keeps-claim", scenarios, "TestSuccessorOfKilledCombinerFlushesAtOnce", []Edit{
		{"internal/delivery/outbox/groups.go", `h.Load.ClaimedAt < r.startTime`, `false`},
	}},
	{"sender-ignores-late-posting", scenarios, "TestCommitBehindLatePostingIsRefusedBeforeItsPrewrite", []Edit{
		{"internal/delivery/outbox/delay.go", `posting.getDelayLocked()`, `0 * posting.getDelayLocked()`},
	}},
}
