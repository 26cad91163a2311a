package partition

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

type excerptID struct {
	start  string
	extent head.Extent
}

// sharedExcerpts has the excerpts that waits read.
type sharedExcerpts struct {
	calls background.SharedCalls[excerptID, *View]
	// recent has each result for a poll interval, as a *View by its excerptID.
	recent sync.Map
}

// loadOwnerExcerpt calls the owner. The waits that one commit wakes make one call per instance.
func (m *Manager) loadOwnerExcerpt(ctx context.Context, start string, needed demand) (*View, error) {
	isOwn := false
	callOwner := func() (*View, error) {
		isOwn = true
		return m.Peers.LoadExcerpt(ctx, start, needed.Freshness, needed.extent)
	}
	if !needed.SharesCalls {
		return callOwner()
	}
	if needed.SpeculativeSequence != 0 {
		if view := m.Peers.FindNotifiedView(start, needed.extent); view != nil {
			return view, nil
		}
	}
	for id := (excerptID{start, *needed.extent}); ; {
		if recent, found := m.excerpts.recent.Load(id); found {
			if view := recent.(*View); view.Sequence >= needed.Sequence {
				return view, nil
			}
		}
		view, err := m.excerpts.calls.ShareCall(ctx, id, func() (*View, error) {
			view, err := callOwner()
			if errors.Is(err, peer.ErrNoOwner) {
				return nil, nil // The other callers would each wait for the same timeout, in turn.
			}
			if err == nil {
				m.excerpts.recent.Store(id, view)
				time.AfterFunc(m.Settings.PollInterval, func() { m.excerpts.recent.CompareAndDelete(id, view) })
			}
			return view, err
		})
		if err == nil && view == nil {
			return nil, peer.ErrNoOwner
		}
		if err != nil || isOwn || view.Sequence >= needed.Sequence {
			return view, err
		}
	}
}
