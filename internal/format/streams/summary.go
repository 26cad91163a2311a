package streams

import (
	"cmp"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Summary describes versions of one stream. The zero value describes none.
type Summary struct {
	// FirstValue is the lowest position whose newest version is a value, or "".
	FirstValue string
	// Gap is the position of the highest gap, or "". GapTimestamp is the latest commit of a gap.
	Gap          string
	GapTimestamp uint64
	// first is the lowest position with a version.
	first string

	// newest is the last version added. gapTimestamp is the commit of the gap at its key, or 0.
	newest       tree.Entry
	gapTimestamp uint64
	// isOrdinaryKey means that the key of newest has the shape of a marker's, and has had a value.
	isOrdinaryKey bool
	// values has the current values among the events of the transaction that appended the last of them.
	values []tree.Entry
}

// AddVersion takes versions by key and then oldest first. Call FinishKey after the last one.
func (s *Summary) AddVersion(version tree.Entry) {
	if version.Key != s.newest.Key {
		s.FinishKey()
	}
	s.isOrdinaryKey = s.isOrdinaryKey || !version.IsTombstone() && IsMarkerKey(version.Key)
	switch s.newest = version; {
	case s.isOrdinaryKey:
		s.gapTimestamp = 0
	case IsExpiry(&version) || head.IsErasureTombstone(&version):
		s.gapTimestamp = version.Timestamp
	case !version.IsTombstone() || IsMarkerKey(version.Key): // A deletion cancels only a marker.
		s.gapTimestamp = 0
	}
}

// FinishKey makes s describe all versions that were added.
func (s *Summary) FinishKey() {
	newest, gapTimestamp, position := s.newest, s.gapTimestamp, GetPosition(s.newest.Key)
	s.newest, s.gapTimestamp, s.isOrdinaryKey = tree.Entry{}, 0, false
	isLaterValue := func(value tree.Entry) bool { return value.Key == position && value.Timestamp > gapTimestamp }
	if position == "" || position != newest.Key && (gapTimestamp == 0 || slices.ContainsFunc(s.values, isLaterValue)) {
		return
	}
	s.first = min(cmp.Or(s.first, position), position)
	if gapTimestamp != 0 {
		s.Gap, s.GapTimestamp = max(s.Gap, getGapPosition(newest.Key)), max(s.GapTimestamp, gapTimestamp)
	}
	if !newest.IsTombstone() {
		if length := len(position) - sequenceSize; len(s.values) > 0 && s.values[0].Key[:length] != position[:length] {
			s.values = s.values[:0]
		}
		s.FirstValue, s.values = cmp.Or(s.FirstValue, position), append(s.values, newest)
	}
}

// HasVersionBelow reports whether a lower position has a version.
func (s *Summary) HasVersionBelow(position string) bool { return s.first != "" && s.first < position }

// GetStart returns the lowest position after which a listing may continue, if s describes the whole stream.
func (s *Summary) GetStart() string { return max(s.first, s.Gap) }
