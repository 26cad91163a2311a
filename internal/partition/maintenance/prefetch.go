package maintenance

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// prefetchNextFlush loads the nodes that the owner's next flush of view's head will probably rewrite, while the present one stores
// flushed, its result for plan. A busy head holds the writes of up to two flushes, so their duration determines the size of its PUTs.
// See journal/owner-work.md.
func (s *Service) prefetchNextFlush(view *View, editor *tree.Editor, flushed head.Piece, plan head.FlushPlan) {
	if !view.Load.IsCoarse || view.Load.OwnerScore == 0 || s.Overload.IsStoreRefusing() {
		return
	}
	prefetchTree := func(section tree.Section, root tree.Root, entries []tree.Entry) {
		s.Tasks.StartGoroutine(func(ctx context.Context) {
			ctx, cancel := context.WithTimeout(ctx, policy.PrefetchTimeout)
			defer cancel()
			_ = editor.PrefetchNextInsertion(ctx, section, root, entries) // The flush that needs a node reports errors.
		})
	}
	prefetchTree(tree.SectionLive, flushed.LiveRoot, plan.Live)
	prefetchTree(tree.SectionHistory, flushed.HistoryRoot, plan.History)
}
