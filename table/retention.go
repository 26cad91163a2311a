package table

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

func newPolicy(l catalog.Layout, name string, retention ledger.Retention) *removal.Policy {
	return &removal.Policy{Name: name, Keys: l.GetAllKeys(), Pattern: l.GetPattern(), MaxAge: retention.MaxAge, HistoryAge: retention.HistoryAge}
}

func declarePolicy(db *ledger.DB, policy *removal.Policy) error {
	return removal.NewRemover(engine.UnwrapHandle(db)).DeclarePolicy(policy)
}

// DeclareRetention is ledger.DB.DeclareRetention for the table. A record expires in one transaction
// with its index entries, which frees its unique values. The history of the indexes is trimmed with the table's.
func (t *Table[K, V]) DeclareRetention(db *ledger.DB, retention ledger.Retention) error {
	d := t.declaration
	policy := newPolicy(d.Layout, d.Name, retention)
	policy.IsAuxiliaryKey = d.IsManifestKey
	policy.IsRecordError = func(err error) bool { return errors.Is(err, catalog.ErrChangedFunction) }
	policy.ExpireKey = func(run *engine.Run, key string) {
		indexing.GetRunState(run).AddRecordWrite(d, head.Write{Operation: head.OperationExpire, Key: key}, true)
	}
	policy.ListDependentRanges = func(ctx context.Context) (ranges []keyrange.Range, err error) {
		c, err := catalog.LoadCatalog(ctx, engine.UnwrapHandle(db))
		if err != nil || c.Tables[d.Name] == nil {
			return nil, err
		}
		if err := c.CheckKeyType(d); err != nil {
			return nil, err
		}
		for _, index := range c.Tables[d.Name].Indexes {
			ranges = append(ranges, keyrange.ForPrefix(catalog.GetEntryPrefix(index.ID)))
		}
		return ranges, nil
	}
	return declarePolicy(db, policy)
}

// DeclareRetention is ledger.DB.DeclareRetention for the log. The events of a stream expire oldest first. A listing
// that continues after an event gives ledger.ErrHistoryUnavailable if a later event of that stream has expired.
func (l *Log[K, V]) DeclareRetention(db *ledger.DB, retention ledger.Retention) error {
	return declarePolicy(db, newPolicy(l.records.Layout, l.records.name, retention))
}

// DeclareRetention is ledger.DB.DeclareRetention for the counter.
func (c *Counter[K]) DeclareRetention(db *ledger.DB, retention ledger.Retention) error {
	return declarePolicy(db, newPolicy(c.listing.records.Layout, c.listing.records.name, retention))
}

// DeclareIdempotencyRetention is ledger.DB.DeclareIdempotencyRetention for the records of WithIdempotencyParent.
func (g *Group[P]) DeclareIdempotencyRetention(db *ledger.DB, maxAge time.Duration) error {
	records := catalog.Layout{Prefix: keyrange.TableNamespace + g.prefix, Infix: catalog.IdempotencyTag, ParentLength: len(g.parents.GetElementTypes())}
	return declarePolicy(db, newPolicy(records, "idempotency records of "+g.name, ledger.Retention{MaxAge: maxAge}))
}
