package txn

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// No instance polls the creation marker. A run that relies on a state of it that can end declares
// a fence. Whoever ends that state first stores the marker, and then raises the fence in all heads.

// LegacyFence refuses the runs that expect no value of format 1. An import raises it before it writes one.
var LegacyFence = head.Fence{Subject: "legacy-values", Version: 1}

// GetFormatFence returns the fence that refuses the runs for which directory.Format.GetActiveVersion was below version.
func GetFormatFence(version int) head.Fence {
	return head.Fence{Subject: "format", Version: uint64(version)}
}

// markerState is what the instance knew of the creation marker when a run began.
type markerState struct {
	formatVersion   int
	hasLegacyValues bool
}

func (s markerState) isUpgradePending() bool { return s.formatVersion < codec.FormatVersion }

func (d *dependencies) getMarkerState() markerState {
	format := d.partitions.Directory.Format
	return markerState{format.GetActiveVersion(), format.MayHaveLegacyValues()}
}

// declareFormat follows a run of the closure, so that the fence affects only its commit.
func (c *call) declareFormat(t *Transaction) {
	if c.assumed.isUpgradePending() {
		t.RequireFence(GetFormatFence(c.assumed.formatVersion))
	}
}

// retryAfterMarkerChange returns a retryError if the format fence or LegacyFence may have caused outcome, and otherwise outcome.
func (c *call) retryAfterMarkerChange(ctx context.Context, outcome error) error {
	mayHaveFence := c.assumed.isUpgradePending() || !c.assumed.hasLegacyValues && c.idempotency != nil && c.idempotency.LegacyKey != ""
	if !mayHaveFence || !errors.Is(outcome, failure.ErrFenced) || errors.Is(outcome, failure.ErrUnknownOutcome) {
		return outcome
	}
	if c.getMarkerState() == c.assumed {
		if err := c.partitions.Directory.Format.ReloadMarker(ctx); err != nil {
			return classifyError(err)
		}
	}
	if c.getMarkerState() == c.assumed {
		return outcome
	}
	return &retryError{cause: telemetry.RetryStaleRead}
}
