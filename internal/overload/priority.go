package overload

import "context"

// Priority orders the work of an overloaded instance. Higher values are served first. The values are part of the peer protocol.
type Priority uint8

// Priorities.
const (
	// PriorityWait is scans, feeds and waits, which one commit can wake by the thousand. An overload delays them, and does not end them.
	PriorityWait Priority = iota + 1
	PriorityRead
	// PriorityNewCommit is the reads and Prewrites of a transaction.
	PriorityNewCommit
	// PriorityRunningCommit is a request that ends a transaction or frees its keys.
	PriorityRunningCommit
	// PriorityMaintenance is background work, such as flushes, splits and pings. There is little of it, and it may end the overload.
	PriorityMaintenance
	// PriorityInDoubt decides the outcome of a Commit that may have been applied.
	PriorityInDoubt
)

// getShare returns the part of a bounded resource that work of priority p may fill. The rest is reserved for higher priorities.
func (p Priority) getShare() float64 {
	return float64(min(p, PriorityInDoubt)+2) / float64(PriorityInDoubt+2)
}

type priorityKey struct{}

// WithPriority returns a context whose store requests and peer calls have priority.
func WithPriority(ctx context.Context, priority Priority) context.Context {
	return context.WithValue(ctx, priorityKey{}, priority)
}

// GetPriority returns the priority of ctx, which is PriorityMaintenance without WithPriority.
func GetPriority(ctx context.Context) Priority {
	if priority, isSet := ctx.Value(priorityKey{}).(Priority); isSet {
		return priority
	}
	return PriorityMaintenance
}
