package mailbox

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Owner answers the calls to one mailbox.
type Owner interface {
	// ShouldServe reports whether the mailbox stays open, idleTime after its last call.
	ShouldServe(idleTime time.Duration) bool
	// EncodeView returns what callers get without a call.
	EncodeView(ctx context.Context) ([]byte, error)
	// HandleCall returns the reply to request. The caller gets no error other than transport.ErrOverloaded, and posts the call again instead.
	HandleCall(ctx context.Context, request []byte) ([]byte, error)
}

// server is an open mailbox.
type server struct {
	*Service
	start string
	owner Owner
	// ctx ends when the mailbox closes.
	ctx context.Context
	// answered signals a new reply.
	answered chan struct{}

	mutex sync.Mutex
	// calledAt is the time of the last call, or of the opening.
	calledAt time.Time
	// replies is in order of completion. storedAt has the end of the first PUT of each that has had one.
	replies  []reply
	storedAt []time.Time
}

// ServeCalls keeps the mailbox of the head at start open for as long as owner.ShouldServe. It expects postRate calls per second at first.
func (s *Service) ServeCalls(ctx context.Context, start string, owner Owner, postRate float64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := &server{Service: s, start: start, owner: owner, ctx: ctx, answered: make(chan struct{}, 1), calledAt: time.Now()}
	s.updateReader(Address{Start: start}, func(r *reader) {
		r.postRate, r.receivedAt, r.server = max(r.getPostRateLocked(), postRate), time.Now(), v
	})
	defer s.updateReader(Address{Start: start}, func(r *reader) { r.server = nil })
	eTag := objectstore.NoETag
	for isOpen := true; isOpen && ctx.Err() == nil; {
		startedAt := time.Now()
		isOpen = owner.ShouldServe(v.getIdleTime())
		var isStored bool
		if eTag, isStored = v.writeReplyObject(ctx, eTag, isOpen); isOpen && isStored {
			_ = background.SleepUnless(ctx, s.store.GetDelay(policy.SlotMemory/2), v.answered) // The loop condition checks ctx.
		}
		_ = background.SleepFor(ctx, s.getPollInterval()*2/3-time.Since(startedAt))
	}
}

func (v *server) getIdleTime() time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return time.Since(v.calledAt)
}

// writeReplyObject sends one PUT, and returns the ETag for the next.
func (v *server) writeReplyObject(ctx context.Context, eTag objectstore.ETag, isOpen bool) (_ objectstore.ETag, isStored bool) {
	next := replyObject{writtenAt: v.store.GetConvergentMicros(), replies: v.listReplies()}
	if isOpen {
		v.updateReader(Address{Start: v.start}, func(r *reader) {
			next.slotCount = r.getSlotCountLocked()
			r.startPollingLocked(next.slotCount, policy.MailboxTimeout+policy.SlotMemory) // A caller's cached status may include a slot for that long.
		})
	}
	ctx, cancel := context.WithTimeout(ctx, v.store.GetDelay(policy.MailboxTimeout))
	defer cancel()
	view, err := v.owner.EncodeView(ctx) // It follows listReplies, so the view has the effect of every reply.
	if err != nil {
		v.Telemetry.ReportFailure(ctx, "write mailbox", err)
		return eTag, false
	}
	next.view = string(view)
	current, isStored, err := v.store.SwapObject(ctx, storeio.Swap{Name: v.getReplyObjectName(v.start), Body: encodeReplyObject(next, v.Settings.GetRandom()), ExpectedETag: eTag})
	v.Telemetry.ReportFailure(ctx, "write mailbox", err)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for isStored && len(v.storedAt) < len(next.replies) {
		v.storedAt = append(v.storedAt, time.Now())
	}
	if !isStored && err == nil && ListEntryIDs(current.Body) == nil {
		clear(v.storedAt) // An erasure has removed the stored replies, so they expire at once.
	}
	return current.ETag, isStored
}

// listReplies drops the replies that have been stored for policy.GetReplyRetention, or exceed maxBatchSize, and returns the others.
func (v *server) listReplies() []reply {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	index := len(v.replies)
	for size := 0; index > 0 && size < maxBatchSize && (index > len(v.storedAt) || time.Since(v.storedAt[index-1]) < v.store.GetDelay(policy.GetReplyRetention(size))); index-- {
		size += len(v.replies[index-1].payload)
	}
	v.replies, v.storedAt = slices.Delete(v.replies, 0, index), v.storedAt[min(index, len(v.storedAt)):]
	return slices.Clone(v.replies)
}

// startHandler gives a refused call no goroutine.
func (v *server) startHandler(c postedCall) {
	v.mutex.Lock()
	v.calledAt = time.Now()
	v.mutex.Unlock()
	if !v.Overload.ReserveHandler(c.Priority, len(c.request)) {
		v.addReply(c, nil, transport.ErrOverloaded)
		return
	}
	v.Tasks.StartGoroutine(func(context.Context) {
		defer v.Overload.ReleaseHandler(len(c.request))
		ctx, cancel := c.NewContext(v.ctx, time.Now())
		defer cancel()
		payload, err := v.owner.HandleCall(ctx, []byte(c.request))
		v.addReply(c, payload, err)
	})
}

func (v *server) addReply(c postedCall, payload []byte, err error) {
	if !c.needsReply || err != nil && !errors.Is(err, transport.ErrOverloaded) {
		return
	}
	if len(payload) > MaxMessageSize {
		payload = nil
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.replies = append(v.replies, reply{c.id, err != nil, string(payload)})
	background.NotifyChannel(v.answered)
}
