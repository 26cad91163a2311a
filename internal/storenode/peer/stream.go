package peer

import "net"

// Stream is a TCP connection.
type Stream interface {
	net.Conn
	CloseWrite() error
	// WritePair writes first and then second, with one system call if they fit.
	WritePair(first, second []byte) error
}
