package overload

import "context"

// One GET can wake a thousand handlers, each of which encodes and compresses half a megabyte. Large replies have a
// budget of their own, so that they leave MaxHandlerMemory to the other calls. The transport bounds those that are not yet sent.
const (
	// MaxSmallReplySize is covered by ReserveHandler.
	MaxSmallReplySize = handlerSize
	largeReplyBudget  = 16 << 20
)

// reservedSizeKey is the context key of an *int64, the bytes of largeReplyBudget that a handler has.
type reservedSizeKey struct{}

// TrackReply returns the context for the handler of a peer's call, and the function that ends its ReserveReply.
func (s *State) TrackReply(ctx context.Context) (_ context.Context, release func()) {
	reservedSize := new(int64)
	return context.WithValue(ctx, reservedSizeKey{}, reservedSize), func() { s.replyMemory.Add(-*reservedSize) }
}

// ReserveReply returns ErrShed unless the handler with ctx may encode size bytes of entries. A context without TrackReply always may.
func (s *State) ReserveReply(ctx context.Context, size int) error {
	if size <= MaxSmallReplySize {
		return nil
	}
	reservedSize, isTracked := ctx.Value(reservedSizeKey{}).(*int64)
	if !isTracked {
		return nil
	}
	weight := int64(min(size, largeReplyBudget))
	if s.replyMemory.Add(weight) > largeReplyBudget {
		s.replyMemory.Add(-weight)
		return ErrShed
	}
	*reservedSize += weight
	return nil
}
