package removal_test

import (
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func (d *database) putValue(key, value string) ledger.Timestamp {
	d.t.Helper()
	return d.commitWrites(func(tx *ledger.Tx) { tx.PutValue(key, []byte(value)) }).Timestamp
}

// getReadError reads on a new instance, because a read at a timestamp accepts a cached head.
func (d *database) getReadError(key string, options ...ledger.ReadOption) error {
	_, err := d.OpenInstance().GetValue(d.t.Context(), key, options...)
	return err
}

// runInstance opens an instance, calls run, closes the instance and returns its log.
func (d *database) runInstance(run func(*ledger.DB) error) string {
	d.t.Helper()
	var log strings.Builder
	db := d.OpenInstance(ledger.WithLogger(slog.New(slog.NewTextHandler(&log, nil)))).DB
	d.requireError(errors.Join(run(db), db.Close(d.t.Context())), nil)
	synctest.Wait()
	return log.String()
}

// applyRetention runs one pass of retention on a new instance, and returns its log.
func (d *database) applyRetention(prefix string, retention ledger.Retention) string {
	d.t.Helper()
	return d.runInstance(func(db *ledger.DB) error {
		return errors.Join(db.DeclareRetention(prefix, retention), db.ApplyRetention(d.t.Context()))
	})
}

func TestShorterDeclarationRemovesNothing(t *testing.T) {
	const short, long = time.Hour, 100 * time.Hour
	for name, test := range map[string]struct {
		stored   ledger.Retention
		prefix   string
		declared ledger.Retention
	}{
		"shorter MaxAge":     {ledger.Retention{MaxAge: long}, "a/", ledger.Retention{MaxAge: short}},
		"shorter HistoryAge": {ledger.Retention{HistoryAge: long}, "a/", ledger.Retention{HistoryAge: short}},
		"added MaxAge":       {ledger.Retention{HistoryAge: long}, "a/", ledger.Retention{MaxAge: short, HistoryAge: long}},
		"added HistoryAge":   {ledger.Retention{MaxAge: long}, "a/", ledger.Retention{MaxAge: long, HistoryAge: short}},
		"longer prefix":      {ledger.Retention{MaxAge: long}, "a/1", ledger.Retention{MaxAge: short}},
		"shorter prefix":     {ledger.Retention{MaxAge: long}, "a", ledger.Retention{MaxAge: short}},
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, d *database) {
				d.runInstance(func(db *ledger.DB) error { return db.DeclareRetention("a/", test.stored) })
				first := d.putValue("a/1", "first")
				d.putValue("a/1", "second")
				time.Sleep(10 * short)
				if log := d.applyRetention(test.prefix, test.declared); !strings.Contains(log, "is shorter than the stored one") {
					t.Errorf("log=%q, expected a warning", log)
				}
				d.requireError(errors.Join(d.getReadError("a/1"), d.getReadError("a/1", ledger.AsOf(first))), nil)
			})
		})
	}
}

func TestLongerDeclarationBindsRunningInstances(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(events.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour}), nil)
		d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "login") })
		d.runInstance(func(db *ledger.DB) error { return events.DeclareRetention(db, ledger.Retention{MaxAge: 3 * time.Hour}) })
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(2 * time.Hour)
			if listed, err := events.LoadRange(t.Context(), d.db, table.Query{}); err != nil || len(listed) != expectedCount {
				t.Fatalf("events=%v err=%v, expected %d", listed, err, expectedCount)
			}
		}
	})
}

func TestShortenRetentionAffectsOnlyDeclaredKeys(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		short := ledger.Retention{MaxAge: time.Hour}
		d.requireError(d.db.ShortenRetention(t.Context()), ledger.ErrInvalidArgument)
		d.applyRetention("a/", ledger.Retention{MaxAge: 100 * time.Hour})
		for _, key := range []string{"a/1", "a/2", "a/3"} {
			d.putValue(key, "value")
		}
		time.Sleep(2 * time.Hour)
		log := d.runInstance(func(db *ledger.DB) error {
			return errors.Join(db.DeclareRetention("a/2", short), db.ShortenRetention(t.Context()))
		})
		if !strings.Contains(log, `shortening a retention policy" policy=a/2 previous="values 100h`) {
			t.Errorf("log=%q, expected the policy and its previous age", log)
		}
		for key, expected := range map[string]error{"a/1": nil, "a/2": ledger.ErrNotFound, "a/3": nil} {
			d.applyRetention(key, short)
			d.requireError(d.getReadError(key), expected)
		}
	})
}

func TestUnsetPrefixOrBoundRemovesNothing(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putValue("m", "value")
		d.requireError(d.db.DeclareRetention("", ledger.Retention{MaxAge: time.Second}), ledger.ErrInvalidArgument)
		for _, keys := range []ledger.KeyRange{{}, {Start: "a"}, {End: "z"}} {
			d.requireError(d.db.EraseRange(t.Context(), keys, jobtest.WithNewID()), ledger.ErrInvalidArgument)
			_, err := d.db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				tx.DeleteRange(keys)
				return nil
			})
			d.requireError(err, ledger.ErrInvalidArgument)
		}
		d.requireError(d.getReadError("m"), nil)
		d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Start: "\x00"}, jobtest.WithNewID()), nil)
		d.requireError(d.getReadError("m"), ledger.ErrNotFound)
	})
}
