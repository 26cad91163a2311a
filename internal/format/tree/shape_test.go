package tree

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// keyShapes return the key of write number index, and a key to delete or "".
var keyShapes = map[string]func(random *rand.Rand, index int) (written, deleted string){
	"ascending":  func(_ *rand.Rand, index int) (string, string) { return fmt.Sprintf("log/%08d", index), "" },
	"descending": func(_ *rand.Rand, index int) (string, string) { return fmt.Sprintf("log/%08d", 1e7-index), "" },
	"five logs": func(_ *rand.Rand, index int) (string, string) {
		return fmt.Sprintf("%d/events/%08d", index/40%5, index), ""
	},
	"forty logs": func(_ *rand.Rand, index int) (string, string) {
		return fmt.Sprintf("%02d/events/%08d", index/40%40, index), ""
	},
	"short logs": func(_ *rand.Rand, index int) (string, string) {
		return fmt.Sprintf("%04d/events/%08d", index/120*7919%10000, index), ""
	},
	"converging": func(_ *rand.Rand, index int) (string, string) {
		return fmt.Sprintf("log/%08d", []int{index, 1e7 - index}[index/40%2]), ""
	},
	"queue": func(_ *rand.Rand, index int) (string, string) {
		return fmt.Sprintf("log/%08d", index), fmt.Sprintf("log/%08d", index-5000)
	},
	"nested families": func(random *rand.Rand, index int) (string, string) {
		return strings.Repeat("aaaaa", random.IntN(12)) + fmt.Sprintf("b%08d", index), ""
	},
}

// Each shape grows a tree that is cut and joined again at random keys.
func TestKeyShapesKeepTreeValidAndShallow(t *testing.T) {
	const writeCount, batchSize = 30_000, 40
	limits := Limits{LeafSize: 512, BufferSize: 1 << 10, MaxFanout: 16, MaxRootFanout: 32}
	for name, getKeys := range keyShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, random, expected := newMemorySource(), rand.New(rand.NewPCG(1, 1)), map[string]bool{}
			var root Root
			var writtenKeys []string
			for start := 0; start < writeCount; start += batchSize {
				batch := map[string]Entry{}
				for index := start; index < start+batchSize; index++ {
					written, deleted := getKeys(random, index)
					batch[written], expected[written], writtenKeys = Entry{Key: written, Timestamp: uint64(10 + 10*index)}, true, append(writtenKeys, written)
					if expected[deleted] {
						batch[deleted], expected[deleted] = Entry{Key: deleted, Timestamp: uint64(10 + 10*index), Flags: FlagTombstone}, false
					}
				}
				root, _ = source.insertEntries(t, limits, SectionLive, root, slices.SortedFunc(maps.Values(batch), compareKeys))
				if random.IntN(4) == 0 {
					root = cutAndJoinTree(t, source, limits, root, writtenKeys[random.IntN(len(writtenKeys))])
				}
			}
			collector := source.collectNodes(t, SectionLive, root)
			maxDepth := 2 + int(math.Log2(float64(len(collector.nodes)))/2)
			if len(collector.faults) > 0 || len(collector.nodes) != len(source.bodies) || root.GetDepth() > maxDepth {
				t.Fatalf("faults=%v nodeCount=%d depth=%d, expected no fault, %d nodes and a depth of at most %d",
					collector.faults, len(collector.nodes), root.GetDepth(), len(source.bodies), maxDepth)
			}
			for key, hasValue := range expected {
				entry, found, err := FindEntry(t.Context(), source, root, key)
				if mustSucceed(t, err); hasValue != (found && !entry.IsTombstone()) {
					t.Fatalf("key=%q: found=%v entry=%+v, expected hasValue=%v", key, found, entry, hasValue)
				}
			}
		})
	}
}

func cutAndJoinTree(t *testing.T, source *memorySource, limits Limits, root Root, separator string) Root {
	t.Helper()
	editor := NewEditor(source, [2]Limits{limits, limits}, source.createID)
	pieces, err := editor.CutTree(t.Context(), SectionLive, root, []string{separator})
	mustSucceed(t, err)
	root, _, err = editor.JoinTrees(t.Context(), SectionLive, pieces[0], pieces[1], separator)
	mustSucceed(t, err)
	source.applyEdit(t, editor)
	return root
}
