package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// loadDatabase builds one partition per namespace. They split under load.
func (j *importJob) loadDatabase(ctx context.Context, load bulk.Load) error {
	if !j.options.SkipTables {
		load.Origin, load.Ancestors = j.bounds.onlyHeader.getOrigin(), j.bounds.lineage
		load.Origin.Timestamp = j.bounds.timestamp // An export without a database ID has one too.
	}
	starts := []string{keyrange.IdempotencyNamespace, keyrange.UserNamespace, keyrange.TableNamespace}
	err := load.CreateDatabase(ctx, starts, func(writers []*bulk.Writer, loadTime uint64) error {
		for _, writer := range writers {
			writer.SetHistoryBounds(j.bounds.floors, j.bounds.timestamp)
		}
		progress := newProgressCounter(j.options.OnProgress, "records imported", j.recordCount)
		var previous tree.Entry
		var expiries expiryFilter
		loadRecord := func(entry tree.Entry) error {
			if !expiries.addVersion(entry) && j.isRemovedKey(entry) {
				return nil
			}
			if entry.Key != previous.Key {
				previous.Timestamp = 0
			}
			entry.Timestamp = selectTimestamp(entry.Timestamp, previous.Timestamp, loadTime)
			entry.Flags &^= flagDeletesNothing
			previous = entry
			return writers[slices.Index(starts, entry.Key[:1])].AddVersion(entry)
		}
		return j.rereadInput(ctx, loadRecord, func(tree.Entry) error {
			progress.addCount(1)
			return nil
		})
	})
	if errors.Is(err, ledger.ErrKeyExists) {
		err = fmt.Errorf("%w: a database was created during the import; repeat it to import into that database", ledger.ErrRetryable)
	}
	return err
}
