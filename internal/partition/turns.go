package partition

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// AcquireTurn waits for a turn among all members if the head has an owner, and otherwise among the closures of this instance.
// Only an owner's grant has a partial view.
func (m *Manager) AcquireTurn(ctx context.Context, request turn.Request) (turn.Grant, error) {
	if start, err := m.Directory.FindStart(ctx, directory.Position{Key: request.GetFirstKey()}); err == nil && m.Peers != nil {
		if grant, err := m.Peers.AcquireTurn(ctx, start, request); !errors.Is(err, peer.ErrNoOwner) {
			return grant, err
		}
	}
	request.TurnTimeout = m.Store.GetDelay(policy.MaxExclusiveDuration) // A local closure cannot die alone.
	return m.turns.AcquireTurn(ctx, request, func() (*View, error) {
		return m.LoadHead(ctx, request.GetFirstKey(), Freshness{MaxAge: m.Store.GetDelay(policy.MaxRaceViewAge)})
	})
}

// AnnounceWrites is turn.Table.AnnounceWrites for the turn that came with view. An unreachable owner does not stop the attempt.
func (m *Manager) AnnounceWrites(ctx context.Context, view *View, announcement turn.Announcement) bool {
	if !view.IsPartial() {
		return m.turns.AnnounceWrites(announcement, view)
	}
	isAccepted, err := m.Peers.AnnounceWrites(ctx, view.Keys.Start, announcement)
	return isAccepted || err != nil
}

// ReleaseTurn ends the turn that came with view.
func (m *Manager) ReleaseTurn(view *View, request *turn.Request) {
	if !view.IsPartial() {
		m.turns.ReleaseTurn(request.Transaction)
	} else {
		m.Peers.ReleaseTurn(view.Keys.Start, request.Transaction)
	}
}

// HasTurns reports whether closures are taking turns on key. view is the result of PreviewKey.
func (m *Manager) HasTurns(view *View, key string) bool {
	return view.HasTurns || m.turns.HasRecentConflict(key)
}

// SelectKeysInHead returns those of keys that, by the directory, share a head with key.
func (m *Manager) SelectKeysInHead(ctx context.Context, key string, keys []string) (selected []string, err error) {
	start, err := m.Directory.FindStart(ctx, directory.Position{Key: key})
	for index := 0; index < len(keys) && err == nil; index++ {
		var otherStart string
		if otherStart, err = m.Directory.FindStart(ctx, directory.Position{Key: keys[index]}); otherStart == start || keys[index] == key {
			selected = append(selected, keys[index])
		}
	}
	return selected, err
}

// PreviewAtOwner returns a partial view for key, with entryCount 0 or 1, from the cache of its owner. It returns nil without one.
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
