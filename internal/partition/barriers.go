package partition

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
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
// isFromStore means that it was too large for the owner's reply. The view is then that of LoadStoredHead.
func (b Barriers) PlaceBarrier(ctx context.Context, start string, placed Barrier) (view *View, isFromStore bool, err error) {
	if view, err = b.manager.Peers.PlaceBarrier(ctx, start, placed); !errors.Is(err, peer.ErrViewTooLarge) {
		return view, false, err
	}
	view, err = b.LoadStoredHead(ctx, start)
	return view, true, err
}

// LoadStoredHead returns a revision of the head at start that was current during the call. The instance's readers share the GET.
func (b Barriers) LoadStoredHead(ctx context.Context, start string) (*View, error) {
	return b.manager.heads.LoadView(ctx, start, b.manager.RequireFresh())
}

// ReleaseBarriers ends the barriers with id, and returns a revision that was current during the call.
func (b Barriers) ReleaseBarriers(ctx context.Context, start string, id uint64) (*View, error) {
	return b.manager.Peers.ReleaseBarriers(ctx, start, id)
}
