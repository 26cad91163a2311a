package filestore

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/objectstore"
)

func recordSyncs(store *Store) *[]string {
	var paths []string
	store.syncDirectory = func(path string) error {
		paths = append(paths, path)
		return syncDirectory(path)
	}
	return &paths
}

// The file is in the state that a writer leaves if it dies between link and sync.
func TestEveryAnswerAboutObjectFollowsDirectorySync(t *testing.T) {
	root := t.TempDir()
	if err := os.WriteFile(filepath.Join(root, "head"), []byte("unsynced"), fileMode); err != nil {
		t.Fatal(err)
	}
	store := openTestStore(t, root)
	for name, test := range map[string]struct {
		call     func() error
		expected error
	}{
		"GET":           {func() error { _, err := store.GetObject(t.Context(), "head", ""); return err }, nil},
		"LIST":          {func() error { _, err := store.ListObjects(t.Context(), "", ""); return err }, nil},
		"If-None-Match": {func() error { _, err := store.PutObject(t.Context(), "head", nil, ""); return err }, objectstore.ErrPreconditionFailed},
		"If-Match":      {func() error { _, err := store.PutObject(t.Context(), "head", nil, `"1"`); return err }, objectstore.ErrPreconditionFailed},
	} {
		synced := recordSyncs(store)
		if err := test.call(); !errors.Is(err, test.expected) || !slices.Contains(*synced, root) {
			t.Errorf("%s: err=%v synced=%q, expected %v after a sync of %q", name, err, *synced, test.expected, root)
		}
	}
}

func TestFirstCreateSyncsDirectoriesOfAnotherProcess(t *testing.T) {
	top := t.TempDir()
	root := filepath.Join(top, "a", "b", "store")
	if err := os.MkdirAll(root, directoryMode); err != nil {
		t.Fatal(err)
	}
	store := openTestStore(t, root)
	synced := recordSyncs(store)
	if _, err := store.PutObject(t.Context(), "heads/1", nil, objectstore.NoETag); err != nil {
		t.Fatal(err)
	}
	for directory := filepath.Join(root, "heads"); directory != filepath.Dir(top); directory = filepath.Dir(directory) {
		if !slices.Contains(*synced, directory) {
			t.Errorf("synced=%q, expected %q too", *synced, directory)
		}
	}
}

func TestAppliedPutIsNeverRejected(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	store.syncDirectory = func(string) error { return fs.ErrPermission }
	if _, err := store.PutObject(t.Context(), "head", nil, objectstore.NoETag); err == nil || errors.Is(err, objectstore.ErrRejected) {
		t.Errorf("err=%v after a failed sync, expected an error with an unknown effect", err)
	}
}
