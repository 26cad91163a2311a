package mailbox

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// reader is an owner's state for the slots of one address. Service.readerMutex guards it.
type reader struct {
	*Service
	address Address
	// server answers the calls. It is nil unless ServeCalls is running.
	server *server
	// revision is the last one that was passed to PollSlots.
	revision uint64
	// pollUntil has, for each slot, the time from which no sender uses it. It is zero unless a goroutine polls the slot.
	pollUntil   [policy.MaxGroupedSlotCount]time.Time
	polledCount uint64
	// postRate is the PUTs per second of all slots, as of receivedAt.
	postRate   float64
	receivedAt time.Time
	// unservedAt is when a call last arrived without a server.
	unservedAt time.Time
}

// updateReader calls change with the reader of address. It keeps that only while it has a slot or a server.
func (s *Service) updateReader(address Address, change func(*reader)) {
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	r := s.readers[address]
	if r == nil {
		address.Start = strings.Clone(address.Start)
		r = &reader{Service: s, address: address}
		s.readers[address] = r
	}
	if change(r); r.polledCount == 0 && r.server == nil {
		delete(s.readers, address)
	}
}

// inspectReader calls inspect if address has a reader.
func (s *Service) inspectReader(address Address, inspect func(*reader)) {
	s.readerMutex.Lock()
	defer s.readerMutex.Unlock()
	if r := s.readers[address]; r != nil {
		inspect(r)
	}
}

// SelectSlotCount returns how many slots of address take the current rate of postings with few lost races.
func (s *Service) SelectSlotCount(address Address) uint64 {
	count := uint64(1)
	s.inspectReader(address, func(r *reader) { count = min(r.getSlotCountLocked(), policy.MaxSlotCount) })
	return count
}

// IsServing reports whether ServeCalls is running for the head at start.
func (s *Service) IsServing(start string) (isServing bool) {
	s.inspectReader(Address{Start: start}, func(r *reader) { isServing = r.server != nil })
	return isServing
}

// HasUnservedCalls reports whether PollSlots has just found a call to the closed mailbox of the head at start.
func (s *Service) HasUnservedCalls(start string) (hasCalls bool) {
	s.inspectReader(Address{Start: start}, func(r *reader) { hasCalls = time.Since(r.unservedAt) < s.store.GetDelay(policy.SlotMemory) })
	return hasCalls
}

// PollSlots reads the slots that h names for policy.SlotMemory, unless it has had that revision or a later one.
func (s *Service) PollSlots(h *head.Contents) {
	s.updateReader(GetRequestAddress(h), func(r *reader) {
		if h.Revision > r.revision {
			r.revision = h.Revision
			r.startPollingLocked(min(h.Load.SlotCount, policy.MaxSlotCount), policy.SlotMemory)
		}
	})
}

func (r *reader) startPollingLocked(slotCount uint64, duration policy.Timeout) {
	until := time.Now().Add(duration.GetDuration(r.getSlotRoundTrip()))
	for index := range slotCount {
		if r.pollUntil[index].IsZero() {
			r.polledCount++
			r.Tasks.StartGoroutine(func(ctx context.Context) { r.pollSlot(ctx, index) })
		}
		if until.After(r.pollUntil[index]) {
			r.pollUntil[index] = until
		}
	}
}

// removeServerLocked ends the polls for calls. Those for requests last for policy.SlotMemory, as after PollSlots.
func (r *reader) removeServerLocked() {
	until := time.Now().Add(policy.SlotMemory.GetDuration(r.getSlotRoundTrip()))
	r.server = nil
	for index := range r.pollUntil {
		if r.pollUntil[index].After(until) {
			r.pollUntil[index] = until
		}
	}
}

// getSlotRoundTrip is GetSlowRoundTrip for small objects. The slowest PUTs of an owner are those of its head.
func (r *reader) getSlotRoundTrip() time.Duration {
	return min(r.store.GetSlowRoundTrip(), 2*r.store.GetRoundTrip())
}

func (r *reader) getSlotCountLocked() uint64 {
	return policy.GetSlotCount(r.getPostRateLocked(), r.getSlotRoundTrip())
}

// getRateWindowLocked is longer with a server, so that ServerOptions.PostRate lasts until the callers have found the mailbox open.
func (r *reader) getRateWindowLocked() float64 {
	if r.server != nil {
		return policy.MailboxTimeout.GetDuration(r.getSlotRoundTrip()).Seconds() / 2
	}
	return r.store.GetDelay(policy.SlotMemory).Seconds() / 2
}

func (r *reader) getPostRateLocked() float64 {
	return r.postRate * math.Exp(-time.Since(r.receivedAt).Seconds()/r.getRateWindowLocked())
}

// slotContent is what an owner has read of one slot.
type slotContent struct {
	eTag     objectstore.ETag
	postings []postingID
	// readAt is when the last answered GET was sent.
	readAt time.Time
	// hasDroppedCall means that a call has arrived without a server.
	hasDroppedCall bool
}

// postingID has the time too, because a call that is posted again keeps its id.
type postingID struct{ id, postedAt uint64 }

func (r *reader) pollSlot(ctx context.Context, index uint64) {
	var known slotContent
	for isNamed := true; isNamed; {
		startedAt, previousReadAt, pause := time.Now(), known.readAt, time.Duration(0)
		entries := r.readNewEntries(ctx, index, &known)
		postCount, hasDroppedCall := r.dispatchEntries(ctx, index, entries, time.Since(cmp.Or(previousReadAt, startedAt))/2)
		known.hasDroppedCall = known.hasDroppedCall || hasDroppedCall
		r.updateReader(r.address, func(*reader) {
			if postCount > 0 {
				r.postRate, r.receivedAt = r.getPostRateLocked()+float64(postCount)/r.getRateWindowLocked(), time.Now()
			}
			switch isNamed = ctx.Err() == nil && time.Now().Before(r.pollUntil[index]); {
			case !isNamed:
				r.pollUntil[index], r.polledCount = time.Time{}, r.polledCount-1
			case r.server != nil && known.hasDroppedCall: // Its caller saw the mailbox of the former owner, and is waiting for a reply.
				known = slotContent{}
			case r.server != nil:
				pause = policy.GetCallPollInterval(r.polledCount, r.getPollInterval(), r.Overload.GetLag())
				pause = pause*3/4 + r.Settings.AddJitter(pause/4) // The longest pause delays the slowest calls.
			case time.Since(r.receivedAt) < r.store.GetDelay(policy.SlotMemory):
				pause = r.store.GetDelay(policy.GetSlotPollInterval(r.polledCount)) - time.Since(startedAt)
			default:
				pause = r.store.GetDelay(policy.SlotPollInterval) - time.Since(startedAt)
			}
		})
		_ = background.SleepFor(ctx, pause) // The next iteration checks ctx.
	}
}

// readNewEntries returns the entries of a slot that known lacks, and updates known.
func (r *reader) readNewEntries(ctx context.Context, index uint64, known *slotContent) (added []postedCall) {
	ctx, cancel := context.WithTimeout(ctx, r.store.GetDelay(policy.CombinerRequestTimeout))
	defer cancel()
	if index >= policy.SlotGroupSize { // An owner of that many slots is often late itself, and hedges would add a tenth to its polls.
		ctx = storeio.WithLateHedges(ctx)
	}
	sentAt := time.Now()
	object, err := r.store.GetObject(storeio.WithFinalRefusals(ctx), r.getSlotName(r.address, index), known.eTag)
	if err != nil {
		if errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, objectstore.ErrNotModified) {
			known.readAt = sentAt
		} else if !errors.Is(err, objectstore.ErrThrottled) {
			r.Telemetry.ReportFailure(ctx, "read mailbox", err)
		}
		return nil
	}
	next := slotContent{eTag: object.ETag, readAt: sentAt, hasDroppedCall: known.hasDroppedCall}
	for _, c := range r.address.decodeEntries(object.Body) {
		// The first GET returns the entries of an earlier period. A sender whose clock is only wrong posts again.
		isOld := known.eTag == objectstore.NoETag && !r.isWithin(policy.MailboxTimeout, r.store.GetConvergentMicros(), c.postedAt)
		id := postingID{c.id, c.postedAt}
		if next.postings = append(next.postings, id); !isOld && !slices.Contains(known.postings, id) {
			added = append(added, c)
		}
	}
	*known = next
	return added
}

// dispatchEntries returns the count of PUTs that have posted entries, which have been in the slot at slotIndex for about pollDelay.
// Without a server it drops the calls.
func (r *reader) dispatchEntries(ctx context.Context, slotIndex uint64, entries []postedCall, pollDelay time.Duration) (postCount int, hasDroppedCall bool) {
	if len(entries) == 0 {
		return 0, false
	}
	var current *server
	r.updateReader(r.address, func(*reader) { current = r.server })
	var requests []*head.Request
	for index, c := range entries {
		if index == 0 || head.GetDistance(c.postedAt, entries[index-1].postedAt) > 1 { // The serial numbers in an inbox differ by 1.
			postCount++
		}
		if request := decodeRequest(c.request); request != nil {
			r.Telemetry.CountEvent(telemetry.CombineReceived)
			requests = append(requests, request)
		} else if current != nil {
			current.startHandler(c, slotIndex, pollDelay)
		} else {
			hasDroppedCall = true
			r.updateReader(r.address, func(*reader) { r.unservedAt = time.Now() })
		}
	}
	ctx, cancel := context.WithTimeout(ctx, r.store.GetDelay(policy.CombinerRequestTimeout))
	defer cancel()
	r.receiveRequests(ctx, requests)
	return postCount, hasDroppedCall
}
