package table

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// runState is the engine.Extension of one run of a closure that writes records or reads indexes.
//
// Records are written at once, and their entries only after the closure, from the
// first and the final state of each record.
type runState struct {
	*engine.Run
	// changes is in the order of first writes. changesByKey has the same, by internal key.
	changes      []*recordChange
	changesByKey map[string]*recordChange
	tables       []*boundTable
	// addedEntries has the entries that the commit writes, by key.
	addedEntries map[string]indexEntry
	counterKeys  []counterKey

	// fenceVersion is the lowest catalog version that the run has declared, or 0.
	fenceVersion uint64
	// failure is the first error that makes the run's result meaningless, even if the closure ignores it.
	failure error
	// writeFailure is the result of finishWrites.
	writeFailure error
}

// counterKey lets a failed add be reported by name.
type counterKey struct {
	key      string
	describe func(key string) string
}

// readInRun calls read with the run of reader. A snapshot gives it a run of its own, so that its failure does not affect later reads.
func readInRun[T any](reader ledger.Reader, read func(*engine.Run) (T, error)) (result T, err error) {
	switch source := reader.(type) {
	case *ledger.Tx:
		return read(engine.UnwrapHandle(source).GetRun())
	case *ledger.ReadTx:
		return read(engine.UnwrapHandle(source).GetRun())
	case *ledger.Snapshot:
		err = source.RunReadTransaction(func(tx *ledger.ReadTx) (err error) {
			result, err = readInRun(tx, read)
			return err
		})
		return result, err
	}
	return result, fmt.Errorf("%w: reader has type %T, expected *ledger.Tx, *ledger.ReadTx or *ledger.Snapshot", ledger.ErrInvalidArgument, reader)
}

func getRunState(run *engine.Run) *runState {
	if run.Extension == nil {
		run.Extension = &runState{Run: run}
	}
	return run.Extension.(*runState)
}

func getWriteState(tx *ledger.Tx) *runState { return getRunState(engine.UnwrapHandle(tx).GetRun()) }

func (s *runState) recordFailure(err error) error {
	if s.failure == nil {
		s.failure = err
	}
	return err
}

func (s *runState) requireFence(prefix, subject string, version uint64) {
	s.Source.RequireFence(head.Fence{Prefix: prefix, Subject: subject, Version: version})
	if s.fenceVersion == 0 || version < s.fenceVersion {
		s.fenceVersion = version
	}
}

// FinishRun implements engine.Extension.
func (s *runState) FinishRun(err error) error {
	switch {
	case s.failure != nil && !errors.Is(err, s.failure):
		return s.failure
	case err != nil:
		return err
	}
	s.writeFailure = s.finishWrites()
	return s.writeFailure
}

// ExplainFailure implements engine.Extension.
func (s *runState) ExplainFailure(err error) error {
	if errors.Is(err, failure.ErrFenced) {
		if err := replaceFencedCatalog(s.Context, s.Engine, s.fenceVersion); err != nil {
			return err
		}
		return engine.ErrRerun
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
	if change := cmp.Or(s.changesByKey[condition.Key], s.changesByKey[strings.TrimSuffix(condition.Key, manifestSuffix)]); change != nil {
		return &UniquenessError{Table: change.table.name, Value: change.table.describeKey(change.final.Key)}
	}
	if position := slices.IndexFunc(s.counterKeys, func(counter counterKey) bool { return counter.key == condition.Key }); position >= 0 {
		return fmt.Errorf("%s: %w", s.counterKeys[position].describe(condition.Key), condition.Err)
	}
	entry, isEntry := s.addedEntries[condition.Key]
	if !isEntry {
		return err
	}
	// If the index has been dropped, the conflicting entry may be obsolete.
	current, err := loadCatalog(s.Context, s.Engine)
	if err != nil {
		return err
	}
	if stored := current.Tables[entry.index.table.name].findIndex(entry.index.name); stored == nil || stored.ID != entry.index.stored.ID {
		return engine.ErrRerun
	}
	return entry.newUniquenessError()
}

func isCatalogRefusal(err error) bool {
	return slices.ContainsFunc([]error{ErrIndexNotReady, ErrSchemaMismatch, ledger.ErrKeyExists, ledger.ErrTooLarge, ledger.ErrInvalidArgument}, func(target error) bool { return errors.Is(err, target) })
}

// explainRefusal repeats a run whose writes an outdated catalog has refused. No
// fence reveals that unless the run has read the table.
func (s *runState) explainRefusal(refusal error) error {
	if unbuilt, isUnbuilt := errors.AsType[*unbuiltIndexError](refusal); isUnbuilt {
		// After a concurrent drop, or duplicates from a concurrent writer, the newer catalog decides.
		if err := buildIndexIfEmpty(s.Context, s.Engine, unbuilt.index); err != nil && !errors.Is(err, ErrIndexNotReady) && !errors.Is(err, ledger.ErrKeyExists) {
			return err
		}
	}
	current, err := loadCatalog(s.Context, s.Engine)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(s.tables, func(table *boundTable) bool { return table.catalog.Version < current.Version }) {
		return engine.ErrRerun
	}
	return refusal
}

// bindIndex returns d if the run can read it, and declares its fence.
func (s *runState) bindIndex(d *indexDeclaration) (*boundIndex, error) {
	index, err := bindReadableIndex(s.Context, s.Engine, d, s.Options.AsOf)
	if err == nil && index.isUnregistered() && slices.ContainsFunc(s.changes, func(change *recordChange) bool { return change.table.name == d.table.name }) {
		// The entries of the run's own writes need the ID of the index.
		if _, err = registerTable(s.Context, s.Engine, d.table); err == nil {
			index, err = bindReadableIndex(s.Context, s.Engine, d, nil)
		}
	}
	isRefused := errors.Is(err, ErrIndexNotReady) || errors.Is(err, ErrSchemaMismatch)
	if isRefused && s.Transaction == nil || err == nil && index.isUnregistered() {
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
	s.requireFence(index.prefix, "", index.catalog.Version)
	return index, nil
}

// mayPrecedeBackfill reports whether the run may use heads from before the end of index's backfill, or before it was versioned.
func (s *runState) mayPrecedeBackfill(index *boundIndex) bool {
	return index.hasChangedState() && index.catalog.loadedSequence > s.StartSequence || index.isNewerThan(s.Options.MaxStaleness)
}

// readIndex returns the entries of scan, and the version of the record that each names.
func (s *runState) readIndex(index *boundIndex, scan read.Scan) (entries, versions []tree.Entry, err error) {
	if len(s.changes) == 0 {
		entries, err = s.getStoredEntries(scan)
	} else {
		entries, err = s.getEntriesWithChanges(index, scan)
	}
	if err == nil {
		versions, err = index.loadVersions(s.Context, s.Engine, s.Source, s.Options.AsOf, entries)
	}
	if s.Options.AsOf == nil && errors.Is(err, ledger.ErrHistoryUnavailable) {
		err = engine.ErrRerun // A record was erased after its entry was read.
	}
	return entries, versions, s.recordFailure(err)
}

// readUniqueValue returns the record, if any, that has the encoded value in index.
//
// A read transaction first takes the entry as a hint, from a head of any age and outside its reads. If the
// record has the value, no other record has it, so the index's partition needs no fresh GET and no validation.
func (s *runState) readUniqueValue(index *boundIndex, value string) ([]tree.Entry, error) {
	if s.Transaction == nil && s.Options.AsOf == nil {
		if versions, err := s.followHint(index, value); err != nil || versions != nil {
			return versions, s.recordFailure(err)
		}
	}
	_, versions, err := s.readIndex(index, read.Scan{Keys: keyrange.ForKey(index.prefix + value), Limit: 1})
	return versions, err
}

// followHint returns the record that some version of the entry of value names, or nil unless that has value.
func (s *runState) followHint(index *boundIndex, value string) ([]tree.Entry, error) {
	hints, err := s.Engine.GetReader().NewSession(partition.Freshness{}, tree.TransactionID{}).GetEntries(s.Context, index.prefix+value)
	if err != nil || hints[0].IsTombstone() {
		return nil, err
	}
	s.requireFence(index.table.prefix, index.table.name, index.catalog.Version)
	key := index.getRecordKey(hints[0])
	versions, err := s.Source.GetEntries(s.Context, key)
	if err != nil || versions[0].IsTombstone() {
		return nil, err
	}
	if versions[0].Timestamp == hints[0].Timestamp && versions[0].Transaction == hints[0].Transaction {
		return versions, nil
	}
	manifests, err := s.Source.GetEntries(s.Context, key+manifestSuffix)
	if err != nil || manifests[0].IsTombstone() {
		return nil, err
	}
	owned, err := index.table.listManifestKeys(manifests[0])
	if err != nil || !slices.Contains(owned[index.stored.ID], hints[0].Key) {
		return nil, err
	}
	return versions, nil
}

func (s *runState) getStoredEntries(scan read.Scan) ([]tree.Entry, error) {
	if !scan.Keys.IsSingleKey() {
		return s.Source.GetRange(s.Context, scan)
	}
	entries, err := s.Source.GetEntries(s.Context, scan.Keys.Start)
	if err != nil || entries[0].IsTombstone() {
		return nil, err
	}
	return entries, nil
}

// getEntriesWithChanges returns the entries of scan as the run's record writes would leave them.
func (s *runState) getEntriesWithChanges(index *boundIndex, scan read.Scan) (entries []tree.Entry, err error) {
	for rest := scan; len(entries) < scan.Limit && !rest.Keys.IsEmpty(); rest.Limit *= 2 {
		page, err := s.getStoredEntries(rest)
		if err != nil {
			return nil, err
		}
		for _, entry := range page {
			if s.changesByKey[index.getRecordKey(entry)] == nil {
				entries = append(entries, entry)
			}
		}
		if len(page) < rest.Limit {
			break
		}
		rest.Keys = rest.Keys.GetRemainder(page[len(page)-1].Key, scan.Reverse)
	}
	for _, change := range s.changes {
		if change.table.name != index.table.name {
			continue
		}
		finalEntries, err := s.getFinalEntries(change)
		if err != nil {
			return nil, err
		}
		for _, entry := range finalEntries {
			if scan.Keys.ContainsKey(entry.key) {
				entries = append(entries, tree.Entry{Key: entry.key, Value: entry.getStoredValue()})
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
