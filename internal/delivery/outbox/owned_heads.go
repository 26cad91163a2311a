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
	case s.Mailboxes.IsServing(next.Keys.Start):
		return max(count, 2) // That count lengthens head.Load.GetResultRetention.
	case s.getActivity(next) < 1:
		return 0
	default:
		return count
	}
}

// hasBecomeIdle reports whether the slots that view names are left from an earlier load.
func (s *Service) hasBecomeIdle(view *delivery.View) bool { return s.getActivity(view.Head) < 0.5 }

// getActivity returns at least 1 if the owner of h writes it back to back, so that a second writer would lose most races.
// A large head has few revisions per second, because each PUT is slow, so its requests count too.
func (s *Service) getActivity(h *head.Head) float64 {
	const requestsPerRevision = 4
	now := s.store.GetConvergentMicros()
	rate := h.GetRevisionRate(now)
	if head.GetDistance(now, h.Load.UpdatedAt) <= uint64(s.store.GetDelay(policy.MailboxTimeout).Microseconds()) && h.Load.SlotCount > 0 {
		rate = max(rate, h.Load.GetRate()/requestsPerRevision)
	}
	return rate / policy.GetMinSlotRevisionRate(s.store.GetSlowRoundTrip())
}

// pollNamedSlots makes the owner of view's head read the slots that view names.
func (s *Service) pollNamedSlots(view *delivery.View) {
	if view.Load.SlotCount > 0 && s.host.IsActingOwner(view.Keys.Start) && !s.hasBecomeIdle(view) {
		s.Mailboxes.PollSlots(view.Contents)
	}
}
