// Package txn runs read-write transactions: it buffers a closure's writes,
// prewrites them as intents and commits with one PUT on the status object.
package txn

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// Limits of a transaction.
const (
	// MaxKeySize applies to internal keys, which contain a namespace and, in an index entry, two application keys.
	MaxKeySize   = 4 << 10
	MaxValueSize = 1 << 20
	MaxKeyCount  = 4096
	MaxSize      = 16 << 20
	// Reads become locks in heads, which must stay below codec.MaxPayloadSize.
	MaxReadCount = 32 << 10
	MaxReadSize  = 10 << 20
)

// Transaction is one run of a closure. It is not safe for concurrent use.
type Transaction struct {
	session *read.Session
	call    *call

	// writes has the operations on each key, in program order.
	writes  map[string][]head.Write
	appends []head.Write
	size    int
	result  string
	// deletedRanges precede all of writes.
	deletedRanges []head.DeletedRange
	// auxiliaryKeys are the written keys that MaxKeyCount does not limit.
	auxiliaryKeys []string
	// minTimestamp is the lowest commit timestamp that RequireCommitAfter allows.
	minTimestamp uint64
	// err is the first invalid write. It fails the transaction.
	err       error
	attemptID tree.TransactionID
	turn      activeTurn
	// The next four fields belong to speculation.go. reusedReads validates the known reads that the closure has made.
	isSpeculative bool
	knownReads    knownReads
	knownRanges   []rangeResult
	reusedReads   []head.Read
	// isFirstRun means that the session may read earlier revisions. See speculation.go.
	isFirstRun bool
	// readCount counts the distinct keys and the ranges that were read. readEntries has the versions of the first keys.
	readCount    int
	readEntries  []tree.Entry
	rangeResults []rangeResult
	// keysWithTimestamps and keysWithTurns are those of readEntries whose timestamps the closure has seen, and on which others take turns.
	keysWithTimestamps, keysWithTurns []string
	readDuration                      time.Duration
	// runDuration is the time that the closure spent outside reads.
	runDuration time.Duration
	// wasValidated means that the head of a rejected Commit has found all reads valid or locked.
	wasValidated bool
	// hasIntents means that the attempt placed intents before this run.
	hasIntents bool
	isErasable bool
}

func (t *Transaction) addReadDuration(startedAt time.Time) { t.readDuration += time.Since(startedAt) }

// RequireFence makes reads and the commit fail with ErrFenced where a head has raised fence.
func (t *Transaction) RequireFence(fence head.Fence) {
	t.session.RequireFence(fence)
}

// SetValueBudget applies budget, which may be nil, to the later reads of the run.
func (t *Transaction) SetValueBudget(budget *read.ValueBudget) { t.session.SetValueBudget(budget) }

// RequireCommitAfter makes the commit timestamp exceed timestamp, as if the transaction had read a version from then.
func (t *Transaction) RequireCommitAfter(timestamp uint64) {
	t.minTimestamp = max(t.minTimestamp, timestamp+1)
}

// IsFirstRun reports whether no earlier run of the call can have left a lock.
func (t *Transaction) IsFirstRun() bool { return t.isFirstRun }

// SetResult sets the value of the idempotency record.
func (t *Transaction) SetResult(result string) { t.result = result }

// RecordError makes the transaction fail with err, unless it has failed already.
// It then buffers no write, so the reads that would show its writes return err.
func (t *Transaction) RecordError(err error) {
	if t.err == nil {
		t.err = err
	}
}

// GetError returns the first argument of RecordError.
func (t *Transaction) GetError() error { return t.err }

// AddWrite buffers write, whose Value is the value itself.
func (t *Transaction) AddWrite(write head.Write) {
	if err := t.checkWrite(&write); err != nil {
		t.RecordError(err)
		return
	}
	if t.combineAdds(&write) {
		return
	}
	t.size += getWriteSize(&write)
	if write.Operation == head.OperationAppend {
		write.Sequence = uint64(len(t.appends))
		t.appends = append(t.appends, write)
	} else {
		earlier := t.writes[write.Key]
		if !write.IsUnconditional() {
			earlier = t.getEarlierWrites(write.Key)
		}
		// Of two consecutive unconditional writes, the second replaces the first.
		if last := len(earlier) - 1; last >= 0 && write.IsUnconditional() && earlier[last].IsUnconditional() {
			t.size -= getWriteSize(&earlier[last])
			earlier[last] = write
		} else if t.writes[write.Key] = append(earlier, write); len(earlier) >= 2 {
			t.size += repeatedWriteSize
		}
	}
	if keyCount := len(t.writes) + len(t.appends) - len(t.auxiliaryKeys); keyCount > MaxKeyCount {
		t.RecordError(fmt.Errorf("%w: the transaction writes more than %d keys", failure.ErrTooLarge, MaxKeyCount))
	} else if t.size > MaxSize {
		t.RecordError(fmt.Errorf("%w: the transaction writes more than %d bytes", failure.ErrTooLarge, MaxSize))
	}
}

// repeatedWriteSize is what each write of a key after the second adds to its size. Every evaluation repeats those writes.
const repeatedWriteSize = 128

// combineAdds adds the delta of next to the last write of its key, and reports whether that was possible.
// Adds of one sign without bounds overflow exactly if their sum does.
func (t *Transaction) combineAdds(next *head.Write) bool {
	isUnboundedAdd := func(write *head.Write) bool {
		return write.Operation == head.OperationAdd && write.Value == "" && write.Minimum == math.MinInt64 && write.Maximum == math.MaxInt64
	}
	if !isUnboundedAdd(next) || len(t.writes[next.Key]) == 0 {
		return false
	}
	last := &t.writes[next.Key][len(t.writes[next.Key])-1]
	sum, isNegative := last.Delta+next.Delta, next.Delta < 0
	if !isUnboundedAdd(last) || (last.Delta < 0) != isNegative || (sum < 0) != isNegative {
		return false
	}
	last.Delta = sum
	return true
}

// AddAuxiliaryWrite is AddWrite for a key that does not count toward MaxKeyCount.
// The caller writes it once, and writes at most one such key for each record.
func (t *Transaction) AddAuxiliaryWrite(write head.Write) {
	t.auxiliaryKeys = append(t.auxiliaryKeys, write.Key)
	t.AddWrite(write)
}

// getWriteSize counts the bytes that the application passed, which exclude the namespace.
func getWriteSize(write *head.Write) int {
	return len(write.Key) - len(keyrange.UserNamespace) + len(write.Value)
}

func (t *Transaction) checkWrite(write *head.Write) error {
	switch {
	case t.err != nil:
		return t.err
	case len(write.Key) > MaxKeySize:
		return fmt.Errorf("%w: the key has %d bytes, the limit is %d", failure.ErrTooLarge, len(write.Key), MaxKeySize)
	case len(write.Value) > MaxValueSize:
		return fmt.Errorf("%w: the value has %d bytes, the limit is %d", failure.ErrTooLarge, len(write.Value), MaxValueSize)
	case write.Operation == head.OperationAdd && write.Minimum > write.Maximum:
		return fmt.Errorf("%w: minimum %d is above maximum %d", failure.ErrInvalidArgument, write.Minimum, write.Maximum)
	case write.Operation != head.OperationMerge:
		return nil
	case len(write.Value) > head.MaxMergeSize:
		return fmt.Errorf("%w: the operand has %d bytes, the limit is %d", failure.ErrTooLarge, len(write.Value), head.MaxMergeSize)
	case t.call.Settings.MergeFunctions[write.Merge] == nil:
		return fmt.Errorf("%w: merge function %q version %d is not registered", failure.ErrInvalidArgument, write.Merge.Name, write.Merge.Version)
	}
	return nil
}

// getWrites returns all writes, ordered by key and then by program order.
func (t *Transaction) getWrites() []head.Write {
	writes := slices.Clone(t.appends)
	for _, deleted := range t.deletedRanges {
		writes = append(writes, head.NewRangeDeletionWrite(deleted))
	}
	for _, operations := range t.writes {
		writes = append(writes, operations...)
	}
	return sortWrites(writes)
}

func sortWrites(writes []head.Write) []head.Write {
	slices.SortStableFunc(writes, func(first, second head.Write) int { return strings.Compare(first.Key, second.Key) })
	return writes
}

func (t *Transaction) getReads() []head.Read {
	return append(t.session.GetReads(), t.reusedReads...)
}

func checkReadLimits(reads []head.Read) error {
	size := 0
	for _, read := range reads {
		size += len(read.Keys.Start) + len(read.Keys.End)
	}
	if len(reads) > MaxReadCount || size > MaxReadSize {
		return fmt.Errorf("%w: the transaction reads %d keys and ranges whose bounds have %d bytes, the limits are %d and %d",
			failure.ErrTooLarge, len(reads), size, MaxReadCount, MaxReadSize)
	}
	return nil
}

// applyOwnWrites returns entry as the transaction's writes to its key leave it.
// A write whose condition fails has no effect here, and fails the commit.
func (t *Transaction) applyOwnWrites(entry tree.Entry) tree.Entry {
	writes := t.writes[entry.Key]
	if len(writes) == 0 {
		return entry
	}
	value := head.Value{Bytes: entry.Value, Flags: entry.Flags}
	for index := range writes {
		value, _ = head.EvaluateWrite(&writes[index], value, t.call.Settings.MergeFunctions)
	}
	return tree.Entry{Key: entry.Key, Value: value.Bytes, Flags: value.Flags}
}

// GetEntries returns each key's version with the transaction's own writes
// applied. Such an entry has no timestamp. FlagTombstone means absent.
func (t *Transaction) GetEntries(ctx context.Context, keys ...string) ([]tree.Entry, error) {
	return t.getEntries(ctx, keys, true)
}

// GetUnversionedEntry is GetEntries for a caller that uses neither the timestamp
// nor the transaction ID. In a turn, no timestamp then has to be predicted.
func (t *Transaction) GetUnversionedEntry(ctx context.Context, key string) (tree.Entry, error) {
	entries, err := t.getEntries(ctx, []string{key}, false)
	if err != nil {
		return tree.Entry{}, err
	}
	return entries[0], nil
}

// GetStoredEntries returns each key's committed version, whatever the transaction has written to it.
func (t *Transaction) GetStoredEntries(ctx context.Context, keys ...string) ([]tree.Entry, error) {
	defer t.addReadDuration(time.Now())
	return t.readKeys(ctx, keys, true)
}

// LoadValues replaces the references in entries, which the run has read with read.WithoutValues, with the values.
func (t *Transaction) LoadValues(ctx context.Context, entries []tree.Entry) error {
	defer t.addReadDuration(time.Now())
	return t.session.LoadValues(ctx, entries)
}

// readKeys returns the versions of keys, from knownReads or else from the session.
func (t *Transaction) readKeys(ctx context.Context, keys []string, needsTimestamps bool) ([]tree.Entry, error) {
	entries, err := fillEntries(keys, func(key string) (tree.Entry, bool) { return t.findKnownRead(key, needsTimestamps) },
		func(keys []string) ([]tree.Entry, error) { return t.loadKeys(ctx, keys) })
	for _, entry := range entries {
		if t.readCount > policy.MaxTurnKeyCount {
			break
		}
		if !slices.ContainsFunc(t.readEntries, func(earlier tree.Entry) bool { return earlier.Key == entry.Key }) {
			t.readCount, t.readEntries = t.readCount+1, append(t.readEntries, entry)
		}
		if needsTimestamps && !slices.Contains(t.keysWithTimestamps, entry.Key) {
			t.keysWithTimestamps = append(t.keysWithTimestamps, entry.Key)
		}
	}
	return entries, err
}

// fillEntries returns an entry for each of keys: that of find, or else from one call of load.
func fillEntries(keys []string, find func(string) (tree.Entry, bool), load func([]string) ([]tree.Entry, error)) ([]tree.Entry, error) {
	entries := make([]tree.Entry, len(keys))
	var missingKeys []string
	var missingIndexes []int
	for index, key := range keys {
		var found bool
		if entries[index], found = find(key); !found {
			missingKeys, missingIndexes = append(missingKeys, key), append(missingIndexes, index)
		}
	}
	if len(missingKeys) == 0 {
		return entries, nil
	}
	loaded, err := load(missingKeys)
	if err != nil {
		return nil, err
	}
	for position, index := range missingIndexes {
		entries[index] = loaded[position]
	}
	return entries, nil
}

// loadKeys first waits for the transactions that are writing keys, since a read of the old values would fail validation.
func (t *Transaction) loadKeys(ctx context.Context, keys []string) ([]tree.Entry, error) {
	c := t.call
	if ctx = c.partitions.Planner.AnnounceReads(ctx, len(keys)); t.hasIntents || t.turn.isGranted() {
		return t.session.GetEntries(ctx, keys...)
	}
	keysWithTurns, view, err := c.waitForWriters(ctx, keys) // The read meets the same error.
	if t.keysWithTurns = append(t.keysWithTurns, keysWithTurns...); len(keysWithTurns) > 0 && t.isFirstRun && t.session.IsUnused() && len(keys) <= policy.MaxTurnKeyCount {
		t.startSpeculation()
	}
	if err == nil && !t.isSpeculative {
		if t.session.RaiseFreshness(c.freshness); len(keys) == 1 {
			t.session.OfferView(ctx, keys[0], view)
		}
	}
	return t.session.GetEntries(ctx, keys...)
}

// listReadKeys returns the keys of readEntries, in order.
func (t *Transaction) listReadKeys() (keys []string) {
	for index := range t.readEntries {
		keys = append(keys, t.readEntries[index].Key)
	}
	slices.Sort(keys)
	return keys
}

func (t *Transaction) getEntries(ctx context.Context, keys []string, needsTimestamps bool) ([]tree.Entry, error) {
	if t.err != nil {
		return nil, t.err
	}
	defer t.addReadDuration(time.Now())
	findOverwritten := func(key string) (tree.Entry, bool) {
		writes := t.getEarlierWrites(key)
		return tree.Entry{Key: key, Flags: tree.FlagTombstone}, len(writes) > 0 && writes[0].IsUnconditional()
	}
	entries, err := fillEntries(keys, findOverwritten, func(keys []string) ([]tree.Entry, error) { return t.readKeys(ctx, keys, needsTimestamps) })
	for index := range entries {
		entries[index] = t.applyOwnWrites(entries[index])
	}
	return entries, err
}

// GetRange returns the entries of scan with the transaction's own writes
// applied, except its appends, whose keys are not known yet.
func (t *Transaction) GetRange(ctx context.Context, scan read.Scan) ([]tree.Entry, error) {
	if t.err != nil {
		return nil, t.err
	}
	defer t.addReadDuration(time.Now())
	var writtenKeys []string
	for key := range t.writes {
		if scan.Keys.ContainsKey(key) {
			writtenKeys = append(writtenKeys, key)
		}
	}
	limit := scan.Limit
	if limit > 0 {
		scan.Limit += len(writtenKeys) // Each own write can remove one entry.
	}
	entries, err := t.GetStoredRange(ctx, scan)
	if err != nil || len(writtenKeys) == 0 {
		return entries, err
	}
	var unread keyrange.Range
	isTruncated := limit > 0 && len(entries) == scan.Limit
	if isTruncated {
		unread = scan.Keys.GetRemainder(entries[len(entries)-1].Key, scan.Reverse)
	}
	isStored := make(map[string]bool, len(entries))
	for _, entry := range entries {
		isStored[entry.Key] = true
	}
	for _, key := range writtenKeys {
		if !isStored[key] && (!isTruncated || !unread.ContainsKey(key)) {
			entries = append(entries, tree.Entry{Key: key, Flags: tree.FlagTombstone})
		}
	}
	for index := range entries {
		entries[index] = t.applyOwnWrites(entries[index])
	}
	entries = slices.DeleteFunc(entries, func(entry tree.Entry) bool { return entry.IsTombstone() })
	if head.SortEntries(entries); scan.Reverse {
		slices.Reverse(entries)
	}
	if limit > 0 {
		entries = entries[:min(limit, len(entries))]
	}
	return entries, nil
}
