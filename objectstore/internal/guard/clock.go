package guard

import (
	"sync/atomic"
	"time"
)

// maxClockSkew is the largest clock offset that every server accepts.
const maxClockSkew = 4 * time.Minute

// SigningClock gives the time for signatures: the local one, until a server has refused it. The zero value is ready.
type SigningClock struct {
	offset atomic.Int64 // In nanoseconds.
}

// GetTime returns the time with which to sign a request.
func (c *SigningClock) GetTime() time.Time { return time.Now().Add(time.Duration(c.offset.Load())) }

// CorrectSkew follows the refusal, at serverTime, of a request that was signed at signingTime. It reports whether
// their difference can be the cause, and then adopts serverTime. Servers differ in their error code for that.
func (c *SigningClock) CorrectSkew(signingTime, serverTime time.Time) bool {
	hasSkew := !serverTime.IsZero() && serverTime.Sub(signingTime).Abs() > maxClockSkew
	if hasSkew {
		c.offset.Store(int64(time.Until(serverTime)))
	}
	return hasSkew
}
