package mutation

// acceptSecondPrewrite removes a check that also stops a Prewrite that its sender has wrongly repeated.
var acceptSecondPrewrite = Edit{"internal/format/head/apply.go", `len(writes) > 0 && h.HasWritesOf(r.Owner.ID)`, `false`}

// mergeMutations break the merge of two partitions.
var mergeMutations = []Mutation{
	{"frozen-head-applies-requests", scenarios, "TestMergerDies", []Edit{
		{"internal/format/head/apply.go", ` || h.refusesRequest(r)`, ``},
	}},
	{"frozen-head-stays-current", scenarios, "TestMergerDies", []Edit{
		{"internal/partition/routing.go", "err != nil || lower.Keys.End != view.Keys.Start {\n\t\t\treturn lower, err\n\t\t}\n\t\tfrozen", "err != nil {\n\t\t\treturn lower, err\n\t\t}\n\t\tfrozen"},
	}},
	{"frozen-head-trusts-cached-neighbor", scenarios, "TestMergerDies", []Edit{
		{"internal/partition/routing.go", `lower, err := m.loadPosition(ctx, position, needed)`, `lower, err := m.loadPosition(ctx, position, demand{})`},
	}},
	{"frozen-head-keeps-own-sequence", scenarios, "TestFrozenHeadDoesNotAnchorReadTransaction", []Edit{
		{"internal/partition/routing.go", `frozen.Sequence, frozen.RequestedAt = lower.Sequence, lower.RequestedAt`, ``},
	}},
	{"merge-drops-intents", scenarios, "TestAttemptContinuesAcrossMergesOfAllItsHeads", []Edit{
		{"internal/format/head/merge.go", `h.absorbIntents(upper)`, ``},
	}},
	{"merge-keeps-two-intents-of-attempt", heads, "TestAbsorbUnitesIntentsOfOneAttempt", []Edit{
		{"internal/format/head/merge.go", `if in == nil {`, `if true {`},
	}},
	{"united-intent-spans-third-prewrite", scenarios, "TestReadSeesWholeCommitAfterIntentsAreUnitedAroundThirdPrewrite", []Edit{
		{"internal/format/head/merge.go", `[]string{upper.Keys.Start}, `, ``},
	}},
	{"merge-drops-live-buffer", scenarios, "TestPreparedMergeKeepsLaterCommits", []Edit{
		{"internal/format/head/merge.go", `h.Live = append(h.Live, upper.Live...)`, ``},
	}},
	{"merge-drops-results", scenarios, "TestFlushWhoseReplyIsLostBeforeMergeKeepsItsNodes", []Edit{
		{"internal/format/head/merge.go", `h.FindResult(result.RequestID) == nil`, `false`},
	}},
	{"prepared-merge-ignores-flush", scenarios, "TestPreparedMergeKeepsLaterCommits", []Edit{
		{"internal/partition/maintenance/merge.go", ` || frozen.TreeVersion != prepared.upper.TreeVersion`, ``},
	}},
	{"erasure-misses-prepared-merge", scenarios, "TestErasureFindsNodesOfPreparedMerge", []Edit{
		{"internal/partition/maintenance/merge.go", `IsCopied: true`, ``},
	}},
	{"purge-result-outlasts-merge", heads, "TestPurgeFromBeforeMergeIsSentAgain", []Edit{
		{"internal/format/head/apply.go", `r.Kind == KindPurge && h.isRefusedByMergeBoundary(r)`, `false`},
	}},
	{"merge-keeps-lower-watermark", heads, "TestAbsorbLowersNoReclaimHorizon", []Edit{
		{"internal/format/head/merge.go", `max(h.LowWatermark, upper.LowWatermark)`, `h.LowWatermark`},
	}},
	{"merge-boundary-ends-before-hold", scenarios, "TestRequestThatSpannedSplitStaysRefusedAfterMerge", []Edit{
		{"internal/format/head/merge.go", `horizon := h.GetReclaimHorizon()`, `horizon := h.LowWatermark`},
	}},
	{"freeze-with-uncreated-links", scenarios, "TestHeadWithUncreatedLinkDoesNotFreeze", []Edit{
		{"internal/format/head/merge.go", ` && len(h.GetUncreatedLinks()) == 0`, ``},
	}},
	{"uncreated-head-is-missing", scenarios, "TestUncreatedHeadIsFoundFromItsLowerNeighbor", []Edit{
		{"internal/partition/routing.go", `if source.Parent >= source.Keys.Start {`, `if true {`},
	}},
	{"freeze-of-any-head", scenarios, "TestLateFreezeDoesNotFreezeAbsorber", []Edit{
		{"internal/format/head/merge.go", `r.Edit.Head == GetID(h.Keys.Start) && `, ``},
	}},
	{"merge-keeps-lower-revision", scenarios, "TestReadIsValidatedAcrossMerge", []Edit{
		{"internal/format/head/merge.go", `h.Revision = max(h.Revision, upper.Revision+1)`, ``},
	}},
	{"merge-keeps-lower-tree-version", scenarios, "TestFlushWhoseReplyIsLostBeforeMergeKeepsItsNodes", []Edit{
		{"internal/format/head/merge.go", `h.TreeVersion = max(h.TreeVersion, upper.TreeVersion)`, ``},
	}},
	{"merge-keeps-lower-clock", scenarios, "TestMergeKeepsClockAndLastCommit", []Edit{
		{"internal/format/head/merge.go", `h.Clock = max(h.Clock, upper.Clock)`, ``},
	}},
	{"merge-keeps-lower-last-commit", scenarios, "TestMergeKeepsClockAndLastCommit", []Edit{
		{"internal/format/head/merge.go", `, upper.getLastCommitBeside(h)`, ``},
	}},
	{"merge-hides-committed-append", heads, "TestCommittedAppendStaysVisibleToAppendersAfterAbsorb", []Edit{
		{"internal/format/head/merge.go", `return other.Keys.ContainsKey(in.PrimaryKey)`, `return false`},
	}},
	{"merge-keeps-lower-status-bound", scenarios, "TestStatusIsFoundAfterMerge", []Edit{
		{"internal/format/head/merge.go", `h.FlushedStatusBound = max(h.FlushedStatusBound, upper.FlushedStatusBound)`, ``},
	}},
	{"merge-drops-statuses", scenarios, "TestCommitWhoseReplyIsLostBeforeMergeAppliesOnce", []Edit{
		{"internal/format/head/merge.go", `h.Statuses = append(h.Statuses, upper.Statuses...)`, ``},
	}},
	{"merge-drops-fences", scenarios, "TestMergeKeepsFences", []Edit{
		{"internal/format/head/merge.go", `h.raiseFences(upper.Fences)`, ``},
	}},
	{"merge-drops-history-buffer", scenarios, "TestPreparedMergeKeepsLaterCommits", []Edit{
		{"internal/format/head/merge.go", `h.History = append(h.History, upper.History...)`, ``},
	}},
	{"merge-admits-earlier-requests", scenarios, "TestRequestThatSpannedSplitStaysRefusedAfterMerge", []Edit{
		{"internal/format/head/apply.go", ` || h.isRefusedByMergeBoundary(r)`, ``},
	}},
	{"merge-keeps-holds", heads, "TestAbsorbLowersNoReclaimHorizon", []Edit{
		{"internal/format/head/upgrade.go", `return status.State == StatePending`, `return false`},
	}},
	{"wrong-range-ends-early-commit", scenarios, "TestEarlyCommitThatSpannedSplitStaysRefusedAfterMerge", []Edit{
		{"internal/txn/state.go", `|| mayApply)`, `|| mayApply && outcome.Code != head.CodeWrongRange)`},
		// The background Abort would hide the missing one, unless it is lost or late.
		{"internal/txn/resolve.go", `a.aborted = a.startStatusRequest(head.KindAbort, a.owner.Attempt, a.statusView)`, ``},
	}},
	{"early-commit-ignores-merge", scenarios, "TestEarlyCommitIsDroppedAfterMergeOfItsTwoPartitions", []Edit{
		{"internal/txn/conditional.go", `isMerged || `, `isMerged && false || `},
	}},
	{"base-revision-of-former-owner", "internal/txn", "TestPartWhoseViewWasSplitIsPlannedAgain", []Edit{
		{"internal/txn/parts.go", `return !p.view.Keys.ContainsRange(p.span)`, `return false`},
	}},
	{"second-prewrite-extends-intent", heads, "TestSecondPrewriteWithWritesIsRejected", []Edit{acceptSecondPrewrite}},
	{"reader-combines-two-prewrites", scenarios, "TestIntentIsNotExtendedAfterMergeOfTwoParticipants", []Edit{
		acceptSecondPrewrite,
		{"internal/read/validate.go", `if bounds == span {`, `if true {`},
	}},
	{"observed-covers-whole-read", scenarios, "TestReadSeesWholeCommitAfterMergeAndSplitOfTwoParticipants", []Edit{
		{"internal/read/validate.go", `if bounds == span {`, `if read.Keys.OverlapsRange(span) {`},
	}},
	{"observed-span-lacks-append-range", scenarios, "TestObservedAppendIsNoChange", []Edit{
		{"internal/format/head/intent.go", `return getAppendRange(w.Key, 0)`, `return keyrange.ForKey(w.getRoutingKey())`},
	}},
	{"split-reuses-start-key", scenarios, "TestSplitAtFormerStartKeyCreatesAnotherHead", []Edit{
		{"internal/partition/maintenance/split.go", `if !view.HasAbsorbed {`, `if true {`},
	}},
	{"join-keeps-overlapping-bounds", "internal/format/tree", "TestJoinedTreesStayValidAndShallow", []Edit{
		{"internal/format/tree/join.go", `trimmed[side], side`, `slices.Concat(roots[side], trimmed[1-side]), side`},
	}},
	{"join-keeps-underfull-nodes", "internal/format/tree", "TestKeyShapesKeepTreeValidAndShallow", []Edit{
		{"internal/format/tree/join.go", `root[index].Height == 0 ||`, `root[index].Height >= 0 ||`},
		{"internal/format/tree/join.go", `in.lowerBoundaryNodes(`, `in.lowerPointers(`},
	}},
	{"join-keeps-deep-underfull-nodes", "internal/format/tree", "TestRepeatedJoinsKeepDepthLogarithmic", []Edit{
		{"internal/format/tree/join.go", `root[index].Height == 1 && `, ``},
	}},
	{"absorb-drops-displaced-entries", scenarios, "TestMergeKeepsVersionsThatJoinDisplaces", []Edit{
		{"internal/partition/maintenance/merge.go", `joined.LiveRoot, displaced, err`, `joined.LiveRoot, _, err`},
	}},
	{"takeover-ends-with-caller", scenarios, "TestCallsWithShortDeadlinesFinishAbandonedMerge", []Edit{
		{"internal/partition/maintenance/merge.go", `s.Tasks.StartTask(policy.MaintenanceTimeout, func(ctx context.Context) {`, `s.Tasks.StartTask(policy.MaintenanceTimeout, func(context.Context) {`},
	}},
	{"lease-watch-ends-with-caller", scenarios, "TestCallsWithShortDeadlinesReplaceKilledCombiner", []Edit{
		{"internal/delivery/outbox/lease.go", `for pause := time.Duration(0);`, `g.leaseSeenAt = time.Time{}; for pause := time.Duration(0);`},
	}},
	{"intent-wait-ends-with-caller", scenarios, "TestCallsWithShortDeadlinesAbortKilledWriter", []Edit{
		{"internal/conflict/wait.go", `waited = time.Since(startedAt)`, `_ = startedAt`},
	}},
	{"absorb-loses-to-flushes", scenarios, "TestAbsorbIsNotStarvedByFlushes", []Edit{
		{"internal/partition/maintenance/merge.go", `case hasLost && `, `case hasLost && false && `},
	}},
}
