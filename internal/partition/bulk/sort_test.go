package bulk

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestSorterIsStableAcrossMergePasses(t *testing.T) {
	sorter, random := Sorter{Directory: t.TempDir()}, rand.New(rand.NewPCG(1, 1))
	var expected []tree.Entry
	for range 2*maxMergeWidth + 1 {
		run := make([]tree.Entry, random.IntN(40))
		for index := range run {
			run[index] = tree.Entry{
				Key: fmt.Sprint(random.IntN(100)), Value: strings.Repeat("v", random.IntN(400)), Timestamp: random.Uint64(),
				Transaction: tree.TransactionID{11: byte(index)}, Flags: tree.Flags(random.IntN(256)),
			}
		}
		if err := sorter.AddRun(run); err != nil {
			t.Fatal(err)
		}
		expected = append(expected, run...)
	}
	slices.SortStableFunc(expected, func(first, second tree.Entry) int { return strings.Compare(first.Key, second.Key) })
	for pass := range 2 {
		var visited []tree.Entry
		err := sorter.VisitEntries(t.Context(), func(entry tree.Entry) error {
			visited = append(visited, entry)
			return nil
		})
		if err != nil || !slices.Equal(visited, expected) {
			t.Fatalf("pass=%d err=%v: the %d entries differ from the %d of a stable sort", pass, err, len(visited), len(expected))
		}
	}
	sorter.Close()
	if files, err := os.ReadDir(sorter.Directory); err != nil || len(files) > 0 {
		t.Errorf("files=%v err=%v after Close, expected none", files, err)
	}
}

func TestSorterNeedsItsDirectoryOnlyForLargeInput(t *testing.T) {
	sorter := Sorter{Directory: filepath.Join(t.TempDir(), "missing")}
	defer sorter.Close()
	run := []tree.Entry{{Key: "key", Value: strings.Repeat("v", maxUnspilledSize/2)}}
	if first, second := sorter.AddRun(run), sorter.AddRun(run); first != nil || !errors.Is(second, fs.ErrNotExist) {
		t.Errorf("AddRun returned %v and then %v, expected nil and then fs.ErrNotExist", first, second)
	}
}
