package mutation

const (
	readPackage  = "internal/read"
	evidenceFile = readPackage + "/evidence.go"
	barrierFile  = "internal/partition/writer/machine/barriers.go"
	cutModelTest = "TestEveryCutIsPrefixOfFlipOrder"
)

// readMutations break the strict serializability of reads, and the order of appends for their consumers.
var readMutations = []Mutation{
	{"closure-without-write-returns-state-in-memory", scenarios, "TestOutcomeOfClosureFollowsFromCurrentState", []Edit{
		{"internal/read/validate.go", `if s.HasUnconfirmedView() {`, `if false {`},
	}},
	{"closure-returns-read-error-of-state-in-memory", scenarios, "TestFailedReadOfClosureIsRepeatedOnCurrentState", []Edit{
		{"internal/txn/run.go", `if t.isFailureUnconfirmed(readErr) {`, `if false {`},
	}},
	{"closure-reads-preview-of-any-age", scenarios, "TestClosureReadsNoRevisionThatOwnerHasNotLatelyConfirmed", []Edit{
		{"internal/read/session.go", `time.Since(view.RequestedAt) < s.getFreshness().OwnerMaxAge`, `0 < s.getFreshness().OwnerMaxAge`},
	}},
	{"sparse-search-has-no-anchors", scenarios, "TestWideReadBesideOneBusyPartitionNeedsNoWriteAccess", []Edit{
		{evidenceFile, `e.anchorCount < maxSparseAnchorCount:`, `false:`},
	}},
	{"cursor-includes-unseen-range-deletion", scenarios, "TestCursorExcludesLaterRangeDeletionBelowItsTimestamp", []Edit{
		{"internal/read/listing.go", `visit(deletion.Transaction, deletion.Timestamp)`, ``},
	}},
	{"cursor-omits-version-above-its-timestamp", scenarios, "TestCursorOverRecentlyWrittenHeadsNeedsNoPut", []Edit{
		{"internal/read/listing.go", `timestamp, p.view.MaxCommitTimestamp, includeCommit)`, `timestamp, timestamp, includeCommit)`},
	}},
	{"listing-follows-timestamp-order", scenarios, "TestRangeReadFollowsRealTimeAtAnyClockOffset", []Edit{
		{"internal/read/listing.go", `countHeads(segments) > MaxStrictPartitionCount`, `countHeads(segments) > 1`},
		{"internal/read/listing.go", `r.SelectPresent(ctx, keyrange.Set{scan.Keys}, options.MinTimestamp)`, `r.FindMaxCommitTimestamp(ctx, segments[1])`},
	}},
	{"cut-accepts-later-version", scenarios, "TestCutRejectsVersionThatFollowsIt", []Edit{
		{"internal/read/cut.go", `if hasNewVersion ||`, `if hasNewVersion && false ||`},
	}},
	{"cut-accepts-later-flip", readPackage, cutModelTest, []Edit{
		{"internal/read/cut.go", `if !slices.Contains(c.committed, attempt.ID) {`, `if false {`},
	}},
	{"listing-accepts-committed-intent-without-cut", scenarios, "TestCutRejectsIntentThatCommitsDuringItsLookups", []Edit{
		{"internal/read/listing.go", `len(s.pins) == 1 && len(s.pins[0].observed) == 0`, `true`},
	}},
	{"cut-accepts-unknown-head", scenarios, "TestRerunValidatesReadsOutsideItsCut", []Edit{
		{"internal/read/cut.go", "if earlier == nil {\n\t\t\treturn errChanged", `if earlier == nil { return nil`},
	}},
	{"cut-reads-sample-beside-anchor", readPackage, cutModelTest, []Edit{
		{evidenceFile, `sequence: instant.upper`, `sequence: instant.lower`},
	}},
	{"cut-trusts-version-beside-anchor", readPackage, cutModelTest, []Edit{
		{evidenceFile, `known.receivedAt <= instant.lower`, `known.receivedAt <= instant.upper`},
	}},
	{"cut-trusts-status-beside-anchor", readPackage, cutModelTest, []Edit{
		{evidenceFile, `e.knownAt[index] > instant.lower`, `e.knownAt[index] > instant.upper`},
	}},
	{"cut-precedes-its-call", readPackage, cutModelTest, []Edit{
		{evidenceFile, `instant.lower < minSequence`, `false`},
	}},
	{"release-trusts-refused-put", scenarios, "TestReleaseConfirmsNoSupersededRevision", []Edit{
		{"internal/partition/writer/barriers.go", `if c.IsAccepted {`, `if true {`},
	}},
	{"release-trusts-earlier-put", scenarios, "TestReleaseIgnoresEarlierPut", []Edit{
		{barrierFile, `m.confirmations = append(m.confirmations, c)`, `if m.batch != nil { c.Base, m.batch.confirmations = m.batch.Base, append(m.batch.confirmations, c) }`},
		{"internal/partition/writer/revision.go", `if plan.NeedsAcceptance {`, `if true {`},
	}},
	{"cut-reads-frozen-head-of-owner", scenarios, "TestOwnerBarrierIgnoresFrozenHead", []Edit{
		{"internal/read/barriers.go", ` || !view.IsActive()`, ``},
	}},
	{"barriers-delay-write-repeatedly", scenarios, "TestOverlappingBarriersDelayWriteOnce", []Edit{
		{barrierFile, `case !wasDelayed && delay > 0:`, `case delay > 0:`},
	}},
	{"push-trusts-clock-below-append", scenarios, "TestSampledStatusObjectIsPushedPastAppend", []Edit{
		{"internal/conflict/status.go", `source.Clock >= timestamp && `, ``},
	}},
	// The rerun takes a head that a merge has extended for one that the first run has read, and reads
	// the added keys at the last commit of the first run's heads.
	{"rerun-misses-commit-in-merged-head", scenarios, "TestRerunSeesEarlierCommitAcrossMerge", []Edit{
		{"internal/read/session.go", `entry, err := s.reader.findVisibleVersion(ctx, p.view, key, committed, s.snapshot)`, `snapshot := s.snapshot
			if s.cut != nil {
				timestamp, isHeadKnown, isKeyKnown := uint64(0), false, false
				for _, view := range s.cut.earlier {
					timestamp = max(timestamp, view.MaxCommitTimestamp)
					isHeadKnown, isKeyKnown = isHeadKnown || view.Keys.Start == p.view.Keys.Start, isKeyKnown || view.Keys.ContainsKey(key)
				}
				if isHeadKnown && !isKeyKnown { snapshot = NewSnapshot(timestamp) }
			}
			entry, err := s.reader.findVisibleVersion(ctx, p.view, key, committed, snapshot)`},
	}},
	{"cut-ignores-anchor-statuses", scenarios, "TestPageBesideCommitsOfOneStatusObjectNeedsNoBarrier", []Edit{
		{"internal/read/statuses.go", `if s.cut != nil {`, `if false {`},
	}},
	{"read-stores-no-barrier", scenarios, "TestReadOfBusyHeadsStoresShortBarriers", []Edit{
		{"internal/read/search.go", `q.barriers.startStoring(ctx, q.ranges)`, ``},
	}},
	{"barriers-end-before-dependent-read", scenarios, "TestReadWhoseKeysDependOnBusyKeyEnds", []Edit{
		{"internal/read/search.go", `failureCount > 0 {`, `false {`},
	}},
	{"cursor-includes-later-version", scenarios, "TestCursorExcludesLaterCommitsBelowItsTimestamp", []Edit{
		{"internal/read/listing.go", `if view.MaxCommitTimestamp <= lower {`, `if view != nil {`},
	}},
	{"cursor-trusts-head-without-included-intent", scenarios, "TestPageOfOneHeadWithCommittedIntentNeedsNoPut", []Edit{
		{"internal/read/snapshot.go", `len(snapshot.Included) > 0`, `false`},
	}},
	{"listing-skips-append-push", scenarios, "TestPageWaitsForPushOfPendingAppend", []Edit{
		{"internal/read/listing.go", `err := s.sealAppends(ctx);`, `err := ctx.Err();`},
	}},
	{"writeless-transaction-skips-append-push", scenarios, "TestEveryRangeReadPushesPendingAppend", []Edit{
		{"internal/read/validate.go", `return s.sealAppends(ctx)`, `if !s.isReadOnly { return nil }; return s.sealAppends(ctx)`},
	}},
	{"consumer-leaves-clock-below-append", scenarios, "TestConsumerMissesNoAppendBelowCommittedIntent", []Edit{
		{"internal/read/appends.go", `keys.Start, last.Timestamp)`, `keys.Start, 0)`},
	}},
	{"consumer-ignores-resolved-append", scenarios, "TestConsumerMissesNoAppendBelowCommittedIntent", []Edit{
		{"internal/read/appends.go", `if hasMissed {`, `if hasMissed && false {`},
	}},
	{"consumer-ignores-late-push", scenarios, "TestConsumerRereadsIfAppendCommitsBeforeItsPush", []Edit{
		{"internal/read/appends.go", `if status.State == head.StateCommitted &&`, `if false &&`},
	}},
	{"consumer-stops-at-deleted-append", scenarios, "TestPendingAppendIsPushedPastFlushedAppend", []Edit{
		{"internal/read/appends.go", `found || err != nil {`, `true {`},
	}},
	{"fence-spares-locked-reader", "table", "TestReaderOfDroppedIndexDoesNotCommit", []Edit{
		{"internal/engine/engine.go", `!in.HasLockIn(segment.Keys)`, `true`},
	}},
	{"unlocked-read-ignores-fence", "table", "TestReaderOfDroppedIndexDoesNotCommit", []Edit{
		{"internal/conflict/status.go", `= isFenced ||`, `= isFenced && false ||`},
	}},
	{"fence-ignores-committed-reader", "table", "TestWriteAfterDropFollowsCommittedReaderOfIndex", []Edit{
		{"internal/engine/engine.go", `segment.Keys.Start, status.Timestamp)`, `segment.Keys.Start, 0)`},
	}},
	{"range-without-limit-is-truncated", "table", "TestRangeWithoutLimitIsCompleteOrTooLarge", []Edit{
		{"internal/read/limit.go", `getRange(MaxPageSize + 1)`, `getRange(100)`},
	}},
	{"barrier-view-has-only-first-range", scenarios, "TestBarrierViewHasWritesOfLargeIntentInEachOfItsRanges", []Edit{
		{"internal/format/head/large_intent.go", `return *e.LargeIntentKeys`, `return (*e.LargeIntentKeys)[:1]`},
	}},
}
