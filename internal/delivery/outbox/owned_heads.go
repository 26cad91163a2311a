package outbox

import (
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/mailbox"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// SelectSlotCount returns the SlotCount of a revision that this instance writes as the owner.
func (s *Service) SelectSlotCount(next *head.Head) uint64 {
	switch count := max(s.Mailboxes.SelectSlotCount(mailbox.GetRequestAddress(&next.Contents))+1, next.Load.SlotCount) - 1; {
	case s.Settings.CombineRate == 0:
		return 0
	case s.Overload.IsFallingBack() && next.Load.SlotCount > 0: // The mailbox is open for calls.
		return max(count, 2) // That count lengthens head.Load.GetResultRetention.
	case next.GetRevisionRate(s.store.GetConvergentMicros()) < policy.GetMinSlotRevisionRate(s.store.GetSlowRoundTrip()):
		return 0
	default:
		return count
	}
}

// hasBecomeIdle reports whether the slots that view names are left from an earlier load.
func (s *Service) hasBecomeIdle(view *delivery.View) bool {
	return view.Head.GetRevisionRate(s.store.GetConvergentMicros()) < policy.GetMinSlotRevisionRate(s.store.GetSlowRoundTrip())/2
}

// pollNamedSlots makes the owner of view's head read the slots that view names.
func (s *Service) pollNamedSlots(view *delivery.View) {
	if view.Load.SlotCount > 0 && s.host.IsActingOwner(view.Keys.Start) && !s.hasBecomeIdle(view) {
		s.Mailboxes.PollSlots(view.Contents)
	}
}
