package table

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// expiredField is the member of parentLine.Indexes that has the keys of expired events, in the collection
// line of their log. Earlier releases ignore it there, and would refuse a new field of the line.
const expiredField = "expired"

func (p *parentScope) getLogKeys() keyrange.Range { return keyrange.ForPrefix(p.prefix + logTag) }

// visitEventVersions passes the versions of the events in keys to visit, without external values. It returns the floors over them.
func (s *parentSnapshot) visitEventVersions(ctx context.Context, keys keyrange.Range, visit func(tree.Entry) error) (floors head.HistoryFloors, err error) {
	err = consumeEntries(func(visit func(tree.Entry) bool) (err error) {
		floors, err = s.engine.GetReader().ScanVersions(read.WithoutValues(ctx), keys.IntersectRange(s.parent.getLogKeys()), s.scanOptions.AsOf.Timestamp, visit)
		return err
	}, func(version tree.Entry) (bool, error) { return true, visit(version) })
	return floors, err
}

// visitLastExpiries passes the key of the last expired event of each stream in keys to visit. As in a
// listing, an expiry does not count if an import has since written that event or the stored one before it.
func (s *parentSnapshot) visitLastExpiries(ctx context.Context, keys keyrange.Range, visit func(key string) error) error {
	var last tree.Entry
	var expiredKey string
	var valueTimestamp uint64
	addVersion := func(next tree.Entry) (err error) {
		switch {
		case next.Key == last.Key || last.Key == "":
		case !last.IsTombstone():
			valueTimestamp = last.Timestamp
		case last.Flags&head.FlagExpired != 0 && last.Timestamp > valueTimestamp:
			expiredKey = last.Key
		}
		stream, _, _ := head.ParseAppendKey(last.Key)
		if nextStream, _, _ := head.ParseAppendKey(next.Key); nextStream != stream {
			if expiredKey != "" {
				err = visit(expiredKey)
			}
			expiredKey, valueTimestamp = "", 0
		}
		last = next
		return err
	}
	if _, err := s.visitEventVersions(ctx, keys, addVersion); err != nil {
		return err
	}
	return addVersion(tree.Entry{})
}

func (e *parentEncoder) writeExpiry(key string) error {
	line := e.selectCollection(&parentRecord{Entry: tree.Entry{Key: key}})
	line.Indexes = map[string][]json.RawMessage{expiredField: {formatTuple(e.decodeKey(key[len(e.prefix):]))}}
	return e.lines.EncodeMetadata(line)
}

// parseExpiries adds the expired events in line, which is that of p.collection, to p.expiredKeys.
func (p *parentParser) parseExpiries(line *parentLine) error {
	for _, text := range line.Indexes[expiredField] {
		if p.collection.Kind != KindLog {
			return newInputError("the %s %q has the member %q, which only a log can have", p.collection.Kind, p.collection.Name, expiredField)
		}
		key, err := p.parseKey(&parentLine{Key: text})
		if err != nil {
			return err
		}
		if p.expiredKeys != nil {
			p.expiredKeys[key] = true
		}
	}
	return nil
}

// commitExpiries stores the tombstones of j.expiredKeys, so that a listing after an earlier event is refused.
// It skips an event that has a version here, because RestoreParent could not bring that back after an expiry.
func (j *parentImport) commitExpiries(ctx context.Context) error {
	if len(j.expiredKeys) == 0 {
		return nil
	}
	err := j.writer.visitBatches(ctx, 1, &ChangeReport{}, func(ctx context.Context, visit func(changeGroup) error) error {
		floors, err := j.current.visitEventVersions(ctx, j.current.keys, func(version tree.Entry) error {
			delete(j.expiredKeys, version.Key)
			return nil
		})
		for keys := slices.Sorted(maps.Keys(j.expiredKeys)); len(keys) > 0 && err == nil; keys = keys[1:] {
			if !mayPrecedeUnrecordedRemoval(floors, keys[0]) {
				err = visit(changeGroup{{Entry: tree.Entry{Key: keys[0]}}})
			}
		}
		return err
	}, func(ctx context.Context, groups []changeGroup) error {
		return j.writer.claim.runFencedTransaction(ctx, func(run *engine.Run) error { return j.writer.claim.expireAbsentEvents(run, groups) })
	})
	if err != nil {
		return fmt.Errorf("the records are imported, but not yet the positions of expired events: %w", err)
	}
	return nil
}

// mayPrecedeUnrecordedRemoval reports whether an erasure or a restore without history has followed the event with key.
// A listing after that event is refused while key has no version. It would take a tombstone as proof that no later event is missing.
func mayPrecedeUnrecordedRemoval(floors head.HistoryFloors, key string) bool {
	_, timestamp, _ := head.ParseAppendKey(key)
	return floors.MayHideRemoval(key, timestamp) || timestamp < floors.GetRemovalTimestamp(key, head.RemovalErased)
}

// expireAbsentEvents skips the keys of groups that another call has written or erased since the check.
func (c *parentClaim) expireAbsentEvents(run *engine.Run, groups []changeGroup) error {
	changes := make([]tableChange, len(groups))
	for index, group := range groups {
		changes[index].parentRecord = group[0]
	}
	// The commit validates the read of erasureKey, and the history shows the erasures that precede it.
	stored, err := run.Transaction.GetStoredEntries(run.Context, append(listChangedKeys(changes), erasureKey)...)
	if err != nil {
		return err
	}
	isRecreated, err := c.findRecreatedKeys(run.Context, changes)
	if err != nil {
		return err
	}
	for index, change := range changes {
		if stored[index].IsTombstone() && !isRecreated[change.Key] {
			run.Transaction.AddWrite(head.Write{Operation: head.OperationExpire, Key: change.Key})
		}
	}
	return nil
}
