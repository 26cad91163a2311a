package disk

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// writeBodyFiles writes bodies to blob files twice, so that the first files hold only overwritten ones.
func writeBodyFiles(tb testing.TB, bodyCount, bodySize int) (directory string) {
	tb.Helper()
	directory = tb.TempDir()
	disk, err := openDisk(directory, &pebble.Options{DisableAutomaticCompactions: true})
	if err != nil {
		tb.Fatal(err)
	}
	for range 2 {
		for index := range bodyCount {
			body, batch := make([]byte, bodySize), disk.database.NewBatch()
			_, _ = rand.Read(body)
			if err := errors.Join(batch.Set(fmt.Append([]byte{kindLogEntry}, index), body, nil), disk.commitBatch(batch)); err != nil {
				tb.Fatal(err)
			}
		}
		if err := disk.database.Flush(); err != nil {
			tb.Fatal(err)
		}
	}
	if err := disk.Close(); err != nil {
		tb.Fatal(err)
	}
	return directory
}

func TestDamagedBlobOrTableFileIsRefused(t *testing.T) {
	original := writeBodyFiles(t, 1000, 600)
	blobPaths, _ := filepath.Glob(filepath.Join(original, "*.blob"))
	tablePaths, _ := filepath.Glob(filepath.Join(original, "*.sst"))
	if len(blobPaths) < 2 || len(tablePaths) < 2 {
		t.Fatalf("blobPaths=%q tablePaths=%q, expected at least two of each", blobPaths, tablePaths)
	}
	flipBit := func(tenths int) func(string, []byte) error {
		return func(path string, content []byte) error {
			content[len(content)*tenths/10] ^= 1
			return os.WriteFile(path, content, 0o600)
		}
	}
	for _, originalPath := range append(blobPaths, tablePaths...) {
		for damage, damageFile := range map[string]func(path string, content []byte) error{
			"missing":   func(path string, _ []byte) error { return os.Remove(path) },
			"last half": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
			"first bit": flipBit(0), "later bit": flipBit(6),
		} {
			directory, name := t.TempDir(), filepath.Base(originalPath)
			requireNoError(t, os.CopyFS(directory, os.DirFS(original)))
			content, err := os.ReadFile(originalPath)
			requireNoError(t, err)
			requireNoError(t, damageFile(filepath.Join(directory, name), content))
			disk, err := OpenDisk(directory)
			if err == nil {
				requireNoError(t, disk.Close())
			}
			if !strings.Contains(fmt.Sprint(err), strings.TrimSuffix(name, filepath.Ext(name))) {
				t.Errorf("%s, %s: err=%v, expected a refusal that names the file", name, damage, err)
			}
		}
	}
	disk, err := OpenDisk(original)
	requireNoError(t, err)
	requireNoError(t, disk.Close())
}

func BenchmarkOpenDisk(b *testing.B) {
	const bodyCount, bodySize = 2500, 100_000
	directory := writeBodyFiles(b, bodyCount, bodySize)
	b.SetBytes(2 * bodyCount * bodySize)
	for b.Loop() {
		disk, err := openDisk(directory, &pebble.Options{DisableAutomaticCompactions: true})
		if err == nil {
			err = disk.Close()
		}
		if err != nil {
			b.Fatal(err)
		}
	}
}
