//go:build !linux

package s3store

import (
	"net"
	"syscall"
)

func newStream(stream net.Conn, _ syscall.RawConn) net.Conn { return stream }
