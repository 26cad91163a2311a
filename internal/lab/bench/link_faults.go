package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// InstanceFault is a fault of some of the instances. Its value is its field in --phase.
type InstanceFault string

// Instance faults.
const (
	// FaultThrottle leaves an instance a quarter of the CPU that it needs.
	FaultThrottle InstanceFault = "throttle"
	// FaultSteal stops an instance for stolenShare of the time, in short random bursts, as an oversubscribed host does.
	FaultSteal InstanceFault = "steal"
	// FaultFreeze pauses an instance, and FaultFlap cuts its peer traffic, in every second faultInterval.
	FaultFreeze InstanceFault = "freeze"
	FaultFlap   InstanceFault = "flap"
	// FaultNoPut fails every PUT, as with HTTP 500.
	FaultNoPut InstanceFault = "no-put"
	// FaultSlowStore adds slowStoreDelay to every store request.
	FaultSlowStore InstanceFault = "slow-store"
	// FaultSlowZone makes the store requests of the standard profile four times slower.
	FaultSlowZone InstanceFault = "slow-zone"
	// FaultPeerCut blocks all peer traffic, FaultStoreCut all store requests, and FaultIsolate both.
	FaultStoreCut InstanceFault = "store-cut"
	FaultPeerCut  InstanceFault = "peer-cut"
	FaultIsolate  InstanceFault = "isolate"
)

const faultInterval, slowStoreDelay = time.Second, 500 * time.Millisecond

var (
	instanceFaults = []InstanceFault{FaultThrottle, FaultSteal, FaultFreeze, FaultFlap, FaultNoPut, FaultSlowStore, FaultSlowZone, FaultPeerCut, FaultStoreCut, FaultIsolate}
	errInjected    = errors.New("injected store failure")
)

// takesMachines reports whether f applies to whole machines, as the failure of a zone does.
func (f InstanceFault) takesMachines() bool { return f == FaultStoreCut || f == FaultIsolate }

// linkFaultOperation replaces the fault of the instance's links to the store and to its peers.
type linkFaultOperation struct {
	Fault      InstanceFault
	Start, End time.Time
}

func (o linkFaultOperation) executeOperation(_ context.Context, s *server, _ *Response) error {
	s.store.faults.current.Store(&o)
	return nil
}

// linkFaults applies the last linkFaultOperation.
type linkFaults struct {
	current atomic.Pointer[linkFaultOperation]
}

// getFault returns the fault that applies now and its remaining time, or "".
func (f *linkFaults) getFault() (fault InstanceFault, remaining time.Duration) {
	o := f.current.Load()
	if o == nil || !time.Now().Before(o.End) {
		return "", 0
	}
	if o.Fault != FaultFlap {
		return o.Fault, time.Until(o.End)
	}
	if remaining = faultInterval - time.Since(o.Start)%(2*faultInterval); remaining > 0 {
		return FaultPeerCut, remaining
	}
	return "", 0
}

// waitForPeerLink returns once peer traffic passes, or the error of ctx.
func (f *linkFaults) waitForPeerLink(ctx context.Context) error {
	for fault, remaining := f.getFault(); fault == FaultPeerCut || fault == FaultIsolate; fault, remaining = f.getFault() {
		if !sleepFor(ctx, remaining) {
			return ctx.Err()
		}
	}
	return nil
}

// waitForStoreLink precedes a store request, and returns an error if that is lost.
func (f *linkFaults) waitForStoreLink(ctx context.Context, isPut bool) error {
	switch fault, remaining := f.getFault(); {
	case fault == FaultSlowStore:
		sleepFor(ctx, slowStoreDelay)
	case fault == FaultSlowZone:
		sleepFor(ctx, 3*(20*time.Millisecond+rand.N(60*time.Millisecond)))
	case fault == FaultIsolate || fault == FaultStoreCut:
		sleepFor(ctx, remaining)
		return errInjected
	case fault == FaultNoPut && isPut:
		return errInjected
	}
	return nil
}

// faultyTransport holds back the messages in both directions, as a path that drops packets does.
type faultyTransport struct {
	transport.Transport
	faults *linkFaults
}

func (t faultyTransport) SendRequest(ctx context.Context, endpoint transport.Endpoint, request []byte) ([]byte, error) {
	if err := t.faults.waitForPeerLink(ctx); err != nil {
		return nil, err
	}
	reply, err := t.Transport.SendRequest(ctx, endpoint, request)
	if err := t.faults.waitForPeerLink(ctx); err != nil {
		return nil, err
	}
	return reply, err
}

func (t faultyTransport) ServeRequests(ctx context.Context, server transport.Server) {
	t.Transport.ServeRequests(ctx, faultyServer{server, ctx, t.faults})
}

type faultyServer struct {
	transport.Server
	lifetime context.Context
	faults   *linkFaults
}

// ReserveHandler stalls the whole connection, whose reader calls it.
func (s faultyServer) ReserveHandler(priority overload.Priority, size int) bool {
	return s.faults.waitForPeerLink(s.lifetime) == nil && s.Server.ReserveHandler(priority, size)
}
