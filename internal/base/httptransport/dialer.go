package httptransport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

const (
	// dialTimeout includes the wait for other dials, and the TLS handshake.
	dialTimeout = 3 * time.Second
	// maxConcurrentDials keeps a burst of hedges from spending all CPU on handshakes.
	maxConcurrentDials = 32
)

// dialer opens the connections to one endpoint.
type dialer struct {
	tlsConfig      *tls.Config
	semaphore      chan struct{}
	resolveHost    func(ctx context.Context, network, host string) ([]netip.Addr, error)
	connectAddress func(ctx context.Context, network, address string) (net.Conn, error)
}

func newDialer(tlsConfig *tls.Config) *dialer {
	tlsConfig = cmp.Or(tlsConfig.Clone(), &tls.Config{})
	tlsConfig.NextProtos = []string{"http/1.1"}
	return &dialer{tlsConfig, make(chan struct{}, maxConcurrentDials), net.DefaultResolver.LookupNetIP, new(net.Dialer).DialContext}
}

// IsDialError reports whether a request failed before any of it was transmitted.
func IsDialError(err error) bool {
	networkError, matches := errors.AsType[*net.OpError](err)
	return matches && networkError.Op == "dial"
}

func (d *dialer) dialPlain(ctx context.Context, _, address string) (net.Conn, error) {
	return d.dialConnection(ctx, address, false)
}

func (d *dialer) dialTLS(ctx context.Context, _, address string) (net.Conn, error) {
	return d.dialConnection(ctx, address, true)
}

func (d *dialer) dialConnection(ctx context.Context, address string, usesTLS bool) (_ net.Conn, err error) {
	defer func() {
		if err != nil && !IsDialError(err) {
			err = &net.OpError{Op: "dial", Net: "tcp", Err: err}
		}
	}()
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	select {
	case d.semaphore <- struct{}{}:
		defer func() { <-d.semaphore }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	socket, err := d.connectHost(ctx, host, port)
	if err != nil {
		return nil, err
	}
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		_ = tcpSocket.SetLinger(0) // An orderly close would occupy the local port for a minute in TIME_WAIT.
	}
	if !usesTLS {
		return socket, nil
	}
	tlsConfig := d.tlsConfig.Clone()
	tlsConfig.ServerName = host
	stream := tls.Client(socket, tlsConfig)
	if err := stream.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return stream, nil
}

// connectHost spreads connections over the addresses of host in its preferred
// family. net.Dialer takes the first one that works, and so is the second choice.
func (d *dialer) connectHost(ctx context.Context, host, port string) (net.Conn, error) {
	addresses, err := d.resolveHost(ctx, "ip", host)
	if err != nil {
		return nil, err
	}
	preferred := slices.DeleteFunc(slices.Clone(addresses), func(address netip.Addr) bool {
		return address.Unmap().Is4() != addresses[0].Unmap().Is4()
	})
	if len(preferred) > 1 {
		addressContext, cancel := context.WithTimeout(ctx, dialTimeout/3)
		defer cancel()
		address := net.JoinHostPort(preferred[rand.IntN(len(preferred))].Unmap().String(), port)
		if socket, err := d.connectAddress(addressContext, "tcp", address); err == nil {
			return socket, nil
		}
	}
	return d.connectAddress(ctx, "tcp", net.JoinHostPort(host, port))
}
