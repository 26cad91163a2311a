package removal

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// Deletion is the transactions with which one call deletes keys. It is safe for concurrent use.
//
// A key is pending if it had a value at the start of the call, and has not been deleted since. Each transaction
// reads a pending key among those that it deletes. No key is pending once this call or its repetition
// has deleted them, so a process that resumes after a pause cannot delete what was written afterwards.
type Deletion struct {
	remover Remover
	start   Start
	keys    keyrange.Set
	// observedTimestamp covers every commit that was acknowledged before the call. If the read of it has stalled, it may
	// cover those after a repetition too, and startTimestamp is then the time of the call. Otherwise both are equal.
	startTimestamp, observedTimestamp uint64
	endTimestamp                      atomicmax.Uint64

	mutex        sync.Mutex
	finishedKeys keyrange.Set
}

// BeginDeletion fixes the start of a call that removes keys. It has the precondition of RecordStart.
// The call must not report success before FinishCall. retainedKeys are those of keys that a repetition may leave.
func (r Remover) BeginDeletion(ctx context.Context, keys keyrange.Set, retainedKeys ...keyrange.Range) (*Deletion, error) {
	d := &Deletion{remover: r, start: r.RecordStart(ctx), keys: keys}
	if len(keys) == 0 {
		return d, nil
	}
	var err error
	if d.observedTimestamp, err = r.LoadMaxCommitTimestamp(ctx, keys); err != nil {
		return nil, err
	}
	d.endTimestamp.RaiseValue(d.observedTimestamp)
	bounds, err := d.start.LoadBounds(ctx, d.observedTimestamp)
	if err != nil {
		return nil, err
	}
	isTimely := bounds.Min == d.observedTimestamp
	// A repetition by an earlier release does not wait, so it can precede even a timely first read.
	// Timestamps that are far in the future, as after some imports, do not date a commit.
	if _, hasStoreTime := r.partitions.Store.GetConfirmedTime(); hasStoreTime && d.observedTimestamp <= r.partitions.Settings.GetWallMicros()+partition.MaxClockLead {
		_, timestamp := d.start.estimateStart(d.observedTimestamp)
		bounds.Min = min(bounds.Min, timestamp)
	}
	if err := r.runStep(ctx, func(ctx context.Context) error { return r.advanceClocks(ctx, keys, d.observedTimestamp) }); err != nil {
		return nil, err
	}
	if d.startTimestamp, err = d.selectStartTimestamp(ctx, bounds, keys.SubtractSet(keyrange.NewSet(retainedKeys...)), isTimely); err != nil {
		return nil, err
	}
	return d, d.start.WaitForEarlierCalls(ctx)
}

// LoadMaxCommitTimestamp returns a timestamp at or above every acknowledged commit and history floor in keys.
// It loads no tree node and writes nothing, so it is the first read of a call, which Start.LoadBounds times.
func (r Remover) LoadMaxCommitTimestamp(ctx context.Context, keys keyrange.Set) (uint64, error) {
	var maxTimestamp atomicmax.Uint64
	err := r.runStep(ctx, func(ctx context.Context) error {
		return r.partitions.VisitHeads(ctx, keys, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
			timestamp, err := r.engine.GetReader().FindMaxCommitTimestamp(ctx, partition.Segment{Keys: part.GetSpan(), View: view})
			maxTimestamp.RaiseValue(timestamp)
			return view, err
		})
	})
	return maxTimestamp.GetValue(), err
}

// selectStartTimestamp returns bounds.Min if a repetition may have deleted keys since then, and otherwise bounds.Max.
func (d *Deletion) selectStartTimestamp(ctx context.Context, bounds StartBounds, keys keyrange.Set, isTimely bool) (uint64, error) {
	if bounds.Min == bounds.Max {
		return bounds.Max, nil
	}
	timestamp, search := bounds.Max, &pendingSearch{reader: d.remover.getRemnantReader(), startTimestamp: bounds.Min, timestamp: d.observedTimestamp}
	for _, part := range keys {
		if err := search.scanValues(ctx, part); err != nil || search.pendingKey != "" {
			return bounds.Max, err
		}
		_, gaps, err := search.reader.ScanVersionsAfter(read.WithoutValues(ctx), part, bounds.Min, d.observedTimestamp, func(version tree.Entry) bool {
			if version.IsTombstone() && version.Timestamp > bounds.Min {
				timestamp = bounds.Min
			}
			return timestamp > bounds.Min
		})
		if err != nil {
			return 0, err
		}
		if isTimely { // The floor of a load can be ahead of the clock, and is no sign of a repetition.
			gaps = slices.DeleteFunc(slices.Clone(gaps), func(gap head.HistoryFloor) bool { return gap.Removal == head.RemovalNone })
		}
		if len(gaps) > 0 {
			timestamp = bounds.Min
		}
	}
	return timestamp, nil
}

// FinishCall keeps the commits that follow the call above the start of every earlier call, even if their writer's clock is behind.
func (d *Deletion) FinishCall(ctx context.Context) error {
	timestamp := d.remover.engine.GetRunner().GetTimestamp()
	if err := d.remover.runStep(ctx, func(ctx context.Context) error { return d.remover.advanceClocks(ctx, d.keys, timestamp) }); err != nil {
		return err
	}
	d.start.WaitForStoreClock(ctx)
	return nil
}

// CheckRetainedKeys is for the keys that the call does not delete. It returns ErrConcurrentWrite if one of their versions may either
// precede the call or follow its repetition. A deletion counts too, because it exposes the retained value to the purge.
func (d *Deletion) CheckRetainedKeys(ctx context.Context, keys keyrange.Set) error {
	return d.checkAmbiguousVersions(ctx, keys, true)
}

// checkAmbiguousVersions returns ErrConcurrentWrite if keys have a version between d.startTimestamp and d.observedTimestamp.
func (d *Deletion) checkAmbiguousVersions(ctx context.Context, keys keyrange.Set, includesTombstones bool) error {
	if d.startTimestamp == d.observedTimestamp {
		return nil
	}
	return background.RunParallel(ctx, len(keys), func(ctx context.Context, index int) (refusal error) {
		_, _, err := d.remover.getRemnantReader().ScanVersionsAfter(read.WithoutValues(ctx), keys[index], d.startTimestamp, d.observedTimestamp, func(version tree.Entry) bool {
			if (includesTombstones || !version.IsTombstone()) && version.Timestamp > d.startTimestamp {
				refusal = failure.ErrConcurrentWrite
			}
			return refusal == nil
		})
		return cmp.Or(err, refusal)
	})
}

// GetStartTimestamp returns the timestamp up to which commits count as earlier than the call.
func (d *Deletion) GetStartTimestamp() uint64 { return d.startTimestamp }

// GetTimestamp returns the timestamp up to which an erasure purges: that of the last deletion of a pending key, or of the start.
func (d *Deletion) GetTimestamp() uint64 { return d.endTimestamp.GetValue() }

// DeleteRanges commits the writes of deleteKeys, which must delete every value in its argument, unless none of keys
// is pending. That argument is keys without those of the earlier successful calls.
func (d *Deletion) DeleteRanges(ctx context.Context, keys keyrange.Set, deleteKeys func(*engine.Run, keyrange.Set) error) error {
	d.mutex.Lock()
	keys = keys.SubtractSet(d.finishedKeys)
	d.mutex.Unlock()
	for candidates := keys; len(candidates) > 0; {
		var isPending bool
		commit, err := d.remover.commitTransaction(ctx, func(run *engine.Run) (err error) {
			if isPending, err = d.readPendingKey(run, candidates); err != nil || !isPending {
				return err
			}
			return deleteKeys(run, keys)
		})
		if candidates = nil; err == nil && !isPending {
			candidates, err = d.findPendingKey(ctx, keys)
		}
		if err != nil {
			return err
		}
		d.endTimestamp.RaiseValue(commit.Timestamp)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.finishedKeys = keyrange.NewSet(slices.Concat(d.finishedKeys, keys)...)
	return nil
}

// deleteKeys deletes those of keys that are pending.
func (d *Deletion) deleteKeys(ctx context.Context, keys []string) error {
	for batch := range slices.Chunk(keys, txn.MaxKeyCount) {
		var skippedKeys []string
		commit, err := d.remover.commitTransaction(ctx, func(run *engine.Run) error {
			entries, err := run.Transaction.GetEntries(read.WithoutValues(run.Context), batch...)
			skippedKeys = nil
			for _, entry := range entries {
				switch isPending, err := d.isKeyPending(run.Context, entry); {
				case err != nil:
					return err
				case isPending:
					run.Transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: entry.Key})
				default:
					skippedKeys = append(skippedKeys, entry.Key)
				}
			}
			return err
		})
		if err != nil {
			return err
		}
		d.endTimestamp.RaiseValue(commit.Timestamp)
		err = background.RunParallel(ctx, len(skippedKeys), func(ctx context.Context, index int) error {
			_, err := d.findPendingKey(ctx, newKeySet(skippedKeys[index:index+1])) // It finds only the timestamp of the deletion.
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readPendingKey reads the first value of each range of keys, until that is of a pending key.
func (d *Deletion) readPendingKey(run *engine.Run, keys keyrange.Set) (isPending bool, err error) {
	for index := 0; index < len(keys) && !isPending && err == nil; index++ {
		var first []tree.Entry
		if first, err = run.Transaction.GetRange(run.Context, newFirstValueScan(keys[index])); len(first) > 0 {
			isPending, err = d.isKeyPending(run.Context, first[0])
		}
	}
	return isPending, err
}

func newFirstValueScan(keys keyrange.Range) read.Scan {
	return read.Scan{Keys: keys, Limit: 1, IncludesRecords: true, OmitsValues: true}
}

// isKeyPending reports whether the key of version is pending for as long as version is current.
func (d *Deletion) isKeyPending(ctx context.Context, version tree.Entry) (bool, error) {
	if version.IsTombstone() || version.Timestamp <= d.startTimestamp {
		return !version.IsTombstone(), nil
	}
	search := d.newSearch(version.Timestamp)
	err := search.scanChanges(ctx, keyrange.ForKey(version.Key))
	return search.pendingKey != "", err
}

// findPendingKey returns one of keys that is pending. If there is none, it raises the timestamp of d to the deletion of the last one.
func (d *Deletion) findPendingKey(ctx context.Context, keys keyrange.Set) (keyrange.Set, error) {
	timestamp, err := d.remover.GetTimestamp(ctx, keys.GetSpan())
	search := d.newSearch(max(timestamp, d.startTimestamp))
	for index := 0; index < len(keys) && search.pendingKey == "" && err == nil; index++ {
		if err = search.scanValues(ctx, keys[index]); err == nil && search.pendingKey == "" {
			err = search.scanChanges(ctx, keys[index])
		}
	}
	switch {
	case err != nil:
		return nil, err
	case search.pendingKey != "":
		return keyrange.Set{keyrange.ForKey(strings.Clone(search.pendingKey))}, nil
	case search.hasAmbiguousValue():
		return nil, failure.ErrConcurrentWrite
	}
	d.endTimestamp.RaiseValue(search.maxDeletionTimestamp)
	return nil, d.checkAmbiguousVersions(ctx, keys, false)
}

// getRemnantReader returns a reader of whatever versions other removals have left.
func (r Remover) getRemnantReader() read.Reader {
	reader := r.engine.GetReader()
	reader.AcceptsErasures, reader.IgnoresFloors = true, true
	return reader
}
