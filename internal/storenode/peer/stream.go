package peer

import (
	"bufio"
	"net"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/rawio"
)

// pairWriters is shared, because most of a node's thousands of connections are idle.
var pairWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 128<<10) }}

// Stream is a TCP connection that reads and writes through package rawio.
type Stream struct {
	net.Conn
	socket *net.TCPConn
}

// NewStream returns a Stream over socket.
func NewStream(socket *net.TCPConn) Stream { return Stream{rawio.WrapConnection(socket), socket} }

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
