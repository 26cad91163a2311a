package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/streams"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/transfer"
)

// exportChain is an input and the increments that apply to it.
type exportChain struct {
	base       section
	increments []*increment
	// hasContinuation means that increments starts with those with which base continues.
	hasContinuation bool
	// erasedKeys has those that the increments list, and sharedErasedKeys those of all parts of a backup.
	erasedKeys, sharedErasedKeys map[removal.KeyDigest]uint64
	erasedKeysMutex              sync.Mutex
	// maxMergeWidth, if set, bounds the increments that are read at once. A temporary file holds the result of the earlier ones.
	maxMergeWidth int
	// wallTime is the start of the import.
	wallTime uint64
}

// increment is an incremental export that has been checked.
type increment struct {
	section
	// name identifies it in errors.
	name   string
	bounds historyBounds
	// replaced has the keys whose earlier records are obsolete.
	replaced map[keyrange.Pattern]keyrange.Set
	// deletesNothing means that it completes a full export without history, so that all tombstones up to it get flagDeletesNothing.
	deletesNothing bool
}

var errIterationStopped = errors.New("the iteration was stopped")

// checkIncrement reads an increment once, because its removals are at its end.
func (c *exportChain) checkIncrement(ctx context.Context, name string, input section) (_ *increment, err error) {
	next := &increment{section: input, name: name}
	next.bounds, err = input.readRecords(c.wallTime, true, requireExportOrder(func(tree.Entry) error { return ctx.Err() }))
	if header := next.bounds.onlyHeader; err == nil && (header == nil || header.Since == 0) {
		err = fmt.Errorf("%w: expected exactly one incremental export", ledger.ErrInvalidArgument)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	next.replaced = groupKeysByPattern(next.bounds.replaced)
	c.erasedKeysMutex.Lock()
	defer c.erasedKeysMutex.Unlock()
	addErasedKeys(c.erasedKeys, next.bounds.erasedKeys)
	next.bounds.erasedKeys = nil
	return next, nil
}

// checkIncrements returns the increment in input, and those with which it continues.
func (c *exportChain) checkIncrements(ctx context.Context, name string, input section) (increments []*increment, err error) {
	var budget transfer.MemoryBudget
	for {
		next, err := c.checkIncrement(ctx, name, input)
		if err == nil {
			err = budget.ReserveMemory(next.bounds.budget.GetUsedSize())
		}
		if err != nil {
			return nil, err
		}
		if increments = append(increments, next); !next.bounds.continues {
			return increments, nil
		}
		if len(increments) == maxPassCount {
			return nil, fmt.Errorf("%s: %w: the export continues more than %d times", name, ledger.ErrTooLarge, maxPassCount)
		}
		input.skippedLineCount += next.bounds.lineCount
	}
}

func requireExportOrder(visit func(tree.Entry) error) func(tree.Entry) error {
	var previous tree.Entry
	return func(entry tree.Entry) error {
		if entry.Timestamp == 0 || entry.Key < previous.Key || entry.Key == previous.Key && entry.Timestamp <= previous.Timestamp {
			return fmt.Errorf("%w: with increments, records need the timestamps and the order that the export gave them", ledger.ErrInvalidArgument)
		}
		previous = entry
		return visit(entry)
	}
}

// newRemovedKey returns the deletion that replaces version and all others of its key. See isRemovedKey.
func newRemovedKey(version tree.Entry) tree.Entry {
	return tree.Entry{Key: version.Key, Flags: tree.FlagTombstone | version.Flags&flagDeletesNothing}
}

// isRemovedKey reports whether entry is the deletion that stands for a key that an erasure or a retention
// policy has removed after an earlier export. An existing database needs it, and a new one must not get the key.
// Without history, that holds for every deletion: no erasure could find the tombstone of an index entry without its manifest.
func (c *exportChain) isRemovedKey(entry tree.Entry) bool {
	if len(c.increments) == 0 {
		return false
	}
	return entry.Timestamp == 0 || !c.increments[0].bounds.onlyHeader.History && entry.IsTombstone() && !bulk.IsDeletedLegacyValue(entry)
}

// selectLoadedVersions returns a function that takes the records of c, and then the zero value. It passes those of a new database to visit.
func (c *exportChain) selectLoadedVersions(visit func(tree.Entry) error) func(tree.Entry) error {
	visitCurrent := omitEarlierExpiries(visit)
	return func(entry tree.Entry) error {
		switch entry.Flags &^= flagDeletesNothing; {
		case entry.Key != "" && c.isRemovedKey(entry) && !streams.IsExpiry(&entry):
			return nil
		case entry.Key == "" || len(c.increments) > 0 && !c.increments[0].bounds.onlyHeader.History:
			return visitCurrent(entry)
		}
		return visit(entry)
	}
}

// continuationError says that a chain lacks the increments that follow the first lineCount lines of its base.
type continuationError struct{ lineCount int64 }

func (e *continuationError) Error() string {
	return fmt.Sprintf("the export continues after %d lines", e.lineCount)
}

func (c *exportChain) readBase(visit func(tree.Entry) error) (historyBounds, error) {
	bounds, err := c.base.readRecords(c.wallTime, false, visit)
	if bounds.continues && !c.hasContinuation {
		err = &continuationError{bounds.lineCount}
	}
	return bounds, err
}

// mergeIncrements is readRecords for the base with all increments applied.
func (c *exportChain) mergeIncrements(ctx context.Context, visit func(tree.Entry) error) (bounds historyBounds, err error) {
	erasures := c.newErasureFilter(visit)
	addVersion := newTrimFilter(c.increments, erasures.addVersion).addVersion
	if len(c.increments) == 0 {
		bounds, err = c.readBase(addVersion)
	} else {
		bounds, err = c.readChain(ctx, addVersion)
	}
	if err == nil {
		err = addVersion(tree.Entry{})
	}
	if err != nil {
		return historyBounds{}, err
	}
	err = erasures.addVersion(tree.Entry{})
	bounds.floors = bounds.floors.AddFloors(slices.Collect(maps.Keys(erasures.addedFloors))...)
	return bounds, err
}

// recordSource passes records to visit, in the order of an export.
type recordSource func(visit func(tree.Entry) error) (historyBounds, error)

// readChain is the recordSource of the input with all its increments.
func (c *exportChain) readChain(ctx context.Context, visit func(tree.Entry) error) (historyBounds, error) {
	source := func(visit func(tree.Entry) error) (historyBounds, error) {
		return c.readBase(requireExportOrder(visit))
	}
	spooled := &bulk.Sorter{}
	defer func() { spooled.Close() }()
	for index, next := range c.increments {
		readEarlier := source
		if c.maxMergeWidth > 0 && index > 0 && index%c.maxMergeWidth == 0 {
			sorter := &bulk.Sorter{}
			bounds, err := sortRecords(source, sorter)
			spooled.Close()
			if spooled = sorter; err != nil {
				return historyBounds{}, err
			}
			readEarlier = func(visit func(tree.Entry) error) (historyBounds, error) {
				return bounds, sorter.VisitEntries(ctx, visit)
			}
		}
		source = func(visit func(tree.Entry) error) (historyBounds, error) {
			if next.deletesNothing {
				visit = markTombstones(visit)
			}
			return (&incrementMerger{increment: next, visit: visit}).mergeRecords(readEarlier, c.wallTime)
		}
	}
	return source(visit)
}

func markTombstones(visit func(tree.Entry) error) func(tree.Entry) error {
	return func(entry tree.Entry) error {
		if entry.IsTombstone() {
			entry.Flags |= flagDeletesNothing
		}
		return visit(entry)
	}
}

func (m *incrementMerger) mergeRecords(readEarlier recordSource, wallTime uint64) (historyBounds, error) {
	pullRecord, stop := iter.Pull2(m.iterateRecords(wallTime))
	defer stop()
	m.pullRecord = pullRecord
	if err := m.loadNext(); err != nil {
		return historyBounds{}, err
	}
	earlier, err := readEarlier(m.addEarlierRecord)
	if err == nil {
		err = m.visitRecordsWhile(func() bool { return true })
	}
	if err != nil {
		return historyBounds{}, err
	}
	if err := checkContinuation(earlier.onlyHeader, m.bounds.onlyHeader); err != nil {
		return historyBounds{}, fmt.Errorf("%s: %w: %w", m.name, ledger.ErrInvalidArgument, err)
	}
	return historyBounds{
		floors:    earlier.floors.AddFloors(m.bounds.floors...),
		timestamp: m.bounds.timestamp, onlyHeader: m.bounds.onlyHeader, lineage: m.bounds.lineage, state: m.bounds.state,
	}, nil
}

// checkContinuation fails if changes may be missing between two exports. They may overlap.
func checkContinuation(earlier, next *exportHeader) error {
	if earlier == nil {
		return errors.New("the input before it is not exactly one export")
	}
	switch namesDatabases := earlier.DatabaseID != "" && next.DatabaseID != ""; {
	case next.DatabaseID != earlier.DatabaseID && namesDatabases:
		return fmt.Errorf("it is of database %.40q, and the export before it of database %.40q; a restored database needs a new full export", next.DatabaseID, earlier.DatabaseID)
	case next.Since > earlier.Timestamp:
		return fmt.Errorf("it starts at timestamp %d, and the export before it ends at %d", next.Since, earlier.Timestamp)
	case next.Timestamp < earlier.Timestamp:
		return fmt.Errorf("it ends at timestamp %d, and the export before it at %d; give the oldest first", next.Timestamp, earlier.Timestamp)
	case next.History != earlier.History || !bytes.Equal(next.Prefix, earlier.Prefix):
		return fmt.Errorf("it has history=%t and prefix %q, and the export before it has history=%t and prefix %q", next.History, next.Prefix, earlier.History, earlier.Prefix)
	case namesDatabases && !slices.Contains(next.Predecessors, earlier.Timestamp):
		return fmt.Errorf("its database had not been exported at timestamp %d, as the export before it was; a copy of a bucket needs a new full export", earlier.Timestamp)
	}
	return nil
}

func (i *increment) iterateRecords(wallTime uint64) iter.Seq2[tree.Entry, error] {
	return func(yield func(tree.Entry, error) bool) {
		bounds, err := i.readRecords(wallTime, true, func(entry tree.Entry) error {
			if !yield(entry, nil) {
				return errIterationStopped
			}
			return nil
		})
		if err == nil && (bounds.lineCount != i.bounds.lineCount || !reflect.DeepEqual(bounds.onlyHeader, i.bounds.onlyHeader)) {
			err = errInputChanged
		}
		if err != nil && !errors.Is(err, errIterationStopped) {
			yield(tree.Entry{}, err)
		}
	}
}

func (i *increment) replacesKey(key string) bool { return containsKey(i.replaced, key) }

func groupKeysByPattern(floors []head.HistoryFloor) map[keyrange.Pattern]keyrange.Set {
	keysByPattern := map[keyrange.Pattern]keyrange.Set{}
	for _, floor := range floors {
		keysByPattern[floor.Pattern] = append(keysByPattern[floor.Pattern], floor.Keys)
	}
	for pattern, ranges := range keysByPattern {
		keysByPattern[pattern] = keyrange.NewSet(ranges...)
	}
	return keysByPattern
}

func containsKey(keysByPattern map[keyrange.Pattern]keyrange.Set, key string) bool {
	for pattern, keys := range keysByPattern {
		if keys.ContainsKey(key) && pattern.MatchesKey(key) {
			return true
		}
	}
	return false
}

// incrementMerger applies an increment to the records of the exports before it.
type incrementMerger struct {
	*increment
	visit      func(tree.Entry) error
	pullRecord func() (tree.Entry, error, bool)
	// next is the first record of the increment that has not been visited. Its key is empty at the end.
	next tree.Entry
	// lastKey is that of the last earlier record.
	lastKey string
}

func (m *incrementMerger) loadNext() (err error) {
	m.next, err, _ = m.pullRecord()
	return err
}

func (m *incrementMerger) visitRecordsWhile(isDue func() bool) (err error) {
	for err == nil && m.next.Key != "" && isDue() {
		if err = m.visit(m.next); err == nil {
			err = m.loadNext()
		}
	}
	return err
}

func (m *incrementMerger) addEarlierRecord(earlier tree.Entry) error {
	if err := m.visitRecordsWhile(func() bool { return m.next.Key < earlier.Key }); err != nil {
		return err
	}
	isFirstVersion, isChanged, isReplaced := earlier.Key != m.lastKey, earlier.Key == m.next.Key, m.replacesKey(earlier.Key)
	switch m.lastKey = earlier.Key; {
	case isChanged && !isReplaced && !m.bounds.onlyHeader.History && m.next.IsTombstone() && earlier.Timestamp < m.next.Timestamp && isKeptAfterDeletion(nil, earlier):
		return m.visit(bulk.NewDeletedLegacyValue(earlier))
	case isChanged && (isReplaced || !m.bounds.onlyHeader.History || earlier.Timestamp == 0 || earlier.Timestamp >= m.next.Timestamp):
		return nil
	case !isReplaced:
		return m.visit(earlier)
	case isFirstVersion:
		return m.visit(newRemovedKey(earlier))
	}
	return nil
}
