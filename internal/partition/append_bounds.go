package partition

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A prewritten append must follow the committed appends among all intents of its prefix. If each caller looked
// those up, the cost of a busy log would be quadratic. Its owner does so for all callers. See journal/global-log.md.

const methodBoundAppends mesh.Method = 52

// AppendBounds shares the lookups that order the appends of a prefix.
type AppendBounds struct {
	// ComputeBound returns a timestamp at or above those of the appends to prefix that had committed
	// when freshness was required. It must be set before JoinPeers.
	ComputeBound func(ctx context.Context, prefix string, freshness Freshness) (uint64, error)

	manager *Manager
	rounds  *delivery.Fetches[uint64]
}

// RequestBound returns the result of ComputeBound for the present from the owner of view's head.
// isShared is false if the caller has to compute it, because the head is not busy or no owner has answered.
func (b *AppendBounds) RequestBound(ctx context.Context, view *View, prefix string) (bound uint64, isShared bool, err error) {
	// Version 0.4 compatibility: it lacks the method.
	if m := b.manager; !view.IsPartial() || !view.HasFormat(codec.Format3) || float64(view.Load.PeakDemand) <= m.Settings.TargetDemand || m.Peers.Mesh.IsIsolated() {
		return 0, false, nil
	}
	var e codec.Encoder
	e.PutString(prefix)
	d, err := b.manager.Peers.CallOwner(ctx, peer.HashHead(view.Keys.Start), methodBoundAppends, e.Bytes)
	if errors.Is(err, peer.ErrNoOwner) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	bound = d.GetUint()
	return bound, d.FinishDecoding() == nil, nil
}

func (b *AppendBounds) serveBound(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	prefix := d.GetString()
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	bound, err := b.rounds.LoadView(ctx, prefix, boundSource{b, prefix}, b.manager.RequireFresh(), nil)
	if err == nil {
		e.PutUint(*bound)
	}
	return err
}

// boundSource implements delivery.FetchSource. A call shares only a round that begins after it has arrived.
type boundSource struct {
	*AppendBounds
	prefix string
}

func (s boundSource) FindViewLocked(Freshness) *uint64 { return nil }

func (s boundSource) GetFetchInterval(outstandingCount int) (interval time.Duration, isBlocked bool) {
	return s.manager.Store.GetDelay(policy.ReplicaFetchInterval), outstandingCount >= delivery.MaxFetchCount
}

func (s boundSource) FetchView(ctx context.Context, beginRequest func() (uint64, time.Time)) error {
	sequence, _ := beginRequest()
	bound, err := s.ComputeBound(ctx, s.prefix, Freshness{Sequence: sequence})
	if err == nil {
		s.rounds.AnswerFetches(s.prefix, func() (*uint64, uint64) { return &bound, sequence })
	}
	return err
}
