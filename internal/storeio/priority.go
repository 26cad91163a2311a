package storeio

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
)

// PrioritizeObject marks the requests for name as deciding the outcome of a commit, until unmark is called. Their
// retries need no token, and their pacing and backoff leave time for several more tries within timeout.
func (c *Client) PrioritizeObject(name string, timeout time.Duration) (unmark func()) {
	deadline := time.Now().Add(timeout)
	t := &c.congestion
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.priorityDeadlines[name] = append(t.priorityDeadlines[name], deadline)
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		index := slices.Index(t.priorityDeadlines[name], deadline)
		if t.priorityDeadlines[name] = slices.Delete(t.priorityDeadlines[name], index, index+1); len(t.priorityDeadlines[name]) == 0 {
			delete(t.priorityDeadlines, name)
		}
	}
}

// limitDelay shortens the delay before a request for name if that has priority.
func (t *congestionTable) limitDelay(name string, delay time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.limitDelayLocked(name, delay)
}

func (t *congestionTable) limitDelayLocked(name string, delay time.Duration) time.Duration {
	for _, deadline := range t.priorityDeadlines[name] {
		delay = min(delay, policy.GetMaxPriorityDelay(time.Until(deadline)))
	}
	return delay
}
