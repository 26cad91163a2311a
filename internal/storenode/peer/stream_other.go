//go:build !linux

package peer

import "net"

type plainStream struct{ *net.TCPConn }

// NewStream returns the cheapest Stream over connection.
func NewStream(connection *net.TCPConn) Stream { return plainStream{connection} }

func (s plainStream) WritePair(first, second []byte) error {
	_, err := (&net.Buffers{first, second}).WriteTo(s.TCPConn)
	return err
}
