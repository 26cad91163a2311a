package overload

import "testing"

func TestQueuedWritesLeaveHandlersToReads(t *testing.T) {
	const requestSize, writeCount = 1 << 10, 2 * MaxHandlerMemory / handlerSize
	s := new(State)
	for range writeCount {
		s.handlerMemory.Add(requestSize + handlerSize)
		ctx, release := s.TrackReply(t.Context())
		s.ReturnHandler(ctx)
		s.ReturnHandler(ctx)
		t.Cleanup(func() {
			release()
			if s.ReleaseHandler(requestSize); s.handlerMemory.Load()%requestSize != 0 || s.handlerMemory.Load() < 0 {
				t.Errorf("handlerMemory=%d, expected only that of the remaining requests", s.handlerMemory.Load())
			}
		})
	}
	if used := s.handlerMemory.Load(); used != writeCount*requestSize || used+handlerSize > getHandlerLimit(PriorityWait, 0) {
		t.Errorf("handlerMemory=%d, expected %d, which leaves room for the lowest priority", used, writeCount*requestSize)
	}
}
