package mailbox

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// call is a running SendCall. The sender owns the fields until done is closed.
type call struct {
	postedCall
	ctx context.Context
	// The next posting is due at postAt. The next poll is due at pollAt, if postCount is positive.
	startedAt, postAt, pollAt time.Time
	postCount                 int
	// group is that of the last posting. seenRunningAt is the writtenAt of the last reply object that has listed the call as running.
	group, seenRunningAt uint64
	// withdrawAt, unless it is zero, is when the call ends with transport.ErrUnsent if its state is still callUnsent.
	withdrawAt time.Time
	state      atomic.Int32

	done  chan struct{}
	reply []byte
	err   error
}

// Values of call.state. callSent includes a PUT that is in flight, or has an unknown outcome.
const (
	callUnsent int32 = iota
	callSent
	callWithdrawn
)

func (c *call) hasEnded() bool {
	return background.IsClosed(c.done) || c.ctx.Err() != nil || c.state.Load() == callWithdrawn
}

// withdrawIfLate reports whether c is past its withdrawAt, and no owner can receive it.
func (c *call) withdrawIfLate() bool {
	return !c.withdrawAt.IsZero() && time.Until(c.withdrawAt) <= 0 && c.state.CompareAndSwap(callUnsent, callWithdrawn)
}

func (c *call) setResult(reply []byte, err error) {
	if !background.IsClosed(c.done) {
		c.reply, c.err = reply, err
		close(c.done)
	}
}

// senderState has an instance's calls to one mailbox. wake is nil unless a sender is running.
type senderState struct {
	calls []*call
	wake  chan struct{}
}

// sender is the goroutine that posts the calls to one mailbox and polls for their replies, so that they share requests.
type sender struct {
	*Service
	start string
	wake  chan struct{}
	// lostRaceCount counts the consecutive PUTs that another caller has preceded. A refused GET of a slot counts as two.
	lostRaceCount int
	// groupSelector is random. It keeps the sender's calls in one group, so that they share polls.
	groupSelector uint64
}

// SendCall posts request, of at most MaxMessageSize bytes, to a mailbox that LoadView has found open. With needsReply, it returns the
// result of Owner.HandleCall: a reply, which is empty if it was too large, or transport.ErrOverloaded. Otherwise it returns after the PUT.
// A call that is in no slot while its reply can still arrive in time ends with transport.ErrUnsent.
func (s *Service) SendCall(ctx context.Context, start string, request []byte, needsReply bool) ([]byte, error) {
	c := &call{postedCall: postedCall{id: s.Settings.GetRandom(), needsReply: needsReply, request: string(request)}, ctx: ctx, startedAt: time.Now(), done: make(chan struct{})}
	var withdrawal <-chan time.Time
	if needsReply {
		if c.withdrawAt = s.refreshPostingDeadline(ctx, start); c.withdrawIfLate() {
			return nil, transport.ErrUnsent
		} else if !c.withdrawAt.IsZero() {
			withdrawal = time.After(time.Until(c.withdrawAt))
		}
	}
	s.senders.UpdateState(start, func(state *senderState) bool {
		if state.wake == nil {
			state.wake = make(chan struct{}, 1)
			s.Tasks.StartGoroutine((&sender{Service: s, start: strings.Clone(start), wake: state.wake, groupSelector: s.Settings.GetRandom()}).sendCalls)
		}
		state.calls = append(state.calls, c)
		background.NotifyChannel(state.wake)
		return true
	})
	for {
		select {
		case <-c.done:
			if needsReply && c.err == nil {
				s.lastCall.Store(&answeredCall{time.Since(c.startedAt), time.Now()})
			}
			return c.reply, c.err
		case <-withdrawal:
			if c.withdrawIfLate() {
				return nil, transport.ErrUnsent
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *sender) sendCalls(ctx context.Context) {
	for calls := s.listOpenCalls(); len(calls) > 0; calls = s.listOpenCalls() {
		roundContext, cancel := context.WithTimeout(ctx, s.store.GetDelay(policy.MailboxTimeout))
		err := s.runRound(roundContext, calls)
		cancel()
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			for _, c := range calls {
				c.setResult(nil, err)
			}
		}
	}
}

// listOpenCalls removes the senderState if it returns no call.
func (s *sender) listOpenCalls() (calls []*call) {
	s.senders.UpdateState(s.start, func(state *senderState) bool {
		state.calls = slices.DeleteFunc(state.calls, (*call).hasEnded)
		calls = slices.Clone(state.calls)
		return len(calls) > 0
	})
	return calls
}

// runRound sends the posting and the poll that are due, or waits until one is.
func (s *sender) runRound(ctx context.Context, calls []*call) error {
	var batch []*call
	batchSize, pollDelay := 0, s.store.GetDelay(policy.SlotMemory)
	for _, c := range calls {
		if time.Until(c.postAt) <= 0 && batchSize < maxBatchSize {
			batch, batchSize = append(batch, c), batchSize+len(c.request)
		}
		if c.postCount > 0 {
			pollDelay = min(pollDelay, time.Until(c.pollAt))
		}
	}
	if len(batch) == 0 && pollDelay > 0 {
		return background.SleepUnless(ctx, pollDelay, s.wake)
	}
	if pollDelay <= 0 {
		if err := s.pollReplies(ctx, calls); err != nil {
			return err
		}
	}
	if batch = slices.DeleteFunc(batch, func(c *call) bool { return c.hasEnded() || time.Until(c.postAt) > 0 }); len(batch) == 0 {
		return nil
	}
	return s.postCalls(ctx, batch)
}

// postCalls adds batch to a random slot. The state that a lost race returns is as recent as a new GET, so it tries that slot twice.
// It does not wait for a slot that the store refuses, because the others are on other servers.
func (s *sender) postCalls(ctx context.Context, batch []*call) error {
	known, _ := s.statuses.Get(s.start)
	if known.slotCount == 0 {
		return ErrClosed
	}
	slot, err := s.readSlot(storeio.WithFinalRefusals(ctx), Address{Start: s.start}, s.selectSlot(known))
	if errors.Is(err, objectstore.ErrThrottled) {
		s.lostRaceCount += 2
	} else if err != nil {
		return err
	}
	for putCount := 0; slot != nil && putCount < 2; putCount++ {
		var isStored bool
		if batch, isStored, err = s.putCalls(ctx, slot, batch, known); err != nil || isStored || len(batch) == 0 {
			return err
		}
		s.lostRaceCount++
		s.Telemetry.CountEvent(telemetry.StoreConflict)
	}
	s.groupSelector = s.Settings.GetRandom() // The last group may have a single slot.
	if err := background.SleepFor(ctx, s.Settings.AddJitter(s.store.GetDelay(policy.GetPutBackoff(s.lostRaceCount)))); err != nil {
		return err
	}
	return s.refreshStatus(ctx, policy.SlotMemory/2) // The owner may have added slots.
}

// refreshStatus is LoadView that keeps the earlier status if the store refuses the GET. Its retries would delay all calls of the sender.
func (s *sender) refreshStatus(ctx context.Context, maxAge policy.Delay) error {
	if _, err := s.LoadView(storeio.WithFinalRefusals(ctx), s.start, maxAge); !errors.Is(err, objectstore.ErrThrottled) {
		return err
	}
	return nil
}

// putCalls sends one PUT with those calls of batch that have not ended, and returns them.
func (s *sender) putCalls(ctx context.Context, slot *Slot, batch []*call, known status) (open []*call, isStored bool, err error) {
	var entries []postedCall
	var unsent []*call
	for _, c := range batch {
		if c.state.CompareAndSwap(callUnsent, callSent) {
			unsent = append(unsent, c)
		}
		if c.hasEnded() {
			continue
		}
		if c.Header = transport.NewHeader(c.ctx); known.isGrouped {
			c.queueTime = max(time.Since(c.startedAt).Truncate(time.Millisecond), time.Millisecond)
		}
		open, entries = append(open, c), append(entries, c.postedCall)
	}
	indexes, outcome, err := slot.addEntries(ctx, entries)
	switch outcome {
	case putStored:
		s.recordPostings(open, indexes, getGroup(slot.Index, known.isGrouped), known.slotCount)
	case putUnapplied:
		for _, c := range unsent {
			if c.state.Store(callUnsent); c.withdrawIfLate() {
				c.setResult(nil, transport.ErrUnsent)
			}
		}
	case putUnknown: // The calls stay in callSent.
	}
	return open, outcome == putStored, err
}

// selectSlot returns the index of a random slot in the sender's group.
func (s *sender) selectSlot(known status) uint64 {
	if !known.isGrouped {
		return s.Settings.GetRandom() % known.slotCount
	}
	// Each transaction downloads the reply object of group 0. With the replies of a busy mailbox, refused ones would sustain an overload of the store.
	var skippedCount uint64
	if known.slotCount > 2*policy.SlotGroupSize {
		skippedCount = policy.SlotGroupSize
	}
	first := getGroup(skippedCount+s.groupSelector%(known.slotCount-skippedCount), true) * policy.SlotGroupSize
	return first + s.Settings.GetRandom()%min(known.slotCount-first, policy.SlotGroupSize)
}

func (s *sender) recordPostings(batch []*call, indexes []int, group, slotCount uint64) {
	pollTime := (s.getPollInterval() + policy.GetCallPollInterval(slotCount, s.getPollInterval(), 0)) / 2
	s.lostRaceCount = 0
	s.Telemetry.AddCount(telemetry.OwnerMailboxCall, len(indexes))
	for _, index := range indexes {
		c := batch[index]
		c.postCount, c.group = c.postCount+1, group
		s.scheduleRepost(c)
		c.pollAt = time.Now().Add(pollTime + 3*s.store.GetRoundTrip()) // The owner's poll, and its two PUTs.
		if !c.needsReply {
			c.setResult(nil, nil)
		}
	}
}

// pollReplies reads the reply objects of the calls whose poll is due.
func (s *sender) pollReplies(ctx context.Context, calls []*call) error {
	var groups []uint64
	hasLateCall := false
	for _, c := range calls {
		if c.postCount > 0 && time.Until(c.pollAt) <= 0 && !slices.Contains(groups, c.group) {
			groups = append(groups, c.group)
		}
		hasLateCall = hasLateCall || time.Since(c.startedAt) > s.getUsualDelay(policy.SlotMemory)
	}
	objects := make([]replyObject, len(groups))
	err := background.RunParallel(ctx, len(groups), func(ctx context.Context, index int) (err error) {
		if objects[index], err = s.readReplyObject(storeio.WithFinalRefusals(ctx), s.start, groups[index]); errors.Is(err, objectstore.ErrThrottled) {
			return nil // The next poll is the retry.
		}
		return err
	})
	if err != nil {
		return err
	}
	for _, c := range calls {
		if index := slices.Index(groups, c.group); index >= 0 && c.postCount > 0 {
			s.applyReplyObject(c, &objects[index])
		}
	}
	if hasLateCall && slices.ContainsFunc(calls, func(c *call) bool { return !c.hasEnded() }) { // Only group 0 shows whether the owner still serves.
		return s.refreshStatus(ctx, policy.SlotMemory)
	}
	if known, _ := s.statuses.Get(s.start); known.slotCount == 0 {
		return ErrClosed
	}
	return nil
}

// applyReplyObject ends c, or schedules its next poll.
func (s *sender) applyReplyObject(c *call, object *replyObject) {
	switch index := slices.IndexFunc(object.replies, func(r reply) bool { return r.id == c.id }); {
	case index >= 0 && object.replies[index].isOverloaded:
		c.setResult(nil, transport.ErrOverloaded) // Not transport.ErrRefused, because another copy may be handled.
	case index >= 0:
		c.setResult([]byte(object.replies[index].payload), nil)
	case object.writtenAt != c.seenRunningAt && slices.Contains(object.runningIDs, c.id):
		c.seenRunningAt = object.writtenAt
		s.scheduleRepost(c)
	}
	if pollAt := time.Now().Add(policy.GetReplyPollInterval(time.Since(c.startedAt), s.getPollInterval()/2)); c.pollAt.Before(pollAt) {
		c.pollAt = pollAt
	}
}

func (s *sender) scheduleRepost(c *call) {
	c.postAt = time.Now().Add(max(time.Duration(c.postCount+1)*s.getUsualDelay(policy.SlotMemory), policy.GetReplyAllowance(s.estimateCallTime(s.start))))
}
