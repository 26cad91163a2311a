//go:build !unix

package rawio

import "net"

// WrapConnection returns socket.
func WrapConnection(socket *net.TCPConn) net.Conn { return socket }

// WrapSerializedConnection returns socket.
func WrapSerializedConnection(socket *net.TCPConn) net.Conn { return socket }
