package overload

import "context"

// One GET can wake a thousand handlers, each of which encodes and compresses half a megabyte. Large replies have a
// budget of their own, so that they leave MaxHandlerMemory to the other calls. The transport bounds those that are not yet sent.
const (
	// MaxSmallReplySize is covered by ReserveHandler.
	MaxSmallReplySize = handlerSize
	largeReplyBudget  = 16 << 20
)

// reservation is what a handler has of largeReplyBudget, and what it has returned of MaxHandlerMemory.
type reservation struct{ replySize, returnedSize int64 }

type reservationKey struct{}

// TrackReply returns the context for the handler of a peer's call, and the function that ends its ReserveReply and ReturnHandler.
func (s *State) TrackReply(ctx context.Context) (_ context.Context, release func()) {
	r := new(reservation)
	return context.WithValue(ctx, reservationKey{}, r), func() {
		s.replyMemory.Add(-r.replySize)
		s.handlerMemory.Add(r.returnedSize)
	}
}

// ReturnHandler keeps only the request of the handler with ctx in MaxHandlerMemory. It is for a write in the
// queue of a head, which has a bound of its own. Writes that wait for a PUT or a flush would otherwise starve the reads.
func (s *State) ReturnHandler(ctx context.Context) {
	if r, isTracked := ctx.Value(reservationKey{}).(*reservation); isTracked && r.returnedSize == 0 {
		r.returnedSize = handlerSize
		s.handlerMemory.Add(-handlerSize)
	}
}

// ReserveReply returns ErrShed unless the handler with ctx may encode size bytes of entries. A context without TrackReply always may.
func (s *State) ReserveReply(ctx context.Context, size int) error {
	if size <= MaxSmallReplySize {
		return nil
	}
	r, isTracked := ctx.Value(reservationKey{}).(*reservation)
	if !isTracked {
		return nil
	}
	weight := int64(min(size, largeReplyBudget))
	if s.replyMemory.Add(weight) > largeReplyBudget {
		s.replyMemory.Add(-weight)
		return ErrShed
	}
	r.replySize += weight
	return nil
}
