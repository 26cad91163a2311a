package peer

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Writers change the heads that this instance owns.
type Writers interface {
	// EnqueueRequest adds p to the queue of view's head.
	EnqueueRequest(view *delivery.View, p *delivery.Pending)
	// WithdrawRequest ends p with err, unless the instance has passed it on.
	WithdrawRequest(start string, p *delivery.Pending, err error) bool
	// DeferResolve keeps a Resolve for the next PUT of view's head.
	DeferResolve(view *delivery.View, request *head.Request)
	// FlushDeferredResolves returns the statuses in the deferred Resolves of intents, and shortens their delay.
	FlushDeferredResolves(view *delivery.View, intents []head.Intent) []head.Status
	// StoreLease and RemoveOtherLease are those of readlease.Host.
	StoreLease(ctx context.Context, base *delivery.View, lease head.ReadLease) (*delivery.View, error)
	RemoveOtherLease(ctx context.Context, base *delivery.View)
	// PlaceBarrier adds b to the head at start. It returns when the instance is not writing a request that b selects.
	PlaceBarrier(ctx context.Context, start string, b delivery.Barrier) error
	// GetBarrierKeys returns the keys of the barriers with id in the head at start.
	GetBarrierKeys(start string, id uint64) keyrange.Set
	// ReleaseBarriers removes those barriers, and calls loadFresh. It returns a revision that was current during the call.
	ReleaseBarriers(ctx context.Context, start string, id uint64, loadFresh func() (*delivery.View, error)) (*delivery.View, error)
}

// ServeWriters lets all members submit requests and place barriers. It must precede Start.
func (s *Service) ServeWriters(writers Writers) {
	s.writers = writers
	s.handleHeadMethod(methodSubmitRequest, "peer.submit_request", s.Owner.serveRequest)
	s.handleHeadMethod(methodPlaceBarrier, "peer.place_barrier", compressReplies(s.Owner.servePlacement))
	s.handleHeadMethod(methodReleaseBarriers, "peer.release_barriers", compressReplies(s.Owner.serveRelease))
}
