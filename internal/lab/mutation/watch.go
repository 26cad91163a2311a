package mutation

// watchMutations break snapshot handles and waits.
var watchMutations = []Mutation{
	{"snapshot-handle-ignores-intents", scenarios, "TestSnapshotHandleHasAcknowledgedCommitsAtAnyClockOffset", []Edit{
		{"internal/read/present.go", `s.last.RaiseValue(last)`, `s.last.RaiseValue(min(last, segment.View.MaxCommitTimestamp))`},
		{"internal/read/present.go", `if last > timestamp {`, `if min(last, view.MaxCommitTimestamp) > timestamp {`},
	}},
	{"snapshot-handle-includes-later-commit", scenarios, "TestSnapshotHandleHasAcknowledgedCommitsAtAnyClockOffset", []Edit{
		{"internal/engine/snapshot.go", `e.runner.PassTimestamp(ctx, timestamp)`, `nil`},
		{"internal/read/present.go", `part[0].Start, timestamp)`, `part[0].Start, 0)`},
	}},
	{"current-timestamp-ignores-own-commits", scenarios, "TestCurrentTimestampSeparatesCommitsWithoutRequest", []Edit{
		{"internal/txn/timestamp.go", `return r.maxAcknowledged.GetValue()`, `return r.Settings.GetWallMicros() - 1`},
	}},
	{"wait-ignores-table-selection", "table", "TestWaitForChangeEndsOnlyWithWriteInItsQuery", []Edit{
		{"table/wait.go", `r.layout.HasRecordKey`, `func(string) bool { return true }`},
	}},
	{"wait-selects-history-keys", "table", "TestWaitForChangeSeesFlushedDeletion", []Edit{
		{"internal/format/head/versions.go", `key, _ := ParseHistoryKey(entry.Key)`, `key := entry.Key`},
	}},
	{"wait-keeps-one-part-after-split", scenarios, "TestWaitsReturnToSubscriptionsAfterSplitAndMerge", []Edit{
		{"internal/read/wait.go", `w.reads, w.hasPendingIntent = parts,`, `w.reads, w.hasPendingIntent = parts[:1],`},
	}},
	{"owner-lists-no-range-deletion", scenarios, "TestOwnerNotifiesOfEveryKindOfChange", []Edit{
		{"internal/format/head/watch.go", `case write.End != "":`, `case false:`},
	}},
	{"owner-lists-no-append", scenarios, "TestOwnerNotifiesOfEveryKindOfChange", []Edit{
		{"internal/format/head/watch.go", `case write.IsAppend:`, `case false:`},
	}},
	{"owner-lists-no-split", scenarios, "TestSubscribedWaitEndsAfterBoundedDelay", []Edit{
		{"internal/format/head/watch.go", ` || h.Keys != base.keys`, ``},
	}},
	{"wait-returns-speculative-read", scenarios, "TestWaitAfterWakeUpTakesNoReadAndReturnsNoStaleValue", []Edit{
		{"internal/engine/wait.go", `last.HasViewBefore(c.wait.Freshness.SpeculativeSequence)`, `false`},
	}},
	{"subscription-version-is-a-count", scenarios, "TestReturningOwnerLearnsSubscriptionsOfItsSubstitute", []Edit{
		{peerPackage + "/subscription_groups.go", `max(s.Settings.GetRandom(), 1)`, `g.version + 1`},
	}},
	{"notification-is-dated-on-arrival", scenarios, "TestLateNotificationEndsNoWaitWithReplacedValue", []Edit{
		{peerPackage + "/subscribe.go", `view.Sequence = sequence`, `view.Sequence = max(sequence, s.host.RequireFresh().Sequence)`},
	}},
	{"notification-confirms-later-sequence", scenarios, "TestLateViewOfReplicaEndsNoWaitWithReplacedValue", []Edit{
		{peerPackage + "/notify.go", ` && view.sequence > member.localSequence`, ``},
	}},
	{"renewal-skips-undelivered-change", scenarios, "TestNextReplicaFindsChangeThatItsPredecessorHasNotDelivered", []Edit{
		{peerPackage + "/watch_slice.go", `len(member.fired) > 0 || `, ``},
	}},
	{"wait-subscribes-beside-pending-intent", scenarios, "TestSubscribedWaitEndsAfterBoundedDelay", []Edit{
		{"internal/read/wait.go", `w.fences, w.hasPendingIntent)`, `w.fences, false)`},
	}},
	{"wait-restarts-after-fence", "table", "TestIndexWaitSeesChangeBesideNewCatalog", []Edit{
		{"internal/read/wait.go", `return w.isAwaited != nil`, `return false`},
	}},
	{"wait-shares-earlier-call", scenarios, "TestWaitUsesNoBatchThatWasSentBeforeIt", []Edit{
		{peerPackage + "/wait_reads.go", `r.subscriber.storeWaitViews(batch.view, batch.keys)`, `batch.view.Sequence = r.host.RequireFresh().Sequence`},
	}},
	{"wait-reuses-earlier-confirmation", scenarios, "TestRangeWaitReusesNoConfirmationFromBeforeIt", []Edit{
		{peerPackage + "/wait_reads.go", ` || !freshness.AcceptsRequest(confirmed.Sequence, confirmed.RequestedAt)`, ``},
	}},
	{"wait-accepts-revision-before-confirmation", scenarios, "TestRangeWaitRejectsReplicaBehindConfirmedRevision", []Edit{
		{peerPackage + "/wait_reads.go", ` || view.Revision < confirmed.Revision`, ``},
		{peerPackage + "/wait_reads.go", `delivery.SelectLaterView(confirmed, view), nil`, `delivery.SelectLaterView(&delivery.View{Contents: view.Contents, Sequence: confirmed.Sequence}, view), nil`},
	}},
	{"deferred-read-expires", scenarios, "TestDeferredWaitsRepeatNoReadAfterLongQueue", []Edit{
		{"internal/partition/shared_partial_views.go", `read != nil && read.Extent`, `false && read.Extent`},
	}},
	{"wait-blocks-after-failed-batch", scenarios, "TestWaitsAreDeferredAgainAfterTimeoutOfTheirBatch", []Edit{
		{peerPackage + "/wait_reads.go", `return nil, overload.ErrShed`, `return nil, nil`},
	}},
	{"wait-skips-second-pass", scenarios, "TestWaitEndsOnNoStateThatNeverExisted", []Edit{
		{"internal/read/unchanged.go", `return hasChanged || err != nil`, `return hasChanged && err != nil`},
	}},
	{"wait-keeps-its-slot", scenarios, "TestWaitsOnStalledPartitionBlockNoOthers", []Edit{
		{"internal/engine/wait_step.go", `cancel(errPreempted)`, ``},
	}},
	{"wait-shares-no-call", scenarios, "TestWaitsOnOneKeyShareTheirRequests", []Edit{
		{"internal/read/wait.go", `SharesCalls: true`, `SharesCalls: false`},
	}},
}
