package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

var (
	errRepeated         = fmt.Errorf("%w: it has made one of this call's changes, and this call would replace a commit after that", ErrParentChanged)
	errOnlyLaterChanges = fmt.Errorf("%w: this call would replace only commits that have followed its start", ErrParentChanged)
	errLaterRemoval     = fmt.Errorf("%w: versions or idempotency records have been removed since the start of this call", ErrParentChanged)
)

// minGapTimestamp replaces the timestamp 0 of a partition without commits, after which a scan reports no gaps.
const minGapTimestamp = 1

// loadCheckTimestamp returns the timestamp of the state that a run of the operation checks. Its first call may raise c.startTimestamp.
func (c *parentClaim) loadCheckTimestamp(ctx context.Context) (uint64, error) {
	timestamp, err := c.getCurrentTimestamp(ctx)
	if c.checkedTimestamp = timestamp; err == nil && !c.wasAcquired {
		c.startTimestamp = max(c.startTimestamp, c.start.LimitTimestamp(timestamp))
	}
	return timestamp, err
}

// checkUnclaimedRepetition recognizes a repetition by an earlier release, which takes no claim. It returns errRepeated if another
// call has given one of keys its target state between after and timestamp, and a later version is current and is no target state.
// A repetition that changes nothing leaves no version. All of changes then replace later commits, which gives errOnlyLaterChanges.
// A history gap above after may hide either. It gives errLaterRemoval, as does the deletion of an idempotency record.
// It calls loadTarget with ascending keys.
func (c *parentClaim) checkUnclaimedRepetition(ctx context.Context, s *parentSnapshot, keys keyrange.Set, changes checkedChanges, after, timestamp uint64, loadTarget func(key string) (tree.Entry, error)) error {
	if timestamp <= after {
		return nil
	}
	// The changes before an undo are those of a call that has failed.
	_, _, err := c.engine.GetReader().ScanVersionsAfter(ctx, keyrange.ForKey(c.parent.getUndoKey()), after, timestamp, func(version tree.Entry) bool {
		after = max(after, version.Timestamp)
		return true
	})
	if err != nil {
		return err
	}
	var target tree.Entry
	// mismatchTimestamp is that of the last visited version, or 0 if that equals target.
	var mismatchTimestamp, maxMismatchTimestamp uint64
	// mismatchCount counts the keys whose last version differs from their target. hadTargets means that all visited keys had theirs at after.
	var mismatchCount, expiredCount int64
	hadTargets := true
	finishKey := func() {
		if maxMismatchTimestamp = max(maxMismatchTimestamp, mismatchTimestamp); mismatchTimestamp != 0 {
			mismatchCount++
		}
	}
	minMatchTimestamp := uint64(head.MaxTimestamp)
	for _, part := range keys.SubtractSet(keyrange.NewSet(s.parent.getFencingKeys())) {
		var gaps []head.HistoryFloor
		err := consumeEntries(func(visit func(tree.Entry) bool) (err error) {
			_, gaps, err = s.engine.GetReader().ScanVersionsAfter(ctx, part, max(after, minGapTimestamp), timestamp, visit)
			return err
		}, func(version tree.Entry) (_ bool, err error) {
			// The check of the changes reports an unknown table.
			if isManifest, _ := s.finder.isManifestKey(version.Key); isManifest || version.Timestamp <= after || c.isOwnVersion(&version) {
				return true, nil
			}
			if s.parent.getIdempotencyKeys().ContainsKey(version.Key) {
				if changes.idempotencyCount > 0 && version.IsTombstone() && version.Flags&head.FlagExpired == 0 {
					return false, errLaterRemoval
				}
				return true, nil
			}
			if version.Flags&head.FlagExpired != 0 {
				expiredCount++
				return true, nil
			}
			if version.Key != target.Key {
				finishKey()
				if target, err = loadTarget(version.Key); err == nil && hadTargets {
					hadTargets, err = c.mayHaveHadValue(ctx, version.Key, &target, after)
				}
				target.Key = version.Key
			}
			// An erased version may have had the value of target.
			if mismatchTimestamp = version.Timestamp; hasSameValue(&version, &target) || version.Flags&head.FlagErased != 0 {
				mismatchTimestamp, minMatchTimestamp = 0, min(minMatchTimestamp, version.Timestamp)
			}
			return true, err
		})
		if err != nil {
			return err
		}
		if len(gaps) > 0 && changes.getTotalCount() > 0 {
			return errLaterRemoval
		}
	}
	if finishKey(); maxMismatchTimestamp > minMatchTimestamp {
		return errRepeated
	}
	if changeCount := changes.getTotalCount() - changes.idempotencyCount; hadTargets && min(changeCount, mismatchCount) > 0 && changeCount <= mismatchCount+expiredCount {
		return errOnlyLaterChanges
	}
	return nil
}

// mayHaveHadValue reports whether key had the value of target at timestamp, or has lost the version of that time.
func (r *recordRange) mayHaveHadValue(ctx context.Context, key string, target *tree.Entry, timestamp uint64) (bool, error) {
	entries, err := r.engine.GetReader().NewSnapshotSession(read.NewSnapshot(timestamp), nil).GetEntries(ctx, key)
	if errors.Is(err, ledger.ErrHistoryUnavailable) {
		return true, nil
	}
	return err == nil && hasSameValue(&entries[0], target), err
}

func (j *parentRestore) checkRepetition(ctx context.Context, changes checkedChanges, timestamp uint64) error {
	asOf := j.scanOptions.AsOf
	return j.claim.checkUnclaimedRepetition(ctx, j.parentSnapshot, j.selected, changes, max(j.claim.startTimestamp, asOf.Timestamp), timestamp, func(key string) (tree.Entry, error) {
		entries, err := j.engine.GetReader().NewSnapshotSession(asOf, nil).GetEntries(ctx, key)
		switch {
		case errors.Is(err, read.ErrVersionErased):
			return tree.Entry{Flags: head.FlagErased}, nil
		case err != nil:
			return tree.Entry{}, err
		}
		return entries[0], nil
	})
}

// checkRepetition must follow a pass of visitChanges, which sets j.selected.
func (j *parentImport) checkRepetition(ctx context.Context, changes checkedChanges, timestamp uint64) error {
	var inputErr error
	pullRecord, stop := iter.Pull(func(yield func(tree.Entry) bool) {
		inputErr = j.readInput(&parentParser{
			parent:   j.current.parent,
			begin:    j.checkHeader,
			addTable: func(CollectionInfo) error { return nil },
			visit: func(record parentRecord) error {
				if !yield(record.Entry) {
					return io.EOF
				}
				return nil
			},
		})
	})
	defer stop()
	record, hasMore := tree.Entry{}, true
	return j.writer.claim.checkUnclaimedRepetition(ctx, j.current, j.selected, changes, j.writer.claim.startTimestamp, timestamp, func(key string) (tree.Entry, error) {
		for hasMore && record.Key < key {
			record, hasMore = pullRecord()
		}
		if record.Key == key {
			return record, nil
		}
		return tree.Entry{Flags: tree.FlagTombstone}, inputErr
	})
}

// findRecreatedKeys returns those of changes whose keys were absent in the check, and have since had a value from another call.
// A read does not show that if the value has been deleted again. A key in the range of a later erasure may have had one.
// A joined or trimmed floor over such a key may have replaced that of an erasure, and gives errLaterRemoval.
func (c *parentClaim) findRecreatedKeys(ctx context.Context, changes []tableChange) (map[string]bool, error) {
	isRecreated := map[string]bool{}
	for _, change := range changes {
		if change.replacedTimestamp == 0 && !c.parent.getIdempotencyKeys().ContainsKey(change.Key) {
			isRecreated[change.Key] = false
		}
	}
	keys := slices.Sorted(maps.Keys(isRecreated))
	if len(keys) == 0 {
		return isRecreated, nil
	}
	span := keyrange.Range{Start: keys[0], End: keyrange.ForKey(keys[len(keys)-1]).End}
	_, gaps, err := c.FindVersionAfter(read.WithoutValues(ctx), span, max(c.checkedTimestamp, minGapTimestamp), func(version *tree.Entry) bool {
		if _, isChanged := isRecreated[version.Key]; isChanged && !version.IsTombstone() && !c.isOwnVersion(version) {
			isRecreated[version.Key] = true
		}
		return false
	})
	for _, gap := range gaps {
		for _, key := range keys {
			if !gap.OverlapsRange(keyrange.ForKey(key)) {
				continue
			}
			if gap.Removal != head.RemovalErased {
				return nil, errLaterRemoval
			}
			isRecreated[key] = true
		}
	}
	return isRecreated, err
}

// findUnmadeChange returns one of the changes of source that no call has made since their check, or errChangesMade.
// Every repetition makes that change. One of an earlier release takes no claim, and relies on the changes that w has made.
func (w *parentWriter) findUnmadeChange(ctx context.Context, source changeSource) (unmade tree.Entry, err error) {
	err = w.visitBatches(ctx, 1, &ChangeReport{}, func(ctx context.Context, visit func(changeGroup) error) error {
		return source(ctx, func(change parentRecord) error {
			if w.parent.getIdempotencyKeys().ContainsKey(change.Key) {
				return nil
			}
			return visit(changeGroup{change})
		})
	}, func(ctx context.Context, groups []changeGroup) (err error) {
		changes := make([]tree.Entry, len(groups))
		for position, group := range groups {
			changes[position] = group[0].Entry
		}
		if changes, err = w.claim.selectUnmadeChanges(ctx, changes...); err == nil && len(changes) > 0 {
			unmade, err = changes[0], io.EOF
		}
		return err
	})
	if unmade.Key != "" {
		return unmade, nil
	}
	return unmade, cmp.Or(err, errChangesMade)
}

// selectUnmadeChanges returns those of changes, whose keys ascend, that equal no version since the check.
// An erased version may have equalled its change, and a history gap may hide one that did.
func (c *parentClaim) selectUnmadeChanges(ctx context.Context, changes ...tree.Entry) ([]tree.Entry, error) {
	if len(changes) == 0 {
		return nil, nil
	}
	isMade, span := map[string]bool{}, keyrange.Range{Start: changes[0].Key, End: keyrange.ForKey(changes[len(changes)-1].Key).End}
	_, gaps, err := c.FindVersionAfter(ctx, span, max(c.checkedTimestamp, minGapTimestamp), func(version *tree.Entry) bool {
		position, found := slices.BinarySearchFunc(changes, version.Key, func(change tree.Entry, key string) int { return strings.Compare(change.Key, key) })
		if found && (hasSameValue(version, &changes[position]) || version.Flags&head.FlagErased != 0) {
			isMade[changes[position].Key] = true
		}
		return false
	})
	return slices.DeleteFunc(changes, func(change tree.Entry) bool {
		return isMade[change.Key] || head.HistoryFloors(gaps).GetRemovalTimestamp(change.Key, head.RemovalNone) != 0
	}), err
}

// requireUnmadeChange keeps run from committing after change has been made.
func (c *parentClaim) requireUnmadeChange(run *engine.Run, change tree.Entry) error {
	// The commit validates this read, and the history shows the versions that precede it.
	if _, err := run.Transaction.GetStoredEntries(run.Context, change.Key); err != nil {
		return err
	}
	unmade, err := c.selectUnmadeChanges(run.Context, change)
	if err == nil && len(unmade) == 0 {
		return errChangesMade
	}
	return err
}
