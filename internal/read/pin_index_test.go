package read

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

func formatPinKey(index int) string { return fmt.Sprintf("%05d", index) }

func addTestPin(s *Session, start, end int) *pin {
	keys := keyrange.Range{Start: formatPinKey(start), End: formatPinKey(end)}
	p := &pin{view: &partition.View{Contents: &head.Contents{Keys: keys}}}
	s.pins = append(s.pins, p)
	s.pinIndex.addPin(p)
	return p
}

func TestFindPinExaminesNoOtherHead(t *testing.T) {
	const headCount = 10_000
	s := &Session{}
	for _, index := range rand.New(rand.NewPCG(1, 1)).Perm(headCount) {
		p := addTestPin(s, index, index+1)
		for _, reverse := range []bool{false, true} {
			if s.findPin(head.Extent{Keys: p.view.Keys, Reverse: reverse}) != p {
				t.Fatalf("findPin lacks head %d with reverse=%t", index, reverse)
			}
		}
		p.view = nil // A later search that examines p panics.
	}
}

func TestFindPinEqualsLinearSearch(t *testing.T) {
	const keyCount = 200
	s, random := &Session{}, rand.New(rand.NewPCG(1, 1))
	for range 5000 {
		start := random.IntN(keyCount)
		addTestPin(s, start, start+1+random.IntN(4)).isRetired = random.IntN(4) == 0
		for maxCount := 20 + random.IntN(100); len(s.pins) > maxCount; s.pins = s.pins[1:] {
			s.pinIndex.removePin(s.pins[0])
		}
		for range 10 {
			start = random.IntN(keyCount)
			extent := head.Extent{Keys: keyrange.Range{Start: formatPinKey(start), End: formatPinKey(start + 2)}, Reverse: random.IntN(2) == 0}
			expected := slices.IndexFunc(s.pins, func(p *pin) bool { return !p.isRetired && canPin(p.view, extent) })
			if actual := slices.Index(s.pins, s.findPin(extent)); actual != expected {
				t.Fatalf("findPin(%v) returned pin %d, expected %d", extent, actual, expected)
			}
		}
	}
}

func TestCountPinsExaminesNoOtherHead(t *testing.T) {
	const headCount = 100
	s := &Session{}
	for index := range headCount {
		first, second := addTestPin(s, index, index+1), addTestPin(s, index, index+1)
		addTestPin(s, index, index+1).isRetired = true
		for _, reverse := range []bool{false, true} {
			if count := s.countPins(head.Extent{Keys: first.view.Keys, Reverse: reverse}); count != 2 {
				t.Fatalf("countPins returned %d for head %d with reverse=%t, expected 2", count, index, reverse)
			}
		}
		first.view, second.view = nil, nil // A later search that examines them panics.
	}
}
