package mailbox

import (
	"context"
	"errors"
	"math"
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
	// answered signals a new reply.
	answered chan struct{}

	mutex sync.Mutex
	// namedAt has, for each slot, the last time at which the count of slots included it. It is zero unless a goroutine polls the slot.
	namedAt [policy.MaxInboxCount]time.Time
	// postRate is the PUTs per second of all slots, as of receivedAt.
	postRate   float64
	receivedAt time.Time
	// replies is in order of completion. storedAt has the end of the first PUT of each that has had one.
	replies  []reply
	storedAt []time.Time
}

// ServeCalls keeps the mailbox of the head at start open for as long as owner.ShouldServe. It expects postRate calls per second at first.
func (s *Service) ServeCalls(ctx context.Context, start string, owner Owner, postRate float64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	v := &server{Service: s, start: start, owner: owner, answered: make(chan struct{}, 1), postRate: postRate, receivedAt: time.Now()}
	eTag := objectstore.NoETag
	for isOpen := true; isOpen && ctx.Err() == nil; {
		startedAt := time.Now()
		isOpen = owner.ShouldServe(v.getIdleTime())
		var isStored bool
		if eTag, isStored = v.writeReplyObject(ctx, eTag, isOpen); isOpen && isStored {
			_ = background.SleepUnless(ctx, s.store.GetDelay(policy.InboxMemory/2), v.answered) // The loop condition checks ctx.
		}
		_ = background.SleepFor(ctx, s.getPollInterval()*2/3-time.Since(startedAt))
	}
}

func (v *server) getIdleTime() time.Duration {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return time.Since(v.receivedAt)
}

// writeReplyObject sends one PUT, and returns the ETag for the next.
func (v *server) writeReplyObject(ctx context.Context, eTag objectstore.ETag, isOpen bool) (_ objectstore.ETag, isStored bool) {
	next := replyObject{writtenAt: v.store.GetConvergentMicros(), replies: v.listReplies()}
	if isOpen {
		next.slotCount = v.startPollingSlots(ctx)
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

// listReplies drops the replies that have been stored for policy.InboxMemory, or exceed maxBatchSize, and returns the others.
func (v *server) listReplies() []reply {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	index, retention := len(v.replies), v.store.GetDelay(policy.InboxMemory)
	for size := 0; index > 0 && size < maxBatchSize && (index > len(v.storedAt) || time.Since(v.storedAt[index-1]) < retention); index-- {
		size += len(v.replies[index-1].payload)
	}
	v.replies, v.storedAt = slices.Delete(v.replies, 0, index), v.storedAt[min(index, len(v.storedAt)):]
	return slices.Clone(v.replies)
}

// startPollingSlots returns the count of slots for the current rate, and makes sure that each has a goroutine.
func (v *server) startPollingSlots(ctx context.Context) uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	slotCount := policy.GetInboxCount(v.getPostRateLocked(), v.store.GetSlowRoundTrip())
	for index := range slotCount {
		if v.namedAt[index].IsZero() {
			v.Tasks.StartGoroutine(func(context.Context) { v.pollSlot(ctx, index) })
		}
		v.namedAt[index] = time.Now()
	}
	return slotCount
}

func (v *server) getRateWindow() float64 { return v.store.GetDelay(policy.MailboxTimeout).Seconds() }

func (v *server) getPostRateLocked() float64 {
	return v.postRate * math.Exp(-time.Since(v.receivedAt).Seconds()/v.getRateWindow())
}

func (v *server) pollSlot(ctx context.Context, index uint64) {
	name, eTag := v.getSlotName(v.start, index), objectstore.NoETag
	var known []postedCall
	for postCount := 0; v.continuePolling(index, postCount) && background.SleepFor(ctx, v.Settings.AddJitter(v.getPollInterval())) == nil; {
		object, err := v.store.GetObject(ctx, name, eTag)
		if postCount = 0; err == nil {
			calls := decodeSlot(object.Body)
			postCount = v.startHandlers(ctx, slices.DeleteFunc(slices.Clone(calls), func(c postedCall) bool {
				// The first GET returns the calls of an earlier period.
				return slices.Contains(known, c) || eTag == objectstore.NoETag && !v.isWithin(policy.MailboxTimeout, v.store.GetConvergentMicros(), c.postedAt)
			}))
			eTag, known = object.ETag, calls
		} else if !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, objectstore.ErrNotModified) {
			v.Telemetry.ReportFailure(ctx, "read mailbox", err)
		}
	}
}

// continuePolling counts postCount PUTs of a slot, and reports whether a caller's cached status may still include that slot.
func (v *server) continuePolling(index uint64, postCount int) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if postCount > 0 {
		v.postRate, v.receivedAt = v.getPostRateLocked()+float64(postCount)/v.getRateWindow(), time.Now()
	}
	if time.Since(v.namedAt[index]) > v.store.GetDelay(policy.MailboxTimeout+policy.InboxMemory) {
		v.namedAt[index] = time.Time{}
	}
	return !v.namedAt[index].IsZero()
}

// startHandlers returns the count of PUTs that have posted calls. A refused call gets no goroutine.
func (v *server) startHandlers(ctx context.Context, calls []postedCall) (postCount int) {
	for index, c := range calls {
		if index == 0 || c.postedAt != calls[index-1].postedAt {
			postCount++
		}
		if !v.Overload.ReserveHandler(c.Priority, len(c.request)) {
			v.addReply(c, nil, transport.ErrOverloaded)
			continue
		}
		v.Tasks.StartGoroutine(func(context.Context) {
			defer v.Overload.ReleaseHandler(len(c.request))
			ctx, cancel := c.NewContext(ctx, time.Now())
			defer cancel()
			payload, err := v.owner.HandleCall(ctx, []byte(c.request))
			v.addReply(c, payload, err)
		})
	}
	return postCount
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
