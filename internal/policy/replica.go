package policy

import "time"

// Read replicas. See journal/read-replicas.md.
const (
	// RefusedFetchIntervalFactor lengthens OwnerFetchInterval to about one median round trip while the store refuses requests.
	RefusedFetchIntervalFactor = 5
	// OwnerFetchInterval is between an owner's GETs of one head, and ReplicaFetchInterval between
	// a replica's calls to the owner. A strong read waits for half of each on average.
	OwnerFetchInterval   = Interval(10 * time.Millisecond)
	ReplicaFetchInterval = Interval(25 * time.Millisecond)
	// OwnerReplyTimeout is how long a replica waits for the owner before it sends a GET too.
	OwnerReplyTimeout = Timeout(120 * time.Millisecond)
	// ValidatorReplyTimeout is how long a replica waits for the validator before it calls the alternate too.
	// If that answers first, it gets the replica's calls for AlternateValidatorPeriod.
	ValidatorReplyTimeout    = Timeout(100 * time.Millisecond)
	AlternateValidatorPeriod = 2 * time.Second
	// MaxAlternateBufferSize bounds the buffers of a head whose validator has an alternate.
	MaxAlternateBufferSize = 1 << 20
	// LoadReportCount is how often a validator reports to the owner between two plans of the slices.
	LoadReportCount = 12
	// MaxOwnerViewAge bounds the age of the revisions that the first run of a closure reads from the memory of their owners.
	MaxOwnerViewAge = time.Second
	// MaxReplicaViewAge bounds the age of a replica's answer to a read that accepts any revision.
	MaxReplicaViewAge = 500 * time.Millisecond
)

// GetHeadHedgeInterval returns the least time between the hedges with which each of replicaCount replicas downloads a head of headSize bytes.
// An owner is often late because its head is large, and unbounded downloads would delay its PUTs further.
func GetHeadHedgeInterval(headSize, replicaCount int) time.Duration {
	const bytesPerSecond = 32 << 20
	return time.Duration(float64(headSize) * float64(replicaCount) / bytesPerSecond * float64(time.Second))
}
