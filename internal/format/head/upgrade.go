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
