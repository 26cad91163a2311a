package partition

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/background"
	"github.com/nuvola-fleet/ledger/internal/directory"
	"github.com/nuvola-fleet/ledger/internal/failure"
	"github.com/nuvola-fleet/ledger/internal/head"
	"github.com/nuvola-fleet/ledger/internal/keyrange"
	"github.com/nuvola-fleet/ledger/internal/telemetry"
)

// LoadHead returns a view of the head that owns key.
func (m *Manager) LoadHead(ctx context.Context, key string, freshness Freshness) (*View, error) {
	return m.LoadHeadAt(ctx, directory.Position{Key: key}, freshness)
}

// LoadHeadAt returns a view of the head that owns position.
func (m *Manager) LoadHeadAt(ctx context.Context, position directory.Position, freshness Freshness) (*View, error) {
	start, err := m.Directory.FindStart(ctx, position)
	if err != nil {
		return nil, err
	}
	for link := (head.Link{Start: start}); ; {
		// A head's range only shrinks, so a revision of any age shows what it no longer owns.
		view := m.getCachedView(link.Start)
		if view == nil || position.IsIn(view.Keys) {
			if view, err = m.followLink(ctx, link, freshness); err != nil {
				return nil, err
			}
		}
		if link.Start > start {
			m.Directory.AddStarts(link.Start)
		}
		if position.IsIn(view.Keys) {
			if view.isCongested {
				m.sampleCongestedRead(view, position.Key)
			}
			return view, nil
		}
		m.Telemetry.CountEvent(telemetry.MaintenanceStaleRoute)
		var found bool
		if link, found = findNextLink(view.Head, position); !found {
			return nil, failure.NewCorruptionError(m.GetHeadName(view.Keys.Start), "no split link covers a key of the original range")
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
}

// FindCachedHead returns the cached view that owns key, of any age, or nil.
func (m *Manager) FindCachedHead(ctx context.Context, key string) *View {
	start, err := m.Directory.FindStart(ctx, directory.Position{Key: key})
	if err != nil {
		return nil
	}
	if view := m.getCachedView(start); view != nil && view.Keys.ContainsKey(key) {
		return view
	}
	return nil
}

// Segment is a part of a key range and a view that owns all of it.
type Segment struct {
	Keys keyrange.Range
	View *View
}

// LoadRange loads, in parallel, the heads that overlap keys. The segments are
// ascending and cover keys exactly.
func (m *Manager) LoadRange(ctx context.Context, keys keyrange.Range, freshness Freshness) ([]Segment, error) {
	if keys.IsEmpty() {
		return nil, nil
	}
	starts, err := m.Directory.ListStarts(ctx, keys)
	if err != nil {
		return nil, err
	}
	groups := make([][]Segment, len(starts))
	err = background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		rest := keyrange.Range{Start: starts[index], End: keys.End}
		if index+1 < len(starts) {
			rest.End = starts[index+1]
		}
		for {
			view, err := m.LoadHead(ctx, rest.Start, freshness)
			if err != nil {
				return err
			}
			groups[index] = append(groups[index], Segment{rest.IntersectRange(view.Keys), view})
			if view.Keys.ContainsRange(rest) {
				return nil
			}
			rest.Start = view.Keys.End
		}
	})
	return slices.Concat(groups...), err
}
