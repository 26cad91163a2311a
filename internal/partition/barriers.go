package partition

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/delivery"
)

// Barrier selects the requests that an owner delays.
type Barrier = delivery.Barrier

// Barriers places the barriers of readers at the owners of heads.
type Barriers struct{ manager *Manager }

// CanPlaceBarrier reports whether the head at start has an owner. The other methods require that it has had one.
func (b Barriers) CanPlaceBarrier(start string) bool {
	return b.manager.Peers != nil && b.manager.Peers.CanPlaceBarrier(start)
}

// PlaceBarrier returns the last revision that the owner of the head at start knows behind the barrier. It has no Sequence.
func (b Barriers) PlaceBarrier(ctx context.Context, start string, placed Barrier) (*View, error) {
	return b.manager.Peers.PlaceBarrier(ctx, start, placed)
}

// ReleaseBarriers ends the barriers with id, and returns a revision that was current during the call.
func (b Barriers) ReleaseBarriers(ctx context.Context, start string, id uint64) (*View, error) {
	return b.manager.Peers.ReleaseBarriers(ctx, start, id)
}
