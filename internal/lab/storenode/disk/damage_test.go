package disk

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
)

// writeDirectory restarts a node three times, each of which turns its write-ahead log into a table file.
// Without hasSequence, the directory has the records of a release that numbered no writes.
func writeDirectory(t *testing.T, hasSequence bool) (directory string, bodies map[string]string) {
	directory = t.TempDir()
	entries, bodies := generateLog(rand.New(rand.NewPCG(1, 0)), 61, 1)
	for start := 0; start < len(entries); start += 20 {
		disk, err := OpenDisk(directory)
		requireNoError(t, err)
		if start == 0 {
			requireNoError(t, disk.SaveIdentity(Identity{NodeCount: 3, MemberID: 1}))
		}
		shard, _, err := disk.OpenShard(1, []uint64{1})
		requireNoError(t, err)
		appendAndApply(t, shard, entries[start:min(start+20, len(entries))])
		if !hasSequence {
			requireNoError(t, disk.database.DeleteRange([]byte("w"), []byte("x"), pebble.Sync))
		}
		requireNoError(t, disk.Close())
	}
	return directory, bodies
}

func TestDamagedDirectoryIsRefusedOrComplete(t *testing.T) {
	for _, hasSequence := range []bool{true, false} {
		original, expected := writeDirectory(t, hasSequence)
		files, err := os.ReadDir(original)
		requireNoError(t, err)
		for _, file := range files {
			for damage, damageFile := range map[string]func(path string, content []byte) error{
				"missing":   func(path string, _ []byte) error { return os.Remove(path) },
				"last byte": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)-1)) },
				"last half": func(path string, content []byte) error { return os.Truncate(path, int64(len(content)/2)) },
			} {
				// A log that has lost its end equals an earlier copy, which only the neighbors can recognize.
				if name := file.Name(); !strings.HasPrefix(name, "MANIFEST") && (damage != "missing" || strings.HasSuffix(name, ".log")) {
					continue
				}
				t.Run(file.Name()+" "+damage, func(t *testing.T) {
					directory := t.TempDir()
					requireNoError(t, os.CopyFS(directory, os.DirFS(original)))
					path := filepath.Join(directory, file.Name())
					content, err := os.ReadFile(path)
					requireNoError(t, err)
					requireNoError(t, damageFile(path, content))
					for range 2 { // A refusal must not make the directory acceptable.
						if disk, err := OpenDisk(directory); err == nil {
							requireStoredBodies(t, disk, expected)
						}
					}
				})
			}
		}
		disk, err := OpenDisk(original)
		requireNoError(t, err)
		requireStoredBodies(t, disk, expected)
	}
}

// requireStoredBodies closes disk.
func requireStoredBodies(t *testing.T, disk *Disk, expected map[string]string) {
	t.Helper()
	defer func() { requireNoError(t, disk.Close()) }()
	shard, _, err := disk.OpenShard(1, []uint64{1})
	requireNoError(t, err)
	requireBodies(t, shard, expected)
}
