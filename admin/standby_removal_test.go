package admin_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// readCountingStore counts the bytes that its GETs return.
type readCountingStore struct {
	objectstore.Store
	byteCount atomic.Int64
}

func (s *readCountingStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	object, err := s.Store.GetObject(ctx, name, cachedETag)
	s.byteCount.Add(int64(len(object.Body)))
	return object, err
}

func TestRemovalsMakeReplicatorReadOnlyTheirKeys(t *testing.T) {
	const batchCount, batchSize, valueSize = 4, 500, 1000
	synctest.Test(t, func(t *testing.T) {
		ctx, database, store := t.Context(), ledgertest.NewDatabase(t), memstore.NewStore()
		database.EnableStoreTime()
		primary := database.OpenInstance().DB
		for batch := range batchCount {
			mustSucceed(t, getError(primary.RunTransaction(ctx, func(tx *ledger.Tx) error {
				for index := range batchSize {
					tx.PutValue(fmt.Sprintf("user/%d-%03d", batch, index), fmt.Appendf(nil, "%0*d", valueSize, index))
				}
				return nil
			})))
		}
		putEmployee(t, primary, accountKey{"acme", "ada"}, employee{"secret-name@test", "admin"})
		replaced := mustPutValue(t, primary, "user/3-trimmed", []byte("trimmed-value")).Timestamp
		mustPutValue(t, primary, "user/3-trimmed", nil)
		mustPutValue(t, primary, "user/2-secret-name", []byte("secret-value"))
		mustSucceed(t, primary.DeclareRetention("user/", ledger.Retention{HistoryAge: time.Hour}))
		copyOnce(t, store, primary)
		killInstance(primary)
		time.Sleep(70 * time.Minute)
		primary = database.OpenInstance().DB

		source := &readCountingStore{Store: database.GetStore()}
		startReplicator(t, store, openDatabase(t, source))
		waitUntilCurrent(t, store)
		source.byteCount.Store(0)
		mustSucceed(t, primary.EraseRange(ctx, ledger.KeyRange{Prefix: "user/2-secret"}, jobtest.WithNewID()))
		mustSucceed(t, employees.EraseRecord(ctx, primary, accountKey{"acme", "ada"}, jobtest.WithNewID()))
		mustSucceed(t, primary.DeclareRetention("user/", ledger.Retention{HistoryAge: time.Hour}))
		mustSucceed(t, primary.ApplyRetention(ctx))
		standby := waitUntilCurrent(t, store)
		if byteCount, limit := source.byteCount.Load(), int64(batchCount*batchSize*valueSize/4); byteCount > limit {
			t.Errorf("byteCount=%d, expected at most %d, a quarter of the partition", byteCount, limit)
		}
		requireError(t, "a read of the trimmed state", getError(standby.GetValue(ctx, "user/3-trimmed", ledger.AsOf(replaced))), ledger.ErrHistoryUnavailable)
		requireSameVersions(t, standby, primary, 0)
		requireNoRemnant(t, store, "secret-value|secret-name")
		requireNoRemnant(t, database.GetStore(), "secret-value|secret-name")
	})
}

// The erasure runs after the replicator has read the head, and the leaves of that revision are then gone.
func TestErasureDuringCaptureLeavesNoDeletedValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, objects, store := t.Context(), memstore.NewStore(), memstore.NewStore()
		primary := openDatabase(t, objects)
		mustPutValue(t, primary, "secret-name", []byte("secret-value"))
		standby := copyOnce(t, store, primary)
		mustSucceed(t, getError(primary.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.DeleteValue("secret-name")
			for index := range 200 {
				tx.PutValue(fmt.Sprint("secret-name", index), nil)
			}
			return nil
		})))
		for range 20 { // Flushes move the deletion out of the head.
			mustPutValue(t, primary, "secret-name0", make([]byte, 3000))
			time.Sleep(time.Second)
		}
		erased := make(chan struct{})
		var passCount atomic.Int64
		singlePassStore := &interceptedStore{Store: store, beforePut: func(name string, _ []byte) error {
			if strings.HasSuffix(name, "/standby/pass") && passCount.Add(1) > 1 {
				<-ctx.Done()
			}
			return ctx.Err()
		}}
		startReplicator(t, singlePassStore, openDatabase(t, &stalledNodeStore{Store: objects, resumed: erased}))
		time.Sleep(100 * time.Millisecond)
		mustSucceed(t, primary.EraseRange(ctx, ledger.KeyRange{Start: "secret-name", End: "secret-name0"}, jobtest.WithNewID()))
		close(erased)
		time.Sleep(3 * time.Second)
		if entries, err := standby.GetRange(ctx, ledger.Query{Prefix: "secret-name"}); err != nil || len(entries) != 200 {
			t.Errorf("entryCount=%d err=%v, expected the 200 of the transaction, without the key that it has deleted", len(entries), err)
		}
	})
}

type stalledNodeStore struct {
	objectstore.Store
	resumed chan struct{}
}

func (s *stalledNodeStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if strings.Contains(name, "/objects/") {
		<-s.resumed
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

// The standby's LISTs, which only its sweeps need, stall.
func TestStandbyFollowsCommitsDuringItsErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, primary, objects := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
		mustPutValue(t, primary, "secret-name", []byte("secret-value"))
		store := &stalledListStore{Store: objects}
		var log bytes.Buffer
		replicatorContext, cancel := context.WithCancel(ctx)
		done := make(chan error)
		go func() {
			logger := slog.New(slog.NewTextHandler(&log, nil))
			done <- admin.ReplicateDatabase(replicatorContext, store, primary, admin.ReplicateOptions{DatabaseOptions: []ledger.Option{ledger.WithLogger(logger)}})
		}()
		standby := waitUntilCurrent(t, objects)
		store.isStalled.Store(true)
		mustSucceed(t, primary.EraseRange(ctx, ledger.KeyRange{Prefix: "secret"}, jobtest.WithNewID()))
		var later ledger.Timestamp
		for range 2 { // The second pass has no purge of its own.
			later = mustPutValue(t, primary, "later", nil).Timestamp
			time.Sleep(3 * time.Second)
		}
		if status, err := admin.GetStandbyStatus(ctx, standby); err != nil || status.Checkpoint < later || !status.HasPendingRemovals {
			t.Errorf("status=%+v err=%v, expected pending removals, and a checkpoint of at least %d", status, err, later)
		}
		cancel()
		if requireError(t, "the replicator", <-done, context.Canceled); strings.Contains(log.String(), "retention policy") {
			t.Errorf("the replicator has logged %q, expected no warning without a policy", log.String())
		}
		promoteStandby(t, objects, admin.PromoteOptions{Force: true})
		requireNoRemnant(t, objects, "secret-value|secret-name")
	})
}

type stalledListStore struct {
	objectstore.Store
	isStalled atomic.Bool
}

func (s *stalledListStore) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	if s.isStalled.Load() {
		<-ctx.Done()
		return objectstore.ListPage{}, ctx.Err()
	}
	return s.Store.ListObjects(ctx, prefix, token)
}

func TestPromotedDatabaseHasSettingsOfItsPrimary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, database, standby := t.Context(), ledgertest.NewDatabase(t), ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		standby.EnableStoreTime()
		primary := database.OpenInstance().DB
		mustPutValue(t, primary, "key", []byte("kept"))
		startReplicator(t, standby.GetStore(), primary)
		if err := admin.SetMaxClockOffset(ctx, waitUntilCurrent(t, standby.GetStore()), 2*time.Second); !errors.Is(err, ledger.ErrReadOnly) || errors.Is(err, ledger.ErrRetryable) {
			t.Errorf("SetMaxClockOffset on the standby: err=%v, expected ErrReadOnly without ErrRetryable", err)
		}
		mustSucceed(t, primary.DeclareRetention("key", ledger.Retention{MaxAge: 24 * time.Hour}))
		mustSucceed(t, admin.SetMaxClockOffset(ctx, primary, time.Second))
		time.Sleep(5 * time.Second)
		_, promoted := promoteStandby(t, standby.GetStore(), admin.PromoteOptions{Force: true})
		if offset, err := admin.GetMaxClockOffset(ctx, promoted); err != nil || offset != time.Second {
			t.Errorf("offset=%v err=%v, expected 1s", offset, err)
		}
		mustSucceed(t, promoted.DeclareRetention("key", ledger.Retention{MaxAge: time.Hour}))
		time.Sleep(2 * time.Hour)
		mustSucceed(t, promoted.ApplyRetention(ctx))
		mustSucceed(t, getError(promoted.GetValue(ctx, "key")))
	})
}
