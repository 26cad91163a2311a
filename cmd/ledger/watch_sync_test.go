package main

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	"github.com/spf13/cobra"

	"github.com/nuvola-fleet/ledger"
)

// unsyncableFile is a regular file whose writes never become durable.
type unsyncableFile struct{ *os.File }

func (unsyncableFile) Sync() error { return syscall.EIO }

func TestWatchSavesCursorOnlyAfterOutputIsDurable(t *testing.T) {
	output, err := os.Create(filepath.Join(t.TempDir(), "changes.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	w := &watcher{command: &cobra.Command{}, cursorPath: filepath.Join(t.TempDir(), "cursor"), syncDirectory: syncDirectory}
	w.command.SetOut(unsyncableFile{output})
	err = writeBatches(w, func(yield func(ledger.FeedBatch[string], error) bool) {
		yield(ledger.FeedBatch[string]{Changes: []string{"change"}, Cursor: "cursor"}, nil)
	}, func(encoder *json.Encoder, change string) error { return encoder.Encode(change) })
	if _, statErr := os.Stat(w.cursorPath); !errors.Is(err, syscall.EIO) || !errors.Is(statErr, fs.ErrNotExist) {
		t.Errorf("err=%v statErr=%v, expected EIO and no cursor file", err, statErr)
	}
}

func TestWatchSavesCursorOnlyAfterOutputDirectoryIsDurable(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only /proc has the path of a file descriptor")
	}
	outputDirectory, err := filepath.EvalSymlinks(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	output, err := os.Create(filepath.Join(outputDirectory, "changes.jsonl"))
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	w := &watcher{command: &cobra.Command{}, cursorPath: filepath.Join(t.TempDir(), "cursor"), syncDirectory: func(path string) error {
		if path == outputDirectory {
			return syscall.EIO
		}
		return nil
	}}
	w.command.SetOut(output)
	err = w.saveCursor("cursor")
	if _, statErr := os.Stat(w.cursorPath); !errors.Is(err, syscall.EIO) || !errors.Is(statErr, fs.ErrNotExist) {
		t.Errorf("err=%v statErr=%v, expected EIO and no cursor file", err, statErr)
	}
}
