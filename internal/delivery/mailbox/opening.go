package mailbox

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
)

// HasJustClosed reports whether the mailbox of the head at start has closed so recently that its next owner may be about to open it.
func (s *Service) HasJustClosed(start string) bool {
	known, _ := s.statuses.Get(start)
	return known.slotCount == 0 && time.Since(known.closedAt) < s.store.GetDelay(policy.SlotMemory)
}

// ExpectOpening makes HasJustClosed true for the head at start, which has been split from one with an open mailbox, unless its status is known.
func (s *Service) ExpectOpening(start string) {
	s.statuses.ContainsOrAdd(strings.Clone(start), status{closedAt: time.Now()})
}

// RequestOpening starts to post an empty call to the first slot of the head at start, which the owner
// of a busy head always polls. One such call serves all callers, so a lost race needs no retry.
func (s *Service) RequestOpening(start string) {
	interval := s.store.GetDelay(policy.SlotMemory)
	if requestedAt, _ := s.openings.Get(start); time.Since(requestedAt) < interval {
		return
	}
	start = strings.Clone(start)
	s.openings.Add(start, time.Now())
	s.Tasks.StartGoroutine(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, interval)
		defer cancel()
		slot, err := s.readSlot(ctx, Address{Start: start}, 0)
		if err != nil {
			return // The next LoadView reports a lasting error.
		}
		isRecentOpening := func(c postedCall) bool {
			return c.request == "" && s.isWithin(policy.SlotMemory/4, c.postedAt, s.store.GetConvergentMicros())
		}
		if !slices.ContainsFunc(decodeSlot(slot.stored.Body), isRecentOpening) {
			_, _, _ = slot.addEntries(ctx, []postedCall{{id: s.Settings.GetRandom()}}) // The caller repeats it while the mailbox is closed.
		}
	})
}
