package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

// HasFormat reports whether h has at least the storage format version. No release without that can read or write such a head.
func (h *Contents) HasFormat(version int) bool { return h.FormatVersion >= version }

// NewUpgrade returns a KindUpgradeFormat without a routing key. floor may be zero.
func NewUpgrade(version int, floor HistoryFloor) Request {
	return Request{Kind: KindUpgradeFormat, MinTimestamp: uint64(version), Edit: &Edit{Compaction: Compaction{Floor: floor}}}
}

// getTargetFormat returns the version of a KindUpgradeFormat. Version 0.5 sends 0.
func (r *Request) getTargetFormat() int {
	return int(min(max(r.MinTimestamp, codec.Format3), codec.FormatVersion))
}

// upgradeFormat gives h the format version. An earlier release cannot read this revision or a later one, so the
// watermark refuses its requests, even if a current instance receives them as a peer or from an outbox, inbox or mailbox.
func (h *Head) upgradeFormat(version int, wallTime uint64) {
	h.FormatVersion = version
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
func (h *Head) applyUpgrade(r *Request, wallTime uint64) {
	if floor := r.Edit.Compaction.Floor; !h.hasFloor(floor) {
		h.RaiseHistoryFloors(HistoryFloors{floor})
	}
	if version := r.getTargetFormat(); !h.HasFormat(version) {
		h.upgradeFormat(version, wallTime)
	}
}

// hasFloor reports whether floor is zero, lies outside h or is implied by one of its floors.
func (h *Head) hasFloor(floor HistoryFloor) bool {
	return floor.Timestamp == 0 || !floor.OverlapsRange(h.Keys) || slices.ContainsFunc(h.HistoryFloors, func(stored HistoryFloor) bool { return stored.ImpliesFloor(floor) })
}
