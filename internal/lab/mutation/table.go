package mutation

// tableMutations break the checks of package table.
var tableMutations = []Mutation{
	{"build-ignores-older-writers", "table", "TestBuildWaitsUntilOlderReleaseHasStopped", []Edit{
		{"table/maintain.go", `getWriterPresence(s.Engine).recordWrite(d)`, ``},
	}},
	{"table-fence-spares-whole-group", heads, "TestFenceSparesOnlyOtherSubjects", []Edit{
		{"internal/format/head/fence.go", `candidate.Subject == "" || `, ``},
	}},
	{"group-fence-spares-tables", heads, "TestFenceSparesOnlyOtherSubjects", []Edit{
		{"internal/format/head/fence.go", `fence.Subject == "" || `, ``},
	}},
	{"bulk-load-ignores-duplicates", "table", "TestBulkLoadOfInvalidRecordWritesNothing", []Edit{
		{"table/bulk_load.go", `entry.Key == previousKey`, `entry.Key < previousKey`},
	}},
	{"bulk-load-writes-no-manifest", "table", "TestBulkLoadedTablesAcceptReadsAndWrites", []Edit{
		{"table/bulk_load.go", `encodedManifest == ""`, `true`},
	}},
	{"backfill-overwrites-unique-entry", "table", "TestUniqueBackfillReportsDuplicates", []Edit{
		{"table/backfill_batch.go", `operation = head.OperationInsert`, `operation = head.OperationPut`},
	}},
	{"backfill-skips-former-duplicate", "table", "TestUniqueBackfillReportsDuplicates", []Edit{
		{"table/backfill_batch.go", ` || len(record.manifest[position].values) < len(computed)`, ``},
	}},
	{"versioned-index-skips-entries", "table", "TestIndexCursorHasExactlyTheEarlierUpdates", []Edit{
		{"table/maintain.go", ` && entry.index.stored.Versioning == versioningOff`, ``},
	}},
	{"moved-unique-value-is-skipped", "table", "TestLookupDoesNotTrustCachedEntry", []Edit{
		{"table/maintain.go", `oldOwner == entry.recordKey`, `oldOwner != ""`},
	}},
	{"index-cursor-precedes-versioning", "table", "TestIndexCursorHasExactlyTheEarlierUpdates", []Edit{
		{"table/listing.go", `r.options.MinTimestamp = r.index.stored.VersionedTimestamp`, ``},
	}},
	{"versioning-leaves-pending-writer", "table", "TestIndexCursorIsRepeatableBesidePausedWriter", []Edit{
		{"table/versioning.go", `snapshot.Timestamp, settleIntents(ctx, e, records)`, `snapshot.Timestamp, nil`},
	}},
	{"lookup-trusts-hint", "table", "TestLookupDoesNotTrustCachedEntry", []Edit{
		{"table/run.go", `!slices.Contains(owned[index.stored.ID], hints[0].Key)`, `len(owned) == 0`},
	}},
	{"lookup-ignores-drop", "table", "TestLookupFailsOnceDroppedIndexAdmitsDuplicate", []Edit{
		{"table/build.go", `raiseFence(ctx, e, d.prefix, d.name, c.Version)`, `raiseFence(ctx, e, d.prefix, d.name, 0)`},
	}},
	{"unbuilt-unique-index-is-ignored", "table", "TestUniqueIndexAdmitsNoDuplicateAtAnyStepOfBuild", []Edit{
		{"table/unbuilt.go", `return !table.wasDropped(d)`, `return false`},
	}},
	{"building-unique-index-is-trusted", "table", "TestUniqueIndexAdmitsNoDuplicateAtAnyStepOfBuild", []Edit{
		{"table/unbuilt.go", ` || stored.State == IndexBuilding`, ``},
	}},
	{"duplicate-value-is-claimable", "table", "TestReportedDuplicateValueStaysRefused", []Edit{
		{"table/unbuilt.go", ` && !slices.Contains(hashes, hashValue(entry.value))`, ``},
	}},
	{"outdated-catalog-refuses-write", "table", "TestUniqueIndexAdmitsNoDuplicateAtAnyStepOfBuild", []Edit{
		{"table/run.go", `table.catalog.Version < current.Version`, `table.catalog.Version > current.Version`},
	}},
	{"dropped-index-is-rebuilt", "table", "TestRestartedOlderReleaseDoesNotRebuildDroppedIndex", []Edit{
		{"table/build.go", `table.wasDropped(d) && !options.RebuildDropped`, `false`},
	}},
	{"json-round-trip-is-not-checked", "table", "TestJSONCodecRefusesValuesThatItWouldLose", []Edit{
		{"table/codec.go", `found != nil {`, `found != nil && false {`},
	}},
	{"put-drops-unknown-fields", "table", "TestPutKeepsUnknownFields", []Edit{
		{"table/maintain.go", `return !c.wasReplaced && `, `return false && `},
	}},
	{"changed-element-drops-unknown-fields", "table", "TestPutKeepsUnknownFields", []Edit{
		{"table/unknown_fields.go", `return false, errAmbiguousElement`, ``},
	}},
	{"manifest-is-not-compared", "table", "TestChangedIndexFunctionIsRefusedOnWrite", []Edit{
		{"table/ownership.go", `err != nil && computeErr == nil`, `err != nil && false`},
	}},
	{"computed-entry-is-trusted", "table", "TestChangedIndexFunctionIsRefusedOnWrite", []Edit{
		{"table/ownership.go", `case entry.isStoredAs(stored[position]):`, `case !stored[position].IsTombstone():`},
	}},
	{"undecodable-record-keeps-entries", "table", "TestUndecodableRecordCanBeOverwrittenAndDeleted", []Edit{
		{"table/ownership.go", `range search.scannedIndexes`, `range search.scannedIndexes[:0]`},
	}},
	{"backfill-writes-no-manifest", "table", "TestChangedIndexFunctionIsRefusedOnWrite", []Edit{
		{"table/backfill_batch.go", `range unindexed {`, `range unindexed[:0] {`},
	}},
	{"drop-orphans-manifests", "table", "TestDeletionAfterDropRemovesManifest", []Edit{
		{"table/binding.go", `len(table.Indexes)+len(table.Dropped) > 0`, `len(table.Indexes) > 0`},
	}},
	{"put-rounds-unchanged-number", "table", "TestPutKeepsUnchangedMembersOfNarrowerTypes", []Edit{
		{"table/unknown_fields.go", `case isDecodedInexactly(stored, known):`, `case false:`},
	}},
	{"unidentified-element-counts-as-removed", "table", "TestPutRefusesRemovalBesideUnidentifiedElement", []Edit{
		{"table/unknown_fields.go", `return false, errUnidentifiedElement`, ``},
	}},
	{"put-truncates-longer-array", "table", "TestPutKeepsUnchangedMembersOfNarrowerTypes", []Edit{
		{"table/unknown_fields.go", `parts[:count], stored[count:]`, `parts[:count], nil`},
	}},
	{"put-of-interface-reads-no-record", "table", "TestPutOfUntypedMapKeepsLargeInteger", []Edit{
		{"table/unknown_fields.go", `valueType.Kind() == reflect.Interface || `, ``},
	}},
}
