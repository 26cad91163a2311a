package admin_test

import (
	"strconv"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestBackupAfterManyErasuresFitsObjectSizeLimit(t *testing.T) {
	// The limit and the count are scaled down. At the 32 MiB of the stand-in, it takes over a million entries.
	const maxObjectSize, batchCount, batchSize = 64 << 10, 2, 4000
	synctest.Test(t, func(t *testing.T) {
		db, destination := ledgertest.NewDatabase(t).OpenInstance().DB, scenario.NewConnection(memstore.NewStore())
		destination.FailRequests(func(request scenario.Request) bool { return len(request.Body) > maxObjectSize }, objectstore.ErrRejected)
		for index := 0; index < batchCount*batchSize; index += 400 { // Their entries are on all pages.
			mustPutValue(t, db, strconv.Itoa(index), []byte("secret"))
			mustPutValue(t, db, strconv.Itoa(index), nil)
		}
		timestamp := strconv.FormatUint(uint64(backUpDatabase(t, db, destination, true).Timestamp), 10)
		for batchIndex := range batchCount { // Each write is the entry of one EraseKey in the erasure log.
			mustSucceed(t, removal.NewRemover(engine.UnwrapHandle(db)).RunTransaction(t.Context(), func(run *engine.Run) error {
				for index := range batchSize {
					digest := removal.ComputeKeyDigest(keyrange.UserNamespace + strconv.Itoa(batchIndex*batchSize+index))
					run.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: keyrange.ErasureNamespace + string(digest[:]), Value: timestamp})
				}
				return nil
			}))
		}
		backUpDatabase(t, db, destination, true)
		store := memstore.NewStore()
		restoreBackup(t, store, destination, restoreOptions)
		requireNoRemnant(t, store, "secret")
	})
}
