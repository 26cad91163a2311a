package admin_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// delayedCheckpointStore repeats the first checkpoint of a standby that it has read, for as long as staleReadCount is positive.
type delayedCheckpointStore struct {
	objectstore.Store
	first          atomic.Pointer[objectstore.Object]
	staleReadCount atomic.Int32
}

func (s *delayedCheckpointStore) GetObject(ctx context.Context, name string, eTag objectstore.ETag) (objectstore.Object, error) {
	object, err := s.Store.GetObject(ctx, name, eTag)
	if err == nil && strings.HasSuffix(name, "standby/checkpoint") && !s.first.CompareAndSwap(nil, &object) && s.staleReadCount.Add(-1) >= 0 {
		return *s.first.Load(), nil
	}
	return object, err
}

// The checkpoint passes a rebuild during the lookup, after each count of its reads.
func TestStandbyLookupUsesCatalogOfItsTimestamp(t *testing.T) {
	for staleReadCount := range int32(3) {
		synctest.Test(t, func(t *testing.T) {
			ctx, primary, store := t.Context(), ledgertest.OpenDatabase(t), memstore.NewStore()
			emails := table.NewTable[string, string]("emails")
			byEmail := table.DeclareUniqueIndex[string](emails, "email", table.OnField(""))
			insertEmail := func(email string) ledger.Timestamp {
				commit, err := primary.RunTransaction(ctx, func(tx *ledger.Tx) error {
					emails.InsertRecord(tx, email, email)
					return nil
				})
				mustSucceed(t, err)
				return commit.Timestamp
			}
			insertEmail("ada")
			createStandby(t, primary, store)
			delayed := &delayedCheckpointStore{Store: store}
			standby := openDatabase(t, delayed)
			mustSucceed(t, getError(byEmail.LoadRecord(ctx, standby, "ada")))
			mustSucceed(t, emails.DropIndex(ctx, primary, "email", jobtest.WithNewID()))
			mustSucceed(t, byEmail.BuildIndex(ctx, primary, table.BuildOptions{RebuildDropped: true}))
			asOf := ledger.AsOf(insertEmail("bob"))

			createStandby(t, primary, store)
			delayed.staleReadCount.Store(staleReadCount)
			_, err := byEmail.LoadRecord(ctx, standby, "bob", asOf)
			for retryCount := 0; retryCount < 2 && errors.Is(err, ledger.ErrRetryable); retryCount++ {
				_, err = byEmail.LoadRecord(ctx, standby, "bob", asOf)
			}
			mustSucceed(t, err)
		})
	}
}
