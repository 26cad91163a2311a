package mutation

const (
	peerPackage     = "internal/delivery/peer"
	partialViewFile = "internal/format/head/partial_view.go"
	fragmentFile    = "internal/format/tree/fragment.go"
)

// ownerMutations break the rules of forwarded reads and requests, partial views and fragments.
var ownerMutations = []Mutation{
	{"combiner-forwards-posted-request", scenarios, "TestCombinerInPeerModeAppliesPostedRequestsItself", []Edit{
		{peerPackage + "/route.go", `case p.IsUnattended:`, `case false:`},
	}},
	{"absence-revision-ignores-later-insert", scenarios, "TestOwnerRejectsInsertOfKeyFlushedAfterAbsenceCheck", []Edit{
		{"internal/format/head/apply.go", `err == nil && !isChanged`, `err != nil || isChanged || true`},
	}},
	{"absence-revision-ignores-value", scenarios, "TestOwnerRejectsInsertOfKeyInTree", []Edit{
		{"internal/partition/absence.go", `found && !entry.IsTombstone()`, `found && entry.IsTombstone()`},
	}},
	{"insert-searches-at-owner", scenarios, "TestInsertWithoutReplicasSendsNoRead", []Edit{
		{"internal/txn/prewrite.go", `a.statusView, len(commit.Reads) > 0)`, `a.statusView, true)`},
	}},
	{"earlier-version-ignores-revision", scenarios, "TestReadOfLaterChangeTakesSecondPass", []Edit{
		{"internal/read/unchanged.go", `p.findValidFrom() > revision`, `revision == 0`},
	}},
	{"earlier-version-ignores-intent", scenarios, "TestReadOfLaterChangeTakesSecondPass", []Edit{
		{"internal/read/unchanged.go", ` || len(p.observed) > 0`, ``},
	}},
	{"earlier-version-ignores-deletion", scenarios, "TestReadOfLaterChangeTakesSecondPass", []Edit{
		{"internal/read/unchanged.go", `return unknownRevision`, `return entry.Revision`},
	}},
	{"earlier-version-uses-later-reply", scenarios, "TestReadOfLaterChangeTakesSecondPass", []Edit{
		{"internal/partition/cache/replies.go", `observed.sequence < sequence`, `true`},
	}},
	{"earlier-version-ignores-merge", scenarios, "TestReadOfAbsorbedVersionTakesSecondPass", []Edit{
		{"internal/partition/cache/replies.go", ` && previous.view.Keys.ContainsRange(view.Keys)`, ``},
	}},
	{"owner-answers-from-cache", scenarios, "TestOwnerConfirmsEachStrongReadWithTheStore", []Edit{
		{peerPackage + "/read.go", `return p.host.RequireFresh()`, `return delivery.Freshness{MaxAge: time.Second}`},
	}},
	{"owner-uses-sequence-of-caller", scenarios, "TestOwnerConfirmsEachStrongReadWithTheStore", []Edit{
		{peerPackage + "/read.go", `!= 0, maxAge: freshness.MaxAge,`, `!= 0, maxAge: time.Duration(freshness.Sequence),`},
		{peerPackage + "/read.go", `return p.host.RequireFresh()`, `return delivery.Freshness{Sequence: uint64(q.maxAge)}`},
	}},
	{"owner-answers-from-earlier-request", scenarios, "TestOwnerAnswersNoReadFromEarlierStoreRequest", []Edit{
		{"internal/delivery/fetch.go", `state.sent[0].sequence <= sequence`, `sequence > 0`},
	}},
	{"owner-ignores-max-age", scenarios, "TestOwnerBoundsStaleness", []Edit{
		{peerPackage + "/read.go", `delivery.Freshness{MaxAge: q.maxAge}`, `delivery.Freshness{}`},
	}},
	{"owner-reply-gets-sequence-on-arrival", scenarios, "TestLatePartialViewDoesNotCountAsLaterRead", []Edit{
		{peerPackage + "/read.go", `= sent.Sequence, sentAt`, `= max(sent.Sequence, c.host.RequireFresh().Sequence), sentAt`},
	}},
	{"owner-rejects-without-put", scenarios, "TestDuplicateOfRejectedRequestIsNotApplied", []Edit{
		{peerPackage + "/submit.go", `p.AddCopy()`, ``},
	}},
	{"owner-bypass-rejects-without-put", scenarios, "TestCallerRecordsRejectionOfRequestThatItHasForwarded", []Edit{
		{peerPackage + "/route.go", `p.AddCopy()`, ``},
	}},
	{"relay-refuses-call-that-owner-has-handled", peerPackage, "TestRelayReportsRefusalOnlyIfOwnerHasNotHandledCall", []Edit{
		{peerPackage + "/call.go", `mesh.ErrOverloaded // The owner`, `err // The owner`},
	}},
	{"owner-is-behind-caller", scenarios, "TestRequestIsNotSettledByRevisionBeforeThatOfItsCaller", []Edit{
		{peerPackage + "/submit.go", `view.Revision < f.minRevision`, `false`},
	}},
	{"owner-bypass-is-behind-partial-view", scenarios, "TestRequestIsNotSettledByRevisionBeforeThatOfItsCaller", []Edit{
		{"internal/partition/writer/machine/machine.go", `p.MinRevision > view.Revision`, `false`},
	}},
	{"owner-treats-deferred-intent-as-abandoned", scenarios, "TestDeferredResolveTakesNoPutOfItsOwn", []Edit{
		{"internal/conflict/cleanup.go", `slices.Contains(deferred, owner.Attempt)`, `slices.Contains(deferred, owner.Attempt) && false`},
	}},
	{"owner-drops-deferred-resolves-on-close", scenarios, "TestDeferredIntentIsResolved", []Edit{
		{"internal/partition/writer/table.go", `t.flushResolvesOnClose()`, ``},
	}},
	{"owner-without-merge-function-fails-commit", scenarios, "TestCallerMergesIfOwnerLacksMergeFunction", []Edit{
		{peerPackage + "/route.go", `c.result.Code == head.CodeUnsupported`, `c.result.Code == head.CodeUnsupported && false`},
	}},
	{"owner-adopts-presumed-abort", scenarios, "TestOwnerDoesNotAdoptPresumedAbort", []Edit{
		{peerPackage + "/route.go", `p.Request.Status.IsPresumed`, `false`},
	}},
	{"owner-and-combiner-pass-request-back-and-forth", scenarios, "TestCombinerForwardsNoPostedRequest", []Edit{
		{peerPackage + "/route.go", `case p.IsUnattended:`, `case false:`},
	}},
	{"owner-partial-view-is-absorbed", scenarios, "TestWriterFinishesMergeOfWhichItHasOnlyAPartialView", []Edit{
		{"internal/partition/maintenance/merge.go", `case frozen.IsPartial()`, `case false`},
	}},
	{"owner-partial-view-serves-all-keys", scenarios, "TestReadSeesIntentThatItsFirstPartialViewOmits", []Edit{
		{partialViewFile, `v.IntentKeys.ContainsRange(keys)`, `true`},
	}},
	{"owner-partial-view-skips-buffered-commit-record", scenarios, "TestPartialViewFindsCommitRecordInHeadBuffer", []Edit{
		{partialViewFile, `max(h.FlushedStatusBound, h.LowWatermark)`, `h.FlushedStatusBound`},
	}},
	{"owner-partial-view-continues-in-later-revision", scenarios, "TestPartialViewContinuesInItsOwnRevision", []Edit{
		{peerPackage + "/owner.go", `served := o.revisions.findRevision(revisionKey{sliceID{start: query.start}, query.revision})`, `latest, _ := o.host.LoadStoredView(ctx, query.start, o.getFreshness(&headQuery{})); served := o.revisions.retainStoredView(latest).servedRevision`},
	}},
	{"owner-partial-view-reports-omitted-status-as-pending", "internal/format/head", "TestPartialViewMatchesItsHead", []Edit{
		{partialViewFile, `if !v.HasStatusOf(attempt) {`, `if false {`},
	}},
	{"index-lacks-new-result", heads, "TestLookupIndexChangesNoOutcome", []Edit{
		{"internal/format/head/status.go", `h.index.addRecord(recordResult, result.RequestID)`, ``},
	}},
	{"index-lacks-new-status", heads, "TestLookupIndexChangesNoOutcome", []Edit{
		{"internal/format/head/status.go", `h.index.addRecord(recordStatus, foldID(status.ID))`, ``},
	}},
	{"index-lacks-new-intent", heads, "TestLookupIndexChangesNoOutcome", []Edit{
		{"internal/format/head/intent.go", `h.index.addIntent(in)`, ``},
	}},
	{"index-separates-append-from-its-keys", heads, "TestLookupIndexChangesNoOutcome", []Edit{
		{"internal/format/head/lookup_index.go", `xxhash.Sum64String(prefix)`, `xxhash.Sum64String(key + prefix[:0])`},
	}},
	{"index-outlasts-merge", heads, "TestMergedHeadFindsRecordsOfAbsorbedOne", []Edit{
		{"internal/format/head/merge.go", `h.index = nil //`, `//`},
	}},
	{"owner-partial-view-hides-omitted-append", "internal/format/head", "TestPartialViewMatchesItsHead", []Edit{
		{partialViewFile, `getAppendRange(write.Key, 0).End`, `write.Key`},
	}},
	{"owner-fragment-claims-unread-keys", "internal/format/tree", "TestTreeMatchesModel", []Edit{
		{fragmentFile, `f.Keys = getRemainder(`, `_ = getRemainder(`},
	}},
	{"owner-fragment-drops-older-versions", "internal/format/tree", "TestTreeMatchesModel", []Edit{
		{fragmentFile, `if len(found) > 0 || isExcluded(pointer) {`, `if len(found) > 0 { break } else if isExcluded(pointer) {`},
	}},
}
