package partition

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// This file has what the write path needs to know of routes and speculative requests.

// AnnounceReads returns the context for a transaction's read of keyCount keys. It duplicates
// the GETs of many keys, since the first heads go stale while the slowest GET is outstanding.
func (m *Manager) AnnounceReads(ctx context.Context, keyCount int) context.Context {
	if keyCount >= head.WideParticipantCount {
		return storeio.WithDuplicateGets(ctx)
	}
	return ctx
}

// AnnounceCommit is PrepareWrite for a Commit that follows prewrites to other heads.
func (m *Manager) AnnounceCommit(status *View) {
	m.PrepareWrite(status, status.Load.GetRate() >= policy.StatusReloadRate)
}

// LoadHeadForWrite is LocateHead that skips the GET of an indirect head: a request needs only a recent base revision from it.
// A freshness without MaxAge always applies, so that a plan can replace views that have proved to be outdated.
func (m *Manager) LoadHeadForWrite(ctx context.Context, key string, freshness Freshness) (*View, error) {
	if freshness.MaxAge == 0 {
		return m.LoadPartialView(ctx, head.Extent{Keys: keyrange.ForKey(key)}, freshness)
	}
	if view := m.FindCachedHead(ctx, key); view != nil && m.IsIndirect(view) {
		freshness.Sequence = 0
	}
	return m.LocateHead(ctx, key, freshness)
}

// LoadKeyForWrite is LoadHeadForWrite for a caller that reads key from the view: with a reachable owner too, freshness applies and key's intents are present.
func (m *Manager) LoadKeyForWrite(ctx context.Context, key string, freshness Freshness) (*View, error) {
	if m.Peers == nil || m.Peers.Mesh.IsIsolated() {
		return m.LoadHeadForWrite(ctx, key, freshness)
	}
	return m.LoadPartialView(ctx, head.Extent{Keys: keyrange.ForKey(key)}, freshness)
}

// HasRevisionAges reports whether LoadRevisionAge is probably exact for key. A head with replicas is busy and has a lasting owner.
func (m *Manager) HasRevisionAges(key string) bool {
	return m.Peers != nil && len(m.Peers.GetSliceMap(m.Directory.FindKnownStart(key)).Slices) > 0
}

// LoadRevisionAge returns a lower bound of the time since the head of key reached revision. It needs peer mode.
func (m *Manager) LoadRevisionAge(ctx context.Context, key string, revision uint64) (time.Duration, error) {
	return m.Peers.LoadRevisionAge(ctx, m.Directory.FindKnownStart(key), key, revision)
}

// NewAttemptSubmission is NewSubmission for a request of an attempt whose status object is status.
func (m *Manager) NewAttemptSubmission(request *head.Request, freshness Freshness, status *View) *Submission {
	submission := m.NewSubmission(request, freshness)
	submission.AcceptPartialView()
	// Commits to an indirect head are the slowest, and other transactions wait for a Hold or an Abort.
	if request.Owner.IsWide() || request.Kind != head.KindCommit && (request.Kind != head.KindPrewrite || m.IsIndirect(status)) {
		submission.MarkLatencyCritical()
	}
	return submission
}
