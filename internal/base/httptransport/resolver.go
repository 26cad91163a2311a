package httptransport

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// lookupTimeout allows for name servers that are down, each of which takes 5 s by default.
	lookupTimeout = 30 * time.Second
	// maxRefreshDelay is how long a dial waits for a lookup before it uses the previous addresses.
	maxRefreshDelay = 100 * time.Millisecond
)

// resolver shares lookups among dials. A lookup outlives the dials that wait for it, so
// a slow name server delays only the first connection to a host.
type resolver struct {
	resolveHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
	lookups     singleflight.Group

	mutex         sync.Mutex
	lastAddresses map[string][]netip.Addr
}

// listAddresses returns the addresses of host. The caller must not modify them.
func (r *resolver) listAddresses(ctx context.Context, host string) ([]netip.Addr, error) {
	var refreshTimeout <-chan time.Time
	if r.getLastAddresses(host) != nil {
		refreshTimeout = time.After(maxRefreshDelay)
	}
	var err error
	select {
	case result := <-r.lookups.DoChan(host, func() (any, error) { return nil, r.refreshAddresses(context.WithoutCancel(ctx), host) }):
		err = result.Err
	case <-refreshTimeout:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if addresses := r.getLastAddresses(host); addresses != nil {
		return addresses, nil
	}
	return nil, err
}

func (r *resolver) getLastAddresses(host string) []netip.Addr {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastAddresses[host]
}

func (r *resolver) refreshAddresses(ctx context.Context, host string) error {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := r.resolveHost(ctx, "ip", host)
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.lastAddresses[host] = addresses
	}
	return err
}
