package mailbox

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// slotUseTime is for how long a caller's cached status may include a slot, and the slot keep its call.
const slotUseTime = policy.MailboxTimeout + policy.SlotMemory

// Owner answers the calls to one mailbox.
type Owner interface {
	// ShouldServe reports whether the mailbox stays open, idleTime after its last call.
	ShouldServe(idleTime time.Duration) bool
	// EncodeView returns what callers get without a call.
	EncodeView(ctx context.Context) ([]byte, error)
	// HandleCall returns the reply to request. The caller gets no error other than transport.ErrOverloaded, and posts the call again instead.
	HandleCall(ctx context.Context, request []byte) ([]byte, error)
}

// ServerOptions are the parameters of ServeCalls.
type ServerOptions struct {
	// PostRate is the calls per second that the mailbox expects at first.
	PostRate float64
	// RevisePostRate, which may be nil, returns a later value of PostRate. The mailbox adds slots at once when that rises.
	RevisePostRate func() float64
	// IsGrouped gives each group of slots a reply object. Only callers that read format 4 can decode those.
	IsGrouped bool
	// RequestsSearches, which may be nil, gives the result of the callers' Service.RequestsSearches in a grouped mailbox.
	RequestsSearches func() bool
}

// server is an open mailbox.
type server struct {
	*Service
	start            string
	owner            Owner
	isGrouped        bool
	requestsSearches func() bool
	// ctx ends when the mailbox closes.
	ctx context.Context

	// mutex also guards the fields of the groups.
	mutex sync.Mutex
	// calledAt is the time of the last call, or of the opening.
	calledAt time.Time
	// groups has nil for those after the first that have had no call.
	groups      [policy.MaxGroupedSlotCount / policy.SlotGroupSize]*replyGroup
	callTimes   callTimeMeter
	slowAverage slowAverage
}

// ServeCalls keeps the mailbox of the head at start open for as long as owner.ShouldServe.
func (s *Service) ServeCalls(ctx context.Context, start string, owner Owner, options ServerOptions) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := &server{Service: s, start: start, owner: owner, isGrouped: options.IsGrouped, requestsSearches: options.RequestsSearches, ctx: ctx, calledAt: time.Now()}
	first := newReplyGroup(v, 0)
	v.groups[0] = first
	expectPostRate := func(rate float64) {
		s.updateReader(Address{Start: start}, func(r *reader) {
			r.postRate, r.receivedAt, r.server = max(r.getPostRateLocked(), rate), time.Now(), v
		})
	}
	expectPostRate(options.PostRate)
	defer s.updateReader(Address{Start: start}, (*reader).removeServerLocked)
	for isOpen := true; isOpen && ctx.Err() == nil; {
		startedAt := time.Now()
		if options.RevisePostRate != nil && options.RevisePostRate() > options.PostRate {
			options.PostRate = options.RevisePostRate()
			expectPostRate(options.PostRate)
		}
		isOpen = owner.ShouldServe(v.getIdleTime())
		isStored := first.writeObject(ctx, func(ctx context.Context, next *replyObject) error { return v.addStatus(ctx, next, isOpen) })
		first.waitForNextWrite(ctx, startedAt, isOpen && isStored)
	}
}

func (v *server) getIdleTime() time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return time.Since(v.calledAt)
}

// addStatus completes the reply object of group 0. It follows the listing of the replies, so the view has the effect of those in that object.
func (v *server) addStatus(ctx context.Context, next *replyObject, isOpen bool) error {
	if isOpen {
		v.updateReader(Address{Start: v.start}, func(r *reader) {
			next.slotCount = min(r.getSlotCountLocked(), getMaxSlotCount(v.isGrouped))
			r.startPollingLocked(next.slotCount, slotUseTime)
		})
	}
	view, err := v.owner.EncodeView(ctx)
	next.view, next.callTime = string(view), v.getCallTime()
	next.requestsSearches = v.requestsSearches != nil && v.requestsSearches()
	return err
}

// pollSlotsOf follows a lost race with another owner, whose callers may use more slots than this one names.
func (v *server) pollSlotsOf(other replyObject) {
	if v.isWithin(policy.MailboxTimeout, other.writtenAt, v.store.GetConvergentMicros()) {
		v.updateReader(Address{Start: v.start}, func(r *reader) {
			if r.server == v {
				r.startPollingLocked(min(other.slotCount, policy.MaxGroupedSlotCount), slotUseTime)
			}
		})
	}
}

func (v *server) getCallTime() time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var ages []time.Duration
	for _, g := range v.groups {
		for _, running := range g.listLateCallsLocked() {
			ages = append(ages, v.limitSample(time.Since(running.startedAt)))
		}
	}
	callTime := v.callTimes.getMean(ages)
	if v.Overload.IsStoreRefusing() {
		callTime += callTime / 4 // The figure omits the callers' refused polls.
	}
	return v.slowAverage.raiseToAverage(callTime, v.Overload.IsOverloaded())
}

// limitSample bounds the weight of one call in the published time.
func (v *server) limitSample(callTime time.Duration) time.Duration {
	return min(callTime, v.store.GetDelay(policy.MailboxTimeout))
}

// startHandler serves c, which has been in the slot at slotIndex for about pollDelay. It gives a refused call no goroutine.
func (v *server) startHandler(c postedCall, slotIndex uint64, pollDelay time.Duration) {
	running := &runningCall{id: c.id, receivedAt: time.Now(), startedAt: time.Now().Add(-v.limitSample(max(c.queueTime, 0)) - pollDelay)}
	g := v.beginCall(running, getGroup(slotIndex, v.isGrouped))
	if !v.Overload.ReserveHandler(c.Priority, len(c.request)) {
		g.endCall(running, c, nil, transport.ErrOverloaded)
		return
	}
	v.Tasks.StartGoroutine(func(context.Context) {
		defer v.Overload.ReleaseHandler(len(c.request))
		ctx, cancel := c.NewContext(v.ctx, running.receivedAt.Add(-min(pollDelay, time.Duration(policy.SlotMemory/2))))
		defer cancel()
		payload, err := v.owner.HandleCall(ctx, []byte(c.request))
		g.endCall(running, c, payload, err)
	})
}

// beginCall adds running to the group at index, and returns that.
func (v *server) beginCall(running *runningCall, index uint64) *replyGroup {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.calledAt = time.Now(); v.groups[index] == nil {
		v.groups[index] = newReplyGroup(v, index)
		v.Tasks.StartGoroutine(v.groups[index].writeOnDemand)
	}
	v.groups[index].running[running] = struct{}{}
	return v.groups[index]
}

// endCall passes the result of c to the writer of the reply object.
func (g *replyGroup) endCall(running *runningCall, c postedCall, payload []byte, err error) {
	if len(payload) > MaxMessageSize {
		payload = nil
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.running, running)
	if !c.needsReply || err != nil && !errors.Is(err, transport.ErrOverloaded) {
		return
	}
	startedAt := running.startedAt
	if err != nil { // A refusal is quick, but shows an overload as a late reply does.
		startedAt = time.Time{}
	}
	g.replies, g.unstoredStarts = append(g.replies, reply{c.id, err != nil, string(payload)}), append(g.unstoredStarts, startedAt)
	background.NotifyChannel(g.answered)
	if g.index > 1 { // Group 0 has no calls then, but its view and its call time have changed.
		background.NotifyChannel(g.groups[0].answered)
	}
}
