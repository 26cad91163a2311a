package activity

import (
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

// maxRowCount bounds each Table of a window. A frequent name is almost always among the first.
const maxRowCount = 1024

// window collects the events of one Report. It is safe for concurrent use.
type window struct {
	mutex     sync.Mutex
	startedAt time.Time
	store     Events
	calls     Calls
}

func (t *Table) addEvent(name string, duration time.Duration, hasFailed bool) {
	t.updateRow(name, func(events *Events) { events.addEvent(duration, hasFailed) })
}

func (t *Table) updateRow(name string, update func(*Events)) {
	if *t == nil {
		*t = Table{}
	}
	if events, exists := (*t)[name]; exists || len(*t) < maxRowCount {
		update(&events)
		(*t)[strings.Clone(name)] = events // A key may share its memory with a whole head.
	}
}

func (w *window) addStoreRequest(duration time.Duration, isAnswered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.store.addEvent(duration, !isAnswered)
}

// addTime adds to the concurrency of name without an event.
func (t *Table) addTime(name string, duration time.Duration) {
	t.updateRow(name, func(events *Events) { events.Concurrency += duration.Seconds() })
}

// getStartOf returns the start of the part of call that is in the window.
func (w *window) getStartOf(call *Call) time.Time {
	if call.StartedAt.After(w.startedAt) {
		return call.StartedAt
	}
	return w.startedAt
}

func (w *window) addCall(call *Call, hasFailed bool) {
	steps, conflictKey := call.Log.ListSteps(call.StartedAt), call.Log.GetAttempts().ConflictKey
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.calls.Operations.addEvent(call.Operation, time.Since(call.StartedAt), hasFailed)
	if tenant := call.Log.GetAttempts().RefusedTenant; tenant != "" {
		w.calls.Refusals.addEvent(tenant, time.Since(call.StartedAt), hasFailed)
	}
	if conflictKey != "" {
		delay := call.Log.GetConflictDelay(call.StartedAt)
		w.calls.Conflicts.addEvent(conflictKey, delay, hasFailed)
		w.calls.Conflicts.addTime(conflictKey, call.Log.GetConflictDelay(w.getStartOf(call))-delay) // Earlier windows have the rest.
	}
	for _, step := range steps {
		if step.Kind == telemetry.StepReadHead {
			w.calls.Reads.addEvent(step.HeadStart, step.Duration, false)
		} else if step.IsWrite() {
			w.calls.Writes.addEvent(step.HeadStart, step.Duration, false)
		}
		if step.Member != "" && step.Kind != telemetry.StepConflict {
			w.calls.Members.addEvent(step.Member, step.Duration, false)
		}
	}
}

// takeEvents returns the events since its previous call, which was duration ago. The runningCalls that
// have met a conflict count as waiting, because those that a hot key starves end in few windows.
func (w *window) takeEvents(duration time.Duration, runningCalls []*Call) (store Events, calls Calls) {
	w.mutex.Lock()
	for _, call := range runningCalls {
		if key := call.Log.GetAttempts().ConflictKey; key != "" {
			w.calls.Conflicts.addTime(key, time.Since(w.getStartOf(call)))
		}
	}
	w.startedAt = time.Now()
	store, calls, w.store, w.calls = w.store, w.calls, Events{}, Calls{}
	w.mutex.Unlock()
	store.setWindow(duration)
	for _, table := range []Table{calls.Operations, calls.Reads, calls.Writes, calls.Members, calls.Conflicts, calls.Refusals} {
		for name, events := range table {
			events.setWindow(duration)
			table[name] = events
		}
	}
	return store, calls
}
