package mutation

const removalTests = "internal/jobs/removal"

// removalMutations break range deletion, erasure and retention.
var removalMutations = []Mutation{
	{"job-batch-skips-validation", "internal/jobs", "TestStalledCallCommitsNothingAfterItsJobHasFinished", []Edit{
		{"internal/jobs/jobs.go", `err == nil && record.UpdateTimestamp != j.UpdateTimestamp`, `record.ID == ""`},
	}},
	{"job-accepts-other-scope", "internal/jobs", "TestJobRefusesReusedID", []Edit{
		{"internal/jobs/start.go", `stored.ScopeDigest != expected.ScopeDigest`, `false`},
	}},
	{"import-starts-beside-removal", "internal/jobs", "TestImportFinishesRemovalThatStartsDuringItsCheck", []Edit{
		{"internal/jobs/start.go", `!j.Kind.IsRemoval()`, `false`},
	}},
	{"job-supersedes-no-import", "internal/jobs", "TestStalledCallCommitsNothingAfterItsJobHasFinished", []Edit{
		{"internal/jobs/start.go", `j.interruptImports(run, keepsJob)`, `j.requireNoRemoval(run)`},
		{"internal/jobs/overlap.go", `!j.Kind.replacesScope()`, `true`},
	}},
	{"job-batch-ignores-interruption", "internal/jobs", "TestStalledCancellationCommitsNothingAfterInterruption", []Edit{
		{"internal/jobs/jobs.go", `err == nil && record.UpdateTimestamp != j.UpdateTimestamp`, `err == nil && record.State != j.State`},
	}},
	{"removal-interrupts-no-import", "internal/jobs", "TestPartialRemovalLeavesImportListedAndCancelable", []Edit{
		{"internal/jobs/overlap.go", `earlier.State != StateInterrupted`, `false`},
	}},
	{"cancellation-ignores-later-import", "internal/jobs", "TestImportsAreCanceledInReverseOrder", []Edit{
		{"internal/jobs/cancel.go", `slices.Contains(later.Predecessors, j.ID)`, `slices.Contains(later.Predecessors, "")`},
	}},
	{"cancellation-reverts-later-commit", "internal/jobs", "TestCancellationRevertsOnlyOwnVersions", []Edit{
		{"internal/jobs/batch_log.go", `case origin == originForeign:`, `case false:`},
	}},
	{"cutoff-misses-earlier-commit", removalTests, "TestCutoffCoversEarlierCommitOfClockAhead", []Edit{
		{"internal/jobs/start.go", `RequireCommitAfter(minCutoff)`, `RequireCommitAfter(0 * minCutoff)`},
	}},
	{"removal-deletes-later-value", removalTests, "TestResumedRemovalKeepsExactlyTheRecordsAboveItsCutoff", []Edit{
		{"internal/jobs/removal/batch.go", `value.Timestamp <= b.cutoff`, `true`},
	}},
	{"erasure-purges-later-version", removalTests, "TestErasureKeepsAndReportsRecordThatWasRewrittenAboveItsCutoff", []Edit{
		{"internal/jobs/recordremoval/range_erase.go", `manifestPurge.Ranges = cutoff,`, `manifestPurge.Ranges = purge.MaxTimestamp,`},
	}},
	{"erasure-keeps-manifest-of-backfill", removalTests, "TestErasureCoversIndexThatIsBuiltAboveItsCutoff", []Edit{
		{"internal/jobs/recordremoval/range_erase.go", `version.Timestamp > c.cutoff &&`, `false &&`},
	}},
	{"erasure-keeps-its-scope", removalTests, "TestOperatorResumesErasureWithoutItsArguments", []Edit{
		{"internal/jobs/removal/job.go", `!record.Kind.IsErasure()`, `true`},
	}},
	{"removal-resends-erased-key", removalTests, "TestDelayedPrewriteOfRemovalNamesNoErasedEntry", []Edit{
		{"internal/jobs/step.go", `last.MarkErasable()`, ``},
	}},
	{"erasure-schedules-no-sweep", scenarios, "TestNodeStoredAfterErasureIsSweptWithoutOperator", []Edit{
		{"internal/jobs/removal/erase.go", `ScheduleSweeps(ctx, starts)`, `ScheduleSweeps(ctx, starts[:0])`},
	}},
	{"stale-instance-reclaims-current-load", scenarios, "TestErasureCoversLoadsThatCreatedNoDatabase", []Edit{
		{"internal/partition/bulk/abandoned.go", `storedID != currentID`, `len(storedID) == 0`},
	}},
	{"pass-ignores-stored-ages", removalTests, "TestShorterDeclarationRemovesNothing", []Edit{
		{"internal/registry/policies.go", `declared.ExtendAges(current.getAges(scope))`, `declared.ExtendAges(current.getAges(Scope{}))`},
	}},
	{"trim-ignores-protections", removalTests, "TestProtectionKeepsOnlyItsKeysUntilRelease", []Edit{
		{"internal/registry/protections.go", `min(cutoff, limit)`, `max(cutoff, limit)`},
	}},
	{"protection-ignores-earlier-trim", removalTests, "TestReadersFinishNoEarlierTrim", []Edit{
		{"internal/jobs/removal/protection.go", `range p.unfinished {`, `range p.unfinished[:0] {`},
	}},
	{"erasure-floor-accepts-absent-key", removalTests, "TestErasureKeepsEarlierStatesOfOtherIndexValues", []Edit{
		{"internal/read/floor.go", `entry.Timestamp != 0`, `true`},
	}},
	{"erasure-ignores-trimmed-versions", "internal/format/head", "TestErasureRaisesFloorForPreviouslyTrimmedVersions", []Edit{
		{"internal/format/head/purge.go", `h.HistoryFloors = h.HistoryFloors.markTrimmedAsErased(r.Edit.Purge, maxFloorCount)`, ``},
	}},
	{"feed-delivers-erased-value", removalTests, "TestFeedDropsBufferedChangesThatWereErased", []Edit{
		{"internal/feed/removals.go", `slices.ContainsFunc(f.bufferedReads,`, `slices.ContainsFunc(f.bufferedReads[:0],`},
	}},
	{"feed-renews-no-protection", removalTests, "TestCursorOutlastsRetentionOnlyWhileItIsProtected", []Edit{
		{"internal/feed/protection.go", `if f.isProtectionDue() {`, `if false {`},
		{"internal/feed/protection.go", `last.sendRequest(ctx)`, ``},
	}},
	{"feed-keeps-first-protection", removalTests, "TestOrderedFeedWithoutChangesDoesNotStopRetention", []Edit{
		{"internal/feed/protection.go", `if f.isProtectionDue() {`, `if false {`},
	}},
	{"blocked-feed-loses-protection", removalTests, "TestFeedKeepsProtectionWhileConsumerIsBlocked", []Edit{
		{"internal/feed/protection.go", `last.sendRequest(ctx)`, ``},
	}},
	{"feed-accepts-cursor-of-lost-state", removalTests, "TestFeedRefusesCursorThatIsAheadOfCopiedDatabase", []Edit{
		{"internal/feed/start.go", `view.Clock >= timestamp`, `true`},
	}},
	{"erasure-skips-tentative-entries", removalTests, "TestErasureRemovesEntriesOfDeadAttempt", []Edit{
		{"internal/jobs/removal/settle.go", `status.State != head.StateCommitted`, `status.State == head.StateCommitted`},
	}},
	{"erasure-keeps-frozen-head", removalTests, "TestErasureRemovesIntentsThatOtherHeadsHaveCopied", []Edit{
		{"internal/jobs/removal/settle.go", `stored.Phase == head.PhaseFrozen`, `false`},
	}},
	{"erasure-keeps-unrelated-initial-state", removalTests, "TestErasureRemovesIntentsThatOtherHeadsHaveCopied", []Edit{
		{"internal/jobs/removal/settle.go", `len(view.GetUncreatedLinks()) > 0`, `false`},
	}},
	{"erasure-skips-trimmed-entries", removalTests, "TestErasureReachesTrimmedEntryInReplacedNode", []Edit{
		{"internal/jobs/recordremoval/range_erase.go", `if timestamp != 0 {`, `if false {`},
	}},
	{"erasure-keeps-inherited-rejection", removalTests, "TestErasureRemovesRejectionsThatOtherHeadsHaveInherited", []Edit{
		{"internal/jobs/removal/settle.go", `conflict.HasRejectionOf(view, keys)`, `false`},
	}},
	{"erasure-keeps-earlier-purge", removalTests, "TestRepeatedErasureFinishesPurgeOfUnlistedEntry", []Edit{
		{"internal/jobs/removal/settle.go", `view, err = r.FinishCompaction(ctx, view)`, ``},
	}},
	{"erasure-keeps-cursor-of-purge", removalTests, "TestErasureLeavesNoEntryInCursorOfOtherCompaction", []Edit{
		{"internal/jobs/removal/purge.go", `current.Head.HasPurge(other.ID)`, `false`},
	}},
	{"erasure-keeps-cursor-of-deletion", removalTests, "TestErasureLeavesNoEntryInCursorOfOtherCompaction", []Edit{
		{"internal/jobs/removal/purge.go", `d.Cursor == earlier.Cursor`, `false`},
	}},
	{"expiry-ignores-intents", removalTests, "TestPassExpiresValueThatIsStillAnIntent", []Edit{
		{"internal/jobs/removal/expiry.go", `len(intents) > 0`, `len(intents) < 0`},
	}},
	{"gc-leaves-compaction", removalTests, "TestGarbageCollectionFinishesPurgeOfDeadInstance", []Edit{
		{"admin/gc.go", `view, err = c.remover.FinishCompaction(ctx, view)`, ``},
	}},
	{"start-key-holds-email-of-raw-key", "internal/format/head", "TestStartKeyContainsNoRecognizableIdentifierOfUnstructuredKey", []Edit{
		{"internal/format/head/separator.go", `match != nil`, `match != nil && false`},
	}},
	{"start-key-holds-index-value", heads, "TestStartKeyContainsNoElementOfRecordKeyOrIndexEntry", []Edit{
		{"internal/format/head/separator.go", `len(element) > maxSharedElementSize`, `len(element) > 1000*maxSharedElementSize`},
	}},
	{"marker-has-bytes", removalTests, "TestStoredBytesLevelOffUnderRetention", []Edit{
		{"internal/partition/objects/reclaim.go", `[]byte{}, eTag`, `[]byte("LG\x02X\x00\xa7\xe8\x0e\xf7"), eTag`},
	}},
	{"range-deletion-passes-validation", scenarios, "TestRangeDeletionInvalidatesRead", []Edit{
		{"internal/format/head/versions.go", `h.RangeDeletions.hasUnseenDeletion(&read) || `, ``},
	}},
	{"range-intent-blocks-no-write", scenarios, "TestAddFollowsUnresolvedRangeDeletion", []Edit{
		{"internal/format/head/intent.go", `return target.conflictsByRange(&other)`, `return false`},
	}},
	{"split-drops-range-intent", scenarios, "TestRangeDeletionIsAtomicWhileItIsAnIntent", []Edit{
		{"internal/format/head/intent.go", `w.Key, w.End = shared.Start, shared.End`, `w.End = shared.End`},
	}},
	{"scan-ignores-range-intent", scenarios, "TestRangeDeletionIsAtomicWhileItIsAnIntent", []Edit{
		{"internal/read/scan.go", `entries.deletions = s.getDeletions(p)`, ``},
	}},
	{"export-omits-range-tombstones", scenarios, "TestRangeDeletionReadsTheSameBeforeAndAfterCompaction", []Edit{
		{"internal/read/versions.go", `w.deletions = s.getDeletions(p)`, ``},
	}},
	{"compaction-omits-superseded-tombstone", scenarios, "TestCompactionStoresTombstoneOfKeyThatWasWrittenAgain", []Edit{
		{"internal/format/compaction/compaction.go", `superseded = append(superseded, tombstone)`, ``},
	}},
	{"range-deletion-covers-idempotency-records", scenarios, "TestRangeDeletionKeepsIdempotencyRecordsAndReadsNoNode", []Edit{
		{"internal/format/head/deletion.go", `r.IncludesRecords || !isRecord`, `true || isRecord`},
	}},
	{"stub-reads-as-empty-value", scenarios, "TestErasedVersionsAreReportedAndSurviveExport", []Edit{
		{"internal/read/merge.go", `checkNotErased(&newest)`, `nil`},
	}},
	{"purge-raises-no-floor", scenarios, "TestErasedVersionsAreReportedAndSurviveExport", []Edit{
		{"internal/format/head/purge.go", `.AddFloors(c.Floor)`, ``},
	}},
	{"snapshot-reads-cached-head-of-any-age", scenarios, "TestCachedHeadServesNoErasedValue", []Edit{
		{"internal/read/snapshot.go", `cmp.Or(freshness.MaxAge, r.Settings.ReclaimDelay)`, `cmp.Or(freshness.MaxAge)`},
	}},
	{"erased-key-stays-in-bounds", scenarios, "TestErasureRemovesKeysFromTreeBounds", []Edit{
		{"internal/format/tree/rewrite.go", `return bound != "" &&`, `return false &&`},
	}},
	{"erasure-skips-ancestors", scenarios, "TestErasureFindsObjectsOfFormerOwners", []Edit{
		{"internal/partition/sweep/ranges.go", `isKnown || h.Parent == start`, `isKnown || true`},
	}},
	{"erasure-skips-merged-heads", scenarios, "TestErasureFindsObjectsOfFormerOwners", []Edit{
		{"internal/partition/sweep/ranges.go", `err == nil && hasMerges`, `false`},
	}},
	{"erasure-skips-lower-neighbors", scenarios, "TestErasureFindsNodesOfAbandonedAbsorb", []Edit{
		{"internal/partition/sweep/ranges.go", `append(copiedStarts, start)`, `copiedStarts`},
	}},
	{"late-flush-keeps-its-nodes", scenarios, "TestFlushWithUnknownOutcomeReclaimsItsNodes", []Edit{
		{"internal/partition/maintenance/edit.go", `s.SweepListedObjects != nil`, `false`},
	}},
	{"merge-freezes-with-stale-nodes", scenarios, "TestMergeReclaimsErasedValuesBeforeFreeze", []Edit{
		{"internal/partition/maintenance/edit.go", ` && current.TreeVersion == views[index].TreeVersion`, ``},
	}},
	{"failed-upload-keeps-its-nodes", scenarios, "TestCancelledEditReclaimsErasedValues", []Edit{
		{"internal/partition/maintenance/edit.go", "s.discardNodes(ctx, view, ids)\n\t\treturn", `return`},
	}},
	{"cancelled-edit-keeps-its-nodes", scenarios, "TestCancelledEditReclaimsErasedValues", []Edit{
		{"internal/partition/maintenance/edit.go", `s.StartLoggedTask("reclaim", view, reclaim)`, ``},
	}},
	{"purged-tombstone-passes-validation", scenarios, "TestPausedTransactionCannotCopyErasedValue", []Edit{
		{"internal/format/head/versions.go", ` || h.HistoryFloors.hidesChange(&read)`, ``},
	}},
	{"purged-commit-record-means-abort", scenarios, "TestWriterInDoubtIsNotToldThatItsErasedCommitFailed", []Edit{
		{"internal/format/head/status.go", `h.HistoryFloors.hidesStatus(attempt)`, `false`},
	}},
	{"purge-leaves-intents-of-other-heads", scenarios, "TestWriterInDoubtIsNotToldThatItsErasedCommitFailed", []Edit{
		{"internal/jobs/removal/settle.go", `searched = keyrange.Set{{}}`, ``},
	}},
	{"reader-accepts-presumed-abort", scenarios, "TestPausedReaderDoesNotTakeErasedCommitRecordForAbort", []Edit{
		{"internal/conflict/presumed.go", `return head.Status{}, errIntentOutdated`, ``},
	}},
	{"erasure-keeps-outboxes", scenarios, "TestErasureRemovesRequestsOfIdleOutbox", []Edit{
		{"internal/delivery/outbox/scrub.go", `stored.owner == earlier.owner && posted.serial <= earlier.lastSerial`, `false`},
	}},
	{"erasure-keeps-statuses", scenarios, "TestErasureRemovesKeyFromStatusOfIdleHead", []Edit{
		{"internal/jobs/removal/erase.go", `r.resolver.ForgetRequests(ctx, view, part)`, `view, nil`},
	}},
	{"erasure-removes-manifests-first", removalTests, "TestInterruptedErasureCanBeRepeated", []Edit{
		{"internal/jobs/recordremoval/range_erase.go", `entryPurges, recordPurges)`, `recordPurges, entryPurges)`},
	}},
	{"erasure-trusts-missing-manifest", "admin", "TestStoredFormatsAreReadable", []Edit{
		{"internal/jobs/recordremoval/range_erase.go", `c.unlistedIndexes[index.Stored.ID] = index`, ``},
	}},
	{"paused-drop-deletes-new-table", removalTests, "TestPausedDropKeepsRecreatedTable", []Edit{
		{"internal/jobs/schema/drop.go", `return errDropFinished`, ``},
	}},
	{"expiry-trusts-one-clock", removalTests, "TestOneWrongClockExpiresNothing", []Edit{
		{"internal/jobs/removal/retention.go", `now.Add(-age)`, `r.partitions.Store.GetLatestTime().In(now.Location()).Add(-age)`},
	}},
	{"expiry-deletes-renewed-value", scenarios, "TestRetentionKeepsValueThatWasRenewedDuringPass", []Edit{
		{"internal/jobs/removal/expiry.go", `entry.IsTombstone() || entry.Timestamp > p.cutoff`, `entry.IsTombstone()`},
	}},
	{"trim-removes-tombstone-of-retained-value", removalTests, "TestTrimmingKeepsDeletionOfRetainedValue", []Edit{
		{"internal/format/compaction/purge.go", `current.key == retainedKey`, `current.key == retainedKey && false`},
	}},
	{"trim-removes-last-expired-event", removalTests, "TestFeedFailsOnlyIfItHasMissedAnExpiredEvent", []Edit{
		{"internal/format/compaction/purge.go", `, s.startsStream(items[index:])`, ``},
	}},
	{"position-needs-no-earlier-version", removalTests, "TestMovedLogReportsRemovalsOnEveryRoute", []Edit{
		{"internal/read/position.go", `isAfterRead || isIntent ||`, `isAfterRead || isIntent || true ||`},
	}},
	{"position-passes-unfinished-erasure", removalTests, "TestUnfinishedErasureOfRangeSkipsNoAppend", []Edit{
		{"internal/read/position.go", `filter, !hasValue)`, `filter, false)`},
	}},
	{"erasure-deletes-without-gap", removalTests, "TestUnfinishedErasureOfStreamSkipsNoEvent", []Edit{
		{"internal/jobs/removal/batch.go", `IncludesRecords: b.isErasure`, `IncludesRecords: false`},
	}},
	{"position-trusts-imported-event", removalTests, "TestExportWithoutExpiriesRefusesPositionsAfterReturnedEvent", []Edit{
		{"internal/read/position.go", `err == nil && isImported &&`, `false && isImported &&`},
	}},
	{"tenant-import-trusts-earlier-export", removalTests, "TestExportWithoutExpiriesRefusesPositionsAfterReturnedEvent", []Edit{
		{"internal/jobs/tenant/parser.go", `MayLackGaps: !hasAllGaps`, `MayLackGaps: false`},
	}},
	{"raw-import-joins-streams-without-gap", removalTests, "TestSecondImportOfRawAppendsReportsErasureAtSource", []Edit{
		{"internal/transfer/streams.go", `s.ExportTimestamp != 0 {`, `false {`},
	}},
	{"tenant-import-stores-no-gap", removalTests, "TestMovedLogReportsRemovalsOnEveryRoute", []Edit{
		{"internal/transfer/streams.go", `gap != "" && (gap != stored.Gap || s.RewritesGaps)`, `gap != "" && false`},
	}},
	{"erasure-keeps-start-keys", removalTests, "TestErasureLeavesNoIdentifierInStartKeyOrObjectName", []Edit{
		{"internal/format/head/retired.go", `!p.Removal.ErasesKeys() ||`, `true ||`},
	}},
	{"restore-keeps-erased-start-keys", removalTests, "TestRestoreReturnsNoErasedStartKey", []Edit{
		{"admin/backup_plan.go", `p.Parts[index].StartsPartition = false`, ``},
	}},
	{"instance-publishes-erased-start-key", "internal/partition/directory", "TestPublisherOmitsStartThatAnotherInstanceHasErased", []Edit{
		{"internal/partition/directory/erase.go", `stored.revision < owner.stored.revision`, `true`},
	}},
	{"merge-drops-range-deletions", scenarios, "TestMergeKeepsRangeDeletionOfUpperHead", []Edit{
		{"internal/format/head/merge.go", `slices.Concat(h.RangeDeletions, upper.RangeDeletions)`, `h.RangeDeletions`},
	}},
	{"history-retry-keeps-buffered-versions", scenarios, "TestHistoryScanRestartsIfOnlyBufferedVersionsWereErased", []Edit{
		{"internal/read/history.go", `values.clearEntries()`, ``},
	}},
	{"export-continues-from-removed-version", scenarios, "TestExportFailsIfRetentionRemovesItsNextVersions", []Edit{
		{"internal/read/versions.go", `After: w.lastTimestamp`, `After: 0`},
	}},
}
