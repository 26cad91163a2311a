package tree

import (
	"errors"
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

func newIndexEntry(index int) Entry {
	return Entry{Key: fmt.Sprintf("slug/%08d", 2*index), Value: "org-1234/member/0123456789abcdef", Timestamp: 1}
}

func TestFilterSavesGetsOfAbsentKeys(t *testing.T) {
	const entryCount = 8000
	source := newMemorySource()
	built := source.buildTree(t, defaultLimits, entryCount, newIndexEntry)
	edited, _ := source.insertEntries(t, defaultLimits, SectionLive, nil, source.scanEntries(t, built, ScanOptions{}, -1))
	for name, root := range map[string]Root{"built": built, "edited": edited} {
		source.getCount = 0
		for index := range entryCount {
			if _, found, err := FindEntry(t.Context(), source, root, fmt.Sprintf("slug/%08d", 2*index+1)); found || err != nil {
				t.Fatalf("%s: absent key %d: found=%t err=%v", name, index, found, err)
			}
		}
		if source.getCount > entryCount*3/100 {
			t.Errorf("%s: %d absent keys took %d GETs, expected at most 3%%", name, entryCount, source.getCount)
		}
	}
}

func TestOnlyRootPointersToSmallEntriesHaveFilters(t *testing.T) {
	source := newMemorySource()
	pointers := source.buildTree(t, defaultLimits, 500, newEvent)
	tiny := source.buildTree(t, defaultLimits, 2000, func(index int) Entry { return Entry{Key: fmt.Sprintf("%04d", index)} })
	pointers = append(pointers, tiny[0])
	built := source.buildTree(t, smallLimits, 5000, newIndexEntry)
	edited, _ := source.insertEntries(t, smallLimits, SectionLive, nil, source.scanEntries(t, built, ScanOptions{}, -1))
	for _, root := range []Root{built, edited} {
		for _, node := range source.collectNodes(t, SectionLive, root).nodes {
			pointers = append(pointers, node.Children...)
		}
	}
	for _, pointer := range pointers {
		if pointer.Filter != "" {
			t.Fatalf("the pointer to keys=%q has a filter of %d bytes", pointer.Keys, len(pointer.Filter))
		}
	}
}

func TestVerifyTreeDetectsKeyOutsideFilter(t *testing.T) {
	source := newMemorySource()
	root := source.buildTree(t, defaultLimits, 100, newIndexEntry)
	root[0].Filter = Filter(make([]byte, len(root[0].Filter)))
	if faults := source.collectNodes(t, SectionLive, root).faults; !errors.Is(faults[root[0].ID], failure.ErrCorrupt) {
		t.Fatalf("faults=%v, expected ErrCorrupt", faults)
	}
}

// Stored filters depend on these bits, which docs/internals/storage-format.md specifies.
func TestFilterBitsAreStable(t *testing.T) {
	const expected = Filter("\xd68\x86q")
	if filter := defaultLimits.newFilter(&Node{Entries: []Entry{{Key: "a"}, {Key: "b"}, {Key: "c"}, {Key: "d"}}}); filter != expected {
		t.Fatalf("filter=%q, expected %q", filter, expected)
	}
}
