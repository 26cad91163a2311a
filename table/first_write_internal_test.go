package table

import (
	"context"
	"errors"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestWriteBindsTableThatIsRegisteredAfterItsCatalogWasLoaded(t *testing.T) {
	db, names := ledgertest.OpenDatabase(t), NewTable[string, string]("names")
	e := engine.UnwrapHandle(db)
	outdated, err := catalog.LoadCatalog(t.Context(), e)
	if err == nil {
		_, err = db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			names.InsertRecord(tx, "acme", "Acme")
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	bound, err := outdated.BindOrRegisterTable(t.Context(), e, names.declaration)
	if err != nil || bound.Catalog.Version != outdated.Version+1 {
		t.Errorf("bound=%v err=%v, expected the table in catalog version %d", bound, err, outdated.Version+1)
	}
}

// hookedStore calls afterHeadRead, if that is set, before it returns a head.
type hookedStore struct {
	objectstore.Store
	afterHeadRead atomic.Pointer[func()]
}

func (s *hookedStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	object, err := s.Store.GetObject(ctx, name, cachedETag)
	if hook := s.afterHeadRead.Load(); hook != nil && strings.Contains(name, "/heads/") {
		(*hook)()
	}
	return object, err
}

// The write reads a catalog without its table, and the instance caches one with it directly afterwards. No request is between the two, so a goroutine polls for that instant.
func TestFirstWriteSucceedsIfItsInstanceCachesRegistrationMeanwhile(t *testing.T) {
	ctx, names := t.Context(), NewTable[string, string]("names")
	for range 100 {
		database := ledgertest.NewDatabase(t)
		registrar, store := database.OpenInstance(), &hookedStore{Store: database.GetStore()}
		db, err := ledger.OpenDatabase(ctx, store)
		if err != nil {
			t.Fatal(err)
		}
		e, isPolling := engine.UnwrapHandle(db), make(chan struct{})
		var poller sync.WaitGroup
		var hasEnded atomic.Bool
		store.afterHeadRead.Store(new(sync.OnceFunc(func() {
			registered, err := catalog.RegisterTable(ctx, engine.UnwrapHandle(registrar.DB), names.declaration)
			if err != nil {
				t.Error(err)
				return
			}
			poller.Go(func() {
				cache := catalog.GetCatalogCache(e)
				close(isPolling)
				for pollCount := 1; cache.Newest.Load() == nil && !hasEnded.Load(); pollCount++ {
					if pollCount%100_000 == 0 {
						runtime.Gosched()
					}
				}
				cache.Newest.Store(registered)
			})
			<-isPolling
		})))
		_, err = db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			names.InsertRecord(tx, "acme", "Acme")
			return nil
		})
		hasEnded.Store(true)
		err = errors.Join(err, db.Close(ctx))
		if poller.Wait(); err != nil {
			t.Fatal(err)
		}
	}
}
