package peer

import (
	"bufio"
	"net"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/rawio"
)

// pairWriters is shared, because most of a node's thousands of connections are idle.
var pairWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 128<<10) }}

// Stream is a TCP connection that reads and writes through package rawio, and through a Link.
type Stream struct {
	net.Conn
	socket *net.TCPConn
	link   *Link
}

// NewStream returns a Stream over socket.
func (l *Link) NewStream(socket *net.TCPConn) Stream {
	l.schedulePacket(2 * packetOverhead) // The three packets of the handshake.
	return Stream{rawio.WrapConnection(socket), socket, l}
}

// Read implements net.Conn.
func (s Stream) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	s.link.transmitPacket(size)
	return size, err
}

// Write implements net.Conn.
func (s Stream) Write(buffer []byte) (int, error) {
	s.link.transmitPacket(len(buffer))
	return s.Conn.Write(buffer)
}

// CloseWrite shuts down the writing side.
func (s Stream) CloseWrite() error { return s.socket.CloseWrite() }

// WritePair writes first and then second, with one system call if they fit in a buffer.
func (s Stream) WritePair(first, second []byte) error {
	writer := pairWriters.Get().(*bufio.Writer)
	defer pairWriters.Put(writer)
	writer.Reset(s)
	_, _ = writer.Write(first) // Flush reports any error.
	_, _ = writer.Write(second)
	return writer.Flush()
}
