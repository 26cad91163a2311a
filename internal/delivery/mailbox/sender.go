package mailbox

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// call is a running SendCall. The sender owns the fields until done is closed.
type call struct {
	postedCall
	ctx context.Context
	// The next posting is due at postAt. The next poll is due at pollAt, if postCount is positive.
	postAt, pollAt time.Time
	postCount      int

	done  chan struct{}
	reply []byte
	err   error
}

func (c *call) hasEnded() bool { return background.IsClosed(c.done) || c.ctx.Err() != nil }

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
	// lostRaceCount counts the consecutive PUTs that another caller has preceded.
	lostRaceCount int
}

// SendCall posts request, of at most MaxMessageSize bytes, to a mailbox that LoadView has found open. With needsReply, it returns the
// result of Owner.HandleCall: a reply, which is empty if it was too large, or transport.ErrOverloaded. Otherwise it returns after the PUT.
func (s *Service) SendCall(ctx context.Context, start string, request []byte, needsReply bool) ([]byte, error) {
	c := &call{postedCall: postedCall{id: s.Settings.GetRandom(), needsReply: needsReply, request: string(request)}, ctx: ctx, done: make(chan struct{})}
	s.senders.UpdateState(start, func(state *senderState) bool {
		if state.wake == nil {
			state.wake = make(chan struct{}, 1)
			s.Tasks.StartGoroutine((&sender{Service: s, start: strings.Clone(start), wake: state.wake}).sendCalls)
		}
		state.calls = append(state.calls, c)
		background.NotifyChannel(state.wake)
		return true
	})
	select {
	case <-c.done:
		return c.reply, c.err
	case <-ctx.Done():
		return nil, ctx.Err()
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
	if batch = slices.DeleteFunc(batch, (*call).hasEnded); len(batch) == 0 {
		return nil
	}
	return s.postCalls(ctx, batch)
}

// postCalls adds batch to a random slot. The state that a lost race returns is as recent as a new GET, so it tries that slot twice.
func (s *sender) postCalls(ctx context.Context, batch []*call) error {
	known, _ := s.statuses.Get(s.start)
	if known.slotCount == 0 {
		return ErrClosed
	}
	slot, err := s.ReadRandomSlot(ctx, Address{Start: s.start}, known.slotCount)
	if err != nil {
		return err
	}
	entries := make([]postedCall, len(batch))
	for range 2 {
		for index, c := range batch {
			c.Header = transport.NewHeader(c.ctx)
			entries[index] = c.postedCall
		}
		indexes, isStored, err := slot.addEntries(ctx, entries)
		if err != nil {
			return err
		}
		if isStored {
			s.recordPostings(batch, indexes)
			return nil
		}
		s.lostRaceCount++
		s.Telemetry.CountEvent(telemetry.StoreConflict)
	}
	if err := background.SleepFor(ctx, s.Settings.AddJitter(s.store.GetDelay(policy.GetPutBackoff(s.lostRaceCount)))); err != nil {
		return err
	}
	_, err = s.LoadView(ctx, s.start, policy.SlotMemory/2) // The owner may have added slots.
	return err
}

func (s *sender) recordPostings(batch []*call, indexes []int) {
	s.lostRaceCount = 0
	s.Telemetry.AddCount(telemetry.OwnerMailboxCall, len(indexes))
	for _, index := range indexes {
		c := batch[index]
		c.postCount++
		c.postAt = time.Now().Add(time.Duration(c.postCount+1) * s.store.GetDelay(policy.SlotMemory))
		c.pollAt = time.Now().Add(s.getPollInterval() + 3*s.store.GetRoundTrip()) // The owner's poll, and its two PUTs.
		if !c.needsReply {
			c.setResult(nil, nil)
		}
	}
}

func (s *sender) pollReplies(ctx context.Context, calls []*call) error {
	current, replies, err := s.readReplyObject(ctx, s.start)
	if err != nil {
		return err
	}
	pollAt := time.Now().Add(s.getPollInterval() / 2)
	for _, c := range calls {
		switch index := slices.IndexFunc(replies, func(r reply) bool { return r.id == c.id }); {
		case index >= 0 && replies[index].isOverloaded:
			c.setResult(nil, transport.ErrOverloaded) // Not transport.ErrRefused, because another copy may be handled.
		case index >= 0:
			c.setResult([]byte(replies[index].payload), nil)
		case c.pollAt.Before(pollAt):
			c.pollAt = pollAt
		}
	}
	if current.slotCount == 0 {
		return ErrClosed
	}
	return nil
}
