package outbox

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/mailbox"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// An owner that writes a head back to back is its combiner, for the instances that cannot call it.
// They share the slots of the head's mailbox. These have known names, so the owner needs no LIST and no lease.

// ownerRoute adds requests to the mailbox of a head, and polls the head for their results.
type ownerRoute struct {
	headPoller
	postings map[*delivery.Pending]slotPosting
	// slot is nil before the first posting, and after a lost race.
	slot      *mailbox.Slot
	hasPosted bool
	// shouldYield is that of NewOwnerRoute.
	shouldYield func() bool
	// yieldRevision is the first revision since this instance has last left the head to another writer, or 0.
	yieldRevision uint64
}

type slotPosting struct {
	postedAt time.Time
	count    int
}

// NewOwnerRoute returns the route to the owner of the head at start, whose queue waits on wake.
// While shouldYield, this instance leaves the head to a second owner even if it is an owner too.
func (s *Service) NewOwnerRoute(start string, wake chan struct{}, shouldYield func() bool) delivery.Route {
	return &ownerRoute{headPoller: headPoller{Service: s, start: start, wake: wake}, postings: map[*delivery.Pending]slotPosting{}, shouldYield: shouldYield}
}

func (r *ownerRoute) ReleaseRequest(p *delivery.Pending) { delete(r.postings, p) }

func (r *ownerRoute) DeliverRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	if r.isWinningOwner(requests) {
		clear(r.postings) // One posting from before it became the owner would otherwise divert all later requests.
		r.yieldRevision = 0
		return requests, nil
	}
	if view.Load.SlotCount == 0 || r.Settings.CombineRate == 0 || len(r.postings) == 0 && r.hasBecomeIdle(view) {
		return requests, nil
	}
	isOwner, stallTimeout, roundTrip := r.host.IsActingOwner(r.start), policy.GetOwnerStallTimeout(view.Load.SlotCount), r.store.GetSlowRoundTrip()
	if isOwner { // It has lost races to a second owner, which may have given up the head since.
		// The lag of this instance does not delay the revisions of the other, and nobody else would end the stall.
		stallTimeout, roundTrip = policy.GetOwnerStallTimeout(1), overload.ExcludeLag(roundTrip, r.Overload.GetLag())
		if r.shouldYield() {
			r.yieldRevision = cmp.Or(r.yieldRevision, view.Revision)
			stallTimeout = policy.GetYieldTimeout(view.Revision - min(r.yieldRevision, view.Revision))
		}
	}
	if r.shouldBypass(view, requests, stallTimeout.GetDuration(roundTrip)) {
		if isOwner {
			clear(r.postings) // Its own revisions would count as progress of the other owner.
			r.yieldRevision = 0
		}
		return requests, nil
	}
	// A poll downloads a coarse head, and finds no result sooner than the owner reads the slot.
	pollInterval := r.store.GetDelay(policy.GetSlotPollInterval(view.Load.SlotCount)) * 3 / 2
	var unposted []*delivery.Pending
	for _, p := range requests {
		if p.IsUnattended { // Its sender sees the slots too.
			p.SetOutcome(head.Outcome{}, view)
		} else if posting, found := r.postings[p]; !found || view.RequestedAt.Sub(posting.postedAt) >= r.store.GetDelay(policy.GetRepostTimeout(posting.count-1)) {
			unposted = append(unposted, p)
		} else if p.IsDeferrable && !p.IsForwarded && !p.Request.Status.IsPresumed {
			p.SetOutcome(head.Outcome{Code: head.CodeDone}, view)
		}
	}
	if len(unposted) > 0 {
		if r.hasPosted && time.Since(r.polledAt) >= pollInterval { // Earlier requests wait for their results, or the head may have more slots by now.
			r.polledAt = time.Now()
			r.host.StartReload(r.start)
		}
		if isSlotFull, err := r.postRequests(ctx, view, unposted); !isSlotFull {
			return nil, err
		}
	}
	if requests = slices.DeleteFunc(slices.Clone(requests), func(p *delivery.Pending) bool { return p.IsFinished }); len(requests) == 0 {
		return nil, nil
	}
	return nil, r.waitForResults(ctx, requests, pollInterval)
}

// isWinningOwner reports whether this instance owns the head, and is not about to back off from a second owner. If
// the members are partitioned, each side has one, and the owner that writes back to back wins every race.
func (r *ownerRoute) isWinningOwner(requests []*delivery.Pending) bool {
	return r.host.IsActingOwner(r.start) && !r.shouldYield() &&
		!slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return policy.GetPutBackoff(p.LostRaceCount+1) > 0 })
}

// postRequests sends at most one PUT. The next round posts the requests that have lost a race, or did not fit.
func (r *ownerRoute) postRequests(ctx context.Context, view *delivery.View, pending []*delivery.Pending) (isSlotFull bool, err error) {
	address, slotCount := mailbox.GetRequestAddress(view.Contents), view.Load.SlotCount
	if r.hasPosted = true; r.slot == nil || r.slot.Address != address || r.slot.Index >= slotCount {
		address.Start = r.start // Not a part of the payload of view.
		if r.slot, err = r.Mailboxes.ReadRandomSlot(ctx, address, slotCount); err != nil {
			return false, err
		}
	}
	requests := make([]*head.Request, len(pending))
	for index, p := range pending {
		requests[index] = p.Request
	}
	indexes, isStored, err := r.slot.AddRequests(ctx, requests)
	if storeio.IsUnapplied(err) {
		return false, err
	}
	for _, index := range indexes {
		p := pending[index]
		p.WasSent = true
		p.AddCopy()
		if isStored {
			r.Telemetry.CountEvent(telemetry.CombinePosted)
			p.Step.MarkQueued()
			if len(r.postings) == 0 {
				r.progressAt, r.polledAt = time.Now(), time.Now()
			}
			r.postings[p] = slotPosting{time.Now(), r.postings[p].count + 1}
		}
	}
	if !isStored && slotCount > 1 {
		r.slot = nil // The winner may write this slot back to back.
	}
	return len(indexes) == 0, err
}
