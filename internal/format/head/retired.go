package head

import (
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Retirement is the content of a forwarding record whose start key has been erased. That record has no key.
type Retirement struct{ ID, ParentID tree.HeadID }

// phaseRetired is the stored Phase of a head with a Retirement. In memory it is PhaseForwarding, without an Absorber.
const phaseRetired = PhaseForwarding + 1

// MakeRetiredRecord returns the last revision of a forwarding record whose start key is erased.
func (h *Contents) MakeRetiredRecord() *Head {
	return &Head{Contents: Contents{
		FormatVersion: h.FormatVersion, Phase: PhaseForwarding, Revision: h.Revision + 1, Retirement: &Retirement{GetID(h.Keys.Start), GetID(h.Parent)},
	}}
}

func (h *Head) putRetiredRecord(e *codec.Encoder) {
	PutHead(e, &Head{Contents: Contents{FormatVersion: h.FormatVersion, Phase: phaseRetired, Revision: h.Revision}})
	e.PutFixed(h.Retirement.ID[:])
	e.PutFixed(h.Retirement.ParentID[:])
}

// getRetirement completes a record with phaseRetired. start is empty if the reader does not know it.
func (h *Contents) getRetirement(d *codec.Decoder, start string) {
	h.Phase, h.Retirement, h.Keys, h.Parent = PhaseForwarding, &Retirement{}, keyrange.ForKey(start), start
	h.OriginalEnd = h.Keys.End
	d.GetFixed(h.Retirement.ID[:])
	if d.GetFixed(h.Retirement.ParentID[:]); start != "" && GetID(start) != h.Retirement.ID {
		d.RecordError("the retired record belongs to another head")
	}
}

// ErasedStart is the start key of a retired head, and the start keys that replace it: that of
// its closest remaining ancestor, if there is one, and that of the next remaining head.
type ErasedStart struct{ Key, Parent, Next string }

// ListOtherStarts returns the start keys of other heads that h holds. Some may be empty or repeated.
func (h *Contents) ListOtherStarts() []string {
	starts := []string{h.Keys.End, h.OriginalEnd, h.Parent, h.Absorber}
	for _, link := range h.Links {
		starts = append(starts, link.Start)
	}
	for _, boundary := range h.MergeBoundaries {
		starts = append(starts, boundary.Key)
	}
	return starts
}

// ListFloorBounds returns the bounds of floors that a merge may have taken from a start key.
func (h *Contents) ListFloorBounds() (bounds []string) {
	for _, floor := range h.HistoryFloors {
		if floor.Removal.IsCollectionWide() {
			bounds = append(bounds, floor.Keys.Start, floor.Keys.End, floor.Scope.Start, floor.Scope.End)
		}
	}
	return bounds
}

// eraseFloorBound replaces each of ListFloorBounds that is key, with the bound of a prefix that identifies nobody, or else with that of the floor's Scope.
func (h *Head) eraseFloorBound(key string) {
	floors, prefix := slices.Clone(h.HistoryFloors), keyrange.ForPrefix(cutApplicationBytes(key[:len(key)-1], maxSharedElementSize))
	widenRange := func(keys keyrange.Range) keyrange.Range {
		if keys.Start == key {
			keys.Start = prefix.Start
		}
		if keys.End == key {
			keys.End = prefix.End
		}
		return keys
	}
	for index := range floors {
		if floor := &floors[index]; floor.Removal.IsCollectionWide() {
			floor.Scope = widenRange(floor.Scope)
			floor.Keys = widenRange(floor.Keys).IntersectRange(floor.Scope)
		}
	}
	h.HistoryFloors = HistoryFloors(nil).AddFloors(floors...)
}

func (h *Contents) hasErasedStart(erased []ErasedStart) bool {
	starts := append(h.ListOtherStarts(), h.ListFloorBounds()...)
	return slices.ContainsFunc(erased, func(start ErasedStart) bool { return slices.Contains(starts, start.Key) })
}

// EraseStarts removes the keys of erased from h, which must be modifiable. An active head never ends at one of them.
func (h *Head) EraseStarts(erased []ErasedStart, wallTime uint64) {
	for _, start := range erased {
		if h.Keys.End == start.Key && h.Phase == PhaseForwarding {
			h.Keys.End = start.Next
		}
		if h.OriginalEnd == start.Key {
			h.OriginalEnd = start.Next
		}
		if h.Absorber == start.Key {
			h.Absorber = ""
		}
		if h.Parent == start.Key {
			if h.Parent = start.Parent; start.Parent == "" {
				h.Parent = h.Keys.Start
			}
		}
		h.eraseFloorBound(start.Key)
		h.Links = slices.DeleteFunc(h.Links, func(link Link) bool { return link.Start == start.Key })
		for _, boundary := range h.MergeBoundaries {
			if boundary.Key == start.Key {
				h.endAttemptsBelow(max(h.LowWatermark, boundary.Revision), wallTime)
			}
		}
	}
}

func putErasedStart(e *codec.Encoder, start ErasedStart) {
	e.PutString(start.Key)
	e.PutString(start.Parent)
	e.PutString(start.Next)
}

func getErasedStart(d *codec.Decoder) ErasedStart {
	return ErasedStart{d.GetString(), d.GetString(), d.GetString()}
}

// The name of a head is a hash of its start key, and cannot be deleted. A start key that may have an identifier
// therefore gets a random salt, so that its name confirms no guess once the key itself is erased.
const (
	// SaltSize is the count of random bytes of AddSalt.
	SaltSize = 8
	// saltMarker keeps a salted key above the ordinary keys that precede its separator.
	saltMarker = "\xff\xff\xff\xff"
)

// AddSalt returns a start key just below separator, or separator itself if that is too short to identify anyone.
func AddSalt(separator string, salt [SaltSize]byte) string {
	offset, _ := findApplicationOffset(separator)
	trimmed := strings.TrimRight(separator, "\x00")
	if len(trimmed)-offset <= maxSharedElementSize {
		return separator
	}
	if trimmed != separator { // No key is just below it.
		return separator + "\x00" + string(salt[:])
	}
	last := len(separator) - 1
	return separator[:last] + string([]byte{separator[last] - 1}) + saltMarker + string(salt[:])
}

func hasSalt(start string) bool {
	return RemoveSalt(start) != start || strings.HasSuffix(start[:max(len(start)-SaltSize, 0)], "\x00\x00")
}

// RemoveSalt returns the separator of a start key, or a key that starts with it.
func RemoveSalt(start string) string {
	lower, isSalted := strings.CutSuffix(start[:max(len(start)-SaltSize, 0)], saltMarker)
	if !isSalted || lower == "" || strings.HasSuffix(lower, "\xff") {
		return start
	}
	return keyrange.ForPrefix(lower).End
}

// FindDerivedPrefix returns the prefix of start that may be from a key that p destroys, or "" if
// that is hardly longer than what the floor of p keeps. A separator is a common prefix and one more byte.
func (p *Purge) FindDerivedPrefix(start string) string {
	if !p.Removal.ErasesKeys() || start == "" || !p.Pattern.MatchesKey(start) {
		return ""
	}
	separator := RemoveSalt(start)
	for length := len(separator) - 1; length >= maxSharedElementSize && !strings.HasPrefix(p.Scope.Start, separator[:length-maxSharedElementSize+1]); length-- {
		if p.Ranges.OverlapsRange(keyrange.ForPrefix(separator[:length])) {
			return separator[:length]
		}
	}
	return ""
}
