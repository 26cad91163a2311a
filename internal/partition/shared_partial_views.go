package partition

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

type partialViewID struct {
	start  string
	extent head.Extent
}

// sharedPartialViews has what the concurrent reads of a head share: the partial views of waits, and the GETs that replace them.
type sharedPartialViews struct {
	calls background.SharedCalls[partialViewID, *View]
	// recent has each result for a poll interval, as a *View by its partialViewID.
	recent sync.Map
	// polls has the calls of Watcher.pollHead, by start key.
	polls singleflight.Group
	// reservedHeads has the start keys for which a call of bypassOwner reserves the size of a GET.
	reservedHeads sync.Map
	// pausedHeads has the start keys of pauseDownloads.
	pausedHeads sync.Map
}

// loadOwnerPartialView calls the owner. The waits that one commit wakes make one call per instance.
func (m *Manager) loadOwnerPartialView(ctx context.Context, start string, needed demand) (*View, error) {
	if !needed.SharesCalls {
		return m.Peers.LoadPartialView(ctx, start, needed.Freshness, needed.extent)
	}
	if needed.SpeculativeSequence != 0 {
		if view := m.Peers.Subscriber.FindWaitView(start, needed.extent); view != nil {
			return view, nil
		}
	}
	if read := needed.Deferred; read != nil && read.Extent == *needed.extent && read.View.Keys.Start == start && read.View.Sequence >= needed.Sequence {
		return read.View, nil
	}
	for id := (partialViewID{start, *needed.extent}); ; {
		if recent, found := m.partialViews.recent.Load(id); found {
			if view := recent.(*View); view.Sequence >= needed.Sequence {
				return view, nil
			}
		}
		isOwn := false
		view, err := m.partialViews.calls.ShareCall(ctx, id, func() (*View, error) {
			isOwn = true
			view, err := m.Peers.WaitReads.LoadWaitView(ctx, start, needed.Freshness, needed.extent)
			if errors.Is(err, peer.ErrNoOwner) {
				return nil, nil // The other callers would each wait for the same timeout, in turn.
			}
			if err == nil {
				m.partialViews.recent.Store(id, view)
				time.AfterFunc(m.Settings.PollInterval, func() { m.partialViews.recent.CompareAndDelete(id, view) })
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
