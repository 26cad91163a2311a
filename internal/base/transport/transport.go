// Package transport declares how the instances of a database exchange messages in peer mode.
package transport

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/overload"
)

// MaxPayloadSize bounds the payload of a request or reply. MaxMessageSize adds room for its header.
const (
	MaxPayloadSize = 24 << 20
	MaxMessageSize = MaxPayloadSize + 1<<10
)

var (
	// ErrOverloaded means that a bounded queue of the sender or the receiver had no room for the request or its reply.
	ErrOverloaded = errors.New("peer is overloaded")
	// ErrRefused is the ErrOverloaded of a request that has had no effect, and never will.
	// A Transport that may deliver another copy of the request must not return it.
	ErrRefused = fmt.Errorf("%w, and has not handled the request", ErrOverloaded)
	// ErrUnsent is the ErrRefused of the sender's own queue. It says nothing about the receiver.
	ErrUnsent = fmt.Errorf("%w, which was not sent", ErrRefused)
)

// Key is the public key of one Transport.
type Key [32]byte

// Endpoint is what a caller needs to reach and authenticate a Transport.
type Endpoint struct {
	Address string
	Key     Key
}

// Server receives the requests of a Transport.
type Server interface {
	// AuthorizeKey reports whether the holder of key may send requests.
	AuthorizeKey(ctx context.Context, key Key) bool
	// ReserveHandler reports whether there is room for a request of size bytes. It precedes any allocation for that request.
	ReserveHandler(priority overload.Priority, size int) bool
	ReleaseHandler(size int)
	// HandleMessage returns the reply to an authorized caller, or nothing for ErrRefused. It runs in its own goroutine
	// and owns request. ctx has the caller's priority, and ends at its deadline or with its connection, or with cancel.
	HandleMessage(ctx context.Context, cancel context.CancelFunc, caller Key, request []byte) []byte
}

// Transport is one instance's access to the network. It is safe for concurrent use.
type Transport interface {
	GetEndpoint() Endpoint
	// ServeRequests passes requests to server until ctx ends, and then releases every resource.
	ServeRequests(ctx context.Context, server Server)
	// SendRequest returns the reply of target, which the caller owns. It returns promptly when ctx
	// ends, or as background.BeginDeferredWait permits. After an error other than ErrRefused, the request may still be handled. The caller never modifies request.
	SendRequest(ctx context.Context, target Endpoint, request []byte) ([]byte, error)
}
