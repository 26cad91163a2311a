package ledger

import (
	"errors"
	"net"
	"time"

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

// WithReadLeases lets the members of a fleet answer reads of the current state from memory, without a store request.
// duration is from 50 ms to 5 s, and 250 ms suits S3. The default, 0, disables leases. Without [WithPeers] it has no effect.
//
// Such a read can be stale if the clocks of two machines, or of the fleet's only one, fail to count a pause. Commits never rely on a lease.
// A member that fails, or a write of a store-only instance, delays the writes of a partition by up to 1.1 times duration.
func WithReadLeases(duration time.Duration) Option {
	return func(c *config.Config) { c.ReadLeaseDuration = duration }
}
