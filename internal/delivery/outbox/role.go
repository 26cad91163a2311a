package outbox

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	// A LIST costs as much as a PUT, so their rate follows the group's request rate.
	listsPerRequest = 0.6
	maxListInterval = 33 * time.Millisecond
	// discoveryInterval is between the LISTs that only find new outboxes.
	discoveryInterval = 100 * time.Millisecond
	maxListCount      = 10
	rememberedETags   = 4

	// Groups form a binary tree: one whose heads exceed its rate passes heads to its two children.
	maxGroupNumber = 63
	headRateMemory = 2 * time.Second
	// A move delays the requests that are on their way, so a head that is already in a group leaves it later than a new one.
	settledRateFactor = 1.75
	// A group that is far below its rate returns to its parent the heads that it has had for mergeDelay.
	mergeRateDivisor = 3
	mergeDelay       = 30 * time.Second
)

// role is the state of a group's combiner. Service.mutex guards it.
type role struct {
	*group
	startedAt, receivedAt time.Time
	slots                 map[string]*slotState
	headRates             map[string]headRate
	listCount             int
	hasListed             bool
	// meanLateness belongs to keepLease.
	meanLateness time.Duration
}

// slotState is what the combiner has read of one outbox.
type slotState struct {
	// eTags has several, because LIST replies arrive out of order.
	eTags             []objectstore.ETag
	owner, lastSerial uint64
}

type headRate struct {
	rate                float64
	joinedAt, updatedAt time.Time
}

func newRole(g *group) *role {
	return &role{group: g, startedAt: time.Now(), receivedAt: time.Now(), slots: map[string]*slotState{}, headRates: map[string]headRate{}}
}

func (r *role) getIdleDuration() (duration time.Duration) {
	r.updateState(func() { duration = time.Since(r.receivedAt) })
	return duration
}

func (r *role) getRateLocked() (total float64) {
	maps.DeleteFunc(r.headRates, func(_ string, entry headRate) bool { return time.Since(entry.updatedAt) > headRateMemory })
	for _, entry := range r.headRates {
		total += entry.rate
	}
	return total
}

// AssignGroup sets the group in the next revision of a head that this instance writes as its combiner.
func (s *Service) AssignGroup(h *head.Head) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	load, number := &h.Load, h.Load.Group
	r := s.getGroupLocked(number).role
	if r == nil {
		return
	}
	entry, isKnown := r.headRates[h.Keys.Start]
	if !isKnown {
		entry.joinedAt = time.Now()
	}
	entry.rate, entry.updatedAt = load.GetRate(), time.Now()
	r.headRates[h.Keys.Start] = entry
	rate, limit := r.getRateLocked(), s.Settings.GroupRate
	if isKnown || load.LastGroup == number || load.LastGroup/2 == number {
		limit *= settledRateFactor
	}
	switch {
	case time.Since(r.receivedAt) > s.store.ScaleDelay(soloDelay):
		load.Group = 0
	case rate > limit && len(r.headRates) > 1 && 2*number <= maxGroupNumber:
		load.Group = 2*number + s.Settings.GetRandom()%2
	case rate < s.Settings.GroupRate/mergeRateDivisor && number > 1 && time.Since(entry.joinedAt) > mergeDelay:
		load.Group = number / 2
	default:
		return
	}
	s.Telemetry.CountEvent(telemetry.CombineMoved)
	load.LastGroup = number
	delete(r.headRates, h.Keys.Start)
}

// pollOutboxes pipelines LISTs until roleContext ends. Reads that have begun go on under ctx.
func (r *role) pollOutboxes(roleContext, ctx context.Context) {
	if r.Settings.OutboxGetInterval > 0 {
		r.Tasks.StartGoroutine(func(context.Context) { r.getKnownOutboxes(roleContext, ctx) })
	}
	for {
		var interval time.Duration
		r.updateState(func() {
			interval = time.Duration(float64(time.Second) / max(r.getRateLocked()*listsPerRequest, 1))
			if r.listCount < maxListCount {
				r.listCount++
				r.Tasks.StartGoroutine(func(context.Context) { r.listOutboxes(ctx) })
			}
		})
		if interval = min(max(interval, r.Settings.MinListInterval), maxListInterval); r.Settings.OutboxGetInterval > 0 {
			interval = discoveryInterval
		}
		if background.SleepFor(roleContext, interval) != nil {
			return
		}
	}
}

// getKnownOutboxes reads every outbox that a LIST has shown, once per OutboxGetInterval.
func (r *role) getKnownOutboxes(roleContext, ctx context.Context) {
	for background.SleepFor(roleContext, r.Settings.OutboxGetInterval) == nil {
		r.updateState(func() {
			for _, name := range slices.Sorted(maps.Keys(r.slots)) {
				state := r.slots[name]
				r.Tasks.StartGoroutine(func(context.Context) { r.readOutbox(ctx, name, state, true) })
			}
		})
	}
}

func (r *role) listOutboxes(ctx context.Context) {
	listContext, cancel := context.WithTimeout(ctx, leaseTimeout)
	defer cancel()
	objects, err := r.store.ListObjects(listContext, r.names.GetOutboxPrefix(r.number)) // Without requests the role ends, and writers fall back.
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
		if state.addETag(object.ETag) {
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

func (r *role) readOutbox(ctx context.Context, name string, state *slotState, isUnprompted bool) {
	ctx, cancel := context.WithTimeout(ctx, leaseTimeout)
	defer cancel()
	getContext := ctx
	if !isUnprompted {
		getContext = storeio.MarkUrgent(ctx) // Not for a pass over every outbox.
	}
	object, err := r.store.GetObject(getContext, name, objectstore.NoETag)
	if err != nil {
		r.reportFailure(ctx, "read outbox", err)
		return // The owner posts again.
	}
	box := decodeContent(codec.KindOutbox, object.Body)
	var requests []*head.Request
	r.updateState(func() {
		// An outbox from before the role is mostly settled requests, or those of a dead
		// instance. If its clock is only wrong, its owner posts again.
		if isUnprompted && head.GetDistance(r.store.GetHintMicros(), box.wallTime) > uint64(r.Settings.MaxOutboxAge.Microseconds()) {
			box.entries = nil
		}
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
	r.receiveRequests(ctx, requests, r.startedAt)
}
