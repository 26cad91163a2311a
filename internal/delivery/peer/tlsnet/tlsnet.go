// Package tlsnet is the peer transport: multiplexed calls over TLS 1.3, with both ends identified by their
// public keys. journal/peer-transport.md compares it with other libraries.
package tlsnet

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/handoff"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

const (
	// protocolName is negotiated in the handshake. An incompatible change to messages needs a new one.
	protocolName = "ledger-peer/2"
	// dialTimeout ends the growing pauses of TCP between its attempts to connect.
	dialTimeout = 3 * time.Second
	// handshakeTimeout includes the server's GET of the roster, and the handshakes of a whole fleet that restarts.
	handshakeTimeout = 10 * time.Second
	// maxCallCount bounds the unanswered requests of one end of a connection, and maxMessageCount adds its replies.
	maxCallCount    = 4096
	maxMessageCount = 2 * maxCallCount
	// maxHostLength is the limit of a DNS name.
	maxHostLength = 253
)

// Transport implements transport.Transport. Two peers share one connection, unless both dial at the same time.
type Transport struct {
	listener    net.Listener
	endpoint    transport.Endpoint
	certificate tls.Certificate
	tasks       *background.Group
	// sendBudget covers queued messages, and receiveBudget partly received replies.
	sendBudget, receiveBudget byteBudget
	// signals wake the handlers, and the callers that wait for a reply.
	signals  *handoff.Pool
	handlers *handoff.Workers[receivedCall]

	// server is set by ServeRequests.
	server atomic.Pointer[transport.Server]

	mutex sync.Mutex
	// clients has the connections that this end has dialed, and callers those that it has accepted.
	clients, callers map[transport.Key]*connection
}

// NewTransport generates a key that never leaves the process. An empty advertisedAddress means the address of listener.
func NewTransport(listener net.Listener, advertisedAddress string) (*Transport, error) {
	if listener == nil {
		return nil, errors.New("the peer listener is nil")
	}
	address := cmp.Or(advertisedAddress, listener.Addr().String())
	if err := validateAddress(address); err != nil {
		return nil, fmt.Errorf("advertised peer address %q: %w", address, err)
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	signals := handoff.NewPool()
	return &Transport{
		listener: listener, endpoint: transport.Endpoint{Address: address, Key: transport.Key(publicKey)},
		certificate: tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: privateKey},
		tasks:       background.NewGroup(), clients: map[transport.Key]*connection{}, callers: map[transport.Key]*connection{},
		signals: signals, handlers: handoff.NewWorkers(signals, receivedCall.serveCall),
	}, nil
}

func validateAddress(address string) error {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return err
	}
	if host == "" || len(host) > maxHostLength || strings.ContainsFunc(host, unicode.IsSpace) || net.ParseIP(host).IsUnspecified() {
		return errors.New("the host must be a name or IP address at which other instances reach this one")
	}
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return errors.New("the port must be a number from 1 to 65535")
	}
	return nil
}

// GetEndpoint implements transport.Transport.
func (t *Transport) GetEndpoint() transport.Endpoint { return t.endpoint }

// buildTLSConfig has no certificate authority. The handshake proves that the other end holds the
// private key of its certificate, and the caller compares the public key with the roster.
func (t *Transport) buildTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{protocolName}, Certificates: []tls.Certificate{t.certificate},
		ClientAuth: tls.RequireAnyClientCert, InsecureSkipVerify: true, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}
}

// runHandshake returns the key that the other end has proved to hold.
func runHandshake(ctx context.Context, connection *tls.Conn) (transport.Key, error) {
	if err := connection.HandshakeContext(ctx); err != nil {
		return transport.Key{}, err
	}
	state := connection.ConnectionState()
	key, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	if !isEd25519 || state.NegotiatedProtocol == "" {
		return transport.Key{}, fmt.Errorf("%v does not use protocol %s", connection.RemoteAddr(), protocolName)
	}
	return transport.Key(key), nil
}
