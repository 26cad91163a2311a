package storeio

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxCongestedCount bounds the memory of congestionTable.
const maxCongestedCount = 4096

// congestionTable paces the GETs of the objects for which the store has answered
// with HTTP 503, or not at all. All operations of an instance share it.
type congestionTable struct {
	addJitter func(mean time.Duration) time.Duration

	mutex   sync.Mutex
	objects map[string]*congestion
	// priorityDeadlines has the deadlines of PrioritizeObject, by object name.
	priorityDeadlines map[string][]time.Time
}

type congestion struct {
	interval                         time.Duration
	slowedAt, scheduledAt, nextGetAt time.Time
	// replyCount counts the replies since slowedAt.
	replyCount int
}

func (c *congestion) isExpired() bool { return time.Since(c.nextGetAt) > policy.CongestionExpiry }

// updateObject calls change if name is congested, and reports whether it was.
func (t *congestionTable) updateObject(name string, change func(*congestion)) (isCongested bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.objects[name]
	if state == nil {
		return false
	}
	if isCongested = !state.isExpired(); isCongested {
		change(state)
	}
	if !isCongested || state.interval < policy.MinPacingInterval {
		delete(t.objects, name)
	}
	return isCongested
}

// recordOverload slows the GETs of name, unless the request at sentAt preceded the last slowdown.
func (t *congestionTable) recordOverload(name string, sentAt time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.objects[name]
	if state == nil || state.isExpired() {
		if len(t.objects) >= maxCongestedCount {
			maps.DeleteFunc(t.objects, func(_ string, other *congestion) bool { return other.isExpired() })
		}
		if len(t.objects) >= maxCongestedCount {
			return // Each operation still backs off by itself.
		}
		state = &congestion{}
		t.objects[name] = state
	}
	if !sentAt.Before(state.slowedAt) {
		state.interval, state.slowedAt, state.replyCount = policy.IncreasePacingInterval(state.interval), time.Now(), 0
		t.scheduleGet(state)
	}
}

func (t *congestionTable) scheduleGet(state *congestion) {
	state.scheduledAt = time.Now()
	state.nextGetAt = state.scheduledAt.Add(t.addJitter(state.interval))
}

func (t *congestionTable) recordGet(name string) { t.updateObject(name, t.scheduleGet) }

// recordReply takes the latency of a request, and the lowest median of its type.
func (t *congestionTable) recordReply(name string, latency, minMedian time.Duration) {
	t.updateObject(name, func(state *congestion) {
		previous := state.interval
		if policy.IsQueuedReply(latency, minMedian, time.Since(state.slowedAt)) {
			state.interval, state.replyCount = policy.ExtendPacingInterval(previous), 0
		} else {
			state.replyCount++
			state.interval = policy.DecreasePacingInterval(previous, state.replyCount)
		}
		state.nextGetAt = state.nextGetAt.Add(state.interval - previous)
	})
}

// getDelay returns the time until the next GET of name is due.
func (t *congestionTable) getDelay(name string) (delay time.Duration) {
	t.updateObject(name, func(state *congestion) {
		delay = max(t.limitDelayLocked(name, state.nextGetAt.Sub(state.scheduledAt))-time.Since(state.scheduledAt), 0)
	})
	return delay
}

// IsCongested reports whether the store has recently refused requests for name, or left them unanswered.
func (c *Client) IsCongested(name string) bool {
	return c.congestion.updateObject(name, func(*congestion) {})
}

// EstimateWriteTime returns the time below which the outcome of a write to name is unlikely to be known.
func (c *Client) EstimateWriteTime(name string, isCombined bool) time.Duration {
	// Refused writes add no samples, so the GETs must be able to correct an outdated median.
	estimate := min(time.Duration(min(c.putLatency.median.Load(), c.getLatency.median.Load())), policy.MaxRoundTrip)
	estimate *= time.Duration(policy.CountWriteRoundTrips(isCombined, c.GetSaturation()))
	c.congestion.updateObject(name, func(state *congestion) {
		estimate = max(estimate, policy.CongestedWriteGetCount*state.interval)
	})
	return estimate
}

// WaitUntilGetIsDue returns at once unless name is congested. GetObject calls it too. A
// caller that shares one GET among its readers calls it first, so that more can join.
func (c *Client) WaitUntilGetIsDue(ctx context.Context, name string) error {
	if delay := c.congestion.getDelay(name); delay > 0 {
		return background.SleepUnless(ctx, delay, c.Tasks.GetContext().Done())
	}
	return nil
}
