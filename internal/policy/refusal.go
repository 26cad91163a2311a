package policy

import "time"

// The bounds of GetRefusalAge. A failed insert has usually reached the lower one before it writes its refusal.
const minRefusalAge, maxRefusalAge = 150 * time.Millisecond, 5 * time.Second

// GetRefusalAge returns the least age of a refusal whose writer took firstReadDuration to read the head of
// its idempotency record. A later call commits only if it reads that head in less time than the age.
func GetRefusalAge(firstReadDuration time.Duration) time.Duration {
	return min(max(2*firstReadDuration, minRefusalAge), maxRefusalAge)
}
