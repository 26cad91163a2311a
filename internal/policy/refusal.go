package policy

import "time"

// maxRefusalAge bounds the wait of a call that has failed.
const maxRefusalAge = 5 * time.Second

// GetRefusalAge returns the least age of a refusal whose writer took firstReadDuration to read the head of
// its idempotency record. A later call commits only if it reads that head in less time than the age.
func GetRefusalAge(firstReadDuration time.Duration) time.Duration {
	return min(2*max(firstReadDuration, ReferenceRoundTrip), maxRefusalAge)
}
