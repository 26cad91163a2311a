package overload

import (
	"context"
	"time"
)

const (
	// MaxHandlerMemory bounds the calls that an instance serves for its peers. Each counts as its request plus handlerSize, for its stack and its reply.
	MaxHandlerMemory = 64 << 20
	handlerSize      = 32 << 10
	// MaxTurnWaiterCount bounds the handlers that wait for contended keys, which would otherwise leave none for other keys.
	MaxTurnWaiterCount = MaxHandlerMemory / handlerSize / 3
	// minServedShare keeps an instance serving while other code in its process uses the CPU.
	minServedShare = 1.0 / 16
)

// getServedShare returns the part of its usual work of priority that an instance takes on. Above a cpuPressure of 1, further
// work would mostly wait for the CPU. The lower priorities give way first, so the lag stays a small multiple of its limit.
func getServedShare(priority Priority, cpuPressure float64) float64 {
	excess := max(cpuPressure/float64(priority), 1)
	return max(1/(excess*excess), minServedShare)
}

// getHandlerLimit returns the memory of running handlers up to which a call of priority is accepted.
func getHandlerLimit(priority Priority, cpuPressure float64) int64 {
	return int64(priority.getShare() * getServedShare(priority, cpuPressure) * MaxHandlerMemory)
}

// ReserveHandler reports whether the instance serves a peer's request of size bytes. If so, ReleaseHandler must follow. It neither blocks nor allocates.
func (s *State) ReserveHandler(priority Priority, size int) bool {
	total := s.handlerMemory.Add(int64(size + handlerSize))
	if total <= MaxHandlerMemory && total-int64(size) <= getHandlerLimit(priority, s.getPressureOf(s.GetCurrentLag())) {
		return true
	}
	s.ReleaseHandler(size)
	s.refusal.raiseSignal()
	return false
}

// ReleaseHandler ends a successful ReserveHandler of size.
func (s *State) ReleaseHandler(size int) { s.handlerMemory.Add(-int64(size + handlerSize)) }

// MayWaitForTurn reports whether a handler, with which totalCount wait for turns, queues behind keyWaiterCount of them.
// A queue grows only to a multiple of the free slots, so contended keys always leave slots for shorter queues.
func MayWaitForTurn(totalCount, keyWaiterCount int) bool {
	const waitersPerFreeSlot = 8
	return keyWaiterCount <= waitersPerFreeSlot*(MaxTurnWaiterCount-totalCount)
}

// GetLagTime returns how long one request waits for CPUs in all, on its way through an instance with lag.
func GetLagTime(lag time.Duration) time.Duration {
	const handOverCount = 10
	return handOverCount * lag
}

// ExcludeLag returns the duration of a request without its two waits for a CPU, at the start and at the reply, in an instance with lag.
func ExcludeLag(duration, lag time.Duration) time.Duration { return max(duration-2*lag, 0) }

// LimitWriteTime bounds the estimate of a member that reaches the owners. That comes from its own store requests, which are few and include
// its lag, and may exceed every deadline for seconds. An owner refuses by its own measurements what it cannot commit in time.
func (s *State) LimitWriteTime(estimate time.Duration) time.Duration {
	if s.ReachesOwners() {
		return min(estimate, maxRequiredTime)
	}
	return estimate
}

// IsTooLate reports whether an instance with lag is too short of CPU to answer a call by the deadline of ctx.
// A refusal then saves the work, and a Commit that is refused is not in doubt.
func (s *State) IsTooLate(ctx context.Context, lag time.Duration) bool {
	deadline, _ := ctx.Deadline()
	return s.isTooLate(deadline, lag) && GetPriority(ctx) < PriorityMaintenance
}

func (s *State) isTooLate(deadline time.Time, lag time.Duration) bool {
	return lag > s.environment.MaxLag && !deadline.IsZero() && time.Until(deadline) < maxRequiredTime/4+GetLagTime(lag)
}
