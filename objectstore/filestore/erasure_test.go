package filestore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestErasureRemovesTemporaryFileOfKilledWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, t.TempDir())
		// An application's wrapper hides every optional interface.
		db, err := ledger.OpenDatabase(t.Context(), struct{ objectstore.Store }{store})
		if err != nil {
			t.Fatal(err)
		}
		_, err = db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			tx.InsertValue("key", []byte("secret"))
			return nil
		})
		path := filepath.Join(store.root, temporaryDirectoryName, "unfinished")
		if err := errors.Join(err, os.WriteFile(path, []byte("secret"), fileMode), db.EraseKey(t.Context(), "key", jobtest.WithNewID()), db.Close(t.Context())); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("error=%v, expected the temporary file to be absent", err)
		}
	})
}
