package outbox

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/mailbox"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// With combinesThroughMailbox, a combiner owns the mailbox of its group, and its lease has the count of slots. That needs no LIST.
// It is off because senders lose races for the slots. Turn it on only to repeat the comparison in journal/one-store-route.md.
const combinesThroughMailbox = false

// initialSlotCount serves a sender that has not read the lease yet.
const initialSlotCount = 8

// addToMailbox is writeOutboxOnce for a mailbox. It keeps a slot until it loses a race for it.
func (g *group) addToMailbox(ctx context.Context) (err error) {
	box := &g.outbox
	var slotCount uint64
	g.updateState(func() { slotCount = max(g.slotCount, initialSlotCount) })
	if box.slot == nil || box.slot.Index >= slotCount {
		if box.slot, err = g.Mailboxes.ReadRandomSlot(ctx, mailbox.GetGroupAddress(g.number), slotCount); err != nil {
			return err
		}
	}
	var postings []*Posting
	var requests []*head.Request
	g.updateState(func() {
		for _, posting := range box.postings {
			if !posting.isInMailbox {
				postings, requests = append(postings, posting), append(requests, posting.request)
				posting.storedCount++
			}
		}
		box.isDirty = false
	})
	indexes, isStored, err := box.slot.AddRequests(ctx, requests)
	g.updateState(func() {
		for _, index := range indexes {
			if postings[index].isInMailbox = isStored; storeio.IsUnapplied(err) {
				postings[index].storedCount--
			}
		}
		box.isDirty = box.isDirty || len(indexes) > 0 && !isStored
	})
	// The state that a lost race returns is as recent as a new GET, so it tries that slot twice.
	if box.hasLostSlot = len(indexes) > 0 && !isStored && !box.hasLostSlot; len(indexes) > 0 && !isStored && !box.hasLostSlot {
		box.slot = nil
	}
	return err
}

// pollMailbox is pollOutboxes for a mailbox.
func (r *role) pollMailbox(ctx context.Context) {
	for {
		slotCount, receivedAt := r.Mailboxes.PollGroupSlots(r.number, initialSlotCount)
		r.updateState(func() {
			if r.slotCount = slotCount; receivedAt.After(r.receivedAt) {
				r.receivedAt = receivedAt
			}
		})
		if background.SleepFor(ctx, min(r.getInterval(policy.SlotPollInterval), time.Second)) != nil {
			return
		}
	}
}
