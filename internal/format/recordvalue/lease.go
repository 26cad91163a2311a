package recordvalue

import "time"

// Lease is the value of either record of a lease. Its acquisition has Holder and Duration, and its renewal has the times.
type Lease struct {
	Holder   string        `json:"holder,omitempty"`
	Duration time.Duration `json:"duration_ns,omitempty"`
	// The clocks of the holder and the store bound the end of Duration from both sides. A contender waits
	// for ExpiresAt, the upper bound, unless it measures Duration itself. The application gets the lower bound.
	ExpiresAt    time.Time `json:"expires_at,omitzero"`
	MinExpiresAt time.Time `json:"min_expires_at,omitzero"`
}
