package mutation

// libraryMutations break the optimizations, and the other checks that a promise depends on.
var libraryMutations = []Mutation{
	{"activity-report-has-plaintext", "admin", "TestActivityReportsEndWithTheViewerAndRevealNoKey", []Edit{
		{"internal/activity/objects.go", `return copies, nil`, `return append(copies, sealedReport{"", string(plaintext)}), nil`},
	}},
	{"unlocked-read-skips-validation", scenarios, "TestUnlockedReadIsValidatedAfterPrewrites", []Edit{
		{"internal/txn/unlocked.go", `if !isValid {`, `if !isValid && false {`},
	}},
	{"unlocked-read-ignores-intents", scenarios, "TestUnlockedReadIsInvalidatedByIntent", []Edit{
		{"internal/conflict/status.go", `return in.HasWriteIn(read.Keys) &&`, `return false &&`},
	}},
	{"reader-trusts-pending-unlocked-read", scenarios, "TestReaderAbortsAttemptWhoseUnlockedReadChanged", []Edit{
		{"internal/conflict/status.go", `err != nil || isValid ||`, `err != nil || isValid || true ||`},
	}},
	{"unlocked-read-has-no-upper-bound", scenarios, "TestUnlockedReaderCommitsBelowLaterWrite", []Edit{
		{"internal/format/head/apply.go", `timestamp := max(min(r.Timestamp, r.MaxTimestamp),`, `unbounded := *r; unbounded.MaxTimestamp = MaxTimestamp; r = &unbounded; timestamp := max(r.Timestamp,`},
	}},
	{"commit-exceeds-upper-bound", scenarios, "TestUnlockedReaderIsAbortedWhenPushedPastLaterWrite", []Edit{
		{"internal/format/head/apply.go", `&& timestamp > r.MaxTimestamp`, `&& false`},
	}},
	{"unlocked-read-has-no-lower-bound", scenarios, "TestUnlockedReaderCommitsAboveVersionThatItRead", []Edit{
		{"internal/txn/unlocked.go", `newest+1`, `min(newest, 0)`},
	}},
	{"lower-bound-ignores-intent", scenarios, "TestUnlockedReaderCommitsAboveIntentThatItRead", []Edit{
		{"internal/txn/unlocked.go", `newest+1`, `min(newest, view.MaxCommitTimestamp)+1`},
	}},
	{"stack-on-other-unlocked-reads", scenarios, "TestWriteDoesNotStackOnAttemptWithOtherUnlockedReads", []Edit{
		{"internal/format/head/intent.go", `return first.Keys == second.Keys`, `return true`},
	}},
	{"history-trusts-stacked-intent", scenarios, "TestHistoryIncludesVersionStackedAfterItsHeadWasRead", []Edit{
		{"internal/read/history.go", `return errStalePin`, `_ = errStalePin`},
	}},
	{"chained-read-skips-validation", scenarios, "TestChainedClosureRerunsIfItsPredecessorFails", []Edit{
		{"internal/format/head/versions.go", `if read.IsChained {`, `if read.IsChained { return false, nil`},
	}},
	{"chained-read-returns-closure-error", scenarios, "TestClosureErrorIsNotBasedOnChainedValue", []Edit{
		{"internal/txn/run.go", `if t.isSpeculative {`, `if t.wasValidated = true; false {`},
	}},
	{"chained-read-answers-version-read", scenarios, "TestVersionReadInChainHasItsTimestamp", []Edit{
		{"internal/txn/transaction.go", `t.getEntries(ctx, keys, true)`, `t.getEntries(ctx, keys, false)`},
	}},
	{"skip-deferred-insert-check", scenarios, "TestInsertFindsKeyInTree", []Edit{
		{"internal/txn/prewrite.go", `checkAbsence(ctx, result.View, inserted,`, `checkAbsence(ctx, result.View, nil,`},
	}},
	{"check-insert-before-prewrite", scenarios, "TestInsertFindsKeyFlushedAfterItsHeadWasRead", []Edit{
		{"internal/txn/prewrite.go", `inserted := selectAbsenceChecks(p.writes)`, `inserted, planned := selectAbsenceChecks(p.writes), p.view`},
		{"internal/txn/prewrite.go", `checkAbsence(ctx, result.View, inserted,`, `checkAbsence(ctx, planned, inserted,`},
	}},
	{"cursor-ignores-exclusions", scenarios, "TestCursorExcludesWriterThatCommitsBelowItsTimestamp", []Edit{
		{"internal/read/merge.go", `return !slices.Contains(s.Excluded, id)`, `return true`},
	}},
	{"cursor-keeps-stable-timestamp", scenarios, "TestCursorExcludesWriterThatCommitsBelowItsTimestamp", []Edit{
		{"internal/read/listing.go", `snapshot.StableTimestamp = min(snapshot.StableTimestamp, excluded.minTimestamp-1)`, ``},
	}},
	{"cursor-in-one-head-accepts-committed-intent", scenarios, "TestCursorInOneHeadIncludesCommittedIntent", []Edit{
		{"internal/read/listing.go", `snapshot.includeCommit(id, p.statuses[id].Timestamp)`, `_ = id`},
	}},
	{"any-intent-completes-prewrite", scenarios, "TestIntentOfAnotherPartDoesNotCompletePrewrite", []Edit{
		{"internal/txn/prewrite.go", ` && in.HasWriteIn(p.writes[0].GetRoutingRange())`, ``},
	}},
	{"applied-prewrite-is-sent-again", scenarios, "TestPrewriteBelowWatermarkIsAppliedOnce", []Edit{
		{"internal/txn/prewrite.go", `a.isPrewritten(p, result.View)`, `false`},
		{"internal/txn/prewrite.go", ` && !result.View.HasWritesOf(a.owner.ID)`, ``},
		acceptSecondPrewrite,
	}},
	{"prewrite-is-sent-again-across-split", scenarios, "TestPrewriteBelowWatermarkIsAppliedOnceAfterSplitOrAbort", []Edit{
		{"internal/txn/prewrite.go", ` && result.View.Keys.ContainsRange(p.span)`, ``},
		acceptSecondPrewrite,
	}},
	{"hold-is-pruned", scenarios, "TestHoldLetsAttemptCommitBelowWatermark", []Edit{
		{"internal/format/head/status.go", `> uint64(maxHoldDuration.Microseconds())`, `>= 0`},
	}},
	{"hold-ignores-watermark", heads, "TestLateHoldDoesNotReviveAbortedAttempt", []Edit{
		{"internal/format/head/apply.go", `status == nil && r.Owner.BaseRevision < h.LowWatermark`, `status == nil && r.Owner.BaseRevision < h.LowWatermark && r.Kind != KindHold`},
	}},
	{"held-attempt-reads-as-aborted", scenarios, "TestHeldAttemptCanBeAbortedBelowWatermark", []Edit{
		{"internal/format/head/status.go", `if status := h.findStatus(attempt); status != nil {`, `if status := h.findStatus(attempt); status != nil && status.State != StatePending {`},
	}},
	{"reclaim-ignores-hold", scenarios, "TestHoldLetsAttemptCommitBelowWatermark", []Edit{
		{"internal/format/head/head.go", `horizon = min(horizon, status.BaseRevision)`, ``},
	}},
	{"reclaim-ignores-intents", scenarios, "TestGarbageCollectionKeepsValueOfUnresolvedIntent", []Edit{
		{"internal/partition/sweep/reachability.go", `slices.ContainsFunc(owner.Intents, isTentative)`, `false && slices.ContainsFunc(owner.Intents, isTentative)`},
	}},
	{"reject-without-put-despite-copy", scenarios, "TestRejectedRequestDoesNotApplyFromOutboxLater", []Edit{
		{"internal/partition/writer/machine/batch.go", `head.ReasonNone && !p.MayApply() &&`, `head.ReasonNone && !p.IsUnattended &&`},
	}},
	{"reject-blocked-request-despite-copy", scenarios, "TestCommitBehindRangeDeletionDoesNotApplyAtOwnerLater", []Edit{
		{"internal/txn/blocker.go", `!submission.MayApply() {`, `true {`},
	}},
	{"rejected-outbox-retracts-all-copies", scenarios, "TestRejectedOutboxKeepsUnansweredHeadPutInDoubt", []Edit{
		{"internal/delivery/pending.go", `p.copyCount--`, `p.copyCount = 0`},
	}},
	{"reject-chained-read-despite-copy", heads, "TestOnlyAReadThatCannotBecomeValidIsOverwritten", []Edit{
		{"internal/format/head/versions.go", `if len(read.Observed) > 0 {`, `if false {`},
	}},
	{"turn-waiters-take-all-handlers", scenarios, "TestWaitersForOneKeyLeaveHandlersForOtherKeys", []Edit{
		{"internal/delivery/peer/turns.go", `o.turns.CountWaiters(&request)) {`, `o.turns.CountWaiters(&request)) && false {`},
	}},
	{"reject-without-put-inside-batch", scenarios, "TestRejectionThatDependsOnUnstoredWriteIsNotReported", []Edit{
		{"internal/partition/writer/machine/batch.go", `changed && len(applied) == 0 &&`, `changed &&`},
	}},
	{"reject-without-put-on-any-head", scenarios, "TestConditionIsNotRejectedOnHeadOlderThanReads", []Edit{
		{"internal/partition/writer/machine/batch.go", `!outcome.Rejection.IsTransient() ||`, `true ||`},
	}},
	{"early-commit-does-not-wait", scenarios, "TestEarlyCommitWaitsForItsPrewrite", []Edit{
		{"internal/delivery/outbox/conditional.go", `participant.Head.FindResult(prerequisite.RequestID); result != nil {`, `participant.Head.FindResult(prerequisite.RequestID); true { if result == nil { result = &head.Result{} }`},
	}},
	{"early-commit-ignores-rejection", scenarios, "TestEarlyCommitDoesNotApplyAfterRejectedPrewrite", []Edit{
		{"internal/delivery/outbox/conditional.go", `result.Rejection.Reason == head.ReasonNone`, `true`},
	}},
	{"early-commit-ignores-participant-clock", scenarios, "TestEarlyCommitIsAboveParticipantClock", []Edit{
		{"internal/delivery/outbox/conditional.go", `max(commit.MinTimestamp, result.MinTimestamp)`, `commit.MinTimestamp`},
	}},
	{"early-commit-skips-insert-check", scenarios, "TestEarlyCommitDoesNotClaimSlugThatIsInTree", []Edit{
		{"internal/txn/conditional.go", `a.call.checkAbsence(ctx, p.view, inserted, 0) != nil`, `false`},
	}},
	{"early-insert-check-is-not-validated", scenarios, "TestEarlyCommitDoesNotClaimSlugFlushedAfterItsCheck", []Edit{
		{"internal/txn/conditional.go", `range inserted {`, `range inserted[:0] {`},
	}},
	{"early-commit-is-treated-as-unsent", scenarios, "TestEarlyCommitWithUnconfirmedPrewriteHasUnknownOutcome", []Edit{
		{"internal/txn/conditional.go", `getStateAfterError(submission.MayApply())`, `getStateAfterError(false)`},
	}},
	{"reject-without-put-despite-early-copy", scenarios, "TestRejectedCommitDoesNotApplyFromEarlyCopyLater", []Edit{
		{"internal/partition/submission.go", `MarkCopySent() { s.mayApply = true }`, `MarkCopySent() {}`},
	}},
	{"index-fetch-trusts-cached-head", scenarios, "TestIndexLookupDoesNotUseCachedHeadThatLacksVersion", []Edit{
		{"internal/read/snapshot.go", `view.Clock >= reference.Timestamp && `, ``},
	}},
	{"scan-resumes-at-first-position", scenarios, "TestScanResumesAtItsNextKeyAfterSplitAndReclaimedNode", []Edit{
		{"internal/read/scan.go", `s.usePinAt(ctx, walk.getExtent,`, `s.usePin(ctx, walk.getExtent(),`},
	}},
	{"skip-append-push", scenarios, "TestConsumerThatPagesByLastKeyMissesNoAppend", []Edit{
		{"internal/read/appends.go", `in.Attempt, last.Timestamp)`, `in.Attempt, 0)`},
	}},
	{"append-conflicts-with-no-read", scenarios, "TestRangeReadConflictsWithTentativeAppend", []Edit{
		{"internal/format/head/intent.go", `return keys.EndsAfter(w.Key) &&`, `return false &&`},
	}},
	{"append-conflicts-with-no-write", scenarios, "TestEveryWriteFollowsEveryCommittedWrite", []Edit{
		{"internal/format/head/intent.go", ` || other.mayAppendAt(&target, in.ID)`, ``},
	}},
	{"simulated-append-conflicts-with-no-write", "internal/lab/sim", "TestScriptedWriteOfAppendedKey", []Edit{
		{"internal/format/head/intent.go", `other.mayAppendAt(&target, in.ID)`, `false`},
	}},
	{"late-append-replaces-later-version", scenarios, "TestLateResolutionStaysBelowLaterVersions", []Edit{
		{"internal/format/head/late_append.go", `if write.IsAppend {`, `if false {`},
	}},
	{"validation-skips-live-tree", scenarios, "TestRangeReadDetectsPhantom", []Edit{
		{"internal/format/head/versions.go", `source, h.LiveRoot, read.Keys,`, `source, nil, read.Keys,`},
	}},
	{"validation-skips-history-tree", scenarios, "TestAbsentPresentAbsentFailsValidation", []Edit{
		{"internal/format/head/versions.go", `source, h.HistoryRoot, historyKeys,`, `source, nil, historyKeys,`},
	}},
	{"closure-error-skips-validation", scenarios, "TestClosureErrorIsReturnedOnlyFromConsistentReads", []Edit{
		{"internal/txn/run.go", `isValid, err = t.session.ValidateReads(ctx)`, `isValid = true`},
	}},
	{"commit-record-is-dropped", scenarios, "TestTokenOfCommittedTransactionResolvesMuchLater", []Edit{
		{"internal/format/head/status.go", `h.addHistoryEntries(records)`, `_ = records`},
	}},
	{"status-lookup-skips-tree", scenarios, "TestIntentIsReadAsCommittedAfterItsStatusSankIntoTree", []Edit{
		{"internal/format/head/status.go", `attempt.BaseRevision < h.FlushedStatusBound`, `false`},
	}},
	{"status-is-found-by-id-only", scenarios, "TestAlteredTokenCannotAbortCommittedTransaction", []Edit{
		{"internal/format/head/status.go", `h.Statuses[index].Attempt == attempt`, `h.Statuses[index].ID == attempt.ID`},
	}},
	{"token-is-resolved-without-abort", scenarios, "TestResolvedTokenKeepsLateFlipFromCommitting", []Edit{
		{"internal/txn/token.go", `status, err := r.resolver.DecideAttempt(ctx, attempt)`, `status, err := r.resolver.PushAttempt(ctx, attempt, 0)`},
	}},
	{"retry-skips-idempotency-record", scenarios, "TestIdempotentRetryReturnsFirstResultMuchLater", []Edit{
		{"internal/txn/run.go", `err != nil || replay.IsReplay {`, `err != nil {`},
	}},
	{"flush-ignores-tree-version", scenarios, "TestOnlyFirstOfTwoConcurrentFlushesIsInstalled", []Edit{
		{"internal/format/head/edit.go", ` || edit.TreeVersion != h.TreeVersion`, ``},
	}},
	{"plan-loads-head-per-operation", scenarios, "TestOperationsOnOneKeyStayTogetherAcrossSplit", []Edit{
		{"internal/txn/parts.go", `hasSharedHead(parts) || `, ``},
	}},
	{"repair-keeps-changed-writes", scenarios, "TestRerunWithOtherWritesStartsNewAttempt", []Edit{
		{"internal/txn/repair.go", `return rest, slices.Equal(`, `return rest, true || slices.Equal(`},
	}},
	{"repair-accepts-unlocked-read", scenarios, "TestRerunWithOtherReadsStartsNewAttempt", []Edit{
		{"internal/txn/repair.go", `!isLocked || read.Revision < revision`, `isLocked && read.Revision < revision`},
	}},
	{"blocked-prewrite-is-given-up", scenarios, "TestPrewriteBehindCommittedReadIsNotRepaired", []Edit{
		{"internal/format/head/intent.go", `in.ChangesRange(read.Keys, timestamp)`, `true`},
	}},
	{"observed-blocker-invalidates-read", scenarios, "TestPrewriteBehindObservedWriteIsNotRepaired", []Edit{
		{"internal/format/head/intent.go", ` && !slices.Contains(read.Observed, in.ID)`, ``},
	}},
	{"slow-get-replaces-cached-head", "internal/partition/cache", "TestEarlierRevisionDoesNotReplaceCachedHead", []Edit{
		{"internal/partition/cache/heads.go", `view = delivery.SelectLaterView(cached, view)`, `_ = cached`},
	}},
	{"read-joins-earlier-get", scenarios, "TestReadDoesNotJoinEarlierGet", []Edit{
		{"internal/delivery/fetch.go", `freshness.AcceptsRequest(outstanding.sequence, outstanding.requestedAt)`, `true`},
	}},
	{"skip-fence-check", heads, "TestRequestBelowFenceIsRejected", []Edit{
		{"internal/format/head/apply.go", `h.FindViolatedFence(r.Fences); violated`, `h.FindViolatedFence(r.Fences); violated && false`},
	}},
	{"skip-checksum", scenarios, "TestDamagedObjectGivesErrorThatNamesIt", []Edit{
		{"internal/format/codec/envelope.go", `if crc32.Checksum(body[:end], checksumTable) !=`, `if false && crc32.Checksum(body[:end], checksumTable) !=`},
	}},
	{"skip-store-probe", scenarios, "TestStoreThatIgnoresConditionsIsRefused", []Edit{
		{"internal/storeio/conditions.go", `err != nil || index < 0`, `err != nil || index < 0 || true`},
	}},
}
