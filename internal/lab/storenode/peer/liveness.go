package peer

import "time"

// An end that waits for its peer sends a ping every pingInterval, and closes the
// connection after maxSilentIntervals without input. An end that receives input
// answers with a ping, unless it has sent a frame lately. An idle connection
// therefore has no traffic and no timer. Intervals are counted, not timed, so a
// pause of this process does not look like a failure of its peers.
const (
	pingInterval       = 200 * time.Millisecond
	maxSilentIntervals = 5
)

// liveness is guarded by connection.mutex.
type liveness struct {
	isCheckScheduled bool
	// isAwaitingInput means that a frame other than a ping was queued after the last input.
	isAwaitingInput bool
	silentIntervals int
	lastQueueTime   time.Time
}

// Read reads from the stream and records that the peer is alive.
func (c *connection[Message, Request, Response]) Read(buffer []byte) (int, error) {
	size, err := c.stream.Read(buffer)
	if !c.transport.isIsolated.Load() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.silentIntervals, c.isAwaitingInput = 0, false
		if time.Since(c.lastQueueTime) >= pingInterval {
			c.queuePingLocked()
		}
	}
	return size, err
}

func (c *connection[Message, Request, Response]) queuePingLocked() {
	c.lastQueueTime = time.Now()
	select {
	case c.sendQueue <- &frame[Message, Request, Response]{}:
	default: // Any queued frame also serves as a ping.
	}
}

func (c *connection[Message, Request, Response]) awaitInputLocked() {
	c.isAwaitingInput, c.lastQueueTime = true, time.Now()
	if !c.isCheckScheduled {
		c.isCheckScheduled = true
		time.AfterFunc(pingInterval, c.checkLiveness)
	}
}

func (c *connection[Message, Request, Response]) checkLiveness() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed || !c.isAwaitingInput && len(c.pendingCalls) == 0 && len(c.sendQueue) == 0 {
		c.isCheckScheduled, c.silentIntervals = false, 0
		return
	}
	if c.silentIntervals++; c.silentIntervals > maxSilentIntervals {
		c.closeStream()
		return
	}
	if c.silentIntervals > 1 {
		c.queuePingLocked()
	}
	time.AfterFunc(pingInterval, c.checkLiveness)
}
