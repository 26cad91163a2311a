package partition

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// splitOwnedHead is SplitHead for a head that this instance flushes constantly.
func (m *Manager) splitOwnedHead(ctx context.Context, view *View, separators []string) error {
	if resumeFlushes := m.pauseFlushes(view, 0); resumeFlushes != nil {
		defer resumeFlushes()
	}
	view, err := m.waitForLastFlush(ctx, view)
	if view == nil {
		return err
	}
	return m.SplitHead(ctx, view, separators)
}

// delegateCreation reports whether the head of an uncreated link of parent exists now. Its owner creates it, and so needs no GET
// for its first PUT. If each caller did, every split would cost a GET of the parent and a PUT of the new head per instance.
func (m *Manager) delegateCreation(ctx context.Context, parent *View, link head.Link) bool {
	if m.Peers == nil || link.InitialState == "" {
		return false
	}
	_, err := m.layout.delegations.ShareCall(ctx, link, func() (_ struct{}, err error) {
		if m.layout.created.Contains(link.Start) {
			return struct{}{}, nil
		}
		holder := link.Start
		if link.InitialState == head.OmittedState {
			holder = parent.Keys.Start
		}
		var e codec.Encoder
		e.PutString(parent.Keys.Start)
		e.PutString(link.Start)
		e.PutString(link.InitialState)
		if _, err = m.Peers.CallOwner(ctx, peer.HashHead(holder), peer.MethodCreateHead, e.Bytes); err == nil {
			m.layout.created.Add(strings.Clone(link.Start), struct{}{})
		}
		return struct{}{}, err
	})
	return err == nil
}

func (m *Manager) serveCreation(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	parentStart, link := d.GetString(), head.Link{Start: d.GetString(), InitialState: d.GetString()}
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	if e.PutBool(true); link.InitialState != head.OmittedState {
		return m.createOwnedHead(ctx, link)
	}
	parent, err := m.heads.LoadView(ctx, parentStart, Freshness{})
	if err != nil {
		return err
	}
	index := slices.IndexFunc(parent.Links, func(other head.Link) bool { return other.Start == link.Start })
	if index < 0 || parent.Links[index].InitialState != "" && !m.delegateCreation(ctx, parent, parent.Links[index]) {
		return peer.ErrNoOwner
	}
	return nil
}

// createOwnedHead is createLinkedHead that also caches the head.
func (m *Manager) createOwnedHead(ctx context.Context, link head.Link) error {
	object := objectstore.Object{Body: []byte(link.InitialState)}
	view, err := m.heads.DecodeView(link.Start, object, nil)
	if err != nil || m.heads.GetView(link.Start) != nil {
		return err
	}
	view.Sequence, view.RequestedAt = m.GetSequence(), time.Now()
	if view.ETag, err = m.Store.PutIdempotently(ctx, m.GetHeadName(link.Start), object.Body, objectstore.NoETag); err == nil {
		m.layout.unwritten.Add(strings.Clone(link.Start), struct{}{})
		m.heads.StoreView(view)
	} else if errors.Is(err, objectstore.ErrPreconditionFailed) {
		return nil
	}
	return err
}

// gatherReroutedRequests briefly delays the first PUT of a split's new head. The requests that have waited for
// its creation arrive together, and all but the first would otherwise wait for another round trip.
func (m *Manager) gatherReroutedRequests(ctx context.Context, start string) {
	if m.layout.unwritten.Remove(start) {
		_ = background.SleepFor(ctx, m.Store.GetDelay(policy.RerouteDelay)) // The queue checks ctx.
	}
}
