package table

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/engine/removal"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// getPattern selects the keys of l among those of its group.
func (l layout) getPattern() keyrange.Pattern {
	if l.infix == "" {
		return keyrange.Pattern{}
	}
	return keyrange.Pattern{Offset: uint64(len(l.prefix)), ElementCount: uint64(l.parentLength), Infix: l.infix}
}

func (l layout) newPolicy(name string, retention ledger.Retention) *removal.Policy {
	return &removal.Policy{Name: name, Keys: l.getAllKeys(), Pattern: l.getPattern(), MaxAge: retention.MaxAge, HistoryAge: retention.HistoryAge}
}

func declarePolicy(db *ledger.DB, policy *removal.Policy) error {
	return removal.NewRemover(engine.UnwrapHandle(db)).DeclarePolicy(policy)
}

// DeclareRetention is ledger.DB.DeclareRetention for the table. A record expires in one transaction
// with its index entries, which frees its unique values. The history of the indexes is trimmed with the table's.
func (t *Table[K, V]) DeclareRetention(db *ledger.DB, retention ledger.Retention) error {
	d := t.declaration
	policy := d.newPolicy(d.name, retention)
	policy.IsAuxiliaryKey = d.isManifestKey
	policy.IsRecordError = func(err error) bool { return errors.Is(err, errChangedFunction) }
	policy.ExpireKey = func(run *engine.Run, key string) {
		getRunState(run).addRecordWrite(d, head.Write{Operation: head.OperationExpire, Key: key}, true)
	}
	policy.ListDependentRanges = func(ctx context.Context) (ranges []keyrange.Range, err error) {
		c, err := loadCatalog(ctx, engine.UnwrapHandle(db))
		if err != nil || c.Tables[d.name] == nil {
			return nil, err
		}
		for _, index := range c.Tables[d.name].Indexes {
			ranges = append(ranges, keyrange.ForPrefix(getEntryPrefix(index.ID)))
		}
		return ranges, nil
	}
	return declarePolicy(db, policy)
}

// DeclareRetention is ledger.DB.DeclareRetention for the log. The events of a stream expire oldest first. A listing
// that continues after an event gives ledger.ErrHistoryUnavailable if a later event of that stream has expired.
func (l *Log[K, V]) DeclareRetention(db *ledger.DB, retention ledger.Retention) error {
	return declarePolicy(db, l.records.newPolicy(l.records.name, retention))
}

// DeclareRetention is ledger.DB.DeclareRetention for the counter.
func (c *Counter[K]) DeclareRetention(db *ledger.DB, retention ledger.Retention) error {
	return declarePolicy(db, c.listing.records.newPolicy(c.listing.records.name, retention))
}

// DeclareIdempotencyRetention is ledger.DB.DeclareIdempotencyRetention for the records of WithIdempotencyParent.
func (g *Group[P]) DeclareIdempotencyRetention(db *ledger.DB, maxAge time.Duration) error {
	records := layout{prefix: keyrange.TableNamespace + g.prefix, infix: idempotencyTag, parentLength: len(g.parents.GetElementTypes())}
	return declarePolicy(db, records.newPolicy("idempotency records of "+g.name, ledger.Retention{MaxAge: maxAge}))
}
