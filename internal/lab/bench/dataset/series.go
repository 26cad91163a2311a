package dataset

import "fmt"

// Series describes the evenly spaced timestamps of loaded events or versions.
// Whatever a workload adds has a timestamp above Newest.
type Series struct {
	Newest, Step uint64
	Count        int
}

// GetTimestamp returns the timestamp that has age newer ones.
func (s Series) GetTimestamp(age int) uint64 { return s.Newest - uint64(age)*s.Step }

// CheckNeighbors returns an error if a loaded timestamp is missing between two
// timestamps that a listing returned next to each other, or if they are out of
// order. older is 0 for the oldest end of the listing, and newer is
// math.MaxUint64 for its newest end.
func (s Series) CheckNeighbors(older, newer uint64) error {
	if older > newer {
		return fmt.Errorf("timestamp %d is listed as older than %d", older, newer)
	}
	if s.Count == 0 || older > s.Newest {
		return nil
	}
	var expected uint64
	switch {
	case newer > s.Newest:
		expected = s.Newest
	case newer != s.GetTimestamp(s.Count-1):
		expected = newer - s.Step
	}
	if older != expected {
		return fmt.Errorf("timestamp %d is preceded by %d, expected %d", newer, older, expected)
	}
	return nil
}
