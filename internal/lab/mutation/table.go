package mutation

// tableMutations break the checks of package table.
var tableMutations = []Mutation{
	{"build-ignores-older-writers", "table", "TestBuildWaitsUntilOlderReleaseHasStopped", []Edit{
		{"internal/indexing/maintain.go", `GetWriterPresence(s.Engine).recordWrite(d)`, ``},
	}},
	{"table-fence-spares-whole-group", heads, "TestFenceSparesOnlyOtherSubjects", []Edit{
		{"internal/format/head/fence.go", `candidate.Subject == "" || `, ``},
	}},
	{"group-fence-spares-tables", heads, "TestFenceSparesOnlyOtherSubjects", []Edit{
		{"internal/format/head/fence.go", `fence.Subject == "" || `, ``},
	}},
	{"bulk-load-ignores-duplicates", "table", "TestBulkLoadOfInvalidRecordWritesNothing", []Edit{
		{"table/bulk_duplicates.go", `len(c.equal) > 1`, `false`},
	}},
	{"bulk-load-writes-no-manifest", "table", "TestBulkLoadedTablesAcceptReadsAndWrites", []Edit{
		{"table/bulk_load.go", `encodedManifest == ""`, `true`},
	}},
	{"backfill-overwrites-unique-entry", "table", "TestUniqueBackfillReportsDuplicates", []Edit{
		{"internal/jobs/schema/backfill_batch.go", `operation = head.OperationInsert`, `operation = head.OperationPut`},
	}},
	{"backfill-skips-former-duplicate", "table", "TestUniqueBackfillReportsDuplicates", []Edit{
		{"internal/jobs/schema/backfill_batch.go", ` || len(record.Manifest[position].Values) < len(computed)`, ``},
	}},
	{"versioned-index-skips-entries", "table", "TestIndexCursorHasExactlyTheEarlierUpdates", []Edit{
		{"internal/indexing/maintain.go", ` && entry.Index.Stored.Versioning == catalog.VersioningOff`, ``},
	}},
	{"backfill-counts-record-twice", "table", "TestAggregatesAreBuiltBesideWritersAndResumed", []Edit{
		{"internal/jobs/schema/aggregate.go", `record.Manifest.FindSection(b.index) >= 0`, `len(keys) == 0`},
	}},
	{"removal-leaves-totals", "table", "TestTotalsFollowRemovalsImportsAndRestores", []Edit{
		{"internal/jobs/recordremoval/delete.go", `defer deltas.WriteDeltas(batch.Transaction)`, ``},
	}},
	{"empty-subtotal-keeps-its-key", "table", "TestErasureLeavesNoValueInTotals", []Edit{
		{"internal/format/head/write.go", `case sum.Sign() == 0:`, `case sum == nil:`},
	}},
	{"drop-stops-totals-before-fence", "table", "TestTotalIsExactUntilItsDropFencesReaders", []Edit{
		{"internal/catalog/aggregate.go", ` || x.Stored.HasReaders`, ``},
	}},
	{"aggregate-precedes-finalization", "table", "TestAggregateNeedsFinalizedUpgrade", []Edit{
		{"internal/catalog/registration.go", `c.AddTable(d); formatErr != nil`, `c.AddTable(d); false`},
	}},
	{"moved-unique-value-is-skipped", "table", "TestLookupDoesNotTrustCachedEntry", []Edit{
		{"internal/indexing/maintain.go", `oldOwner == entry.RecordKey`, `oldOwner != ""`},
	}},
	{"index-cursor-precedes-versioning", "table", "TestIndexCursorHasExactlyTheEarlierUpdates", []Edit{
		{"table/listing.go", `r.options.MinTimestamp = r.index.Stored.VersionedTimestamp`, ``},
	}},
	{"versioning-leaves-pending-writer", "table", "TestIndexCursorIsRepeatableBesidePausedWriter", []Edit{
		{"internal/jobs/schema/versioning.go", `snapshot.Timestamp, settleIntents(ctx, e, records)`, `snapshot.Timestamp, nil`},
	}},
	{"lookup-trusts-hint", "table", "TestLookupDoesNotTrustCachedEntry", []Edit{
		{"internal/indexing/run.go", `!slices.Contains(owned[index.Stored.ID], hints[0].Key)`, `len(owned) == 0`},
	}},
	{"lookup-ignores-drop", "table", "TestLookupFailsOnceDroppedIndexAdmitsDuplicate", []Edit{
		{"internal/jobs/schema/build.go", `raiseFence(ctx, e, d.Prefix, d.Name, c.Version)`, `raiseFence(ctx, e, d.Prefix, d.Name, 0)`},
	}},
	{"unbuilt-unique-index-is-ignored", "table", "TestUniqueIndexAdmitsNoDuplicateAtAnyStepOfBuild", []Edit{
		{"internal/catalog/declaration.go", `return !table.WasDropped(d)`, `return false`},
	}},
	{"building-unique-index-is-trusted", "table", "TestUniqueIndexAdmitsNoDuplicateAtAnyStepOfBuild", []Edit{
		{"internal/catalog/declaration.go", ` || stored.State == tabletype.IndexBuilding`, ``},
	}},
	{"duplicate-value-is-claimable", "table", "TestReportedDuplicateValueStaysRefused", []Edit{
		{"internal/indexing/unbuilt.go", ` && !slices.Contains(hashes, HashValue(entry.Value))`, ``},
	}},
	{"outdated-catalog-refuses-write", "table", "TestUniqueIndexAdmitsNoDuplicateAtAnyStepOfBuild", []Edit{
		{"internal/indexing/run.go", `table.Catalog.Version < current.Version`, `table.Catalog.Version > current.Version`},
	}},
	{"dropped-index-is-rebuilt", "table", "TestRestartedOlderReleaseDoesNotRebuildDroppedIndex", []Edit{
		{"internal/jobs/schema/build.go", `table.WasDropped(d) && !options.RebuildDropped`, `false`},
	}},
	{"json-round-trip-is-not-checked", "table", "TestJSONCodecRefusesValuesThatItWouldLose", []Edit{
		{"table/codec.go", `found != nil {`, `found != nil && false {`},
	}},
	{"put-drops-unknown-fields", "table", "TestPutKeepsUnknownFields", []Edit{
		{"internal/indexing/put.go", `return p.table.Values != nil && `, `return false && `},
	}},
	{"changed-element-drops-unknown-fields", "table", "TestPutKeepsUnknownFields", []Edit{
		{"internal/format/recordvalue/array.go", `len(trial.keptPaths) > 0`, `false`},
	}},
	{"manifest-is-not-compared", "table", "TestChangedIndexFunctionIsRefusedOnWrite", []Edit{
		{"internal/indexing/ownership.go", `err != nil && computeErr == nil`, `err != nil && false`},
	}},
	{"computed-entry-is-trusted", "table", "TestChangedIndexFunctionIsRefusedOnWrite", []Edit{
		{"internal/indexing/ownership.go", `case entry.IsStoredAs(stored[position]):`, `case !stored[position].IsTombstone():`},
	}},
	{"undecodable-record-keeps-entries", "table", "TestUndecodableRecordCanBeOverwrittenAndDeleted", []Edit{
		{"internal/indexing/ownership.go", `range search.scannedIndexes`, `range search.scannedIndexes[:0]`},
	}},
	{"backfill-writes-no-manifest", "table", "TestChangedIndexFunctionIsRefusedOnWrite", []Edit{
		{"internal/jobs/schema/backfill_batch.go", `range unindexed {`, `range unindexed[:0] {`},
	}},
	{"drop-orphans-manifests", "table", "TestDeletionAfterDropRemovesManifest", []Edit{
		{"internal/catalog/binding.go", `len(table.Indexes)+len(table.Dropped) > 0`, `len(table.Indexes) > 0`},
	}},
	{"put-rounds-unchanged-number", "table", "TestPutKeepsUnchangedMembersOfNarrowerTypes", []Edit{
		{"internal/format/recordvalue/node.go", `return roundedScalars`, `return equalScalars`},
	}},
	{"unidentified-element-counts-as-removed", "table", "TestPutRefusesRemovalBesideUnidentifiedElement", []Edit{
		{"internal/format/recordvalue/array.go", `isCleared || matching.isAmbiguous[knownIndex] ||`, `isCleared ||`},
	}},
	{"put-truncates-longer-array", "table", "TestPutKeepsUnchangedMembersOfNarrowerTypes", []Edit{
		{"internal/format/recordvalue/array.go", `index := count;`, `index := len(elements);`},
	}},
	{"put-of-interface-reads-no-record", "table", "TestPutOfUntypedMapKeepsLargeInteger", []Edit{
		{"table/value_schema.go", `reflect.Interface, `, ``},
	}},
	{"put-stores-altered-scalar", "table", "TestPutKeepsEnumValueThatItsStructOverwrites", []Edit{
		{"internal/format/recordvalue/node.go", `return differentScalars`, `return equalScalars`},
	}},
	{"put-lowers-schema-version", "table", "TestPutNeverLowersSchemaVersion", []Edit{
		{"internal/format/recordvalue/schema.go", `max(storedVersion, s.Version)`, `s.Version`},
	}},
	{"schema-version-exempts-current-records", "table", "TestPutNeverLowersSchemaVersion", []Edit{
		{"internal/format/recordvalue/schema.go", `change.Version > storedVersion`, `change.Version >= storedVersion`},
	}},
	{"schema-version-precedes-finalization", "table", "TestSchemaFeaturesBeforeFinalization", []Edit{
		{"internal/indexing/maintain.go", `!recordvalue.HasEnvelope(change.final.Value)`, `!recordvalue.HasEnvelope("")`},
	}},
	{"index-fields-are-not-stored", "table", "TestChangedIndexDefinitionIsAlwaysRefused", []Edit{
		{"internal/catalog/declaration.go", ` + d.Fields.String()`, ``},
	}},
	{"conversion-ignores-faults", "table", "TestFunctionIndexIsConvertedWithoutRebuild", []Edit{
		{"internal/jobs/schema/declared_index.go", `case v.Report.FaultCount > 0:`, `case false:`},
	}},
	{"conversion-admits-function-writers", "table", "TestConversionNoticesConcurrentFunctionWrite", []Edit{
		{"internal/catalog/binding.go", `definition != "" && definition != x.GetDefinition()`, `false`},
	}},
	{"key-type-is-not-compared", "table", "TestEachMethodRefusesOutdatedKeyType", []Edit{
		{"internal/catalog/key_type.go", `table.KeyType != d.KeyType`, `false`},
	}},
	{"build-registers-dropped-table", "table", "TestOnlyWriteRegistersDroppedTable", []Edit{
		{"internal/jobs/schema/new_table.go", `!job.HasParameters(parameters)`, `len(parameters) > 0`},
	}},
	{"read-misses-kept-members", "table", "TestWritesOfOneTransactionEqualSeparateOnes", []Edit{
		{"internal/indexing/put.go", `!slices.ContainsFunc(s.putTables, isOther)`, `true`},
	}},
}
