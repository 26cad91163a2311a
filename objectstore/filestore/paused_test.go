package filestore

import (
	"context"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// putWithPause replaces the object "head" of root, and calls duringPause between the last check of its condition and its rename.
func putWithPause(t *testing.T, root string, expectedETag objectstore.ETag, duringPause func(path string)) error {
	paused := openTestStore(t, root)
	paused.renameFile = func(temporaryPath, path string) error {
		paused.renameFile = os.Rename
		duringPause(path)
		return os.Rename(temporaryPath, path)
	}
	_, err := paused.PutObject(t.Context(), "head", []byte("paused"), expectedETag)
	return err
}

func TestPausedWriterNeitherBlocksNorOverwritesAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, t.TempDir())
		etag := createTestObject(t, store, "head")
		pausedErr := putWithPause(t, store.root, etag, func(string) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if _, err := store.PutObject(ctx, "head", []byte("running"), etag); err != nil {
				t.Errorf("PUT beside the paused writer: %v", err)
			}
		})
		object, err := store.GetObject(t.Context(), "head", objectstore.NoETag)
		if !errors.Is(pausedErr, objectstore.ErrPreconditionFailed) || string(object.Body) != "running" {
			t.Errorf("pausedErr=%v body=%q error=%v, expected a failed condition and the running writer's body", pausedErr, object.Body, err)
		}
	})
}

func TestWriterRepeatsRemovedTemporaryFile(t *testing.T) {
	store := openTestStore(t, t.TempDir())
	pausedErr := putWithPause(t, store.root, createTestObject(t, store, "head"), func(string) {
		if err := store.discardUnfinishedPuts(); err != nil {
			t.Error(err)
		}
	})
	if object, err := store.GetObject(t.Context(), "head", objectstore.NoETag); pausedErr != nil || string(object.Body) != "paused" {
		t.Errorf("pausedErr=%v body=%q error=%v, expected the paused writer's body", pausedErr, object.Body, err)
	}
}
