package admin_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"path"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// corruptChecksum changes one bit of the object baseName of db, and returns its full name.
func corruptChecksum(t *testing.T, db *ledger.DB, baseName string) string {
	t.Helper()
	partitions := engine.UnwrapHandle(db).GetReader().Partitions
	name := partitions.Directory.Names.GetDatabasePrefix() + baseName
	object, err := partitions.Store.GetObject(t.Context(), name, objectstore.NoETag)
	mustSucceed(t, err)
	body := bytes.Clone(object.Body)
	body[len(body)-1] ^= 1
	_, _, err = partitions.Store.SwapObject(t.Context(), storeio.Swap{Name: name, ExpectedETag: object.ETag, Body: body})
	mustSucceed(t, err)
	return name
}

func TestBackupFinishesBesideDamagedLineage(t *testing.T) {
	for copierName, copyDatabase := range databaseCopiers {
		// intactCount is the number of ancestors that are known without the object baseName.
		for intactCount, baseName := range []string{"origin", "ancestors"} {
			t.Run(copierName+"/"+baseName, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					var logOutput bytes.Buffer
					var ancestorCursors []string // The newest is first.
					ctx, db, options := t.Context(), openDatabase(t, memstore.NewStore()), admin.ExportOptions{History: true}
					for _, value := range []string{"a", "b"} {
						ancestorCursors = append([]string{putAndReadCursor(t, db, value)}, ancestorCursors...)
						store := memstore.NewStore()
						mustSucceed(t, importFiles(ctx, store, admin.ImportOptions{}, exportDatabase(t, db, options)))
						db = openDatabase(t, store, ledger.WithLogger(slog.New(slog.NewTextHandler(&logOutput, nil))))
					}
					ownCursor, damagedName := putAndReadCursor(t, db, "c"), corruptChecksum(t, db, baseName)
					until := mustPutValue(t, db, "key", []byte("d")).Timestamp
					restored := copyDatabase(t, db, options)
					if synctest.Wait(); !strings.Contains(logOutput.String(), damagedName) {
						t.Errorf("log=%q, expected a warning that names %s", logOutput.String(), damagedName)
					}
					for reader, expectedErr := range map[*ledger.DB]error{db: ledger.ErrCorrupt, restored: ledger.ErrInvalidArgument} {
						if values, _, err := readFeed(ctx, reader, ownCursor, until); err != nil || values != "d" {
							t.Errorf("values=%q err=%v, expected \"d\"", values, err)
						}
						for index, expected := range []string{"cd", "bcd"} {
							values, _, err := readFeed(ctx, reader, ancestorCursors[index], until)
							if index < intactCount && (err != nil || values != expected) {
								t.Errorf("ancestor %d: values=%q err=%v, expected %q", index, values, err, expected)
							}
							if _, rewindErr := admin.RewindFeedCursor(ctx, reader, ancestorCursors[index]); index >= intactCount && (!errors.Is(err, expectedErr) || !errors.Is(rewindErr, expectedErr)) {
								t.Errorf("ancestor %d: err=%v rewindErr=%v, expected %v", index, err, rewindErr, expectedErr)
							}
						}
					}
				})
			})
		}
	}
}

func TestExportFailsIfStoreRejectsReadOfLineage(t *testing.T) {
	for _, baseName := range []string{"origin", "ancestors"} {
		synctest.Test(t, func(t *testing.T) {
			original, connection := openDatabase(t, memstore.NewStore()), scenario.NewConnection(memstore.NewStore())
			mustPutValue(t, original, "key", []byte("a"))
			mustSucceed(t, importFiles(t.Context(), connection, admin.ImportOptions{}, exportDatabase(t, original, admin.ExportOptions{})))
			connection.FailRequests(func(request scenario.Request) bool { return path.Base(request.Name) == baseName }, objectstore.ErrRejected)
			if _, err := admin.ExportRecords(t.Context(), openDatabase(t, connection), io.Discard, admin.ExportOptions{}); !errors.Is(err, objectstore.ErrRejected) {
				t.Errorf("err=%v, expected the rejected read of %s", err, baseName)
			}
		})
	}
}
