package peer

import (
	"sync"
	"time"
)

const (
	// packetOverhead is the cost of one read, write or handshake packet, in bytes of bandwidth.
	packetOverhead = 1024
	// minLinkDelay is the delay below which a timer would cost more than it models.
	minLinkDelay = time.Millisecond
)

// Link is an injected fault. It models a machine whose packets, of all connections and
// in both directions, pass through one FIFO queue. The zero Link has no limit. The node's
// overload control must not read it, because the queue of a real link is not visible either.
type Link struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	idleTime       time.Time
	totalBytes     int64
}

// SetBandwidth limits the Link. A bytesPerSecond of zero removes the limit.
func (l *Link) SetBandwidth(bytesPerSecond float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bytesPerSecond = bytesPerSecond
}

// GetTotalBytes returns the bytes of all packets so far, without packetOverhead.
func (l *Link) GetTotalBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.totalBytes
}

// transmitPacket returns when a packet of size bytes has left the queue.
func (l *Link) transmitPacket(size int) {
	if delay := l.schedulePacket(size); delay >= minLinkDelay {
		time.Sleep(delay)
	}
}

func (l *Link) schedulePacket(size int) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.totalBytes += int64(size); l.bytesPerSecond <= 0 {
		return 0
	}
	now := time.Now()
	delay = max(l.idleTime.Sub(now), 0) + time.Duration(float64(size+packetOverhead)/l.bytesPerSecond*float64(time.Second))
	l.idleTime = now.Add(delay)
	return delay
}
