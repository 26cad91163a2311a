package outbox

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// An owner that writes a head back to back is its combiner, for the instances that cannot call it.
// They share the head's inboxes. These have known names, so the owner needs no LIST and no lease.

// getInboxName returns a name among the outboxes of group 0, which has no combiner.
func (s *Service) getInboxName(start string, index uint64) string {
	id := head.GetID(start)
	return fmt.Sprintf("%s%x-%d", s.names.GetOutboxPrefix(0), id[:], index)
}

// inboxRoute adds requests to an inbox of a head, and polls the head for their results.
type inboxRoute struct {
	headPoller
	postings map[*delivery.Pending]inboxPosting
	// With hasInbox, stored is the last known state of the inbox with that name and index.
	name     string
	index    uint64
	hasInbox bool
	stored   objectstore.Object
}

type inboxPosting struct {
	postedAt time.Time
	count    int
}

// NewInboxRoute returns the route to the owner of the head at start, whose queue waits on wake.
func (s *Service) NewInboxRoute(start string, wake chan struct{}) delivery.Route {
	return &inboxRoute{headPoller: headPoller{Service: s, start: start, wake: wake}, postings: map[*delivery.Pending]inboxPosting{}}
}

func (r *inboxRoute) ReleaseRequest(p *delivery.Pending) { delete(r.postings, p) }

func (r *inboxRoute) DeliverRequests(ctx context.Context, view *delivery.View, requests []*delivery.Pending) ([]*delivery.Pending, error) {
	if r.isWinningOwner(requests) {
		clear(r.postings) // One posting from before it became the owner would otherwise divert all later requests.
		return requests, nil
	}
	if view.Load.InboxCount == 0 || r.Settings.CombineRate == 0 || len(r.postings) == 0 && r.hasBecomeIdle(view) {
		return requests, nil
	}
	if r.shouldBypass(view, requests, r.store.GetDelay(policy.Timeout(3*policy.InboxInterval))) { // A live owner has polled twice by then.
		if r.host.IsActingOwner(r.start) {
			clear(r.postings) // Its own revisions would count as progress of the other owner.
		}
		return requests, nil
	}
	// A poll downloads a coarse head, and finds no result sooner than the owner reads the inbox.
	pollInterval := r.store.GetDelay(policy.GetInboxInterval(view.Load.InboxCount)) * 3 / 2
	var unposted []*delivery.Pending
	for _, p := range requests {
		if p.IsUnattended { // Its sender sees the inboxes too.
			p.SetOutcome(head.Outcome{}, view)
		} else if posting, found := r.postings[p]; !found || view.RequestedAt.Sub(posting.postedAt) >= r.store.GetDelay(policy.GetRepostTimeout(posting.count-1)) {
			unposted = append(unposted, p)
		} else if p.IsDeferrable && !p.IsForwarded && !p.Request.Status.IsPresumed {
			p.SetOutcome(head.Outcome{Code: head.CodeDone}, view)
		}
	}
	if len(unposted) > 0 {
		if r.name != "" && time.Since(r.polledAt) >= pollInterval { // Earlier requests wait for their results, or the head may have more inboxes by now.
			r.polledAt = time.Now()
			r.host.StartReload(r.start)
		}
		return nil, r.writeInbox(ctx, min(view.Load.InboxCount, policy.MaxInboxCount), unposted)
	}
	if requests = slices.DeleteFunc(slices.Clone(requests), func(p *delivery.Pending) bool { return p.IsFinished }); len(requests) == 0 {
		return nil, nil
	}
	return nil, r.waitForResults(ctx, requests, pollInterval)
}

// isWinningOwner reports whether this instance owns the head, and is not about to back off from a second owner. If
// the members are partitioned, each side has one, and the owner that writes back to back wins every race.
func (r *inboxRoute) isWinningOwner(requests []*delivery.Pending) bool {
	return r.host.IsActingOwner(r.start) && !slices.ContainsFunc(requests, func(p *delivery.Pending) bool { return policy.GetPutBackoff(p.LostRaceCount+1) > 0 })
}

// writeInbox sends one PUT. After a lost race, the next round repeats it.
func (r *inboxRoute) writeInbox(ctx context.Context, inboxCount uint64, requests []*delivery.Pending) (err error) {
	if !r.hasInbox || r.index >= inboxCount {
		r.index, r.hasInbox = r.Settings.GetRandom()%inboxCount, false
		r.name = r.getInboxName(r.start, r.index)
		if r.stored, err = r.store.GetObject(ctx, r.name, objectstore.NoETag); err != nil && !errors.Is(err, objectstore.ErrNotFound) {
			return err
		}
		r.hasInbox = true
	}
	// A serial number is the time of its posting, so that later senders can drop the entry.
	serial, maxAge := r.store.GetConvergentMicros(), uint64(r.store.GetDelay(policy.InboxMemory).Microseconds())
	entries := slices.DeleteFunc(decodeContent(codec.KindOutbox, r.stored.Body).entries, func(e entry) bool { return head.GetDistance(serial, e.serial) > maxAge })
	for _, p := range requests {
		if len(entries) > 0 {
			serial = max(serial, entries[len(entries)-1].serial+1)
		}
		entries = append(entries, entry{serial, p.Request})
	}
	current, isOwn, err := r.store.SwapObject(ctx, storeio.Swap{Name: r.name, Body: encodeContent(r.store, codec.KindOutbox, 0, entries), ExpectedETag: r.stored.ETag})
	if storeio.IsUnapplied(err) {
		return err
	}
	for _, p := range requests {
		p.WasSent = true
		p.AddCopy()
		if isOwn {
			r.Telemetry.CountEvent(telemetry.CombinePosted)
			p.Step.MarkQueued()
			if len(r.postings) == 0 {
				r.progressAt, r.polledAt = time.Now(), time.Now()
			}
			r.postings[p] = inboxPosting{time.Now(), r.postings[p].count + 1}
		}
	}
	if err == nil {
		r.stored = current
	}
	if !isOwn && inboxCount > 1 {
		r.hasInbox = false // The winner may write this inbox back to back.
	}
	return err
}
