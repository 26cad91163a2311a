package maintenance

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// waitForLargerFlush returns the view from which an owner flushes the head of claimed. A flush rewrites the upper nodes whatever
// it carries. On a fast store it would end sooner and so run more often, so it waits for the time that the store saves.
func (s *Service) waitForLargerFlush(ctx context.Context, claimed *View) *View {
	const roundTripCount, maxSizeRatio, checkInterval = 14, 6, 20 * time.Millisecond
	if !claimed.Load.IsCoarse || claimed.Load.OwnerScore == 0 {
		return claimed
	}
	view, maxSize := claimed, maxSizeRatio*claimed.GetShape(s.Settings).FlushSize
	endAt := time.Now().Add(roundTripCount * (policy.ReferenceRoundTrip/2 - s.store.GetRoundTrip()))
	for time.Now().Before(endAt) && head.GetEntriesSize(view.Live)+head.GetEntriesSize(view.History) < maxSize && background.SleepUnless(ctx, checkInterval, s.Tasks.GetDraining()) == nil {
		latest := s.heads.GetView(claimed.Keys.Start)
		if latest == nil || latest.Revision == view.Revision || !latest.IsActive() || latest.TreeVersion != claimed.TreeVersion || latest.Keys != claimed.Keys || latest.Head.NeedsCompaction() {
			break
		}
		view = latest
	}
	return view
}
