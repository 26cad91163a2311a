// Package memnet is a peer transport within one process, with injected faults.
// It works in a testing/synctest bubble.
package memnet

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
)

var (
	errRefused = errors.New("connection refused")
	errReset   = errors.New("connection reset")
)

// Conditions apply to each request and each reply.
type Conditions struct {
	// A message takes Delay plus a random part of Jitter, which reorders messages.
	Delay, Jitter time.Duration
	// LossRatio is the share of messages that are dropped. Their calls fail as on a reset connection.
	LossRatio float64
	// DuplicateRatio is the share of requests that are handled again, up to DuplicateDelay later.
	DuplicateRatio float64
	DuplicateDelay time.Duration
}

// Network connects Nodes.
type Network struct {
	messageCount, byteCount atomic.Int64

	mutex      sync.Mutex
	random     *rand.Rand
	conditions Conditions
	nodes      map[string]*Node
	cutLinks   map[[2]*Node]bool
	// changed is closed and replaced when a fault begins or ends.
	changed chan struct{}
}

// NewNetwork returns a Network whose random faults follow seed.
func NewNetwork(seed uint64, conditions Conditions) *Network {
	return &Network{
		random: rand.New(rand.NewPCG(seed, 0)), conditions: conditions,
		nodes: map[string]*Node{}, cutLinks: map[[2]*Node]bool{}, changed: make(chan struct{}),
	}
}

// AddNode returns the transport for one instance.
func (n *Network) AddNode() *Node { return n.AddNodeOnHost("") }

// AddNodeOnHost is AddNode for an instance whose address names host, unless that is empty.
func (n *Network) AddNodeOnHost(host string) *Node {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	address := fmt.Sprintf("node-%d", len(n.nodes))
	if host != "" {
		address = fmt.Sprintf("%s:%d", host, len(n.nodes))
	}
	node := &Node{network: n, endpoint: transport.Endpoint{Address: address, Key: sha256.Sum256([]byte(address))}}
	node.lifetime, node.kill = context.WithCancel(context.Background())
	n.nodes[address] = node
	return node
}

// GetTraffic returns the totals of the requests and replies sent so far.
func (n *Network) GetTraffic() (messageCount, byteCount int64) {
	return n.messageCount.Load(), n.byteCount.Load()
}

// SetConditions applies to messages that are sent afterwards.
func (n *Network) SetConditions(conditions Conditions) {
	n.changeFaults(func() { n.conditions = conditions })
}

// SetLinkCut holds back, or releases, the messages in one direction.
func (n *Network) SetLinkCut(from, to *Node, isCut bool) {
	n.changeFaults(func() { n.cutLinks[[2]*Node{from, to}] = isCut })
}

// HealFaults ends every cut and pause.
func (n *Network) HealFaults() {
	n.changeFaults(func() {
		clear(n.cutLinks)
		for _, node := range n.nodes {
			node.isInboundCut, node.isOutboundCut, node.isPaused = false, false, false
		}
	})
}

func (n *Network) changeFaults(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	close(n.changed)
	n.changed = make(chan struct{})
}

// messageFaults is what the Conditions do to one message.
type messageFaults struct {
	delay, duplicateDelay time.Duration
	isLost, isDuplicated  bool
}

func (n *Network) drawFaults(message []byte) messageFaults {
	n.messageCount.Add(1)
	n.byteCount.Add(int64(len(message)))
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return messageFaults{
		delay:          n.conditions.Delay + time.Duration(n.random.Float64()*float64(n.conditions.Jitter)),
		duplicateDelay: time.Duration(n.random.Float64() * float64(n.conditions.DuplicateDelay)),
		isLost:         n.random.Float64() < n.conditions.LossRatio,
		isDuplicated:   n.random.Float64() < n.conditions.DuplicateRatio,
	}
}

// waitForDelivery reports whether a message arrives. A cut link drops it once callEnded is
// closed. A paused node keeps it, as a socket buffer does.
func (n *Network) waitForDelivery(from, to *Node, delay time.Duration, callEnded <-chan struct{}) bool {
	if background.SleepFor(to.lifetime, delay) != nil {
		return false
	}
	for {
		n.mutex.Lock()
		isCut := from.isOutboundCut || to.isInboundCut || n.cutLinks[[2]*Node{from, to}]
		isPaused, changed := from.isPaused || to.isPaused, n.changed
		n.mutex.Unlock()
		var dropped <-chan struct{}
		if isCut {
			dropped = callEnded
		} else if !isPaused {
			return true
		}
		select {
		case <-changed:
			continue
		case <-dropped:
		case <-from.lifetime.Done():
		case <-to.lifetime.Done():
		}
		return false
	}
}

// Node implements transport.Transport.
type Node struct {
	network  *Network
	endpoint transport.Endpoint
	lifetime context.Context
	kill     context.CancelFunc

	// The mutex of network guards these fields.
	server                                transport.Server
	isInboundCut, isOutboundCut, isPaused bool
}

// KillNode resets the node's connections and refuses new ones, permanently.
func (n *Node) KillNode() { n.kill() }

// SetPaused holds back the node's messages, and delivers all of them when the pause ends.
// The goroutines of its instance keep running.
func (n *Node) SetPaused(isPaused bool) { n.network.changeFaults(func() { n.isPaused = isPaused }) }

// SetCut is SetLinkCut for the links from and to all other nodes.
func (n *Node) SetCut(isInboundCut, isOutboundCut bool) {
	n.network.changeFaults(func() { n.isInboundCut, n.isOutboundCut = isInboundCut, isOutboundCut })
}

// GetEndpoint implements transport.Transport.
func (n *Node) GetEndpoint() transport.Endpoint { return n.endpoint }

// ServeRequests implements transport.Transport.
func (n *Node) ServeRequests(ctx context.Context, server transport.Server) {
	n.network.changeFaults(func() { n.server = server })
	<-ctx.Done()
	n.kill()
}

// SendRequest implements transport.Transport.
func (n *Node) SendRequest(ctx context.Context, endpoint transport.Endpoint, request []byte) ([]byte, error) {
	network := n.network
	network.mutex.Lock()
	target := network.nodes[endpoint.Address]
	isListening := target != nil && target.server != nil
	network.mutex.Unlock()
	if !isListening || n.lifetime.Err() != nil || target.lifetime.Err() != nil {
		return nil, errRefused
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	call, faults := transport.Call{Header: transport.NewHeader(ctx), Caller: n.endpoint.Key, Request: request}, network.drawFaults(request)
	if faults.isDuplicated {
		go n.deliverRequest(target, call, messageFaults{delay: faults.delay + faults.duplicateDelay}, ctx.Done())
	}
	replies := make(chan []byte, 1)
	go func() {
		stopReset := context.AfterFunc(target.lifetime, func() { cancel(errReset) })
		reply, isHandled := n.deliverRequest(target, call, faults, ctx.Done())
		if stopReset() && isHandled {
			if faults := network.drawFaults(reply); network.waitForDelivery(target, n, faults.delay, ctx.Done()) && !faults.isLost {
				replies <- reply
				return
			}
		}
		cancel(errReset)
	}()
	select {
	case reply := <-replies:
		switch {
		case len(reply) > 0:
			return reply, nil
		case faults.isDuplicated:
			return nil, transport.ErrOverloaded
		}
		return nil, transport.ErrRefused
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (n *Node) deliverRequest(target *Node, call transport.Call, faults messageFaults, callEnded <-chan struct{}) (reply []byte, isHandled bool) {
	if !n.network.waitForDelivery(n, target, faults.delay, callEnded) || faults.isLost {
		return nil, false
	}
	if !target.server.ReserveHandler(call.Priority, len(call.Request)) {
		return nil, true
	}
	ctx, cancel := context.WithCancel(target.lifetime)
	defer cancel()
	defer context.AfterFunc(n.lifetime, cancel)()
	call.Request, call.ReceivedAt = bytes.Clone(call.Request), time.Now()
	return call.RunHandler(ctx, target.server)
}
