package overload

const (
	// MaxHandlerMemory bounds the calls that an instance serves for its peers. Each counts as its request plus handlerSize, for its stack and its reply.
	MaxHandlerMemory = 64 << 20
	handlerSize      = 32 << 10
	// minHandlerShare keeps an instance serving while other code in its process uses the CPU.
	minHandlerShare = 1.0 / 16
)

// getHandlerLimit returns the memory of running handlers up to which a call of priority is accepted. From a
// cpuPressure of 1, handlers mostly wait for each other, so fewer start and running commits keep their latency.
func getHandlerLimit(priority Priority, cpuPressure float64) int64 {
	share := priority.getShare()
	if priority < PriorityRunningCommit && cpuPressure > 1 {
		share *= max(1/(cpuPressure*cpuPressure), minHandlerShare)
	}
	return int64(share * MaxHandlerMemory)
}

// ReserveHandler reports whether the instance serves a peer's request of size bytes. If so, ReleaseHandler must follow. It neither blocks nor allocates.
func (s *State) ReserveHandler(priority Priority, size int) bool {
	total := s.handlerMemory.Add(int64(size + handlerSize))
	if total <= MaxHandlerMemory && total-int64(size) <= getHandlerLimit(priority, s.getCPUPressure()) {
		return true
	}
	s.ReleaseHandler(size)
	s.refusal.raiseSignal()
	return false
}

// ReleaseHandler ends a successful ReserveHandler of size.
func (s *State) ReleaseHandler(size int) { s.handlerMemory.Add(-int64(size + handlerSize)) }
