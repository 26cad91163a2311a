package peer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	methodAcquireTurn mesh.Method = iota + 16
	methodReleaseTurn
)

// ServeTurns offers turns to the closures of all members. It must precede Start.
func (s *Service) ServeTurns(turns *turn.Table) {
	s.turns = turns
	s.handleHeadMethod(methodAcquireTurn, "peer.acquire_turn", s.serveTurn)
	s.handleHeadMethod(methodReleaseTurn, "peer.release_turn", func(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
		_, key := d.GetString(), d.GetString()
		turns.ReleaseTurn(key, head.GetTransactionID(d))
		e.PutBool(true)
		return d.FinishDecoding()
	})
}

// AcquireTurn asks the owner of the head that starts at start for a turn, or returns ErrNoOwner.
func (s *Service) AcquireTurn(ctx context.Context, start string, request turn.Request) (grant turn.Grant, err error) {
	var e codec.Encoder
	e.PutString(start)
	e.PutString(request.Key)
	head.PutTransactionID(&e, request.Transaction)
	e.PutUint(request.Priority)
	e.PutInt(int64(request.WaitTimeout))
	e.PutInt(int64(request.HoldTimeout))
	e.PutBool(request.ReadsStored)
	sentAt := time.Now()
	d, err := s.CallOwner(ctx, HashHead(start), methodAcquireTurn, e.Bytes)
	if err != nil {
		return grant, err
	}
	if grant.IsGranted, grant.IsContended = d.GetBool(), d.GetBool(); !grant.IsGranted {
		return grant, d.FinishDecoding()
	}
	if entries := tree.GetEntries(d); len(entries) > 0 {
		grant.Entry = &entries[0]
	}
	grant.View, err = s.decodeView(d, start, sentAt)
	return grant, err
}

// ReleaseTurn ends a turn in the background. If the call is lost, the turn times out.
func (s *Service) ReleaseTurn(start, key string, transaction tree.TransactionID) {
	var e codec.Encoder
	e.PutString(start)
	e.PutString(key)
	head.PutTransactionID(&e, transaction)
	s.Tasks.StartTask(policy.MaxTurnDuration, func(ctx context.Context) { _, _ = s.CallOwner(ctx, HashHead(start), methodReleaseTurn, e.Bytes) })
}

func (s *Service) serveTurn(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start := d.GetString()
	request := turn.Request{
		Key: d.GetString(), Transaction: head.GetTransactionID(d), Priority: d.GetUint(), WaitTimeout: min(time.Duration(d.GetInt()), policy.MaxTurnWait),
		HoldTimeout: min(time.Duration(d.GetInt()), policy.MaxTurnDuration), ReadsStored: d.GetBool(),
	}
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	var view *delivery.View
	var err error
	grant := s.turns.AcquireTurn(ctx, request, s.store.GetDelay(policy.TurnReadTime), func() *tree.Entry {
		if view, err = s.host.LoadStoredView(ctx, start, delivery.Freshness{}); err != nil {
			return nil
		}
		return findSettledVersion(view, request.Key)
	})
	e.PutBool(grant.IsGranted)
	if e.PutBool(grant.IsContended); !grant.IsGranted {
		return ctx.Err()
	}
	if view == nil && err == nil {
		view, err = s.host.LoadStoredView(ctx, start, delivery.Freshness{})
	}
	if err != nil || !view.IsActive() || !view.Keys.ContainsKey(request.Key) {
		s.turns.ReleaseTurn(request.Key, request.Transaction)
		return errors.Join(ErrNoOwner, err)
	}
	var entries []tree.Entry
	if grant.Entry != nil {
		entries = append(entries, *grant.Entry)
	}
	tree.PutEntries(e, entries)
	return s.encodeView(ctx, e, view, &head.Extent{Keys: keyrange.ForKey(request.Key)})
}

// findSettledVersion returns the buffered version of key, or nil if there is none or an intent may replace it.
func findSettledVersion(view *delivery.View, key string) *tree.Entry {
	entry, found := view.FindBufferedVersion(key)
	if !found || slices.ContainsFunc(view.Intents, func(in head.Intent) bool { return in.HasWriteIn(keyrange.ForKey(key)) }) {
		return nil
	}
	return &entry
}
