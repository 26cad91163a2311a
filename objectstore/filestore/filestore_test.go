package filestore

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	writerDirectoryVariable = "LEDGER_TEST_WRITER_DIRECTORY"
	incrementsPerProcess    = 40
)

func openTestStore(t *testing.T, directory string) *Store {
	t.Helper()
	store, err := OpenStore(directory)
	if err != nil {
		t.Fatal(err)
	}
	return store
}

func createTestObject(t *testing.T, store *Store, name string) objectstore.ETag {
	t.Helper()
	etag, err := store.PutObject(t.Context(), name, []byte("body"), objectstore.NoETag)
	if err != nil {
		t.Fatal(err)
	}
	return etag
}

// incrementCounter adds incrementsPerProcess to the length of the object "counter".
func incrementCounter(t *testing.T, store *Store) {
	for incrementCount := 0; incrementCount < incrementsPerProcess; {
		object, err := store.GetObject(t.Context(), "counter", objectstore.NoETag)
		if err == nil || errors.Is(err, objectstore.ErrNotFound) {
			_, err = store.PutObject(t.Context(), "counter", append(object.Body, 'x'), object.ETag)
		}
		if err == nil {
			incrementCount++
		} else if !errors.Is(err, objectstore.ErrPreconditionFailed) {
			t.Fatal(err)
		}
	}
}

func TestConcurrentProcessesLoseNoUpdate(t *testing.T) {
	if directory := os.Getenv(writerDirectoryVariable); directory != "" {
		incrementCounter(t, openTestStore(t, directory))
		return
	}
	const processCount = 6
	directory := filepath.Join(t.TempDir(), "new")
	var group errgroup.Group
	for range processCount {
		group.Go(func() error {
			command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
			command.Env = append(os.Environ(), writerDirectoryVariable+"="+directory)
			output, err := command.CombinedOutput()
			t.Logf("%s", output)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	object, err := openTestStore(t, directory).GetObject(t.Context(), "counter", objectstore.NoETag)
	if expected := processCount * incrementsPerProcess; err != nil || len(object.Body) != expected {
		t.Fatalf("counter=%d error=%v, expected %d", len(object.Body), err, expected)
	}
	if entries, err := os.ReadDir(filepath.Join(directory, temporaryDirectoryName)); err != nil || len(entries) != 0 {
		t.Fatalf("temporary files=%v error=%v, expected none", entries, err)
	}
}

func TestReadsDoNotCreateDirectory(t *testing.T) {
	store := openTestStore(t, filepath.Join(t.TempDir(), "new"))
	_, getErr := store.GetObject(t.Context(), "a/b", objectstore.NoETag)
	page, listErr := store.ListObjects(t.Context(), "", "")
	_, statErr := os.Stat(store.root)
	if !errors.Is(getErr, objectstore.ErrNotFound) || listErr != nil || len(page.Objects) != 0 || !os.IsNotExist(statErr) {
		t.Fatalf("getErr=%v page=%v listErr=%v statErr=%v", getErr, page, listErr, statErr)
	}
}

func TestPutObjectRejectsUnusableNames(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	createTestObject(t, store, "directory/object")
	for _, name := range []string{"../outside", "/absolute", "+tmp/a", "directory", "directory/object/child", strings.Repeat("a", 300)} {
		if _, err := store.PutObject(t.Context(), name, nil, objectstore.NoETag); !errors.Is(err, objectstore.ErrRejected) {
			t.Errorf("name=%q: error=%v, expected ErrRejected", name, err)
		}
	}
}

func TestOpenStoreRejectsRegularFile(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	createTestObject(t, store, "object")
	if _, err := OpenStore(filepath.Join(store.root, "object")); err == nil || !strings.Contains(err.Error(), "not a directory") {
		t.Fatalf("error=%v, expected \"not a directory\"", err)
	}
}

func TestTemporaryFilesAreUnlistedAndExpire(t *testing.T) {
	directory := t.TempDir()
	createTestObject(t, openTestStore(t, directory), "first")
	ages := []time.Duration{0, 2 * maxTemporaryFileAge}
	for index, age := range ages {
		path := filepath.Join(directory, temporaryDirectoryName, strconv.Itoa(index))
		if err := errors.Join(os.WriteFile(path, nil, fileMode), os.Chtimes(path, time.Time{}, time.Now().Add(-age))); err != nil {
			t.Fatal(err)
		}
	}
	store := openTestStore(t, directory)
	createTestObject(t, store, "second")
	if entries, err := os.ReadDir(filepath.Join(directory, temporaryDirectoryName)); err != nil || len(entries) != 1 || entries[0].Name() != "0" {
		t.Errorf("temporary files=%v error=%v, expected only the recent file 0", entries, err)
	}
	if page, err := store.ListObjects(t.Context(), "", ""); err != nil || len(page.Objects) != 2 {
		t.Errorf("listing=%v error=%v, expected first and second", page.Objects, err)
	}
}
