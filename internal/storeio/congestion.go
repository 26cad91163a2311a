package storeio

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

const (
	// The GETs per second of a congested object halve with each overload signal and
	// rise by getRateIncrement with each reply. An additive increase makes the rates of
	// all instances converge; with a multiplicative one, some stay at minGetRate.
	minGetRate, initialGetRate, getRateIncrement = 1, 16, 2
	// An object is no longer congested at maxGetRate, or congestionExpiry after its last GET was due.
	maxGetRate       = 24
	congestionExpiry = 2 * time.Second
	// A write to a congested object takes as long as up to congestedWriteGetCount of its paced GETs.
	congestedWriteGetCount = 8
	// maxCongestedCount bounds the memory of congestionTable.
	maxCongestedCount = 4096
)

// congestionTable paces the GETs of the objects for which the store has answered
// with HTTP 503, or not at all. All operations of an instance share it.
type congestionTable struct {
	addJitter func(mean time.Duration) time.Duration

	mutex   sync.Mutex
	objects map[string]*congestion
}

type congestion struct {
	getRate             float64
	slowedAt, nextGetAt time.Time
}

func (c *congestion) isExpired() bool { return time.Since(c.nextGetAt) > congestionExpiry }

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
	if !isCongested || state.getRate >= maxGetRate {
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
		state = &congestion{getRate: 2 * initialGetRate}
		t.objects[name] = state
	}
	if !sentAt.Before(state.slowedAt) {
		state.getRate, state.slowedAt = max(state.getRate/2, minGetRate), time.Now()
		t.scheduleGet(state)
	}
}

func (t *congestionTable) scheduleGet(state *congestion) {
	state.nextGetAt = time.Now().Add(t.addJitter(time.Duration(float64(time.Second) / state.getRate)))
}

func (t *congestionTable) recordGet(name string) { t.updateObject(name, t.scheduleGet) }

func (t *congestionTable) recordReply(name string) {
	t.updateObject(name, func(state *congestion) {
		previousRate := state.getRate
		state.getRate += getRateIncrement
		if delay := time.Until(state.nextGetAt); delay > 0 { // It was chosen for the previous rate.
			state.nextGetAt = time.Now().Add(time.Duration(float64(delay) * previousRate / state.getRate))
		}
	})
}

// getDelay returns the time until the next GET of name is due.
func (t *congestionTable) getDelay(name string) (delay time.Duration) {
	t.updateObject(name, func(state *congestion) { delay = max(time.Until(state.nextGetAt), 0) })
	return delay
}

// IsCongested reports whether the store has recently refused requests for name, or left them unanswered.
func (c *Client) IsCongested(name string) bool {
	return c.congestion.updateObject(name, func(*congestion) {})
}

// EstimateWriteTime returns the time below which the outcome of a write to name is unlikely to be known.
func (c *Client) EstimateWriteTime(name string) time.Duration {
	// Refused writes add no samples, so the GETs must be able to correct an outdated median.
	estimate := min(time.Duration(min(c.putLatency.median.Load(), c.getLatency.median.Load())), maxQuantile)
	c.congestion.updateObject(name, func(state *congestion) {
		estimate += time.Duration(congestedWriteGetCount / state.getRate * float64(time.Second))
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
