package admin_test

import (
	"encoding/hex"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// storeInterruptedLoad stores the record and the heads of an import of userVersions, and no descriptor.
func storeInterruptedLoad(t *testing.T, store objectstore.Store, hexDigest string, userVersions ...tree.Entry) {
	t.Helper()
	interrupted := scenario.NewConnection(store)
	interrupted.FailRequests(func(request scenario.Request) bool {
		return request.Method == scenario.MethodPut && request.Name == directory.DescriptorName
	}, objectstore.ErrRejected)
	err := storeio.UseClient(t.Context(), interrupted, []ledger.Option{}, func(client *storeio.Client) error {
		load := bulk.Load{Client: client}
		mustSucceed(t, getError(hex.Decode(load.Digest[:], []byte(hexDigest))))
		starts := []string{keyrange.IdempotencyNamespace, keyrange.UserNamespace, keyrange.TableNamespace}
		return load.CreateDatabase(t.Context(), starts, func(writers []*bulk.Writer, _ uint64) (err error) {
			for _, version := range userVersions {
				err = errors.Join(err, writers[1].AddVersion(version))
			}
			return err
		})
	})
	if !errors.Is(err, objectstore.ErrRejected) {
		t.Fatalf("err=%v, expected the refusal of the descriptor", err)
	}
}

// Commit fa7faaa loads the tombstone of an increment without history, which this release omits.
func TestImportResumesBulkLoadOfThirdRelease(t *testing.T) {
	bug := knownbug.ExpectFailure(t, "resumed-load-refuses-third-release")
	synctest.Test(t, func(t *testing.T) {
		files := []string{formatExport(false, 0, formatValue("a", "current", 1), formatValue("b", "deleted", 1)), formatExport(false, 100, formatValue("b", "", 101))}
		store, completeStore := memstore.NewStore(), memstore.NewStore()
		mustSucceed(t, importFiles(t.Context(), completeStore, admin.ImportOptions{}, files...))
		records, err := completeStore.ListObjects(t.Context(), bulk.RecordPrefix, "")
		mustSucceed(t, err)
		storeInterruptedLoad(t, store, strings.TrimPrefix(records.Objects[0].Name, bulk.RecordPrefix),
			tree.Entry{Key: keyrange.UserNamespace + "a", Value: "current", Timestamp: 1},
			tree.Entry{Key: keyrange.UserNamespace + "b", Flags: tree.FlagTombstone, Timestamp: 101})
		err = importFiles(t.Context(), store, admin.ImportOptions{}, files...)
		if errors.Is(err, ledger.ErrInvalidArgument) && strings.Contains(err.Error(), "other versions") {
			bug.Errorf("err=%v, expected the import to finish", err)
			return
		}
		mustSucceed(t, err)
		if history := readHistory(t, openDatabase(t, store), "a"); len(history) == 0 || string(history[len(history)-1].Value) != "current" {
			t.Errorf("history=%v, expected the imported value", history)
		}
	})
}
