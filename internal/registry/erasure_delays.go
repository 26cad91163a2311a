package registry

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// erasureDelayKeys is the empty range of the protections that delay erasures. No result depends on
// them: a reader detects every erasure that has not waited.
var erasureDelayKeys = keyrange.Range{Start: "\x01", End: "\x01"}

// DelayErasures stores or renews the protection id, for which WaitForErasureDelays waits.
func (r Registry) DelayErasures(ctx context.Context, id uint64) error {
	return r.updateState(ctx, func(s *state) error {
		s.removeProtections(id)
		s.protections = append(s.protections, protection{id: id, keys: erasureDelayKeys, expiryTime: r.getExpiryTime(policy.ErasureDelayDuration)})
		return nil
	})
}

// WaitForErasureDelays returns once every delay has been released, has expired or, whatever its writer's clock, is no longer renewed.
func (r Registry) WaitForErasureDelays(ctx context.Context) error {
	var delays []protection
	for changedAt := time.Now(); time.Since(changedAt) < policy.ErasureDelayDuration; {
		s, _, err := r.readState(ctx)
		if errors.Is(err, failure.ErrCorrupt) {
			return nil // No export can run with a damaged registry.
		}
		if err != nil {
			return err
		}
		now := r.getExpiryTime(0)
		current := slices.DeleteFunc(s.protections, func(p protection) bool { return p.keys != erasureDelayKeys || p.expiryTime < now })
		if len(current) == 0 {
			return nil
		}
		if !slices.Equal(current, delays) {
			delays, changedAt = current, time.Now()
		}
		if err := background.SleepFor(ctx, policy.ErasureDelayPollInterval); err != nil {
			return err
		}
	}
	return nil
}
