package partition

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// LoadHeadForWrite is LocateHead that skips the GET of an indirect head: a request needs only a recent base revision from it.
// A freshness without MaxAge always applies, so that a plan can replace views that have proved to be outdated.
func (p Planner) LoadHeadForWrite(ctx context.Context, key string, freshness Freshness) (*View, error) {
	if freshness.MaxAge == 0 {
		return p.manager.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(key)}, freshness)
	}
	if view := p.manager.FindCachedHead(ctx, key); view != nil && p.IsIndirect(view) {
		freshness.Sequence = 0
	}
	return p.LocateHead(ctx, key, freshness)
}

// LoadKeyForWrite is LoadHeadForWrite for a caller that reads key from the view: with a reachable owner too, freshness applies and key's intents are present.
func (p Planner) LoadKeyForWrite(ctx context.Context, key string, freshness Freshness) (*View, error) {
	if p.manager.Peers == nil || p.manager.Peers.Mesh.IsIsolated() {
		return p.LoadHeadForWrite(ctx, key, freshness)
	}
	return p.manager.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(key)}, freshness)
}

// LocateHead is PreviewKey for the plan of a write. Its keys share a call, or a recent reply, so the view may lack key's intents.
func (p Planner) LocateHead(ctx context.Context, key string, freshness Freshness) (*View, error) {
	return p.loadFromOwnerCache(ctx, keyrange.ForKey(key), freshness, func(start string, extent *head.Extent) (*View, error) {
		if view := p.manager.replies.FindRecentPartialView(start, freshness.MaxAge); view != nil {
			return view, nil
		}
		return p.manager.locations.ShareCall(ctx, start, func() (*View, error) { return p.manager.Peers.LocateHead(ctx, start, extent) })
	})
}

// FindHeadForWrite returns the result of LoadHeadForWrite if a recent reply has that, or nil. It does no I/O.
func (p Planner) FindHeadForWrite(key string, freshness Freshness) *View {
	m := p.manager
	if m.Peers == nil {
		return nil
	}
	if view := m.replies.FindRecentPartialView(m.Directory.FindKnownStart(key), freshness.MaxAge); view != nil && view.IsActive() && view.Keys.ContainsKey(key) {
		return view
	}
	return nil
}

func (p Planner) loadFromOwnerCache(ctx context.Context, keys keyrange.Range, freshness Freshness, callOwner func(string, *head.Extent) (*View, error)) (*View, error) {
	key := keys.Start
	if p.manager.Peers == nil {
		return p.manager.LoadHead(ctx, key, freshness)
	}
	start, err := p.manager.Directory.FindStart(ctx, directory.Position{Key: key})
	if err != nil {
		return nil, err
	}
	extent := head.Extent{Keys: keys}
	if cached := p.manager.heads.GetView(start); cached != nil && cached.Phase == head.PhaseForwarding {
		return p.manager.LoadExtent(ctx, extent, Freshness{MaxAge: freshness.MaxAge})
	}
	view, err := callOwner(start, &extent)
	if err == nil && view.IsActive() && view.Keys.ContainsKey(key) {
		return view, nil
	}
	if err == nil {
		freshness.Sequence = 0
	}
	return p.manager.LoadExtent(ctx, extent, freshness)
}

// PreviewKey returns a view with key's intents, for a decision that affects only speed. If the
// head has an owner, that is a partial view of the last revision that the owner knows, whatever freshness says.
func (p Planner) PreviewKey(ctx context.Context, key string, freshness Freshness) (*View, error) {
	return p.PreviewRange(ctx, keyrange.ForKey(key), freshness)
}

// PreviewRange is PreviewKey for those of keys that are in the head of the first.
// With freshness.OwnerMaxAge, the reply for a single key has its version too.
func (p Planner) PreviewRange(ctx context.Context, keys keyrange.Range, freshness Freshness) (*View, error) {
	return p.loadFromOwnerCache(ctx, keys, freshness, func(start string, extent *head.Extent) (*View, error) {
		if freshness.OwnerMaxAge != 0 {
			*extent = head.NewExtent(keys)
		}
		return p.manager.Peers.PreviewHead(ctx, start, extent)
	})
}

// PreviewAtOwner returns a partial view for key, with entryCount 0 or 1, from the cache of its owner. It returns nil without one.
func (p Planner) PreviewAtOwner(ctx context.Context, key string, entryCount int) *View {
	if p.manager.Peers == nil {
		return nil
	}
	start, err := p.manager.Directory.FindStart(ctx, directory.Position{Key: key})
	if err != nil {
		return nil
	}
	view, err := p.manager.Peers.PreviewHead(ctx, start, &head.Extent{Keys: keyrange.ForKey(key), Count: entryCount})
	if err != nil || !view.IsActive() || !view.Keys.ContainsKey(key) {
		return nil
	}
	return view
}

// PreviewVersion returns key's version and head as its owner or else this instance's cache
// has them, for a decision that affects only speed. The view is nil if the version is unknown.
func (p Planner) PreviewVersion(ctx context.Context, key string) (tree.Entry, *View) {
	if view := p.PreviewAtOwner(ctx, key, 1); view != nil {
		if entry, found, err := view.FindVersion(ctx, p.manager.Objects, key); err == nil && found {
			return entry, view
		}
	}
	if view := p.manager.FindCachedHead(ctx, key); view != nil {
		if entry, found := view.FindBufferedVersion(key); found {
			return entry, view
		}
	}
	return tree.Entry{}, nil
}

// PreviewIntents returns located, a result of LoadHeadForWrite, if that has all intents. Otherwise it is PreviewRange.
func (p Planner) PreviewIntents(ctx context.Context, located *View, keys keyrange.Range, freshness Freshness) (*View, error) {
	if !located.IsPartial() {
		return located, nil
	}
	return p.PreviewRange(ctx, keys, freshness)
}

// PreviewWriteTime returns the timestamp of a recent version of key in view's head, or 0. Only with mayCall does it send a request.
func (p Planner) PreviewWriteTime(ctx context.Context, view *View, key string, mayCall bool) uint64 {
	entry, _ := view.FindBufferedVersion(key)
	if view.IsPartial() && mayCall {
		entry, _ = p.PreviewVersion(ctx, key)
	}
	return entry.Timestamp
}
