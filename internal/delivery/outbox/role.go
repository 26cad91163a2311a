package outbox

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	rememberedETags = 4
	// maxSlotReadCount bounds the outstanding reads of one outbox. The next read finds the requests of all skipped versions.
	maxSlotReadCount = 2
	// maxFirstReadCount bounds the outstanding reads after the first LIST, which reports every outbox. All
	// at once, they would delay the renewal of the lease, and the next instance would take over.
	maxFirstReadCount = 64
)

// role is the state of a group's combiner. Service.mutex guards it.
type role struct {
	*group
	// receivedAt is the time of the last request from another instance, and
	// busyAt the last time at which the group had policy.GetMinGroupRate.
	startedAt, receivedAt, busyAt time.Time
	slots                         map[string]*slotState
	headRates                     map[string]headRate
	listCount                     int
	hasListed                     bool
	// firstReads has one element per outstanding read after the first LIST.
	firstReads chan struct{}
	// startTime is startedAt by the convergent clock.
	startTime uint64
	// capacity is Service.getCapacity, or less after a shortage of CPU.
	capacity float64
	// senderLags is a ring with the lags in the last of readCount outboxes.
	senderLags [senderLagCount]time.Duration
	readCount  int
	// shortageStart is zero unless the instance is short of CPU. It belongs to keepLease.
	shortageStart cpuSample
}

// slotState is what the combiner has read of one outbox.
type slotState struct {
	// eTags has several, because LIST replies arrive out of order.
	eTags             []objectstore.ETag
	owner, lastSerial uint64
	// readCount counts the outstanding reads.
	readCount int
}

func newRole(g *group) *role {
	return &role{
		group: g, startedAt: time.Now(), receivedAt: time.Now(), busyAt: time.Now(), capacity: g.getCapacity(),
		startTime: g.store.GetConvergentMicros(), slots: map[string]*slotState{}, headRates: map[string]headRate{}, firstReads: make(chan struct{}, maxFirstReadCount),
	}
}

// pollOutboxes pipelines LISTs until roleContext ends. Reads that have begun go on under ctx.
func (r *role) pollOutboxes(roleContext, ctx context.Context) {
	for {
		r.updateState(func() {
			if r.listCount < policy.MaxListCount {
				r.listCount++
				r.Tasks.StartGoroutine(func(context.Context) { r.listOutboxes(ctx) })
			}
		})
		if background.SleepFor(roleContext, r.getInterval(policy.PollInterval)) != nil {
			return
		}
	}
}

func (r *role) listOutboxes(ctx context.Context) {
	listContext, cancel := context.WithTimeout(ctx, r.store.GetDelay(policy.CombinerRequestTimeout))
	defer cancel()
	prefix := r.names.GetOutboxPrefix(r.number)
	defer r.prioritizeObject(prefix)()
	objects, err := r.store.ListObjects(listContext, prefix) // Without requests the role ends, and writers fall back.
	r.reportFailure(ctx, "list outboxes", err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.listCount--
	isFirstList := !r.hasListed
	r.hasListed = r.hasListed || err == nil
	for _, object := range objects {
		state := r.slots[object.Name]
		if state == nil {
			state = &slotState{}
			r.slots[object.Name] = state
		}
		if state.readCount < maxSlotReadCount && state.addETag(object.ETag) {
			state.readCount++
			r.Tasks.StartGoroutine(func(context.Context) { r.readOutbox(ctx, object.Name, state, isFirstList) })
		}
	}
}

// addETag reports whether eTag is new.
func (s *slotState) addETag(eTag objectstore.ETag) bool {
	if slices.Contains(s.eTags, eTag) {
		return false
	}
	s.eTags = append(s.eTags[max(len(s.eTags)-rememberedETags+1, 0):], eTag)
	return true
}

func (r *role) readOutbox(ctx context.Context, name string, state *slotState, isFirstList bool) {
	if isFirstList {
		r.firstReads <- struct{}{}
		defer func() { <-r.firstReads }()
	}
	ctx, cancel := context.WithTimeout(ctx, r.store.GetDelay(policy.CombinerRequestTimeout))
	defer cancel()
	defer r.prioritizeObject(name)()
	getContext := ctx
	if !isFirstList && r.getUtilization() < 1 { // The first LIST reports every outbox.
		getContext = storeio.WithDuplicateGets(ctx)
	}
	object, err := r.store.GetObject(getContext, name, objectstore.NoETag)
	r.updateState(func() {
		if state.readCount--; errors.Is(err, context.DeadlineExceeded) {
			state.eTags = nil // The next LIST starts another read.
		}
	})
	if err != nil {
		r.reportFailure(ctx, "read outbox", err)
		return // The owner posts again.
	}
	box := decodeContent(codec.KindOutbox, object.Body)
	var requests []*head.Request
	r.updateState(func() {
		// An outbox from before the role is mostly settled requests, or those of a dead
		// instance. If its clock is only wrong, its owner posts again.
		if isFirstList && head.GetDistance(r.store.GetConvergentMicros(), box.wallTime) > uint64(r.Settings.MaxOutboxAge.Microseconds()) {
			box.entries = nil
		}
		r.senderLags[r.readCount%senderLagCount] = box.getLag()
		r.readCount++
		if state.addETag(object.ETag); state.owner != box.owner {
			state.owner, state.lastSerial = box.owner, 0
		}
		for _, posted := range box.entries {
			if posted.serial > state.lastSerial && box.owner != r.instanceID {
				r.Telemetry.CountEvent(telemetry.CombineReceived)
				requests, state.lastSerial, r.receivedAt = append(requests, posted.request), posted.serial, time.Now()
			}
		}
	})
	if len(requests) < len(box.entries) {
		copyRequests(requests)
	}
	r.receiveRequests(ctx, requests, r.startedAt)
}
