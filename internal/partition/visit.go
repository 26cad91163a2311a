package partition

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// HeadVisitor processes the keys of part, which view owns. It returns a view of the head that
// owns the first of them afterwards. The keys that a split has taken from that are visited again.
type HeadVisitor func(ctx context.Context, view *View, part keyrange.Set) (*View, error)

// VisitHeads calls visit for the heads of keys, in parallel. It retains none of them.
func (m *Manager) VisitHeads(ctx context.Context, keys keyrange.Set, visit HeadVisitor) error {
	return m.visitHeadsAt(ctx, keys, m.RequireFresh, visit)
}

// VisitCachedHeads is VisitHeads that accepts views of any age.
func (m *Manager) VisitCachedHeads(ctx context.Context, keys keyrange.Set, visit HeadVisitor) error {
	return m.visitHeadsAt(ctx, keys, func() Freshness { return Freshness{} }, visit)
}

func (m *Manager) visitHeadsAt(ctx context.Context, keys keyrange.Set, getFreshness func() Freshness, visit HeadVisitor) error {
	if len(keys) == 0 {
		return nil
	}
	starts, err := m.Directory.ListStarts(ctx, keys.GetSpan())
	if err != nil {
		return err
	}
	ends := slices.Concat(starts[1:], []string{""})
	return background.RunParallel(ctx, len(starts), func(ctx context.Context, index int) error {
		for rest := keys.IntersectRange(keyrange.Range{Start: starts[index], End: ends[index]}); len(rest) > 0; {
			view, err := m.LoadHead(ctx, rest[0].Start, getFreshness())
			if err != nil {
				return err
			}
			last, err := visit(ctx, view, rest.IntersectRange(view.Keys))
			if err != nil {
				return err
			}
			covered := view.Keys.IntersectRange(last.Keys)
			if covered.End == "" {
				break
			}
			rest = rest.IntersectRange(keyrange.Range{Start: covered.End})
		}
		return nil
	})
}
