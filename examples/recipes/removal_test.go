package recipes_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/examples/recipes"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func runWithDatabase(t *testing.T, test func(t *testing.T, db *ledger.DB)) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		test(t, database.OpenInstance().DB)
	})
}

func runForMinute(t *testing.T, work func(context.Context)) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	work(ctx)
}

func requireEffects(t *testing.T, db *ledger.DB, expected map[string]int64) {
	t.Helper()
	records, err := effects.LoadRange(t.Context(), db, table.Query{})
	requireSuccess(t, err)
	counts := map[string]int64{}
	for _, record := range records {
		counts[record.Key] = record.Value
	}
	if !maps.Equal(counts, expected) {
		t.Errorf("effects=%v, expected %v", counts, expected)
	}
}

func TestConsumerAppliesEachEventOnceBesideRemovals(t *testing.T) {
	for name, removeStream := range map[string]func(*testing.T, *ledger.DB){
		"deletion": func(t *testing.T, db *ledger.DB) {
			commitWrites(t, db, func(tx *ledger.Tx) { recipes.Events.DeleteStream(tx, "acme") })
		},
		"expiry": func(t *testing.T, db *ledger.DB) {
			requireSuccess(t, recipes.Events.DeclareRetention(db, ledger.Retention{MaxAge: time.Hour}))
			time.Sleep(70 * time.Minute)
		},
		"erasure": func(t *testing.T, db *ledger.DB) {
			commitWrites(t, db, func(tx *ledger.Tx) { recipes.Events.AppendRecord(tx, "acme", "erased") })
			requireSuccess(t, recipes.Events.EraseStream(t.Context(), db, "acme", ledger.WithJobID("erasure")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithDatabase(t, func(t *testing.T, db *ledger.DB) {
				consumeEvents := func(ctx context.Context) {
					recipes.RunConsumer(ctx, db, 0, "worker", func(tx *ledger.Tx, event table.Record[string, string]) { effects.AddValue(tx, event.Value, 1) })
				}
				commitWrites(t, db, func(tx *ledger.Tx) { recipes.Events.AppendRecord(tx, "acme", "first") })
				_, err := recipes.CreateGroup(t.Context(), db, 1)
				requireSuccess(t, err)
				runForMinute(t, consumeEvents)
				removeStream(t, db)
				commitWrites(t, db, func(tx *ledger.Tx) { recipes.Events.AppendRecord(tx, "globex", "second") })
				runForMinute(t, consumeEvents)
				requireEffects(t, db, map[string]int64{"first": 1, "second": 1})
			})
		})
	}
}

func TestQueueHandlesCurrentStateOfListedJob(t *testing.T) {
	runWithDatabase(t, func(t *testing.T, db *ledger.DB) {
		getKey := func(index int) recipes.JobKey {
			return recipes.JobKey{EnqueuedAt: time.Unix(1, 0), ID: fmt.Sprint(index)}
		}
		commitWrites(t, db, func(tx *ledger.Tx) {
			for index, payload := range []string{"first", "canceled", "outdated"} {
				recipes.Jobs.InsertRecord(tx, getKey(index), payload)
			}
		})
		runForMinute(t, func(ctx context.Context) {
			recipes.RunQueueShard(ctx, db, 0, "worker", func(tx *ledger.Tx, payload string) error {
				if effects.AddValue(tx, payload, 1); payload == "first" {
					recipes.Jobs.DeleteRecord(tx, getKey(1))
					recipes.Jobs.PutRecord(tx, getKey(2), "edited")
				}
				return nil
			})
		})
		requireEffects(t, db, map[string]int64{"first": 1, "edited": 1})
	})
}
