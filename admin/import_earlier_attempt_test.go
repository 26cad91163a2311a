package admin_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// storeInterruptedLoad stores the record and the heads of an import of userVersions as version 0.3 does, and no descriptor.
func storeInterruptedLoad(t *testing.T, store objectstore.Store, hexDigest string, userVersions ...tree.Entry) {
	t.Helper()
	mustSucceed(t, storeio.UseClient(t.Context(), store, []ledger.Option{}, func(client *storeio.Client) (err error) {
		load := bulk.Load{Client: client}
		mustSucceed(t, bulk.CreateRecord(t.Context(), client, bulk.RecordPrefix+hexDigest, nil, 0))
		load.Record, err = bulk.ReadRecord(t.Context(), client, bulk.RecordPrefix+hexDigest)
		mustSucceed(t, err)
		starts := []string{keyrange.IdempotencyNamespace, keyrange.UserNamespace, keyrange.TableNamespace}
		return load.WritePartitions(t.Context(), starts, func(writers []*bulk.Writer) (err error) {
			for _, version := range userVersions {
				err = errors.Join(err, writers[1].AddVersion(version))
			}
			return err
		})
	}))
}

// Version 0.3 loads the tombstone of an increment without history, which this version omits.
func TestImportReplacesInterruptedLoadOfVersion03(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const digest = "0266071c447a764ef9bafabbd7b392638098b0d2f60a62b2fd5190c26fe8f132"
		store, files := memstore.NewStore(), []string{formatExport(false, 0, formatValue("a", "current", 1), formatValue("b", "deleted", 1)), formatExport(false, 100, formatValue("b", "", 101))}
		storeInterruptedLoad(t, store, digest,
			tree.Entry{Key: keyrange.UserNamespace + "a", Value: "current", Timestamp: 1},
			tree.Entry{Key: keyrange.UserNamespace + "b", Flags: tree.FlagTombstone, Timestamp: 101})
		mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{}, files...))
		db := openDatabase(t, store)
		if history := readHistory(t, db, "a"); len(history) == 0 || string(history[len(history)-1].Value) != "current" {
			t.Errorf("history=%v, expected the imported value", history)
		}
		mustSucceed(t, db.EraseKey(t.Context(), "a", ledger.WithJobID("erasure")))
		requireNoRemnant(t, store, "current")
	})
}
