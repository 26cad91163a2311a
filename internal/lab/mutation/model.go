package mutation

// Packages that hold the tests.
const (
	scenarios = "internal/lab/scenario"
	heads     = "internal/format/head"
)

// modelMutations break the steps of the basic protocol: commit, validation, snapshots, flush, split and reclamation.
var modelMutations = []Mutation{
	{"skip-advance-clock", scenarios, "TestReadAtTimestampIsRepeatable", []Edit{
		{"internal/read/snapshot.go", `for err == nil && view.Clock < timestamp {`, `for false {`},
	}},
	{"skip-advance-clock-at-open", scenarios, "TestCursorExcludesCommitsThatStartAfterItOpened", []Edit{
		{"internal/read/snapshot.go", `rest.Start, timestamp)`, `rest.Start, 0)`},
	}},
	{"flip-ignores-append-intents", heads, "TestCommitBesideRemoteAppendIsRejectedUnlessOrdered", []Edit{
		{"internal/format/head/apply.go", `outcome.Rejection.Reason = ReasonAppendOrder`, `_ = ReasonAppendOrder`},
	}},
	{"ordered-flip-skips-lookups", scenarios, "TestAppendSortsAfterAcknowledgedAppend", []Edit{
		{"internal/txn/append.go", `RunParallel(ctx, len(appends),`, `RunParallel(ctx, 0,`},
	}},
	{"prewrite-ignores-committed-appends", scenarios, "TestAppendSortsAfterAcknowledgedAppend", []Edit{
		{"internal/txn/append.go", `a.minTimestamp.RaiseValue(bound + 1)`, `_ = bound`},
	}},
	{"shared-append-bound-uses-earlier-revision", scenarios, "TestOwnerBoundsCommittedAppendsOfBusyLog", []Edit{
		{"internal/conflict/bound.go", `view, err = r.loadAppenders(ctx, prefix, freshness)`, `view, err = r.loadAppenders(ctx, prefix, partition.Freshness{})`},
	}},
	{"skip-push", scenarios, "TestSnapshotPushesPendingWriter", []Edit{
		{"internal/conflict/status.go", `|| view.Clock >= timestamp {`, `|| true {`},
	}},
	{"skip-read-locks", scenarios, "TestReadLockPreventsWriteSkew", []Edit{
		{"internal/format/head/apply.go", `locks = append(locks, Lock{Keys: read.Keys})`, `_ = read`},
	}},
	{"skip-deduplication-of-commit", heads, "TestReplayedCommitAppliesOnce", []Edit{
		{"internal/format/head/apply.go", `(status.State != StatePending || r.Kind == KindHold && status.Timestamp >= r.MinTimestamp)`, `(status.State == StateAborted || r.Kind != KindCommit)`},
	}},
	{"skip-deduplication-of-prewrite", heads, "TestReplayedPrewritePlacesNoSecondIntent", []Edit{
		{"internal/format/head/apply.go", `h.FindResult(r.ID); result != nil {`, `h.FindResult(r.ID); result != nil && (r.Kind != KindPrewrite || h.FindIntent(r.Owner.ID) != nil) {`},
	}},
	{"skip-second-read", scenarios, "TestReadTransactionRepeatsAfterCommitBetweenItsReads", []Edit{
		{"internal/read/validate.go", `len(s.pins) == 0`, `s.isReadOnly || len(s.pins) == 0`},
	}},
	{"treat-412-as-loss", scenarios, "TestTimedOutFlipThen412WhereWriterWon", []Edit{
		{"internal/partition/writer/machine/put.go", `return current.Head.FindOutcome(p.Request).Code != head.CodeNotApplied`, `if p.Request.Kind == head.KindCommit && !p.MayApply() { p.SetOutcome(head.Outcome{Code: head.CodeWrongRange}, current); return true }; return current.Head.FindOutcome(p.Request).Code != head.CodeNotApplied`},
	}},
	{"treat-timeout-as-loss", scenarios, "TestCleanupAfterUnknownOutcomeKeepsCommittedData", []Edit{
		{"internal/txn/commit.go", `getStateAfterError(submission.MayApply())`, `getStateAfterError(false)`},
	}},
	{"skip-watermark-check-of-commit", scenarios, "TestPausedWriterResumesAfterAbortRecordIsPruned", []Edit{
		{"internal/format/head/apply.go", `status == nil && r.Owner.BaseRevision < h.LowWatermark`, `status == nil && r.Owner.BaseRevision < h.LowWatermark && (r.Kind != KindCommit || slices.ContainsFunc(h.History, func(e tree.Entry) bool { return e.Transaction == r.Owner.ID }))`},
	}},
	{"skip-watermark-check-of-prewrite", heads, "TestReplayedPrewritePlacesNoSecondIntent", []Edit{
		{"internal/format/head/apply.go", `if r.BaseRevision < h.LowWatermark {`, `if r.BaseRevision < h.LowWatermark && (r.Kind != KindPrewrite || h.FindIntent(r.Owner.ID) != nil) {`},
	}},
	{"treat-watermark-as-abort", scenarios, "TestCommittedStatusOutlivesWatermarkWhileOwnerIsInDoubt", []Edit{
		{"internal/txn/state.go", `outcome.Code == head.CodeBelowWatermark || mayApply`, `outcome.Code != head.CodeBelowWatermark && mayApply`},
	}},
	{"ignore-participant-clocks", scenarios, "TestCommitTimestampIsAboveParticipantClocks", []Edit{
		{"internal/txn/prewrite.go", `a.minTimestamp.RaiseValue(result.MinTimestamp)`, ``},
	}},
	{"release-read-lock-without-clock", scenarios, "TestWriteIsOrderedAfterCommittedReadLock", []Edit{
		{"internal/format/head/intent.go", `if status.State == StateCommitted {`, `if status.State == StateCommitted && len(in.Writes) > 0 {`},
	}},
	{"accept-committed-intent-in-one-get", scenarios, "TestCommittedIntentInOneGetNeedsSecondPass", []Edit{
		{"internal/read/validate.go", `!anchor.hasObservedRead() && `, ``},
	}},
	{"open-snapshot-without-intents", scenarios, "TestWideListingHasExactlyTheEarlierCommits", []Edit{
		{"internal/read/snapshot.go", `timestamps[index] = status.Timestamp`, ``},
	}},
	{"split-drops-results", scenarios, "TestOutcomeOfAmbiguousPutSurvivesSplit", []Edit{
		{"internal/format/head/edit.go", `child := *h`, `child := *h; child.Results = nil`},
	}},
	{"split-drops-statuses", scenarios, "TestOutcomeOfAmbiguousPutSurvivesSplit", []Edit{
		{"internal/format/head/edit.go", `child := *h`, `child := *h; child.Statuses = nil`},
	}},
	{"split-resets-clock", scenarios, "TestSplitKeepsClock", []Edit{
		{"internal/format/head/edit.go", `child := *h`, `child := *h; child.Clock = 0`},
	}},
	{"drop-buffer-by-timestamp", scenarios, "TestFlushKeepsVersionThatResolvedWhileItRan", []Edit{
		{"internal/format/head/edit.go", `return flushed[GetVersionKey(entry.Key, entry.Timestamp)]`, `return slices.ContainsFunc(historyKeys, func(key string) bool { name, isVersion := ParseHistoryKey(key); return isVersion && key >= GetVersionKey(name, entry.Timestamp) })`},
	}},
	{"reclaim-node-without-watermark", scenarios, "TestGarbageCollectionIsSafeBesidePausedFlush", []Edit{
		{"internal/partition/sweep/reachability.go", `node.ID.BaseRevision >= p.view.Head.GetReclaimHorizon()`, `false`},
	}},
	{"reclaim-value-without-watermark", scenarios, "TestGarbageCollectionIsSafeBesidePausedUpload", []Edit{
		{"internal/partition/sweep/reachability.go", `id.BaseRevision >= owner.Head.GetReclaimHorizon() || `, ``},
	}},
	{"prune-abort-by-sender-revision", heads, "TestAbortedAttemptNeverCommits", []Edit{
		{"internal/format/head/status.go", `case status.BaseRevision >= h.LowWatermark:`, `case status.BaseRevision >= h.LowWatermark+4 || status.BaseRevision >= h.LowWatermark && status.State != StateAborted:`},
	}},
	{"abort-ignores-attempt-revision", heads, "TestCommittedAttemptIsNeverAborted", []Edit{
		{"internal/format/head/apply.go", `status == nil && r.Owner.BaseRevision < h.LowWatermark`, `status == nil && r.Owner.BaseRevision < h.LowWatermark && r.Kind != KindAbort`},
	}},
	{"commit-checks-only-reads", scenarios, "TestCommitIsBlockedByIntentOnKeyThatItWrites", []Edit{
		{"internal/format/head/intent.go", `canStack := `, `if r.Kind == KindCommit { return false }; canStack := `},
	}},
	{"reclaim-checks-only-owner", scenarios, "TestGarbageCollectionKeepsObjectsThatSplitMovedToAnotherHead", []Edit{
		{"internal/partition/sweep/reachability.go", `p.manager.LoadHead(ctx, key, freshness)`, `p.manager.LoadHead(ctx, p.view.Keys.Start, freshness)`},
	}},
	{"install-flush-on-new-head", heads, "TestEditForAnotherHeadIsRejected", []Edit{
		{"internal/format/head/edit.go", `edit.Head != GetID(h.Keys.Start) || `, ``},
	}},
	{"second-read-reuses-status", scenarios, "TestSecondPassLooksUpPendingStatusAgain", []Edit{
		{"internal/read/recheck.go", `pins[index].getReads()`, `func() (reads []head.Read) {
			for _, read := range pins[index].getReads() {
				for id := range pins[index].statuses {
					read.Observed = append(read.Observed, id)
				}
				reads = append(reads, read)
			}
			return reads
		}()`},
	}},
	{"second-read-ignores-tombstones", scenarios, "TestSecondPassDetectsKeyThatWasCreatedAndDeleted", []Edit{
		{"internal/format/head/versions.go", `entry.Revision > read.Revision &&`, `entry.Revision > read.Revision && !entry.IsTombstone() &&`},
	}},
	{"validate-by-head-clock", scenarios, "TestValidationDetectsIntentThatResolvesBelowClock", []Edit{
		{"internal/format/head/versions.go", `entry.Revision > read.Revision &&`, `entry.Timestamp > read.Revision &&`},
		{"internal/read/validate.go", `Revision: p.view.Revision`, `Revision: p.view.Clock`},
	}},
	{"validate-by-max-timestamp", scenarios, "TestValidationDetectsIntentThatResolvesBelowClock", []Edit{
		{"internal/format/head/versions.go", `entry.Revision > read.Revision &&`, `entry.Timestamp > read.Revision &&`},
		{"internal/read/validate.go", `Revision: p.view.Revision`, `Revision: p.view.MaxCommitTimestamp`},
	}},
	{"status-lookup-ignores-range", scenarios, "TestStatusIsReadFromHeadThatOwnsPrimaryKeyNow", []Edit{
		{"internal/conflict/status.go", `view, err := r.Partitions.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(attempt.PrimaryKey), Attempt: attempt}, freshness)`, `view, err := r.Partitions.LoadHead(ctx, r.Partitions.Directory.FindKnownStart(keyrange.ForKey(attempt.PrimaryKey).Start), freshness)`},
	}},
	{"apply-part-of-spanning-request", scenarios, "TestRequestThatSpansSplitIsRefusedWhole", []Edit{
		{"internal/format/head/apply.go", `!h.Keys.ContainsRange(r.Span)`, `false`},
	}},
	{"large-request-ignores-writers-of-its-reads", "./internal/format/head", "TestUnrelatedItemsDoNotChangeBlockers", []Edit{
		{"internal/format/head/intent.go", `ranges = append(ranges, read.Keys)`, `_ = read`},
	}},
	{"split-keeps-range-lock-at-start-key", scenarios, "TestRangeLockCoversBothSidesOfSplit", []Edit{
		{"internal/format/head/intent.go", `return !keys.OverlapsRange(lock.Keys)`, `return !keys.ContainsKey(lock.Keys.Start)`},
	}},
	{"retry-blocked-prewrite-with-new-id", scenarios, "TestBlockedPrewriteIsNotAppliedAgainFromOutbox", []Edit{
		{"internal/partition/submission.go", `s.pending = delivery.NewPending(s.request)`, `if s.pending != nil && s.pending.Result.Code == head.CodeBlocked { renamed := *s.request; renamed.ID++; s.request = &renamed }; s.pending = delivery.NewPending(s.request)`},
		acceptSecondPrewrite,
	}},
	{"continue-one-get-read-at-clock", scenarios, "TestReadTransactionStaysConsistentAcrossReclaimedNode", []Edit{
		{"internal/read/session.go", `p.isRetired, s.freshness.Sequence,`, `p.reads = nil; p.isRetired, s.freshness.Sequence,`},
	}},
	{"open-snapshot-without-tree", scenarios, "TestWideListingHasExactlyTheEarlierCommits", []Edit{
		{"internal/read/snapshot.go", `return slices.Max(append(timestamps, segment.View.MaxCommitTimestamp))`, `for _, entry := range segment.View.Live { timestamps = append(timestamps, entry.Timestamp) }; return slices.Max(append(timestamps, 0))`},
	}},
	{"index-fetch-ignores-intents", scenarios, "TestIndexLookupAgreesWithRecordAtEveryStepOfCommit", []Edit{
		{"internal/read/snapshot.go", `range selectIntents(view, keys) {`, `range selectIntents(view, keys)[:0] {`},
	}},
}
