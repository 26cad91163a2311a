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

	"github.com/nuvola-fleet/ledger/internal/base/rawio"
)

const (
	// dialTimeout includes the wait for other dials, and the TLS handshake, but not the lookup.
	dialTimeout = 3 * time.Second
	// maxConcurrentDials keeps a burst of hedges from spending all CPU on handshakes.
	maxConcurrentDials = 32
)

// dialer opens the connections to one endpoint.
type dialer struct {
	tlsConfig *tls.Config
	semaphore chan struct{}
	resolver
	connectAddress func(ctx context.Context, network, address string) (net.Conn, error)
}

func newDialer(tlsConfig *tls.Config) *dialer {
	tlsConfig = cmp.Or(tlsConfig.Clone(), &tls.Config{})
	tlsConfig.NextProtos = []string{"http/1.1"}
	return &dialer{tlsConfig, make(chan struct{}, maxConcurrentDials), resolver{resolveHost: net.DefaultResolver.LookupNetIP, lastAddresses: map[string][]netip.Addr{}}, new(net.Dialer).DialContext}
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
	addresses, err := d.listAddresses(ctx, host)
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
	socket, err := d.connectFirst(ctx, orderAddresses(addresses), port)
	if err != nil {
		return nil, err
	}
	if tcpSocket, isTCP := socket.(*net.TCPConn); isTCP {
		_ = tcpSocket.SetLinger(0) // An orderly close would occupy the local port for a minute in TIME_WAIT.
		socket = rawio.WrapConnection(tcpSocket)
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

// orderAddresses spreads connections over the addresses of the preferred family, which is that of
// addresses[0]. The other family follows the second of them, in case the preferred one has no route.
func orderAddresses(addresses []netip.Addr) []netip.Addr {
	var preferred, others []netip.Addr
	for _, index := range rand.Perm(len(addresses)) {
		if address := addresses[index].Unmap(); address.Is4() == addresses[0].Unmap().Is4() {
			preferred = append(preferred, address)
		} else {
			others = append(others, address)
		}
	}
	return slices.Insert(preferred, min(2, len(preferred)), others...)
}

// connectFirst tries addresses in order, and returns the first error if none connects.
func (d *dialer) connectFirst(ctx context.Context, addresses []netip.Addr, port string) (net.Conn, error) {
	var firstErr error
	for index, address := range addresses {
		timeout := dialTimeout / 3
		if index == len(addresses)-1 {
			timeout = dialTimeout
		}
		addressContext, cancel := context.WithTimeout(ctx, timeout)
		socket, err := d.connectAddress(addressContext, "tcp", net.JoinHostPort(address.String(), port))
		if cancel(); err == nil {
			return socket, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return nil, cmp.Or(firstErr, errors.New("the host has no address"))
}
