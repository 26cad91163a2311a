package storenode_test

import (
	"net"
	"sync"
	"testing"
	"time"
)

const (
	linkDelay = 2 * time.Millisecond
	// linkPacketOverhead is the cost of a packet, in bytes of bandwidth.
	linkPacketOverhead = 1024
	linkPacketSize     = 60_000
	linkWindowLength   = 64
)

// sharedLink models a machine whose packets, of all connections and in both
// directions, pass through one FIFO queue.
type sharedLink struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	idleTime       time.Time
	totalBytes     int
}

func (l *sharedLink) setBandwidth(bytesPerSecond float64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.bytesPerSecond = bytesPerSecond
}

func (l *sharedLink) getTotalBytes() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.totalBytes
}

// schedulePacket returns the delivery time of a packet of size bytes.
func (l *sharedLink) schedulePacket(size int) time.Time {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now := time.Now(); l.idleTime.Before(now) {
		l.idleTime = now
	}
	l.totalBytes += size
	l.idleTime = l.idleTime.Add(time.Duration(float64(size+linkPacketOverhead) / l.bytesPerSecond * float64(time.Second)))
	return l.idleTime.Add(linkDelay)
}

// startProxy returns a loopback address that leads to target through the link.
func (l *sharedLink) startProxy(tb testing.TB, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(tb, err)
	tb.Cleanup(func() { listener.Close() })
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := net.Dial("tcp", target)
			if err != nil {
				inbound.Close()
				continue
			}
			go l.copyPackets(inbound, outbound)
			go l.copyPackets(outbound, inbound)
		}
	}()
	return listener.Addr().String()
}

func (l *sharedLink) copyPackets(destination, source net.Conn) {
	type packet struct {
		data         []byte
		deliveryTime time.Time
	}
	packets := make(chan packet, linkWindowLength)
	defer close(packets)
	go func() {
		defer destination.Close()
		for queued := range packets {
			time.Sleep(time.Until(queued.deliveryTime))
			_, _ = destination.Write(queued.data) // After an error, the opposite direction closes source.
		}
	}()
	for buffer := make([]byte, linkPacketSize); ; {
		size, err := source.Read(buffer)
		if err != nil {
			return
		}
		packets <- packet{append([]byte(nil), buffer[:size]...), l.schedulePacket(size)}
	}
}
