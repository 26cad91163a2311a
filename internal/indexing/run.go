package indexing

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

// RunState is the engine.Extension of one run of a closure that writes records or reads indexes.
//
// Records are written at once, and their entries only after the closure, from the
// first and the final state of each record.
type RunState struct {
	*engine.Run
	// changes is in the order of first writes. ChangesByKey has the same, by internal key.
	changes      []*recordChange
	ChangesByKey map[string]*recordChange
	tables       []*catalog.BoundTable
	// putTables has the declarations of the puts that are not merged.
	putTables []*catalog.TableDeclaration
	// addedEntries has the entries that the commit writes, by key.
	addedEntries map[string]catalog.IndexEntry
	CounterKeys  []CounterKey
	// LimitsSubtotals refuses more than txn.MaxKeyCount subtotals of several records. It is for a batch that can be divided.
	// SubtotalCount is set after the closure.
	LimitsSubtotals bool
	SubtotalCount   int
	// deletedRanges has the ranges of records that the run has deleted without reading them.
	deletedRanges []keyrange.Range

	// currentCatalog and indexedPrefixes cache the reads of LoadStoredTable and requireIndexedValue.
	currentCatalog  *catalog.Catalog
	indexedPrefixes map[string]bool
	// absentTables are those that a read-write run has taken for unregistered. validatedCatalog is the result of readCatalogOnce.
	absentTables     []*catalog.TableDeclaration
	validatedCatalog *catalog.Catalog

	// isApplicationWrite lets the run register the tables that it writes. A job finds its tables registered, unless they have been dropped.
	isApplicationWrite bool
	// If hasReadCatalog is set, unregisteredTables are registered after the run, which is then repeated.
	hasReadCatalog     bool
	unregisteredTables []*catalog.TableDeclaration

	// fenceVersion is the lowest catalog version that the run has declared, or 0.
	fenceVersion uint64
	// failure is the first error that makes the run's result meaningless, even if the closure ignores it.
	failure error
	// writeFailure is the result of finishWrites.
	writeFailure error
}

// CounterKey lets a failed add be reported by name.
type CounterKey struct {
	Key      string
	Describe func(key string) string
}

func GetRunState(run *engine.Run) *RunState {
	if run.Extension == nil {
		run.Extension = &RunState{Run: run}
	}
	return run.Extension.(*RunState)
}

// GetWriteState returns the state of an application's transaction.
func GetWriteState(tx *ledger.Tx) *RunState {
	state := GetRunState(engine.UnwrapHandle(tx).GetRun())
	state.isApplicationWrite = true
	return state
}

func (s *RunState) recordFailure(err error) error {
	if s.failure == nil {
		s.failure = err
	}
	return err
}

func (s *RunState) RequireFence(prefix, subject string, version uint64) {
	s.Source.RequireFence(head.Fence{Prefix: prefix, Subject: subject, Version: version})
	if s.fenceVersion == 0 || version < s.fenceVersion {
		s.fenceVersion = version
	}
}

// FinishRun implements engine.Extension.
func (s *RunState) FinishRun(err error) error {
	switch {
	case s.failure != nil && !errors.Is(err, s.failure):
		return s.failure
	case err != nil:
		// The closure's error may follow from an absent record. The transaction itself reports a failed read.
		if mismatch := s.checkAbsentTables(false); errors.Is(mismatch, catalog.ErrSchemaMismatch) {
			return mismatch
		}
		return err
	}
	if s.writeFailure = s.finishWrites(); s.writeFailure != nil {
		return s.writeFailure
	}
	return s.checkAbsentTables(true)
}

// ExplainFailure implements engine.Extension.
func (s *RunState) ExplainFailure(err error) error {
	if errors.Is(err, failure.ErrFenced) {
		if err := catalog.ReplaceFencedCatalog(s.Context, s.Engine, s.fenceVersion); err != nil {
			return err
		}
		return engine.ErrRerun
	}
	if errors.Is(err, engine.ErrRerun) {
		if err := catalog.RegisterTables(s.Context, s.Engine, s.unregisteredTables); err != nil {
			return err
		}
	}
	// Any refusal of finishWrites, and the size of a commit, may come from an index that has been dropped.
	if errors.Is(err, s.writeFailure) && isCatalogRefusal(err) || len(s.addedEntries) > 0 && errors.Is(err, ledger.ErrTooLarge) {
		return s.explainRefusal(err)
	}
	condition, isCondition := errors.AsType[*txn.ConditionError](err)
	if !isCondition {
		return err
	}
	// The insert of a manifest fails only if its record exists.
	if change := cmp.Or(s.ChangesByKey[condition.Key], s.ChangesByKey[strings.TrimSuffix(condition.Key, catalog.ManifestSuffix)]); change != nil {
		return &tabletype.UniquenessError{Table: change.table.Name, Value: change.table.DescribeKey(change.final.Key)}
	}
	if position := slices.IndexFunc(s.CounterKeys, func(counter CounterKey) bool { return counter.Key == condition.Key }); position >= 0 {
		return fmt.Errorf("%s: %w", s.CounterKeys[position].Describe(condition.Key), condition.Err)
	}
	entry, isEntry := s.addedEntries[condition.Key]
	if !isEntry {
		return err
	}
	// If the index has been dropped, the conflicting entry may be obsolete.
	current, err := catalog.LoadCatalog(s.Context, s.Engine)
	if err != nil {
		return err
	}
	if stored := current.Tables[entry.Index.Table.Name].FindIndex(entry.Index.Name); stored == nil || stored.ID != entry.Index.Stored.ID {
		return engine.ErrRerun
	}
	return entry.NewUniquenessError()
}

func isCatalogRefusal(err error) bool {
	return slices.ContainsFunc([]error{catalog.ErrIndexNotReady, catalog.ErrSchemaMismatch, ledger.ErrKeyExists, ledger.ErrTooLarge, ledger.ErrInvalidArgument}, func(target error) bool { return errors.Is(err, target) })
}

// explainRefusal repeats a run whose writes an outdated catalog has refused. No
// fence reveals that unless the run has read the table.
func (s *RunState) explainRefusal(refusal error) error {
	if unbuilt, isUnbuilt := errors.AsType[*unbuiltIndexError](refusal); isUnbuilt {
		// After a concurrent drop, or duplicates from a concurrent writer, the newer catalog decides.
		if err := unbuilt.index.Table.BuildIndexIfEmpty(s.Context, s.Engine, unbuilt.index); err != nil && !errors.Is(err, catalog.ErrIndexNotReady) && !errors.Is(err, ledger.ErrKeyExists) {
			return err
		}
	}
	current, err := catalog.LoadCatalog(s.Context, s.Engine)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(s.tables, func(table *catalog.BoundTable) bool { return table.Catalog.Version < current.Version }) {
		return engine.ErrRerun
	}
	return refusal
}

// BindIndex returns d if the run can read it, and declares its fence.
func (s *RunState) BindIndex(d *catalog.IndexDeclaration) (*catalog.BoundIndex, error) {
	RecordRead(s.Engine, d.Table, s.Transaction != nil)
	if index, err := s.bindUnregisteredIndex(d); index != nil || err != nil {
		return index, s.recordFailure(err)
	}
	index, err := catalog.BindReadableIndex(s.Context, s.Engine, d, s.Options.AsOf)
	isRefused := errors.Is(err, catalog.ErrIndexNotReady) || errors.Is(err, catalog.ErrSchemaMismatch)
	if isRefused && s.Transaction == nil || err == nil && index.IsUnregistered() {
		if err := s.dependOnCatalog(d, !isRefused); err != nil {
			return nil, s.recordFailure(err)
		}
	}
	switch {
	case isRefused:
		return nil, err // The closure may fall back on another read.
	case err != nil:
		return nil, s.recordFailure(err)
	case s.mayPrecedeBackfill(index):
		return nil, s.recordFailure(engine.ErrRerun)
	}
	s.RequireFence(index.Prefix, "", index.Catalog.Version)
	return index, nil
}

// bindUnregisteredIndex returns nil unless the cached catalog lacks d's table, and so does the one that the run then reads.
func (s *RunState) bindUnregisteredIndex(d *catalog.IndexDeclaration) (*catalog.BoundIndex, error) {
	// The entries of the run's own writes need the ID of the index.
	if position := slices.IndexFunc(s.changes, func(change *recordChange) bool { return change.table.Name == d.Table.Name }); position >= 0 {
		_, err := s.bindTable(s.changes[position].table)
		return nil, err
	}
	if cached := catalog.GetCatalogCache(s.Engine).Newest.Load(); s.Options.AsOf != nil || cached == nil || cached.Tables[d.Table.Name] != nil {
		return nil, nil
	}
	c, err := s.readCatalog()
	if err != nil || c.Tables[d.Table.Name] != nil {
		return nil, err
	}
	return c.BindUnregisteredIndex(d)
}

// readCatalog adds the catalog to the reads of the run, and returns the newer of that and the cached one.
func (s *RunState) readCatalog() (*catalog.Catalog, error) {
	c, err := catalog.ReadCatalogInRun(s.Run)
	if err != nil {
		return nil, err
	}
	s.hasReadCatalog = true
	if cached := catalog.GetCatalogCache(s.Engine).Newest.Load(); cached != nil && cached.Version >= c.Version {
		return cached, nil
	}
	return c, nil
}

// mayPrecedeBackfill reports whether the run may use heads from before the end of index's backfill, or before it was versioned.
func (s *RunState) mayPrecedeBackfill(index *catalog.BoundIndex) bool {
	return index.HasChangedState() && index.Catalog.LoadedSequence > s.StartSequence || index.IsNewerThan(s.Options.MaxStaleness)
}

// ReadIndex returns the entries of scan, and the version of the record that each names.
func (s *RunState) ReadIndex(index *catalog.BoundIndex, scan read.Scan) (entries, versions []tree.Entry, err error) {
	if entries, err = s.getEntries(index, scan); err == nil {
		versions, err = index.LoadVersions(s.Context, s.Engine, s.Source, s.Options.AsOf, entries)
	}
	if s.Options.AsOf == nil && errors.Is(err, ledger.ErrHistoryUnavailable) {
		err = engine.ErrRerun // A record was erased after its entry was read.
	}
	return entries, versions, s.recordFailure(err)
}

// ReadEntries is ReadIndex without the records.
func (s *RunState) ReadEntries(index *catalog.BoundIndex, scan read.Scan) ([]tree.Entry, error) {
	entries, err := s.getEntries(index, scan)
	return entries, s.recordFailure(err)
}

// ReadUniqueValue returns the record, if any, that has the encoded value in index.
//
// A read transaction first takes the entry as a hint, from a head of any age and outside its reads. If the
// record has the value, no other record has it, so the index's partition needs no fresh GET and no validation.
func (s *RunState) ReadUniqueValue(index *catalog.BoundIndex, value string) ([]tree.Entry, error) {
	if s.Transaction == nil && s.Options.AsOf == nil && !index.IsUnregistered() {
		if versions, err := s.followHint(index, value); err != nil || versions != nil {
			return versions, s.recordFailure(err)
		}
	}
	_, versions, err := s.ReadIndex(index, read.Scan{Keys: keyrange.ForKey(index.Prefix + value), Limit: 1})
	return versions, err
}

// followHint returns the record that some version of the entry of value names, or nil unless that has value.
func (s *RunState) followHint(index *catalog.BoundIndex, value string) ([]tree.Entry, error) {
	hints, err := s.Engine.GetReader().NewSession(partition.Freshness{}, tree.TransactionID{}).GetEntries(s.Context, index.Prefix+value)
	if err != nil || hints[0].IsTombstone() {
		return nil, err
	}
	s.RequireFence(index.Table.Prefix, index.Table.Name, index.Catalog.Version)
	key := index.GetRecordKey(hints[0])
	versions, err := s.Source.GetEntries(s.Context, key)
	if err != nil || versions[0].IsTombstone() {
		return nil, err
	}
	if versions[0].Timestamp == hints[0].Timestamp && versions[0].Transaction == hints[0].Transaction {
		return versions, nil
	}
	manifests, err := s.Source.GetEntries(s.Context, key+catalog.ManifestSuffix)
	if err != nil || manifests[0].IsTombstone() {
		return nil, err
	}
	owned, err := index.Table.ListManifestKeys(manifests[0])
	if err != nil || !slices.Contains(owned[index.Stored.ID], hints[0].Key) {
		return nil, err
	}
	return versions, nil
}

func (s *RunState) getStoredEntries(scan read.Scan) ([]tree.Entry, error) {
	if !scan.Keys.IsSingleKey() {
		return s.Source.GetRange(s.Context, scan)
	}
	entries, err := s.Source.GetEntries(s.Context, scan.Keys.Start)
	if err != nil || entries[0].IsTombstone() {
		return nil, err
	}
	return entries, nil
}

// getEntries returns the entries of scan as the run's record writes would leave them.
func (s *RunState) getEntries(index *catalog.BoundIndex, scan read.Scan) (entries []tree.Entry, err error) {
	if index.IsUnregistered() {
		return nil, nil
	}
	if len(s.changes) == 0 {
		return s.getStoredEntries(scan)
	}
	for rest := scan; len(entries) < scan.Limit && !rest.Keys.IsEmpty(); rest.Limit *= 2 {
		page, err := s.getStoredEntries(rest)
		if err != nil {
			return nil, err
		}
		for _, entry := range page {
			if s.ChangesByKey[index.GetRecordKey(entry)] == nil {
				entries = append(entries, entry)
			}
		}
		if len(page) < rest.Limit {
			break
		}
		rest.Keys = rest.Keys.GetRemainder(page[len(page)-1].Key, scan.Reverse)
	}
	for _, change := range s.changes {
		if change.table.Name != index.Table.Name {
			continue
		}
		finalEntries, err := s.getFinalEntries(change)
		if err != nil {
			return nil, err
		}
		for _, entry := range finalEntries {
			if scan.Keys.ContainsKey(entry.Key) {
				entries = append(entries, tree.Entry{Key: entry.Key, Value: entry.GetStoredValue()})
			}
		}
	}
	// Until the commit, several records can have one unique value. The run's own come first, and so survive the limit.
	slices.Reverse(entries)
	slices.SortStableFunc(entries, func(first, second tree.Entry) int {
		if scan.Reverse {
			first, second = second, first
		}
		return strings.Compare(first.Key, second.Key)
	})
	return entries[:min(len(entries), scan.Limit)], nil
}

// dependOnCatalog adds the catalog to the reads of a run that cannot read the entries of d, so that a wait ends when that changes.
func (s *RunState) dependOnCatalog(d *catalog.IndexDeclaration, isUnregistered bool) error {
	if s.Options.AsOf != nil {
		return nil
	}
	c, err := s.readCatalog()
	if err != nil {
		return err
	}
	if _, err := c.BindCompleteIndex(d, nil); err == nil || isUnregistered && c.Tables[d.Table.Name] != nil {
		return engine.ErrRerun
	}
	return nil
}
