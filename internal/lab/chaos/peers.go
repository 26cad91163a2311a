package chaos

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

// peerFaultKind is a fault of one instance's connections to its peers.
type peerFaultKind string

const (
	// peerReplyLoss drops what the instance sends on the connections that it has accepted, and then resets them.
	peerReplyLoss peerFaultKind = "peer_reply_loss"
	// peerRequestDelay delivers what it receives on those when the fault ends.
	peerRequestDelay peerFaultKind = "peer_request_delay"
	// peerPartition drops the requests to about half of the peers, so that heads get a second owner.
	peerPartition peerFaultKind = "peer_partition"
	// peerDuplicates sends each request again, later.
	peerDuplicates peerFaultKind = "peer_duplicates"
)

// peerFault is a message to an instance, which then injects the fault itself.
type peerFault struct {
	Kind     peerFaultKind
	Duration time.Duration
}

func listPeerFaults(target *instance) (faults []fault) {
	for _, kind := range []peerFaultKind{peerReplyLoss, peerRequestDelay, peerPartition, peerDuplicates} {
		faults = append(faults, fault{string(kind), func(duration time.Duration) error {
			_ = target.process.Load().encoder.Encode(requestMessage{PeerFault: &peerFault{kind, duration}}) // It fails only if the process has exited.
			time.Sleep(duration)
			return nil
		}})
	}
	return faults
}

// faultyTransport is the library's transport behind a proxy, with faults in what it sends.
type faultyTransport struct {
	transport.Transport
	listener net.Listener
	inbound  *proxy
	address  string
	fault    atomic.Pointer[peerFault]
}

// listenForPeers listens on loopback until ctx ends.
func listenForPeers(ctx context.Context) (t *faultyTransport, err error) {
	t = &faultyTransport{inbound: newProxy(ctx)}
	if t.listener, err = new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0"); err != nil {
		return nil, err
	}
	t.address, err = t.inbound.addListener(ctx, t.listener.Addr().String())
	return t, err
}

// enablePeers is a ledger.Option.
func (t *faultyTransport) enablePeers(c *config.Config) {
	ledger.WithPeers(t.listener, t.address)(c)
	t.Transport, c.Peers = c.Peers, t
}

func (t *faultyTransport) injectFault(fault *peerFault) {
	t.fault.Store(fault)
	time.AfterFunc(fault.Duration, func() { t.fault.CompareAndSwap(fault, nil) })
	switch fault.Kind {
	case peerReplyLoss:
		go t.inbound.loseReplies(fault.Duration)
	case peerRequestDelay:
		t.inbound.delayData(fault.Duration, 0)
	case peerPartition, peerDuplicates:
	}
}

// SendRequest implements transport.Transport.
func (t *faultyTransport) SendRequest(ctx context.Context, target transport.Endpoint, request []byte) ([]byte, error) {
	switch fault := t.fault.Load(); {
	case fault == nil:
	case fault.Kind == peerPartition && target.Key[fault.Duration%time.Duration(len(target.Key))]%2 == 0:
		<-ctx.Done()
		return nil, ctx.Err()
	case fault.Kind == peerDuplicates:
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 2*maxFaultDuration)
			defer cancel()
			if background.SleepFor(ctx, rand.N(fault.Duration)) == nil {
				_, _ = t.Transport.SendRequest(ctx, target, request) // Nobody waits for the reply to a duplicate.
			}
		}()
		reply, err := t.Transport.SendRequest(ctx, target, request)
		if errors.Is(err, transport.ErrRefused) {
			err = transport.ErrOverloaded // The duplicate may be handled.
		}
		return reply, err
	}
	return t.Transport.SendRequest(ctx, target, request)
}
