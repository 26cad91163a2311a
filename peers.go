package ledger

import (
	"errors"
	"net"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/tlsnet"
)

// WithPeers enables peer mode, in which the instances of a database forward requests to each
// other. They find and authenticate each other through the store, and encrypt their traffic.
//
// listener is a TCP listener for this instance alone. DB.Close closes it; a failed OpenDatabase does not.
// advertisedAddress is the "host:port" at which the other instances reach listener. If it is empty,
// the listener's own address is used. OpenDatabase returns ErrInvalidArgument if the address has no
// specific host, as in ":7400" or "0.0.0.0:7400".
func WithPeers(listener net.Listener, advertisedAddress string) Option {
	return func(c *config.Config) {
		if peers, err := tlsnet.NewTransport(listener, advertisedAddress); err != nil {
			c.OptionError = errors.Join(c.OptionError, err)
		} else {
			c.Peers = peers
		}
	}
}

// WithoutPeerWork makes an instance in peer mode a client of the others: it sends them its reads and writes, but never owns
// a partition or holds a replica. It suits jobs and processes with little CPU time. Without [WithPeers] it has no effect.
func WithoutPeerWork() Option { return func(c *config.Config) { c.IsPeerClient = true } }
