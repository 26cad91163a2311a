package tree

import (
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

var tinyLimits = Limits{LeafSize: 64, BufferSize: 600, MaxFanout: 4, MaxRootFanout: 2}

func TestBuilderProducesValidTrees(t *testing.T) {
	for count := range 70 {
		source := newMemorySource()
		root := source.buildTree(t, tinyLimits, count, newEvent)
		collector := source.collectNodes(t, SectionLive, root)
		if len(collector.faults) > 0 || len(collector.nodes) != len(source.bodies) || len(root) > tinyLimits.MaxRootFanout {
			t.Fatalf("count=%d: faults=%v, %d of %d nodes reachable", count, collector.faults, len(collector.nodes), len(source.bodies))
		}
		if !slices.Equal(source.scanEntries(t, root, ScanOptions{}, -1), createEvents(0, count)) {
			t.Fatalf("count=%d: the tree holds other entries than were added", count)
		}
	}
}

func TestUnsortedInputIsRejected(t *testing.T) {
	source := newMemorySource()
	editor, builder := NewEditor(source, [2]Limits{tinyLimits, tinyLimits}, source.createID), source.createBuilder(tinyLimits)
	mustSucceed(t, builder.AddEntry(newEvent(1)))
	_, _, insertErr := editor.InsertEntries(t.Context(), SectionLive, nil, []Entry{newEvent(1), newEvent(1)})
	_, cutErr := editor.CutTree(t.Context(), SectionLive, nil, []string{"b", "a"})
	for index, err := range []error{builder.AddEntry(newEvent(1)), insertErr, cutErr} {
		if !errors.Is(err, failure.ErrInvalidArgument) {
			t.Errorf("call %d: err=%v, expected ErrInvalidArgument", index, err)
		} else if strings.Contains(err.Error(), `"`) {
			t.Errorf("call %d: err=%v, expected no quoted key, because maintenance logs the error", index, err)
		}
	}
}

func TestVerifyTreeNamesDamagedNode(t *testing.T) {
	for name, damageLeaf := range map[string]func(*Node){
		"lost entry":        func(n *Node) { n.Entries = n.Entries[1:] },
		"key out of bounds": func(n *Node) { n.Entries[0].Key = "a" + n.Entries[0].Key[1:] },
		"other section":     func(n *Node) { n.Section = SectionHistory },
		"other height":      func(n *Node) { n.Height++ },
		"other ID":          func(n *Node) { n.ID.BaseRevision++ },
		"tombstone":         func(n *Node) { n.Entries[0].Flags = FlagTombstone },
		"unsorted":          func(n *Node) { slices.Reverse(n.Entries) },
	} {
		source := newMemorySource()
		root := source.buildTree(t, defaultLimits, 500, newEvent)
		id := root[1].ID
		leaf, err := source.decodeNode(id)
		mustSucceed(t, err)
		damageLeaf(leaf)
		source.bodies[id] = EncodeNode(leaf)
		if faults := source.collectNodes(t, SectionLive, root).faults; len(faults) != 1 || !errors.Is(faults[id], failure.ErrCorrupt) {
			t.Errorf("%s: faults=%v, expected ErrCorrupt for %v", name, faults, id)
		}
	}
}

func TestVerifyTreeDetectsOlderEntryAboveNewer(t *testing.T) {
	source, collector := newMemorySource(), &nodeCollector{faults: map[ObjectID]error{}}
	root := source.buildTree(t, tinyLimits, 20, newEvent)
	mustSucceed(t, VerifyTree(t.Context(), source, SectionLive, root, []Entry{{Key: newEvent(7).Key, Timestamp: 1}}, collector))
	if len(collector.faults) != 1 {
		t.Fatalf("faults=%v, expected one", collector.faults)
	}
}

func TestDecodeNodePassesReclaimedMarkerThrough(t *testing.T) {
	if _, err := DecodeNode(ObjectID{}, codec.SealEnvelope(codec.KindReclaimed, nil)); !errors.Is(err, failure.ErrReclaimed) {
		t.Fatalf("err=%v, expected ErrReclaimed", err)
	}
}

// FuzzDecodeNode mutates the payload, which includes a Root, behind a valid checksum.
func FuzzDecodeNode(f *testing.F) {
	const maxExpansion = 8
	for _, node := range []*Node{
		{Entries: createEvents(0, 2)},
		{Height: 1, Entries: createEvents(0, 1), Children: []Pointer{{Keys: keyrange.ForPrefix("a")}, {Keys: keyrange.Range{Start: "c"}}}},
	} {
		decoder, err := codec.OpenEnvelope(codec.KindNode, EncodeNode(node))
		mustSucceed(f, err)
		payload := make([]byte, decoder.GetRemainingSize())
		decoder.GetFixed(payload)
		f.Add(payload)
	}
	f.Add([]byte("\xff\xff\xff\xff\x0f"))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if root := GetRoot(codec.NewDecoder(string(payload))); len(root) > len(payload)/25 {
			t.Fatalf("%d bytes decoded to %d pointers", len(payload), len(root))
		}
		node, err := DecodeNode(ObjectID{}, codec.SealEnvelope(codec.KindNode, payload))
		if err != nil {
			if !errors.Is(err, failure.ErrCorrupt) {
				t.Fatalf("err=%v, expected ErrCorrupt", err)
			}
			return
		}
		if node.GetMemorySize() > maxExpansion*len(payload)+128 {
			t.Fatalf("%d bytes decoded to %d bytes", len(payload), node.GetMemorySize())
		}
		if decoded, err := DecodeNode(node.ID, EncodeNode(node)); err != nil || !reflect.DeepEqual(decoded, node) {
			t.Fatalf("round trip gave %+v, %v; expected %+v", decoded, err, node)
		}
	})
}
