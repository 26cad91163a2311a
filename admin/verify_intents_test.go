package admin_test

import (
	"bytes"
	"context"
	"errors"
	"regexp"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// The writer is cut off after each count of PUTs, so its value belongs to no intent, a pending one, a committed one and a version.
func TestVerifyReportsLargeValueOnceItsTransactionHasCommitted(t *testing.T) {
	committedIntentCount := 0
	for allowedCount := range int64(8) {
		synctest.Test(t, func(t *testing.T) {
			store, remainingCount := memstore.NewStore(), atomic.Int64{}
			remainingCount.Store(1000)
			db := openDatabase(t, &interceptedStore{Store: store, beforePut: func(string, []byte) error {
				if remainingCount.Add(-1) < 0 {
					return errDisconnected
				}
				return nil
			}}, ledger.WithStatusPlacement(ledger.DedicatedStatus))
			remainingCount.Store(allowedCount)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, _ = putValue(ctx, db, "key", largeValue) // The read below shows the outcome.
			killInstance(db)
			value, err := openDatabase(t, copyStore(t, store)).GetValue(t.Context(), "key")
			if !errors.Is(err, ledger.ErrNotFound) {
				mustSucceed(t, err)
			}
			isCommitted := bytes.Equal(value, largeValue)
			verifyDatabase(t, store)
			for _, object := range listObjects(t, store) {
				if !isWriteOnceObject(object.Name) {
					continue
				}
				var expected []string
				if isCommitted {
					expected = []string{object.Name}
				}
				for _, body := range [][]byte{nil, {}, []byte("damaged")} {
					checkFaults(t, damagedStore{store, map[string][]byte{object.Name: body}}, expected...)
				}
			}
			if isCommitted && remainingCount.Load() < 0 {
				committedIntentCount++
			}
		})
	}
	if committedIntentCount == 0 {
		t.Error("no writer was cut off after its commit")
	}
}

func TestVerifyNamesDamagedSideObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := openDatabase(t, memstore.NewStore())
		mustPutValue(t, source, "key", nil)
		store, db := importIntoNewStore(t, exportDatabase(t, source, admin.ExportOptions{}))
		exportDatabase(t, db, admin.ExportOptions{})
		mustSucceed(t, db.EraseKey(t.Context(), "key", jobtest.WithNewID()))
		pattern, checkedCount := regexp.MustCompile(`^imports/|/(registry|origin|sweep-schedule)$`), 0
		for _, object := range listObjects(t, store) {
			if pattern.MatchString(object.Name) {
				checkedCount++
				checkFaults(t, damagedStore{store, map[string][]byte{object.Name: []byte("damaged")}}, object.Name)
			}
		}
		if verifyDatabase(t, store); checkedCount != 4 {
			t.Errorf("checkedCount=%d, expected 4", checkedCount)
		}
	})
}
