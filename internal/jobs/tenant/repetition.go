package tenant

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
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table/tabletype"
)

var (
	errRepeated         = fmt.Errorf("%w: it has made one of this call's changes, and this call would replace a commit after that", recordremoval.ErrParentChanged)
	errOnlyLaterChanges = fmt.Errorf("%w: this call would replace only commits that have followed its start", recordremoval.ErrParentChanged)
	errLaterRemoval     = fmt.Errorf("%w: versions or idempotency records have been removed since the start of this call", recordremoval.ErrParentChanged)
)

// minGapTimestamp replaces the timestamp 0 of a partition without commits, after which a scan reports no gaps.
const minGapTimestamp = 1

// loadCheckTimestamp returns the timestamp of the state that a run of the operation checks. Its first call may raise c.StartTimestamp.
func loadCheckTimestamp(ctx context.Context, c *recordremoval.ParentClaim) (uint64, error) {
	timestamp, err := getCurrentTimestamp(ctx, c.RecordRange)
	if c.CheckedTimestamp = timestamp; err == nil && !c.WasAcquired {
		c.StartTimestamp = max(c.StartTimestamp, c.Start.LimitTimestamp(timestamp))
	}
	return timestamp, err
}

// checkUnclaimedRepetition recognizes a repetition by an earlier release, which takes no claim. It returns errRepeated if another
// call has given one of keys its target state between after and timestamp, and a later version is current and is no target state.
// A repetition that changes nothing leaves no version. All of changes then replace later commits, which gives errOnlyLaterChanges.
// A history gap above after may hide either. It gives errLaterRemoval, as does the deletion of an idempotency record.
// It calls loadTarget with ascending keys.
func checkUnclaimedRepetition(ctx context.Context, c *recordremoval.ParentClaim, s *ParentSnapshot, keys keyrange.Set, changes checkedChanges, after, timestamp uint64, loadTarget func(key string) (tree.Entry, error)) error {
	if timestamp <= after {
		return nil
	}
	// The changes before an undo are those of a call that has failed.
	_, _, err := c.Engine.GetReader().ScanVersionsAfter(ctx, keyrange.ForKey(c.Parent.GetUndoKey()), after, timestamp, func(version tree.Entry) bool {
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
	for _, part := range keys.SubtractSet(keyrange.NewSet(s.Parent.GetFencingKeys())) {
		var gaps []head.HistoryFloor
		err := catalog.ConsumeEntries(func(visit func(tree.Entry) bool) (err error) {
			_, gaps, err = s.Engine.GetReader().ScanVersionsAfter(ctx, part, max(after, minGapTimestamp), timestamp, visit)
			return err
		}, func(version tree.Entry) (_ bool, err error) {
			// The check of the changes reports an unknown table.
			if isManifest, _ := s.Finder.IsManifestKey(version.Key); isManifest || version.Timestamp <= after || c.IsOwnVersion(&version) {
				return true, nil
			}
			if s.Parent.GetIdempotencyKeys().ContainsKey(version.Key) {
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
					hadTargets, err = mayHaveHadValue(ctx, c.RecordRange, version.Key, &target, after)
				}
				target.Key = version.Key
			}
			// An erased version may have had the value of target.
			if mismatchTimestamp = version.Timestamp; recordremoval.HasSameValue(&version, &target) || version.Flags&head.FlagErased != 0 {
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
func mayHaveHadValue(ctx context.Context, r *recordremoval.RecordRange, key string, target *tree.Entry, timestamp uint64) (bool, error) {
	entries, err := r.Engine.GetReader().NewSnapshotSession(read.NewSnapshot(timestamp), nil).GetEntries(ctx, key)
	if errors.Is(err, ledger.ErrHistoryUnavailable) {
		return true, nil
	}
	return err == nil && recordremoval.HasSameValue(&entries[0], target), err
}

func (j *ParentRestore) checkRepetition(ctx context.Context, changes checkedChanges, timestamp uint64) error {
	asOf := j.ScanOptions.AsOf
	return checkUnclaimedRepetition(ctx, j.Claim, j.ParentSnapshot, j.selected, changes, max(j.Claim.StartTimestamp, asOf.Timestamp), timestamp, func(key string) (tree.Entry, error) {
		entries, err := j.Engine.GetReader().NewSnapshotSession(asOf, nil).GetEntries(ctx, key)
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
func (j *ParentImport) checkRepetition(ctx context.Context, changes checkedChanges, timestamp uint64) error {
	var inputErr error
	pullRecord, stop := iter.Pull(func(yield func(tree.Entry) bool) {
		inputErr = j.readInput(&ParentParser{
			parent:   j.current.Parent,
			Begin:    j.checkHeader,
			addTable: func(tabletype.CollectionInfo) error { return nil },
			visit: func(record ParentRecord) error {
				if !yield(record.Entry) {
					return io.EOF
				}
				return nil
			},
		})
	})
	defer stop()
	record, hasMore := tree.Entry{}, true
	return checkUnclaimedRepetition(ctx, j.writer.claim, j.current, j.selected, changes, j.writer.claim.StartTimestamp, timestamp, func(key string) (tree.Entry, error) {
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
func findRecreatedKeys(ctx context.Context, c *recordremoval.ParentClaim, changes []tableChange) (map[string]bool, error) {
	isRecreated := map[string]bool{}
	for _, change := range changes {
		if change.replacedTimestamp == 0 && !c.Parent.GetIdempotencyKeys().ContainsKey(change.Key) {
			isRecreated[change.Key] = false
		}
	}
	keys := slices.Sorted(maps.Keys(isRecreated))
	if len(keys) == 0 {
		return isRecreated, nil
	}
	span := keyrange.Range{Start: keys[0], End: keyrange.ForKey(keys[len(keys)-1]).End}
	_, gaps, err := c.FindVersionAfter(read.WithoutValues(ctx), span, max(c.CheckedTimestamp, minGapTimestamp), func(version *tree.Entry) bool {
		if _, isChanged := isRecreated[version.Key]; isChanged && !version.IsTombstone() && !c.IsOwnVersion(version) {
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
func (w *ParentWriter) findUnmadeChange(ctx context.Context, source changeSource) (unmade tree.Entry, err error) {
	err = w.visitBatches(ctx, 1, &tabletype.ChangeReport{}, func(ctx context.Context, visit func(changeGroup) error) error {
		return source(ctx, func(change ParentRecord) error {
			if w.Parent.GetIdempotencyKeys().ContainsKey(change.Key) {
				return nil
			}
			return visit(changeGroup{change})
		})
	}, func(ctx context.Context, groups []changeGroup) (err error) {
		changes := make([]tree.Entry, len(groups))
		for position, group := range groups {
			changes[position] = group[0].Entry
		}
		if changes, err = selectUnmadeChanges(ctx, w.claim, changes...); err == nil && len(changes) > 0 {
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
func selectUnmadeChanges(ctx context.Context, c *recordremoval.ParentClaim, changes ...tree.Entry) ([]tree.Entry, error) {
	if len(changes) == 0 {
		return nil, nil
	}
	isMade, span := map[string]bool{}, keyrange.Range{Start: changes[0].Key, End: keyrange.ForKey(changes[len(changes)-1].Key).End}
	_, gaps, err := c.FindVersionAfter(ctx, span, max(c.CheckedTimestamp, minGapTimestamp), func(version *tree.Entry) bool {
		position, found := slices.BinarySearchFunc(changes, version.Key, func(change tree.Entry, key string) int { return strings.Compare(change.Key, key) })
		if found && (recordremoval.HasSameValue(version, &changes[position]) || version.Flags&head.FlagErased != 0) {
			isMade[changes[position].Key] = true
		}
		return false
	})
	return slices.DeleteFunc(changes, func(change tree.Entry) bool {
		return isMade[change.Key] || head.HistoryFloors(gaps).GetRemovalTimestamp(change.Key, head.RemovalNone) != 0
	}), err
}

// requireUnmadeChange keeps run from committing after change has been made.
func requireUnmadeChange(c *recordremoval.ParentClaim, run *engine.Run, change tree.Entry) error {
	// The commit validates this read, and the history shows the versions that precede it.
	if _, err := run.Transaction.GetStoredEntries(run.Context, change.Key); err != nil {
		return err
	}
	unmade, err := selectUnmadeChanges(run.Context, c, change)
	if err == nil && len(unmade) == 0 {
		return errChangesMade
	}
	return err
}
