package s3store

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"github.com/nuvola-fleet/ledger/internal/rawio"
)

// dialTimeout includes the TLS handshake.
const dialTimeout = 3 * time.Second

// connection is an HTTP/1.1 connection. It has no goroutine and no buffer.
type connection struct {
	socket    *net.TCPConn
	rawSocket syscall.RawConn
	stream    net.Conn // socket, or TLS over it.
	// interrupted receives a value when interruptIO has returned.
	interrupted    chan struct{}
	idleSince      time.Time
	hasSentRequest bool
}

// dialConnection uses TLS unless tlsConfig is nil. Its errors satisfy isDialError.
func dialConnection(address string, tlsConfig *tls.Config) (*connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	stream, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	opened := &connection{socket: stream.(*net.TCPConn), interrupted: make(chan struct{}, 1)}
	opened.rawSocket, err = opened.socket.SyscallConn()
	opened.stream = rawio.WrapConnection(opened.socket)
	if err == nil && tlsConfig != nil {
		tlsStream := tls.Client(opened.stream, tlsConfig)
		opened.stream, err = tlsStream, tlsStream.HandshakeContext(ctx)
	}
	if err != nil {
		opened.closeSocket()
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: stream.RemoteAddr(), Err: err}
	}
	return opened, nil
}

// interruptIO makes current and future reads and writes fail, until the next SetDeadline.
func (c *connection) interruptIO() {
	_ = c.stream.SetDeadline(time.Unix(1, 0)) // It fails only on a closed socket.
	c.interrupted <- struct{}{}
}

// isUsable reports whether the server has neither closed the connection nor sent
// data that no request asked for. It does not block.
func (c *connection) isUsable() bool {
	// Refusing a connection straight from its dial could cause a loop of dials, and
	// unread TLS session tickets are normal before the first request.
	_, isTLS := c.stream.(*tls.Conn)
	if !c.hasSentRequest && (c.idleSince.IsZero() || isTLS) {
		return true
	}
	return !isSocketReadable(c.rawSocket)
}

// closeSocket resets the connection. An orderly close would occupy its local port
// for a minute in TIME_WAIT.
func (c *connection) closeSocket() {
	_ = c.socket.SetLinger(0)
	_ = c.socket.Close()
}
