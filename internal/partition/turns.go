package partition

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// AcquireTurn waits for a turn among all members if the key has an owner, and otherwise among the closures of this instance.
func (m *Manager) AcquireTurn(ctx context.Context, request turn.Request) turn.Grant {
	if start, err := m.Directory.FindStart(ctx, directory.Position{Key: request.Key}); err == nil && m.Peers != nil {
		if grant, err := m.Peers.AcquireTurn(ctx, start, request); err == nil {
			return grant
		}
	}
	// A local holder cannot die alone. Other instances write the head, so its cached version is probably stale.
	request.HoldTimeout = policy.MaxTurnDuration
	return m.turns.AcquireTurn(ctx, request, m.Store.GetDelay(policy.TurnReadTime), func() *tree.Entry { return nil })
}

// YieldToHolder is turn.Table.YieldToHolder for a Commit of this instance, which may own its keys.
func (m *Manager) YieldToHolder(ctx context.Context, commit *head.Request) {
	m.turns.YieldToHolder(ctx, commit, m.Store.GetDelay(2*policy.TurnReadTime))
}

// ReleaseTurn ends a turn that no Commit has ended.
func (m *Manager) ReleaseTurn(grant turn.Grant, key string, transaction tree.TransactionID) {
	if grant.View != nil {
		m.Peers.ReleaseTurn(grant.View.Keys.Start, key, transaction)
	} else {
		m.turns.ReleaseTurn(key, transaction)
	}
}

// PreviewAtOwner returns an excerpt for key, with entryCount 0 or 1, from the cache of its owner. It returns nil without one.
func (m *Manager) PreviewAtOwner(ctx context.Context, key string, entryCount int) *View {
	if m.Peers == nil {
		return nil
	}
	start, err := m.Directory.FindStart(ctx, directory.Position{Key: key})
	if err != nil {
		return nil
	}
	view, err := m.Peers.PreviewHead(ctx, start, &head.Extent{Keys: keyrange.ForKey(key), Count: entryCount})
	if err != nil || !view.IsActive() || !view.Keys.ContainsKey(key) {
		return nil
	}
	return view
}

// PreviewVersion returns key's version and head as its owner or else this instance's cache
// has them, for a decision that affects only speed. The view is nil if the version is unknown.
func (m *Manager) PreviewVersion(ctx context.Context, key string) (tree.Entry, *View) {
	if view := m.PreviewAtOwner(ctx, key, 1); view != nil {
		if entry, found, err := view.FindVersion(ctx, m.Objects, key); err == nil && found {
			return entry, view
		}
	}
	if view := m.FindCachedHead(ctx, key); view != nil {
		if entry, found := view.FindBufferedVersion(key); found {
			return entry, view
		}
	}
	return tree.Entry{}, nil
}
