package removal_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
)

func withOneErasureFloor(settings *config.Config) { settings.MaxErasureFloorCount = 1 }

func (d *database) appendJobs(count int) (keys []string) {
	for range count {
		keys = append(keys, d.appendJob())
	}
	return keys
}

// eraseOtherRange leaves a floor that withOneErasureFloor joins with the others.
func (d *database) eraseOtherRange(prefix string) {
	d.putValue(prefix+"key", "1")
	d.requireError(d.db.EraseRange(d.t.Context(), ledger.KeyRange{Prefix: prefix}, jobtest.WithNewID()), nil)
}

// requireRefusedJobs expects ErrHistoryUnavailable after exactly the first refusedCount of keys.
func (d *database) requireRefusedJobs(name string, keys []string, refusedCount int) {
	d.t.Helper()
	for index, key := range keys {
		if _, err := d.listJobsAfter(key); errors.Is(err, ledger.ErrHistoryUnavailable) != (index < refusedCount) {
			d.t.Errorf("%s: position %d: err=%v, expected a refusal of the first %d", name, index, err, refusedCount)
		}
	}
}

func TestErasureInsideStreamRefusesEarlierPositions(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		keys := d.appendJobs(6)
		d.eraseOtherRange("a/")
		d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Start: keys[1], End: keys[5]}, jobtest.WithNewID()), nil)
		d.eraseOtherRange("z/")
		d.requireRefusedJobs("source", keys, 4)
		d.copyDatabase().requireRefusedJobs("copy", keys, 4)
		d.copyWithOptions(admin.ExportOptions{History: true}).requireRefusedJobs("copy with history", keys, 4)
		d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{HistoryAge: time.Minute}), nil)
		d.applyRetentionAfter(time.Hour)
		d.requireRefusedJobs("after a trim", keys, 4)
	}, withOneErasureFloor)
}

func TestErasureInsideStreamKeepsGapOfExpiredEvents(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{MaxAge: time.Hour, HistoryAge: 24 * time.Hour}), nil)
		keys := d.appendJobs(3)
		d.applyRetentionAfter(2 * time.Hour)
		d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "jobs/", Start: keys[1]}, jobtest.WithNewID()), nil)
		d.copyDatabase().requireRefusedJobs("copy", append(keys, d.appendJob()), 2)
	})
}

func TestUnfinishedErasureInsideStreamSkipsNoAppend(t *testing.T) {
	for replyCount, isStalled := 0, true; isStalled && !t.Failed(); replyCount++ {
		runInDatabase(t, func(t *testing.T, d *database) {
			keys := d.appendJobs(3)
			resume := d.startStalledCall(func(ctx context.Context, db *ledger.DB) error {
				return db.EraseRange(ctx, ledger.KeyRange{Start: keys[1], End: keys[2]}, jobtest.WithNewID())
			}, replyCount)
			if isStalled = resume != nil; !isStalled {
				return
			}
			if rest, err := d.listJobsAfter(keys[0]); !errors.Is(err, ledger.ErrHistoryUnavailable) && (err != nil || len(rest) != 2) {
				t.Errorf("replyCount=%d: appendCount=%d err=%v, expected 2 or ErrHistoryUnavailable", replyCount, len(rest), err)
			}
			d.requireError(resume(), nil)
			d.requireRefusedJobs("finished", keys, 1)
		})
	}
}

// Version 0.5 left only the floor.
func TestFloorInsideStreamRefusesEarlierPositions(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		keys := d.appendJobs(5)
		erased, remover := keyrange.Range{Start: keyrange.UserNamespace + keys[1], End: keyrange.UserNamespace + keys[4]}, removal.NewRemover(engine.UnwrapHandle(d.db))
		d.requireError(remover.DeleteRange(t.Context(), erased, nil), nil)
		timestamp, err := remover.GetTimestamp(t.Context(), erased)
		d.requireError(err, nil)
		d.requireError(remover.EraseVersions(t.Context(), []head.Purge{removal.NewKeyPurge(timestamp, erased, erased)}), nil)
		d.requireRefusedJobs("one floor", keys, 4)
		d.eraseOtherRange("z/")
		d.requireRefusedJobs("joined floor", keys, 4)
	}, withOneErasureFloor)
}

// These ordinary keys lie among those that the events of the prefix "config/app" can have.
func TestErasureOfOrdinaryKeysInsideStreamReadsFewOfThem(t *testing.T) {
	for _, format := range []string{"config/app@0042/%05d", "config/app@0042%05d/"} {
		runInDatabase(t, func(t *testing.T, d *database) {
			const batchSize = 4000
			for first := 0; first <= ledger.MaxTransactionReads; first += batchSize {
				d.commitWrites(func(tx *ledger.Tx) {
					for number := range batchSize {
						tx.PutValue(fmt.Sprintf(format, first+number), nil)
					}
				})
			}
			d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "config/app@0042"}, jobtest.WithNewID()), nil)
		})
	}
}

func TestErasureFindsLastEventBelowOrdinaryKeys(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		keys := d.appendJobs(2)
		d.putValue("jobs/@0042/a", "1")
		d.putValue(keys[1]+"/note", "1")
		resume := d.pauseAfterStart(func(ctx context.Context, db *ledger.DB) error {
			return db.EraseRange(ctx, ledger.KeyRange{Prefix: "jobs/", Start: keys[1]}, jobtest.WithNewID())
		})
		d.requireRefusedJobs("unfinished", keys[:1], 1)
		d.requireError(resume(), nil)
	})
}
