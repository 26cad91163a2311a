package table

import (
	"cmp"
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordremoval"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/tuple"
)

// EraseRecord is ledger.DB.EraseKey for the record with key. It also destroys every index entry that
// the record has ever had, keys included, so reads of those indexes at earlier timestamps give
// ledger.ErrHistoryUnavailable. The record's own key stays. It needs no index declarations.
func (p pointReads[K, V]) EraseRecord(ctx context.Context, db *ledger.DB, key K, options ...ledger.JobOption) error {
	return p.eraseRecord(ctx, db, key, jobs.KindEraseRecord, options)
}

// EraseHistory is EraseRecord that keeps the current version and its index entries.
func (p pointReads[K, V]) EraseHistory(ctx context.Context, db *ledger.DB, key K, options ...ledger.JobOption) error {
	return p.eraseRecord(ctx, db, key, jobs.KindEraseRecordHistory, options)
}

func (p pointReads[K, V]) eraseRecord(ctx context.Context, db *ledger.DB, key K, kind jobs.Kind, options []ledger.JobOption) error {
	internalKey, err := p.records.encodeKey(key)
	if err != nil {
		return err
	}
	return p.records.erasePrefix(ctx, db, internalKey, kind, options)
}

// erasePrefix erases the record or stream with the internal key prefix.
func (c *collection[K, V]) erasePrefix(ctx context.Context, db *ledger.DB, prefix string, kind jobs.Kind, options []ledger.JobOption) error {
	return removePrefix(ctx, db, prefix, kind, options, func(run *engine.Run) error { return c.checkErasure(run, prefix) })
}

func removePrefix(ctx context.Context, db *ledger.DB, prefix string, kind jobs.Kind, options []ledger.JobOption, checks ...func(*engine.Run) error) error {
	jobID, err := jobs.GetID(options)
	if err != nil {
		return err
	}
	return recordremoval.RemovePrefix(ctx, engine.UnwrapHandle(db), jobID, kind, prefix, checks...)
}

// EraseEvents is ledger.DB.EraseKey for the events at positions, which a listing of l has returned.
func (l *Log[K, V]) EraseEvents(ctx context.Context, db *ledger.DB, positions []Position, options ...ledger.JobOption) error {
	keys := make([]string, len(positions))
	for index, position := range positions {
		key, isValid := parsePosition(l.records.Layout, position)
		if _, _, isAppend := head.ParseAppendKey(key); !isValid || !isAppend || !l.records.GetPattern().MatchesKey(key) {
			return fmt.Errorf("%w: positions[%d] is not the Position of an event of %q", ledger.ErrInvalidArgument, index, l.records.name)
		}
		keys[index] = key
	}
	jobID, err := jobs.GetID(options)
	if err != nil || len(keys) == 0 {
		return err
	}
	return removal.RunRemoval(ctx, engine.UnwrapHandle(db), jobs.Request{ID: jobID, Kind: jobs.KindEraseKeys, Scope: keyrange.NewKeySet(keys...)})
}

// EraseStream is ledger.DB.EraseRange for the events that stream has at the start of the job.
func (l *Log[K, V]) EraseStream(ctx context.Context, db *ledger.DB, stream K, options ...ledger.JobOption) error {
	prefix, err := l.records.encodeKey(stream)
	if err != nil {
		return err
	}
	return l.records.erasePrefix(ctx, db, prefix, jobs.KindEraseStream, options)
}

// EraseEvents is Log.EraseEvents for a collection of KindLog.
func (c *UntypedCollection) EraseEvents(ctx context.Context, db *ledger.DB, positions []Position, options ...ledger.JobOption) error {
	if err := c.requireKind(KindLog); err != nil {
		return err
	}
	return (&Log[tuple.Tuple, []byte]{c.listing}).EraseEvents(ctx, db, positions, options...)
}

// EraseStream is Log.EraseStream for a collection of KindLog.
func (c *UntypedCollection) EraseStream(ctx context.Context, db *ledger.DB, stream tuple.Tuple, options ...ledger.JobOption) error {
	keys := untypedKeys(c.Info.KeyTypes)
	if err := cmp.Or(c.requireKind(KindLog), keys.checkKey(stream)); err != nil {
		return err
	}
	return c.listing.records.erasePrefix(ctx, db, c.listing.records.MakeKey(keys.EncodeKey(stream)), jobs.KindEraseStream, options)
}

// DeleteParent deletes the records, index entries, events and counters that parent has at the start of the job. Their histories
// stay, and so do its idempotency records. It may take several transactions, each of which leaves the indexes exact: see
// ledger.ErrConcurrentWrite. It requires ledger.WithJobID. After a crash or a retryable error, repeat it with the same job ID.
func (g *Group[P]) DeleteParent(ctx context.Context, db *ledger.DB, parent P, options ...ledger.JobOption) error {
	return g.removeParent(ctx, db, parent, jobs.KindDeleteParent, options)
}

// EraseParent is DeleteParent that also destroys all their versions and keys, and the idempotency records, as
// ledger.DB.EraseRange and Table.EraseRecord do. Only parent itself stays, as the bound of the erased range.
func (g *Group[P]) EraseParent(ctx context.Context, db *ledger.DB, parent P, options ...ledger.JobOption) error {
	return g.removeParent(ctx, db, parent, jobs.KindEraseParent, options)
}

func (g *Group[P]) removeParent(ctx context.Context, db *ledger.DB, parent P, kind jobs.Kind, options []ledger.JobOption) error {
	r, err := g.newParentRange(db, parent)
	if err != nil {
		return err
	}
	return removePrefix(ctx, db, r.Keys.Start, kind, options)
}
