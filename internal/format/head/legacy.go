package head

import "time"

// legacySampleAge is the age from which samples may date from before an earlier release converted the head.
const legacySampleAge = uint64(time.Minute / time.Microsecond)

// IsStoredInLegacyFormat reports whether this revision was decoded from format 1.
func (h *Head) IsStoredInLegacyFormat() bool {
	return h.LegacyRevision != 0 && h.LegacyRevision == h.Revision
}

// MayHaveLegacySamples reports whether format 1 may have taken some of the load samples.
// It kept those of aborted attempts, whose index keys no erasure can derive from a record.
func (h *Head) MayHaveLegacySamples(wallTime uint64) bool {
	return h.IsStoredInLegacyFormat() || h.LegacyRevision != 0 && GetDistance(wallTime, h.Load.SampledAt) >= legacySampleAge
}
