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
// version 0 of a fence. Whoever ends that state first stores the marker, and then raises the fence in all heads.
var (
	// FormatFence refuses the runs for which directory.Format.IsUpgradePending was true.
	FormatFence = head.Fence{Subject: "format", Version: codec.FormatVersion}
	// LegacyFence refuses the runs that expect no value of format 1. An import raises it before it writes one.
	LegacyFence = head.Fence{Subject: "legacy-values", Version: 1}
)

// markerState is what the instance knew of the creation marker when a run began.
type markerState struct{ isUpgradePending, hasLegacyValues bool }

func (d *dependencies) getMarkerState() markerState {
	format := d.partitions.Directory.Format
	return markerState{format.IsUpgradePending(), format.MayHaveLegacyValues()}
}

// declareFormat follows a run of the closure, so that the fence affects only its commit.
func (c *call) declareFormat(t *Transaction) {
	if c.assumed.isUpgradePending {
		t.RequireFence(head.Fence{Subject: FormatFence.Subject})
	}
}

// retryAfterMarkerChange returns a retryError if FormatFence or LegacyFence may have caused outcome, and otherwise outcome.
func (c *call) retryAfterMarkerChange(ctx context.Context, outcome error) error {
	mayHaveFence := c.assumed.isUpgradePending || !c.assumed.hasLegacyValues && c.idempotency != nil && c.idempotency.LegacyKey != ""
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
