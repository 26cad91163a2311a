package outbox

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const rememberedETags = 4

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
	// hadCPUAt is the last renewal at which the instance was not short of CPU. It belongs to keepLease.
	hadCPUAt time.Time
}

// slotState is what the combiner has read of one outbox.
type slotState struct {
	// eTags has several, because LIST replies arrive out of order.
	eTags             []objectstore.ETag
	owner, lastSerial uint64
	// hadPlainCommit means that the last request was a Commit without a prerequisite. Those are not among the slowest.
	hadPlainCommit atomic.Bool
}

type headRate struct {
	rate                float64
	joinedAt, updatedAt time.Time
}

func newRole(g *group) *role {
	return &role{group: g, startedAt: time.Now(), receivedAt: time.Now(), busyAt: time.Now(), slots: map[string]*slotState{}, headRates: map[string]headRate{}}
}

func (r *role) getIdleDuration() (duration time.Duration) {
	r.updateState(func() { duration = r.getIdleDurationLocked() })
	return duration
}

// getIdleDurationLocked returns for how long the group has not been worth its cost.
func (r *role) getIdleDurationLocked() time.Duration {
	return max(time.Since(r.receivedAt), time.Since(r.busyAt))
}

func (r *role) getRateLocked() (total float64) {
	maps.DeleteFunc(r.headRates, func(_ string, entry headRate) bool {
		return time.Since(entry.updatedAt) > r.store.GetDelay(policy.HeadRateMemory)
	})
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
	rate := r.getRateLocked()
	if rate >= policy.GetMinGroupRate(s.Settings, s.store.GetSlowRoundTrip()) {
		r.busyAt = time.Now()
	}
	load.Group = policy.SelectGroup(s.Settings, policy.GroupMember{
		Group: number, GroupRate: rate, HeadCount: len(r.headRates),
		IsNew: !isKnown && load.LastGroup != number && load.LastGroup/2 != number, Duration: time.Since(entry.joinedAt),
	})
	if r.getIdleDurationLocked() > s.store.GetDelay(policy.GroupReleaseDelay) {
		load.Group = 0
	}
	if load.Group != number {
		s.Telemetry.CountEvent(telemetry.CombineMoved)
		if load.LastGroup = number; load.Group == 0 {
			load.LastGroup = number / 2 // A return to this group would restart it.
		}
		delete(r.headRates, h.Keys.Start)
	}
}

// pollOutboxes pipelines LISTs until roleContext ends. Reads that have begun go on under ctx.
func (r *role) pollOutboxes(roleContext, ctx context.Context) {
	for {
		var interval time.Duration
		r.updateState(func() {
			interval = policy.GetListInterval(r.getRateLocked(), r.store.GetSlowRoundTrip())
			if r.listCount < policy.MaxListCount {
				r.listCount++
				r.Tasks.StartGoroutine(func(context.Context) { r.listOutboxes(ctx) })
			}
		})
		if background.SleepFor(roleContext, interval) != nil {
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

func (r *role) readOutbox(ctx context.Context, name string, state *slotState, isFirstList bool) {
	ctx, cancel := context.WithTimeout(ctx, r.store.GetDelay(policy.CombinerRequestTimeout))
	defer cancel()
	defer r.prioritizeObject(name)()
	getContext := ctx
	if !isFirstList && !state.hadPlainCommit.Load() { // The first LIST reports every outbox.
		getContext = storeio.WithDuplicateGets(ctx)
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
		if isFirstList && head.GetDistance(r.store.GetConvergentMicros(), box.wallTime) > uint64(r.Settings.MaxOutboxAge.Microseconds()) {
			box.entries = nil
		}
		if state.addETag(object.ETag); state.owner != box.owner {
			state.owner, state.lastSerial = box.owner, 0
		}
		for _, posted := range box.entries {
			if posted.serial > state.lastSerial && box.owner != r.instanceID {
				r.Telemetry.CountEvent(telemetry.CombineReceived)
				state.hadPlainCommit.Store(posted.request.Kind == head.KindCommit && posted.request.Prerequisite.RequestID == 0)
				requests, state.lastSerial, r.receivedAt = append(requests, posted.request), posted.serial, time.Now()
			}
		}
	})
	r.receiveRequests(ctx, requests, r.startedAt)
}
