package writer

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/partition/writer/machine"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// writer drives the machine of one head. Its goroutine performs the actions. Any goroutine sends the other events.
type writer struct {
	table *Table
	start string
	// wake has a signal while the machine has new input that the goroutine has not seen.
	wake chan struct{}

	// mutex guards machine and hasStopped. No action runs under it.
	mutex      sync.Mutex
	machine    *machine.Machine
	hasStopped bool

	// The goroutine owns the routes. peerRoute is nil in store-only mode.
	peerRoute   *peer.Route
	storeRoutes []delivery.Route
	// endedLeaseID, which the goroutine owns too, is the last read lease of another member that is known to have ended.
	endedLeaseID uint64
	// hasLostRace, which the goroutine owns too, means that another writer has preceded the last PUT.
	hasLostRace bool
}

func newWriter(t *Table, start string) *writer {
	w := &writer{table: t, start: start, wake: make(chan struct{}, 1), machine: machine.NewMachine(&t.env, start)}
	if t.peers != nil {
		w.peerRoute = t.peers.NewRoute(start, w.noticeTransportChange)
	}
	return w
}

// sendEvent calls event, which may use w.machine.
func (w *writer) sendEvent(event func()) {
	w.mutex.Lock()
	defer w.endEvent()
	event()
}

// endEvent unlocks w, and starts the effects of the event.
func (w *writer) endEvent() {
	if w.machine.HasNewInput() {
		background.NotifyChannel(w.wake)
	} else {
		select {
		case <-w.wake:
		default:
		}
	}
	effects := w.machine.TakeEffects()
	w.mutex.Unlock()
	for _, effect := range effects {
		w.startEffect(effect)
	}
}

func (w *writer) noticeTransportChange() { w.sendEvent(w.machine.NoticeTransportChange) }

// endAction sends the event that ends an action, and returns the next action.
func (w *writer) endAction(event func(now time.Time) machine.Action) (next machine.Action) {
	w.sendEvent(func() {
		next = event(time.Now())
		if _, w.hasStopped = next.(machine.Stop); w.hasStopped {
			w.table.writers.Delete(w.start)
		}
	})
	return next
}

func (w *writer) runActions(ctx context.Context) {
	for action := w.endAction(w.machine.Resume); !w.hasStopped; {
		if ctx.Err() != nil {
			action = w.endAction(w.machine.Close)
		} else {
			action = w.performAction(ctx, action)
		}
	}
}

// performAction returns the action after action.
func (w *writer) performAction(ctx context.Context, action machine.Action) machine.Action {
	switch m := w.machine; a := action.(type) {
	case machine.Forward:
		declined := w.peerRoute.ForwardRequests(a.View, a.Requests)
		return w.endAction(func(now time.Time) machine.Action { return m.EndForward(now, declined) })
	case machine.LoadHead:
		err := runWithTimeout(ctx, func(ctx context.Context) error {
			_, err := w.table.deps.Router.LoadHeadByStart(ctx, w.start)
			return err
		})
		return w.endAction(func(now time.Time) machine.Action { return m.EndLoadHead(now, err) })
	case machine.Post:
		declined, err := w.postRequests(ctx, a)
		return w.endAction(func(now time.Time) machine.Action { return m.EndPost(now, declined, err) })
	case machine.Build:
		a.Batch.BuildRevision(time.Now())
		return w.endAction(m.EndBuild)
	case machine.Put:
		result := w.putUnlessLeased(ctx, a.Batch)
		if result.Err == nil && !result.IsWithdrawn {
			w.hasLostRace = !result.IsOwn
		}
		return w.endAction(func(now time.Time) machine.Action { return m.EndPut(now, result) })
	case machine.StartMaintenance:
		w.table.deps.Maintenance.StartMaintenance(a.View)
	case machine.Sleep:
		_ = background.SleepUnless(ctx, a.Timeout, w.wake) // runActions checks ctx.
	}
	return w.endAction(w.machine.Resume)
}

func (w *writer) postRequests(ctx context.Context, post machine.Post) (declined []*delivery.Pending, err error) {
	if outboxes := w.table.Outboxes; post.IsFirst {
		w.storeRoutes = []delivery.Route{outboxes.NewRoute(w.start, w.wake), outboxes.NewOwnerRoute(w.start, w.wake, w.shouldYield)}
	}
	declined = post.Requests
	err = runWithTimeout(ctx, func(ctx context.Context) (err error) {
		for _, route := range w.storeRoutes {
			if declined, err = route.DeliverRequests(ctx, post.View, declined); len(declined) == 0 || err != nil {
				break
			}
		}
		return err
	})
	return declined, err
}

// shouldYield reports whether this instance reaches no member, and another has written the head. That is probably the spare to which
// all connected members have failed over. If this instance won one race, it would win the following ones too.
func (w *writer) shouldYield() bool {
	return w.hasLostRace && w.table.peers != nil && w.table.peers.Mesh.IsIsolated()
}

// runWithTimeout calls run for at most policy.RoundTimeout. Its error is failure.ErrClosed once instanceContext has ended.
func runWithTimeout(instanceContext context.Context, run func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(instanceContext, policy.RoundTimeout)
	defer cancel()
	err := run(ctx)
	if err != nil && instanceContext.Err() != nil {
		return failure.ErrClosed
	}
	return err
}
