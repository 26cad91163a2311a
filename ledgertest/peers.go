package ledgertest

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

const (
	// peerLatency is the one-way delay of a message between peers.
	peerLatency      = 50 * time.Microsecond
	joinTimeout      = 30 * time.Second
	joinPollInterval = 5 * time.Millisecond
)

// Peer is an Instance in peer mode. Its network is in memory, so it opens no port.
type Peer struct {
	*Instance

	node *memnet.Node
}

// OpenPeers opens count instances as if with [ledger.WithPeers], and returns when they know each other.
// They join the peers of earlier calls, and work beside the store-only instances of OpenInstance.
// After DisconnectStore, the calls of a Peer still succeed as far as other peers can serve them.
func (d *Database) OpenPeers(count int, options ...ledger.Option) (peers []*Peer) {
	d.t.Helper()
	for range count {
		node := d.network.AddNode()
		peers = append(peers, &Peer{d.OpenInstance(append(slices.Clip(options), func(settings *config.Config) { settings.Peers = node })...), node})
	}
	isJoining := func(p *Peer) bool { return p.getMemberCount() == 0 || p.getMemberCount() != peers[0].getMemberCount() }
	for startedAt := time.Now(); slices.ContainsFunc(peers, isJoining); time.Sleep(joinPollInterval) {
		if time.Since(startedAt) > joinTimeout {
			d.t.Fatalf("ledgertest: %d peers did not join within %v", count, joinTimeout)
		}
	}
	return peers
}

func (p *Peer) getMemberCount() int {
	return engine.UnwrapHandle(p.DB).GetResolver().Partitions.Peers.Mesh.GetMemberCount()
}

// DisconnectPeers drops every later message from and to p. All instances keep working, through the store.
func (p *Peer) DisconnectPeers() { p.node.SetCut(true, true) }

// ReconnectPeers undoes DisconnectPeers.
func (p *Peer) ReconnectPeers() { p.node.SetCut(false, false) }
