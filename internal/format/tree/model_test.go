package tree

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

var seedCount = flag.Int("tree.seeds", 40, "count of seeds in the model test")

type versionID struct {
	key       string
	timestamp uint64
}

// model tracks every version that was inserted and not yet displaced.
type model struct {
	*testing.T
	random   *rand.Rand
	source   *memorySource
	limits   Limits
	section  Section
	keys     keyrange.Range
	root     Root
	clock    uint64
	versions map[versionID]Entry
	newest   map[string]Entry
}

func TestTreeMatchesModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			m := &model{
				T: t, random: random, source: newMemorySource(), section: Section(seed % 4 / 3),
				limits:   drawLimits(random),
				versions: map[versionID]Entry{}, newest: map[string]Entry{},
			}
			m.source.isCached = func(id ObjectID) bool { return uint64(id.Nonce[7]%3) < seed%4 }
			for step := range 80 {
				if random.IntN(25) == 0 {
					m.cutTree()
				} else {
					m.insertBatch(step/20%2 == 1)
				}
				m.checkStructure()
				if m.checkReads(); step%4 == 0 {
					m.checkFragments()
				}
			}
		})
	}
}

// createKey returns keys that are prefixes of each other, extreme, long or sequential.
func (m *model) createKey() string {
	var key []byte
	for range m.random.IntN(6) {
		key = append(key, "\x00ab\xff"[m.random.IntN(4)])
	}
	switch m.random.IntN(6) {
	case 0:
		return string(key) + strings.Repeat("\xff", m.random.IntN(80))
	case 1:
		return fmt.Sprintf("b/%06d/suffix", m.clock)
	default:
		return string(key)
	}
}

func (m *model) insertBatch(mostlyDeletes bool) {
	batch, existingKeys := map[string]Entry{}, slices.Sorted(maps.Keys(m.newest))
	start := m.random.IntN(len(existingKeys) + 1)
	for index := range 1 << m.random.IntN(7) {
		m.clock++
		entry := Entry{Key: m.createKey(), Value: strings.Repeat("v", m.random.IntN(40)), Timestamp: m.clock, Revision: m.clock / 8}
		if mostlyDeletes && m.section == SectionLive && len(existingKeys) > 0 {
			entry.Key = existingKeys[(start+index)%len(existingKeys)]
		}
		if mostlyDeletes == (m.random.IntN(20) > 0) {
			entry.Value, entry.Flags = "", FlagTombstone
		}
		if _, exists := m.newest[entry.Key]; m.keys.ContainsKey(entry.Key) && (m.section == SectionLive || !exists) {
			batch[entry.Key] = entry
		}
	}
	entries := slices.SortedFunc(maps.Values(batch), func(a, b Entry) int { return strings.Compare(a.Key, b.Key) })
	if groups := GroupEntries(m.root, entries); !slices.Equal(slices.Concat(groups...), entries) || len(groups) > max(len(m.root), 1) {
		m.Fatalf("GroupEntries returned %d groups for %d pointers, or other entries", len(groups), len(m.root))
	}
	for _, entry := range entries {
		m.versions[versionID{entry.Key, entry.Timestamp}], m.newest[entry.Key] = entry, entry
	}
	// Two calls on one Editor replace nodes that were never stored.
	editor, middle := NewEditor(m.source, [2]Limits{m.limits, m.limits}, m.source.createID), m.random.IntN(len(entries)+1)
	for _, part := range [][]Entry{entries[middle:], entries[:middle]} {
		root, displaced, err := editor.InsertEntries(m.Context(), m.section, m.root, part)
		mustSucceed(m, err)
		m.root = root
		m.removeDisplaced(displaced)
	}
	m.source.applyEdit(m, editor)
}

func (m *model) removeDisplaced(displaced []Entry) {
	for _, entry := range displaced {
		id, end := versionID{entry.Key, entry.Timestamp}, entry.EndTimestamp
		entry.EndTimestamp = 0
		if m.section != SectionLive || m.versions[id] != entry {
			m.Fatalf("displaced entry %+v is not in the live tree", entry)
		}
		if end < entry.Timestamp || end == entry.Timestamp && !entry.IsTombstone() || end > m.clock {
			m.Fatalf("entry %+v was displaced with EndTimestamp=%d", entry, end)
		}
		delete(m.versions, id)
		if m.newest[entry.Key] == entry && entry.IsTombstone() {
			delete(m.newest, entry.Key)
		}
	}
}

// cutTree checks all parts of a cut and continues with the largest.
func (m *model) cutTree() {
	var separators []string
	for range 1 + m.random.IntN(3) {
		if key := m.createKey(); key > m.keys.Start && m.keys.EndsAfter(key) {
			separators = append(separators, key)
		}
	}
	slices.Sort(separators)
	separators = slices.Compact(separators)
	editor := NewEditor(m.source, [2]Limits{m.limits, m.limits}, m.source.createID)
	roots, err := editor.CutTree(m.Context(), m.section, m.root, separators)
	mustSucceed(m, err)
	m.source.applyEdit(m, editor)
	bounds := slices.Concat([]string{m.keys.Start}, separators, []string{m.keys.End})
	largest := slices.MaxFunc(roots, func(a, b Root) int { return cmp.Compare(a.GetEntryCount(), b.GetEntryCount()) })
	isSelected := false
	for index, root := range roots {
		keys := keyrange.Range{Start: bounds[index], End: bounds[index+1]}
		m.compareEntries(m.source.scanEntries(m, root, ScanOptions{}, -1), m.getExpectedEntries(keys, false))
		nodes := m.checkNodes(root, keys)
		if !isSelected && slices.Equal(root, largest) {
			m.root, m.keys, isSelected = root, keys, true
			continue
		}
		for _, node := range nodes {
			delete(m.source.bodies, node.ID)
		}
	}
	maps.DeleteFunc(m.versions, func(id versionID, _ Entry) bool { return !m.keys.ContainsKey(id.key) })
	maps.DeleteFunc(m.newest, func(key string, _ Entry) bool { return !m.keys.ContainsKey(key) })
}

func (m *model) checkNodes(root Root, keys keyrange.Range) []*Node {
	collector := m.source.collectNodes(m, m.section, root)
	if len(collector.faults) > 0 {
		m.Fatalf("faults: %v", collector.faults)
	}
	for _, node := range collector.nodes {
		searchKey := node.GetSearchKey(keys.Start)
		found, err := ContainsNode(m.Context(), m.source, root, node, searchKey)
		if !found || err != nil || !keys.ContainsKey(searchKey) {
			m.Fatalf("node with searchKey=%q in keys=%q: found=%t err=%v", searchKey, keys, found, err)
		}
		other := *node
		other.ID.BaseRevision++
		if found, _ := ContainsNode(m.Context(), m.source, root, &other, searchKey); found {
			m.Fatal("ContainsNode found a node that was never installed")
		}
		if limits := m.limits.normalizeLimits(); len(node.Children) > limits.getFanout(node.Height) || node.Height > 0 && getTotalSize(node.Entries) > limits.getBufferSize(node.Height) {
			m.Fatalf("node with %d children and %d buffered bytes exceeds %+v", len(node.Children), getTotalSize(node.Entries), m.limits)
		}
	}
	return collector.nodes
}

func (m *model) checkStructure() {
	if nodeCount := len(m.checkNodes(m.root, m.keys)); nodeCount != len(m.source.bodies) {
		m.Fatalf("%d nodes are reachable, %d are stored", nodeCount, len(m.source.bodies))
	}
	if len(m.root) > m.limits.MaxRootFanout || m.root.GetDepth() > bits.Len64(m.clock)+1 {
		m.Fatalf("root has %d pointers and depth %d after %d entries", len(m.root), m.root.GetDepth(), m.clock)
	}
	decoder := codec.NewDecoder(string(encodeRoot(m.root)))
	if decoded := GetRoot(decoder); decoder.FinishDecoding() != nil || !slices.Equal(decoded, m.root) {
		m.Fatalf("decoded root is %v, expected %v", decoded, m.root)
	}
}

func (m *model) getExpectedEntries(keys keyrange.Range, reverse bool) []Entry {
	entries := slices.DeleteFunc(slices.Collect(maps.Values(m.versions)), func(entry Entry) bool { return !keys.ContainsKey(entry.Key) })
	slices.SortFunc(entries, func(a, b Entry) int {
		order := strings.Compare(a.Key, b.Key)
		if reverse {
			order = -order
		}
		return cmp.Or(order, cmp.Compare(b.Timestamp, a.Timestamp))
	})
	return entries
}

func (m *model) compareEntries(actual, expected []Entry) {
	m.Helper()
	if !slices.Equal(actual, expected) {
		m.Fatalf("entries are\n%#v, expected\n%#v", actual, expected)
	}
}

func (m *model) checkReads() {
	for _, keys := range []keyrange.Range{{}, {Start: m.createKey(), End: m.createKey()}, keyrange.ForPrefix(m.createKey())} {
		options := ScanOptions{Keys: keys, Reverse: m.random.IntN(2) == 0, ExpectedCount: m.random.IntN(20)}
		expected := m.getExpectedEntries(keys, options.Reverse)
		m.compareEntries(m.source.scanEntries(m, m.root, options, -1), expected)
		limit := m.random.IntN(len(expected) + 1)
		m.compareEntries(m.source.scanEntries(m, m.root, options, limit), expected[:limit])

		revision := m.clock/8 - m.random.Uint64N(m.clock/32+1)
		isOld := func(entry Entry) bool { return entry.Revision <= revision }
		changes := slices.DeleteFunc(expected, isOld)
		options.Window.MinRevision = revision + 1
		m.compareEntries(slices.DeleteFunc(m.source.scanEntries(m, m.root, options, -1), isOld), changes)
		found, err := FindChange(m.Context(), m.source, m.root, keys, revision, (*Entry).IsTombstone)
		if expected := slices.ContainsFunc(changes, func(entry Entry) bool { return !entry.IsTombstone() }); found != expected || err != nil {
			m.Fatalf("FindChange(keys=%q, revision=%d) = %t, %v; expected %t", keys, revision, found, err, expected)
		}
	}
	newestVersions := map[string]Entry{}
	for _, entry := range slices.Backward(m.getExpectedEntries(keyrange.Range{}, false)) {
		newestVersions[entry.Key] = entry
	}
	if !maps.Equal(newestVersions, m.newest) {
		m.Fatal("a current value was displaced, or a deleted value is visible again")
	}
	for range 20 {
		key := m.createKey()
		entry, found, err := FindEntry(m.Context(), m.source, m.root, key)
		if expected, exists := m.newest[key]; entry != expected || found != exists || err != nil {
			m.Fatalf("FindEntry(%q) = %+v, %t, %v; expected %+v", key, entry, found, err, expected)
		}
	}
}

func drawLimits(random *rand.Rand) Limits {
	limits := Limits{LeafSize: 64 << random.IntN(4), BufferSize: []int{0, 32, 200, 1000}[random.IntN(4)], MaxFanout: 2 + random.IntN(8), MaxRootFanout: 2 + random.IntN(4)}
	if random.IntN(2) == 0 {
		limits.UpperBufferSize, limits.UpperFanout, limits.MaxRunSize, limits.HasInnerFilters = 4*limits.BufferSize, 3+random.IntN(3), limits.LeafSize, true
	}
	return limits
}
