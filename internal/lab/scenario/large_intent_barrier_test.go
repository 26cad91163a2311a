package scenario_test

import (
	"errors"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// The intent writes none of barrierKeys. Without the view of the release, a read continues with rounds and stored barriers.
func TestReleaseOfBarrierReturnsViewBesideLargeIntent(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "large-intent-disables-barriers")
	runWithLargeIntent(t, func(l *largeIntent) {
		view := l.loadHead("a")
		l.caller.placeOwnerBarrier(view, 1)
		_, err := l.caller.getResolver().Partitions.Peers.ReleaseBarriers(l.t.Context(), view.Keys.Start, 1)
		if errors.Is(err, peer.ErrViewTooLarge) {
			expectation.Errorf("ReleaseBarriers: %v, expected a view", err)
		} else {
			requireNoError(l.t, err)
		}
	})
}
