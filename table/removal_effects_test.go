package table_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

func (d deployment) openWithStore(store objectstore.Store) *ledger.DB {
	db := requireResult(ledger.OpenDatabase(d.t.Context(), store))(d.t)
	d.t.Cleanup(func() { requireSuccess(d.t, db.Close(context.Background())) })
	return db
}

type versionedStore struct{ objectstore.Store }

func (versionedStore) GetBucketSettings() objectstore.BucketSettings {
	return objectstore.BucketSettings{IsVersioned: true}
}

func TestDropsReportVersionedBucket(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := newSchema("name"), d.openWithStore(versionedStore{d.database.GetStore()})
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "ada"}))
		requireError(t, s.agents.DropIndex(t.Context(), db, "name", jobtest.WithNewID()), ledger.ErrVersionedBucket)
		requireError(t, s.agents.DropTable(t.Context(), db, ledger.WithJobID("drop")), ledger.ErrVersionedBucket)
		requireError(t, getError(s.agents.LoadRecord(t.Context(), db, firstKey)), ledger.ErrNotFound)
		requireError(t, getError(admin.ResumeJob(t.Context(), db, "drop")), ledger.ErrVersionedBucket)
	})
}

const gatedValueSize = 100_000

// valueGate counts the GETs of objects of at least gatedValueSize, and delays them until released is closed.
type valueGate struct {
	objectstore.Store
	released chan struct{}
	getCount atomic.Int64
}

func (g *valueGate) GetObject(ctx context.Context, name string, etag objectstore.ETag) (objectstore.Object, error) {
	if object, err := g.Store.GetObject(ctx, name, etag); len(object.Body) < gatedValueSize {
		return object, err
	}
	g.getCount.Add(1)
	select {
	case <-g.released:
	case <-ctx.Done():
	}
	return g.Store.GetObject(ctx, name, etag)
}

// runWithGatedValue stores a large record at firstKey, and opens an instance that reads it through a valueGate.
func runWithGatedValue(t *testing.T, s schema, test func(t *testing.T, gate *valueGate, gated, other *ledger.DB)) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		other, body := d.database.OpenInstance().DB, make([]byte, gatedValueSize)
		requireResult(rand.Read(body))(t)
		requireSuccess(t, s.putAgent(t, other, firstKey, agent{Name: "ada", Region: fmt.Sprintf("%x", body)}))
		gate := &valueGate{Store: d.database.GetStore(), released: make(chan struct{})}
		test(t, gate, d.openWithStore(gate), other)
	})
}

func (s schema) insertNamedAgent(ctx context.Context, db *ledger.DB, number int) error {
	return getError(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		s.agents.InsertRecord(tx, agentKey{getOrg(5), number}, agent{Name: fmt.Sprint(number)})
		return nil
	}))
}

func TestErasureDuringReadRepeatsClosure(t *testing.T) {
	s := newSchema("name")
	for name, call := range map[string]func(context.Context, *ledger.DB) error{
		"wait": func(ctx context.Context, db *ledger.DB) error {
			return db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
				record, err := s.agents.GetRecord(tx, firstKey)
				return record.Value.Name == "bob", err
			})
		},
		"put": func(ctx context.Context, db *ledger.DB) error {
			return getError(db.RunTransaction(ctx, func(tx *ledger.Tx) error {
				s.agents.PutRecord(tx, firstKey, agent{})
				return nil
			}))
		},
		"insert": func(ctx context.Context, db *ledger.DB) error { return s.insertNamedAgent(ctx, db, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			runWithGatedValue(t, s, func(t *testing.T, gate *valueGate, gated, other *ledger.DB) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
				defer cancel()
				result := make(chan error, 1)
				go func() { result <- call(ctx, gated) }()
				if time.Sleep(time.Second); gate.getCount.Load() == 0 {
					t.Fatal("getCount=0, expected a delayed GET")
				}
				requireSuccess(t, s.putAgent(t, other, firstKey, agent{Name: "bob"}))
				requireSuccess(t, s.agents.EraseHistory(ctx, other, firstKey, jobtest.WithNewID()))
				close(gate.released)
				requireSuccess(t, <-result)
			})
		})
	}
}

func TestConcurrentFirstInsertsShareSample(t *testing.T) {
	var sampleCount atomic.Int64
	s := newSchema().changeNameFunction(func(name string) string {
		if name == "ada" {
			sampleCount.Add(1)
		}
		return name
	})
	runWithGatedValue(t, s, func(t *testing.T, gate *valueGate, gated, _ *ledger.DB) {
		sampleCount.Store(0)
		var calls sync.WaitGroup
		for number := range 8 {
			calls.Go(func() {
				if err := s.insertNamedAgent(t.Context(), gated, number); err != nil {
					t.Error(err)
				}
			})
		}
		time.Sleep(roundTrip)
		synctest.Wait()
		close(gate.released)
		if calls.Wait(); sampleCount.Load() != 1 {
			t.Errorf("sampleCount=%d, expected 1", sampleCount.Load())
		}
	})
}

func newTaggedAgent(tagCount int) (a agent) {
	for number := range tagCount {
		a.Tags = append(a.Tags, fmt.Sprint(number))
	}
	return a
}

func TestRecordCannotGrowPastEntryLimit(t *testing.T) {
	s, db := newSchema("tag"), ledgertest.OpenDatabase(t)
	requireSuccess(t, s.putAgent(t, db, firstKey, newTaggedAgent(ledger.MaxTransactionKeys-1)))
	requireError(t, s.putAgent(t, db, firstKey, newTaggedAgent(ledger.MaxTransactionKeys)), ledger.ErrTooLarge)
}

func TestRecordAboveEntryLimitIsWritableAndRemovable(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db := newSchema("tag"), d.openDatabase()
		requireSuccess(t, s.putAgent(t, db, firstKey, newTaggedAgent(2500)))
		second := table.NewMultivaluedIndex(s.agents, "copy", func(_ agentKey, a agent) []string { return a.Tags })
		requireSuccess(t, second.BuildIndex(t.Context(), db, table.BuildOptions{}))
		requireResult(s.byTag.ListPage(t.Context(), db, table.Query{}, ""))(t)
		requireSuccess(t, s.putAgent(t, db, firstKey, newTaggedAgent(2400)))
		s.requireConsistentIndexes(t, db, 2)
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { s.agents.DeleteRecord(tx, firstKey) }))(t)
		s.requireConsistentIndexes(t, db, 2)
	})
}

func TestReadOnlyDatabaseReadsIndexOfDroppedTable(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, db, other := newSchema("name"), d.openDatabase(), d.openDatabase()
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "ada"}))
		requireSuccess(t, s.agents.DropIndex(t.Context(), db, "name", jobtest.WithNewID()))
		requireSuccess(t, s.agents.DropTable(t.Context(), other, jobtest.WithNewID()))
		requireSuccess(t, admin.SetReadOnly(t.Context(), other, true))
		requireError(t, getError(s.byName.LoadRecord(t.Context(), db, "ada")), ledger.ErrNotFound)
	})
}
