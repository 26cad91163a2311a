package main

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

// suspendedValueStore delays the GETs of nodes and large values until release is closed.
type suspendedValueStore struct {
	objectstore.Store
	release chan struct{}
}

func (s suspendedValueStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if strings.Contains(name, "/objects/") {
		<-s.release
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

func TestTableExportStartsAgainAfterErasure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		members, database := table.NewTable[string, string]("members"), ledgertest.NewDatabase(t)
		eraser, store := database.OpenInstance().DB, suspendedValueStore{database.GetStore(), make(chan struct{})}
		_, err := eraser.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			for _, name := range []string{"ada", "bob", "eve"} {
				members.PutRecord(tx, name, strings.Repeat(name, 2000))
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
		db, err := ledger.OpenDatabase(t.Context(), store)
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close(t.Context())
		go func() {
			defer close(store.release)
			time.Sleep(time.Second)
			if err := members.EraseRecord(t.Context(), eraser, "eve", jobtest.WithNewID()); err != nil {
				t.Error(err)
			}
		}()
		var output strings.Builder
		export := &tableExport{db: db}
		err = export.writeCurrentRecords(t.Context(), &output)
		if adaCount := strings.Count(output.String(), `"ada"`); err != nil || adaCount != 1 || export.recordCount != 2 || strings.Contains(output.String(), "eveeve") {
			t.Errorf("adaCount=%d recordCount=%d err=%v, expected each record once, except the erased one", adaCount, export.recordCount, err)
		}
	})
}
