package table

import (
	"context"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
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
	return runRemoval(ctx, db, "erase", keyrange.ForPrefix(internalKey), func(ctx context.Context, r *recordRange) error {
		if includesCurrent {
			if err := r.deleteRecords(ctx); err != nil {
				return err
			}
		}
		return r.eraseVersions(ctx, func(timestamp uint64) head.Purge {
			return removal.NewStubPurge(timestamp, internalKey, internalKey+manifestSuffix)
		})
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
	return e.RunUnboundedOperation(ctx, "erase", func(ctx context.Context) error { return removal.NewRemover(e).EraseKeys(ctx, keys...) })
}

// EraseStream is ledger.DB.EraseRange for all events of stream.
func (l *Log[K, V]) EraseStream(ctx context.Context, db *ledger.DB, stream K) error {
	prefix, err := l.records.encodeKey(stream)
	if err != nil {
		return err
	}
	return erasePrefix(ctx, db, prefix)
}

// DeleteParent deletes the records, index entries, events, counters and idempotency records of parent. Their
// histories stay. It takes one transaction for every few thousand index entries, each of which leaves the indexes
// exact. Stop the parent's writers first. After any error, or a crash, call it again on any instance.
func (g *Group[P]) DeleteParent(ctx context.Context, db *ledger.DB, parent P) error {
	keys := keyrange.ForPrefix(keyrange.TableNamespace + g.prefix + g.parents.EncodeKey(parent))
	return runRemoval(ctx, db, "delete_parent", keys, func(ctx context.Context, r *recordRange) error { return r.deleteRecords(ctx) })
}

// EraseParent is DeleteParent that also destroys all their versions and keys, as ledger.DB.EraseRange
// and Table.EraseRecord do. Only parent itself stays, as the bound of the erased range.
func (g *Group[P]) EraseParent(ctx context.Context, db *ledger.DB, parent P) error {
	return erasePrefix(ctx, db, keyrange.TableNamespace+g.prefix+g.parents.EncodeKey(parent))
}

// EraseParent is Group.EraseParent for the group of c.
func (c *UntypedCollection) EraseParent(ctx context.Context, db *ledger.DB, parent tuple.Tuple) error {
	records, parents := c.listing.records, untypedKeys(slices.Clone(c.Info.KeyTypes[:c.Info.ParentLength]))
	if records.infix == "" {
		return fmt.Errorf("%w: %q is in no group", ledger.ErrInvalidArgument, c.Info.Name)
	}
	if err := parents.checkKey(parent); err != nil {
		return err
	}
	return erasePrefix(ctx, db, records.prefix+parents.EncodeKey(parent))
}

func erasePrefix(ctx context.Context, db *ledger.DB, prefix string) error {
	return runRemoval(ctx, db, "erase", keyrange.ForPrefix(prefix), func(ctx context.Context, r *recordRange) error {
		if err := r.deleteRecords(ctx); err != nil {
			return err
		}
		return r.eraseVersions(ctx, func(timestamp uint64) head.Purge { return removal.NewKeyPurge(timestamp, r.keys, r.keys) })
	})
}
