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
	mutex sync.Mutex
	store Events
	calls Calls
}

func (t *Table) addEvent(name string, duration time.Duration, hasFailed bool) {
	if *t == nil {
		*t = Table{}
	}
	if events, exists := (*t)[name]; exists || len(*t) < maxRowCount {
		events.addEvent(duration, hasFailed)
		(*t)[strings.Clone(name)] = events // A key may share its memory with a whole head.
	}
}

func (w *window) addStoreRequest(duration time.Duration, isAnswered bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.store.addEvent(duration, !isAnswered)
}

func (w *window) addCall(call Call) {
	steps, conflictKey := call.Log.ListSteps(call.StartedAt), call.Log.GetAttempts().ConflictKey
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.calls.Operations.addEvent(call.Operation, time.Since(call.StartedAt), call.HasFailed)
	if conflictKey != "" {
		w.calls.Conflicts.addEvent(conflictKey, call.Log.GetConflictDelay(call.StartedAt), call.HasFailed)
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

// takeEvents returns the events since its previous call, which was duration ago.
func (w *window) takeEvents(duration time.Duration) (store Events, calls Calls) {
	w.mutex.Lock()
	store, calls, w.store, w.calls = w.store, w.calls, Events{}, Calls{}
	w.mutex.Unlock()
	store.setWindow(duration)
	for _, table := range []Table{calls.Operations, calls.Reads, calls.Writes, calls.Members, calls.Conflicts} {
		for name, events := range table {
			events.setWindow(duration)
			table[name] = events
		}
	}
	return store, calls
}
