package admin_test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// delayedObjectStore delays the first GET of one object until beforeGet has returned.
type delayedObjectStore struct {
	objectstore.Store
	name      string
	beforeGet func()
	isStarted atomic.Bool
	done      chan struct{}
}

func (s *delayedObjectStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if name == s.name {
		if !s.isStarted.Swap(true) {
			s.beforeGet()
			close(s.done)
		}
		<-s.done
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

var databaseCopiers = map[string]func(*testing.T, *ledger.DB, admin.ExportOptions) *ledger.DB{
	"export": func(t *testing.T, db *ledger.DB, options admin.ExportOptions) *ledger.DB {
		return restoreDatabase(t, exportDatabase(t, db, options))
	},
	"backup": func(t *testing.T, db *ledger.DB, options admin.ExportOptions) *ledger.DB {
		backup := memstore.NewStore()
		backUpDatabase(t, db, backup, options.History)
		return restoreBackup(t, memstore.NewStore(), backup, restoreOptions)
	},
}

func TestRemovalAmongVersionsOfOneKeyDoesNotAbortBackup(t *testing.T) {
	const versionCount = 1000
	for name, copyDatabase := range databaseCopiers {
		// The erasure of a deleted key leaves no floor above the timestamp of the backup.
		for _, isDeleted := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/isDeleted=%t", name, isDeleted), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					counter := admin.Record{Key: "counter"}
					for index := range versionCount {
						counter.Versions = append(counter.Versions, admin.Version{Value: fmt.Appendf(nil, "version%04d", index), Timestamp: ledger.Timestamp(index + 1)})
					}
					counter.Versions[versionCount-1].Deleted = isDeleted
					useSmallLeaves := func(c *config.Config) { c.LeafSize = 1024 }
					store := loadPartition(t, slices.Values([]admin.Record{counter, {Key: "kept", Versions: counter.Versions[:2]}}), useSmallLeaves)
					eraser := openDatabase(t, store, useSmallLeaves)
					found, err := remnants.SearchStore(t.Context(), store, regexp.MustCompile("version0600"))
					mustSucceed(t, err)
					connection := &delayedObjectStore{Store: store, name: found.ObjectNames["version0600"], done: make(chan struct{}), beforeGet: func() {
						time.Sleep(time.Second) // The scan passes the earlier versions.
						if err := eraser.EraseRange(t.Context(), ledger.KeyRange{Prefix: counter.Key}, jobtest.WithNewID()); err != nil {
							t.Error(err)
						}
					}}
					options := admin.ExportOptions{History: true}
					requireSameData(t, copyDatabase(t, openDatabase(t, connection), options), eraser, options, name == "export" || !isDeleted)
					if !connection.isStarted.Load() {
						t.Error("the erasure has not run")
					}
				})
			})
		}
	}
}
