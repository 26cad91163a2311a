package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// increment is an incremental export that has been checked.
type increment struct {
	input  io.ReadSeeker
	offset int64
	bounds historyBounds
	// replaced has the keys whose earlier records are obsolete.
	replaced map[keyrange.Pattern]keyrange.Set
}

var errIterationStopped = errors.New("the iteration was stopped")

// checkIncrements reads each increment once, because its replaced keys are at its end.
func (j *importJob) checkIncrements(ctx context.Context) (err error) {
	for index, input := range j.options.Increments {
		next := &increment{input: input, replaced: map[keyrange.Pattern]keyrange.Set{}}
		if next.offset, err = input.Seek(0, io.SeekCurrent); err == nil {
			next.bounds, err = readRecords(input, j.wallTime, true, requireExportOrder(func(tree.Entry) error { return ctx.Err() }))
		}
		if header := next.bounds.onlyHeader; err == nil && (header == nil || header.Since == 0) {
			err = fmt.Errorf("%w: expected exactly one incremental export", ledger.ErrInvalidArgument)
		}
		if err != nil {
			return fmt.Errorf("increment %d: %w", index+1, err)
		}
		for _, gap := range next.bounds.replaced {
			next.replaced[gap.Pattern] = append(next.replaced[gap.Pattern], gap.Keys)
		}
		for pattern, ranges := range next.replaced {
			next.replaced[pattern] = keyrange.NewSet(ranges...)
		}
		j.increments = append(j.increments, next)
	}
	return nil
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

// isRemovedKey reports whether entry is the deletion that stands for a key that an erasure or a retention
// policy has removed after an earlier export. An existing database needs it, and a new one must not get the key.
func (j *importJob) isRemovedKey(entry tree.Entry) bool {
	return len(j.increments) > 0 && entry.Timestamp == 0
}

// mergeIncrements is readRecords for the job's input with all increments applied.
func (j *importJob) mergeIncrements(visit func(tree.Entry) error) (historyBounds, error) {
	if len(j.increments) == 0 {
		return readRecords(j.input, j.wallTime, false, visit)
	}
	filter := &erasureFilter{visit: visit}
	for _, next := range j.increments {
		filter.laterFloors = filter.laterFloors.AddFloors(selectErasures(next.bounds.floors)...)
	}
	bounds, err := j.readChain(len(j.increments), filter.addVersion)
	if err != nil {
		return historyBounds{}, err
	}
	return bounds, filter.addVersion(tree.Entry{})
}

// readChain passes the records of the input and its first incrementCount increments to visit, in the order of an export.
func (j *importJob) readChain(incrementCount int, visit func(tree.Entry) error) (historyBounds, error) {
	if incrementCount == 0 {
		return readRecords(j.input, j.wallTime, false, requireExportOrder(visit))
	}
	m := &incrementMerger{increment: j.increments[incrementCount-1], visit: visit}
	pullRecord, stop := iter.Pull2(m.iterateRecords(j.wallTime))
	defer stop()
	m.pullRecord = pullRecord
	if err := m.loadNext(); err != nil {
		return historyBounds{}, err
	}
	earlier, err := j.readChain(incrementCount-1, m.addEarlierRecord)
	if err == nil {
		err = m.visitRecordsWhile(func() bool { return true })
	}
	if err != nil {
		return historyBounds{}, err
	}
	if err := checkContinuation(earlier.onlyHeader, m.bounds.onlyHeader); err != nil {
		return historyBounds{}, fmt.Errorf("increment %d: %w: %w", incrementCount, ledger.ErrInvalidArgument, err)
	}
	return historyBounds{floors: earlier.floors.AddFloors(m.bounds.floors...), timestamp: m.bounds.timestamp, onlyHeader: m.bounds.onlyHeader}, nil
}

// checkContinuation fails if changes may be missing between two exports. They may overlap.
func checkContinuation(earlier, next *exportHeader) error {
	switch {
	case earlier == nil:
		return errors.New("the input before it is not exactly one export")
	case next.Since > earlier.Timestamp:
		return fmt.Errorf("it starts at timestamp %d, and the export before it ends at %d", next.Since, earlier.Timestamp)
	case next.Timestamp < earlier.Timestamp:
		return fmt.Errorf("it ends at timestamp %d, and the export before it at %d; give the oldest first", next.Timestamp, earlier.Timestamp)
	case next.History != earlier.History || !bytes.Equal(next.Prefix, earlier.Prefix):
		return fmt.Errorf("it has history=%t and prefix %q, and the export before it has history=%t and prefix %q", next.History, next.Prefix, earlier.History, earlier.Prefix)
	}
	return nil
}

func (i *increment) iterateRecords(wallTime uint64) iter.Seq2[tree.Entry, error] {
	return func(yield func(tree.Entry, error) bool) {
		_, err := i.input.Seek(i.offset, io.SeekStart)
		if err == nil {
			_, err = readRecords(i.input, wallTime, true, func(entry tree.Entry) error {
				if !yield(entry, nil) {
					return errIterationStopped
				}
				return nil
			})
		}
		if err != nil && !errors.Is(err, errIterationStopped) {
			yield(tree.Entry{}, err)
		}
	}
}

func (i *increment) replacesKey(key string) bool {
	for pattern, keys := range i.replaced {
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
	case isChanged && (isReplaced || !m.bounds.onlyHeader.History || earlier.Timestamp == 0 || earlier.Timestamp >= m.next.Timestamp):
		return nil
	case !isReplaced:
		return m.visit(earlier)
	case isFirstVersion:
		return m.visit(tree.Entry{Key: earlier.Key, Flags: tree.FlagTombstone})
	}
	return nil
}
