package head

import "github.com/nuvola-fleet/ledger/internal/format/keyrange"

// clockOffsetSubject names a fence on all keys, so splits and merges pass it on. No request declares it.
const clockOffsetSubject = "max-clock-offset"

// NewClockOffsetFence returns the fence that stores version, a clock.MaxOffsetVersion.
func NewClockOffsetFence(version uint64) Fence {
	return Fence{Subject: clockOffsetSubject, Version: version}
}

// GetClockOffsetVersion returns the version of the last NewClockOffsetFence that has reached h.
func (h *Contents) GetClockOffsetVersion() uint64 { return h.getFenceVersion(NewClockOffsetFence(0)) }

// NewClockOffsetReservation returns the fence, on the keys of one head, that keeps later changes from using version.
func NewClockOffsetReservation(version uint64) Fence {
	return Fence{Prefix: keyrange.IdempotencyNamespace + clockOffsetSubject, Subject: clockOffsetSubject, Version: version}
}

// GetReservedClockOffsetVersion returns the version of the last NewClockOffsetReservation that has reached h.
func (h *Contents) GetReservedClockOffsetVersion() uint64 {
	return h.getFenceVersion(NewClockOffsetReservation(0))
}
