package table

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

var errRepeated = fmt.Errorf("%w: it has made one of this call's changes, and this call would replace a commit after that", ErrParentChanged)

// loadCheckTimestamp returns the timestamp of the state that a run of the operation checks. Its first call sets c.startTimestamp.
func (c *parentClaim) loadCheckTimestamp(ctx context.Context) (uint64, error) {
	timestamp, err := c.getCurrentTimestamp(ctx)
	if c.checkedTimestamp = timestamp; err == nil && !c.wasAcquired {
		c.startTimestamp = c.start.LimitTimestamp(timestamp)
	}
	return timestamp, err
}

// checkUnclaimedRepetition recognizes a repetition by an earlier release, which takes no claim. It returns errRepeated if another
// call has given one of keys its target state between after and timestamp, and a later version is current and is no target state.
// It calls loadTarget with ascending keys.
func (c *parentClaim) checkUnclaimedRepetition(ctx context.Context, s *parentSnapshot, keys keyrange.Set, after, timestamp uint64, loadTarget func(key string) (tree.Entry, error)) error {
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
	minMatchTimestamp := uint64(head.MaxTimestamp)
	for _, part := range keys.SubtractSet(keyrange.NewSet(s.parent.getIdempotencyKeys(), keyrange.ForKey(s.parent.getClaimKey()), keyrange.ForKey(s.parent.getUndoKey()))) {
		err := consumeEntries(func(visit func(tree.Entry) bool) error {
			_, _, err := s.engine.GetReader().ScanVersionsAfter(ctx, part, after, timestamp, visit)
			return err
		}, func(version tree.Entry) (_ bool, err error) {
			// The check of the changes reports an unknown table.
			if isManifest, _ := s.finder.isManifestKey(version.Key); isManifest || version.Timestamp <= after || version.Flags&head.FlagExpired != 0 || c.isOwnVersion(&version) {
				return true, nil
			}
			if version.Key != target.Key {
				target, err = loadTarget(version.Key)
				target.Key, maxMismatchTimestamp = version.Key, max(maxMismatchTimestamp, mismatchTimestamp)
			}
			if mismatchTimestamp = version.Timestamp; hasSameValue(&version, &target) {
				mismatchTimestamp, minMatchTimestamp = 0, min(minMatchTimestamp, version.Timestamp)
			}
			return true, err
		})
		if err != nil {
			return err
		}
	}
	if max(maxMismatchTimestamp, mismatchTimestamp) > minMatchTimestamp {
		return errRepeated
	}
	return nil
}

func (j *parentRestore) checkRepetition(ctx context.Context, timestamp uint64) error {
	asOf := j.scanOptions.AsOf
	return j.claim.checkUnclaimedRepetition(ctx, j.parentSnapshot, j.selected, max(j.claim.startTimestamp, asOf.Timestamp), timestamp, func(key string) (tree.Entry, error) {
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
func (j *parentImport) checkRepetition(ctx context.Context, timestamp uint64) error {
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
	return j.writer.claim.checkUnclaimedRepetition(ctx, j.current, j.selected, j.writer.claim.startTimestamp, timestamp, func(key string) (tree.Entry, error) {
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
// A read does not show that if the value has been deleted again.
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
	_, err := c.hasVersionAfter(read.WithoutValues(ctx), span, c.checkedTimestamp, func(version *tree.Entry) bool {
		if _, isChanged := isRecreated[version.Key]; isChanged && !version.IsTombstone() && !c.isOwnVersion(version) {
			isRecreated[version.Key] = true
		}
		return false
	})
	return isRecreated, err
}
