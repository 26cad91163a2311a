package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// HasCurrentFormat reports whether h has codec.FormatVersion. No earlier release can read or write such a head.
func (h *Contents) HasCurrentFormat() bool { return h.FormatVersion == codec.FormatVersion }

// upgradeFormat gives h codec.FormatVersion. An earlier release cannot read this revision or a later one, so the
// watermark refuses its requests, even if a current instance receives them as a peer or from an outbox, inbox or mailbox.
func (h *Head) upgradeFormat(wallTime uint64) {
	h.FormatVersion = codec.FormatVersion
	h.Load.releaseClaim()
	h.endAttemptsBelow(h.Revision, wallTime)
}

// endAttemptsBelow sets LowWatermark to watermark, and drops the holds below that, which aborts their attempts.
func (h *Head) endAttemptsBelow(watermark, wallTime uint64) {
	h.LowWatermark = watermark
	h.Statuses = slices.DeleteFunc(h.Statuses, func(status Status) bool { return status.State == StatePending && status.BaseRevision < h.LowWatermark })
	h.pruneRecords(wallTime)
}

// applyUpgrade applies a KindUpgradeFormat.
func (h *Head) applyUpgrade(floor HistoryFloor, wallTime uint64) {
	if !h.hasFloor(floor) {
		h.RaiseHistoryFloors(HistoryFloors{floor})
	}
	if !h.HasCurrentFormat() {
		h.upgradeFormat(wallTime)
	}
}

// hasFloor reports whether floor is zero, lies outside h or is implied by one of its floors.
func (h *Head) hasFloor(floor HistoryFloor) bool {
	return floor.Timestamp == 0 || !floor.OverlapsRange(h.Keys) || slices.ContainsFunc(h.HistoryFloors, func(stored HistoryFloor) bool { return stored.ImpliesFloor(floor) })
}
