package table

import (
	"cmp"
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/tuple"
)

// EraseRecord is ledger.DB.EraseKey for the record with key. It also destroys every index entry that
// the record has ever had, keys included, so reads of those indexes at earlier timestamps give
// ledger.ErrHistoryUnavailable. The record's own key stays. It needs no index declarations.
func (p pointReads[K, V]) EraseRecord(ctx context.Context, db *ledger.DB, key K) error {
	return p.eraseRecord(ctx, db, key, true)
}

// EraseHistory is EraseRecord that keeps the current version and its index entries.
func (p pointReads[K, V]) EraseHistory(ctx context.Context, db *ledger.DB, key K) error {
	return p.eraseRecord(ctx, db, key, false)
}

func (p pointReads[K, V]) eraseRecord(ctx context.Context, db *ledger.DB, key K, includesCurrent bool) error {
	internalKey, err := p.records.encodeKey(key)
	if err != nil {
		return err
	}
	r := newRecordRange(engine.UnwrapHandle(db), keyrange.ForPrefix(internalKey))
	return r.runRemoval(ctx, engine.OperationErase, func(ctx context.Context) (err error) {
		if includesCurrent {
			err = r.deleteRecords(ctx)
		} else {
			err = r.deletion.CheckRetainedKeys(ctx, keyrange.Set{r.keys})
		}
		if err != nil {
			return err
		}
		err = r.eraseVersions(ctx, func(timestamp uint64) head.Purge {
			return removal.NewStubPurge(timestamp, internalKey, internalKey+manifestSuffix)
		})
		if err != nil {
			return err
		}
		if !includesCurrent {
			return r.requireNoEarlierValue(ctx, internalKey)
		}
		return r.requireNoErasedValue(ctx)
	})
}

// EraseEvents is ledger.DB.EraseKey for the events at positions, which a listing of l has returned.
func (l *Log[K, V]) EraseEvents(ctx context.Context, db *ledger.DB, positions ...Position) error {
	keys := make([]string, len(positions))
	for index, position := range positions {
		key, isValid := l.records.parsePosition(position)
		if _, _, isAppend := head.ParseAppendKey(key); !isValid || !isAppend || !l.records.getPattern().MatchesKey(key) {
			return fmt.Errorf("%w: positions[%d] is not the Position of an event of %q", ledger.ErrInvalidArgument, index, l.records.name)
		}
		keys[index] = key
	}
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, engine.OperationErase, func(ctx context.Context) error {
		if err := removal.NewRemover(e).EraseKeys(ctx, keys...); err != nil {
			return err
		}
		if err := removal.NewRemover(e).FenceRestores(ctx); err != nil {
			return err
		}
		return background.RunParallel(ctx, len(keys), func(ctx context.Context, index int) error {
			return removal.NewRemover(e).RequireNoCopy(ctx, keyrange.ForKey(keys[index]), 0, read.HasValue)
		})
	})
}

// EraseStream is ledger.DB.EraseRange for all events of stream. An import or restore of its
// parent that begins to write before the last event is deleted stops it with ledger.ErrConcurrentWrite.
func (l *Log[K, V]) EraseStream(ctx context.Context, db *ledger.DB, stream K) error {
	prefix, err := l.records.encodeKey(stream)
	if err != nil {
		return err
	}
	return newRecordRange(engine.UnwrapHandle(db), keyrange.ForPrefix(prefix)).eraseRange(ctx)
}

// EraseEvents is Log.EraseEvents for a collection of KindLog.
func (c *UntypedCollection) EraseEvents(ctx context.Context, db *ledger.DB, positions ...Position) error {
	if err := c.requireLog(); err != nil {
		return err
	}
	return (&Log[tuple.Tuple, []byte]{c.listing}).EraseEvents(ctx, db, positions...)
}

// EraseStream is Log.EraseStream for a collection of KindLog.
func (c *UntypedCollection) EraseStream(ctx context.Context, db *ledger.DB, stream tuple.Tuple) error {
	keys := untypedKeys(c.Info.KeyTypes)
	if err := cmp.Or(c.requireLog(), keys.checkKey(stream)); err != nil {
		return err
	}
	return newRecordRange(engine.UnwrapHandle(db), keyrange.ForPrefix(c.listing.records.makeKey(keys.EncodeKey(stream)))).eraseRange(ctx)
}

func (c *UntypedCollection) requireLog() error {
	if c.Info.Kind != KindLog {
		return fmt.Errorf("%w: %q is a %s, and has no events", ledger.ErrInvalidArgument, c.Info.Name, c.Info.Kind)
	}
	return nil
}

// DeleteParent deletes the records, index entries, events and counters of parent. Their histories stay, and so
// do its idempotency records. It may take several transactions, each of which leaves the indexes exact. A value that is
// written after this call or its repetition has deleted that key stays. A later import or restore of parent
// stops it with ledger.ErrConcurrentWrite. After a crash, or any other error, call it again on any instance.
func (g *Group[P]) DeleteParent(ctx context.Context, db *ledger.DB, parent P) error {
	r, err := g.newParentRange(db, parent)
	if err != nil {
		return err
	}
	return r.runRangeRemoval(ctx, "delete_parent", func(ctx context.Context) error {
		return r.deleteRange(ctx, r.parent.getIdempotencyKeys())
	})
}

// runRangeRemoval is runRemoval for a parent or a stream. It may take several transactions, so an import or restore of the parent stops it.
func (r *recordRange) runRangeRemoval(ctx context.Context, name string, run func(context.Context) error) error {
	if prefix, isGrouped := findParentPrefix(r.keys.Start); isGrouped {
		r.acquisitionKey = prefix + acquisitionTag
	}
	return r.runRemoval(ctx, name, run)
}

// deleteRange is deleteRecords that supersedes the imports and restores of r.parent even if that has no record.
func (r *recordRange) deleteRange(ctx context.Context, excluded ...keyrange.Range) error {
	startTimestamp := r.deletion.GetTimestamp()
	err := r.deleteRecords(ctx, excluded...)
	if err == nil && r.parent != nil && r.revocationTimestamp.Load() == 0 {
		err = r.revokeClaim(ctx, startTimestamp)
	}
	if err != nil {
		return err
	}
	return r.requireNoSupersededValue(ctx, keyrange.Set{r.keys}.SubtractSet(keyrange.NewSet(excluded...)), startTimestamp)
}

// EraseParent is DeleteParent that also destroys all their versions and keys, and the idempotency records, as
// ledger.DB.EraseRange and Table.EraseRecord do. Only parent itself stays, as the bound of the erased range.
func (g *Group[P]) EraseParent(ctx context.Context, db *ledger.DB, parent P) error {
	r, err := g.newParentRange(db, parent)
	if err != nil {
		return err
	}
	return r.eraseRange(ctx)
}

func (r *recordRange) eraseRange(ctx context.Context) error {
	return r.runRangeRemoval(ctx, engine.OperationErase, func(ctx context.Context) error {
		if err := r.deleteRange(ctx); err != nil {
			return err
		}
		if err := r.eraseCheckpoints(ctx, keyrange.Pattern{}); err != nil {
			return err
		}
		if err := r.eraseVersions(ctx, func(timestamp uint64) head.Purge { return removal.NewKeyPurge(timestamp, r.keys, r.keys) }); err != nil {
			return err
		}
		return r.requireNoErasedValue(ctx)
	})
}
