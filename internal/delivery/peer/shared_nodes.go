package peer

import (
	"context"
	"errors"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Every replica of a head needs its upper nodes after each flush, and a slice that moves needs all of its nodes again.
// While the store refuses requests, members therefore load a node through the one member that its ID selects.

const methodGetNode mesh.Method = 50

// RequestNode returns the encoded node from the member that loads it for all others. It returns
// nil if the caller has to read the store, which also reports a missing node with all details.
func (p *Endpoint) RequestNode(ctx context.Context, id tree.ObjectID) (body []byte, err error) {
	var e codec.Encoder
	tree.PutNodeID(&e, id)
	member, found := p.Mesh.FindOwner(xxhash.Sum64(e.Bytes))
	if !found || member == p.Mesh.GetSelf() {
		return nil, nil
	}
	d, err := p.CallMember(ctx, member, methodGetNode, e.Bytes)
	if errors.Is(err, ErrNoOwner) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return []byte(d.GetString()), d.FinishDecoding()
}

func (p *Endpoint) serveNode(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	id := tree.GetNodeID(d)
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	node, err := p.nodes.GetStoredNode(markRead(ctx), id)
	if err != nil {
		return err
	}
	body := tree.EncodeNode(node)
	e.PutString(string(body))
	return p.Overload.ReserveReply(ctx, len(body))
}
