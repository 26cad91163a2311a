package writer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// DeferResolve keeps a Resolve for the next PUT of view's head.
func (t *Table) DeferResolve(view *delivery.View, request *head.Request) {
	t.deps.NoticeFinalStatus(request.Status)
	w := t.openWriter(view.Keys.Start)
	defer w.endEvent()
	if w.machine.DeferResolve(time.Now(), view, request); t.Tasks.IsDraining() {
		w.machine.QueueDeferredResolves(time.Now())
	}
}

// FlushDeferredResolves returns the statuses in the deferred Resolves of intents, which a reader has met, and shortens their delay.
func (t *Table) FlushDeferredResolves(view *delivery.View, intents []head.Intent) (statuses []head.Status) {
	if w := t.findWriter(view.Keys.Start); w != nil && len(intents) > 0 {
		w.sendEvent(func() { statuses = w.machine.NoticeIntentRead(time.Now(), intents) })
	}
	return statuses
}

// ListDeferredAttempts returns the attempts whose intents in view's head this instance is going to resolve.
func (t *Table) ListDeferredAttempts(view *delivery.View) (attempts []head.Attempt) {
	if w := t.findWriter(view.Keys.Start); w != nil {
		w.sendEvent(func() { attempts = w.machine.ListDeferredAttempts() })
	}
	return attempts
}

// flushResolvesOnClose makes Close queue the deferred Resolves, and wait for their PUTs.
func (t *Table) flushResolvesOnClose() {
	t.Tasks.BeginTask()
	t.Tasks.StartGoroutine(func(context.Context) {
		defer t.Tasks.EndTask()
		<-t.Tasks.GetDraining()
		for _, w := range t.listWriters() {
			var requests []*delivery.Pending
			if w.sendEvent(func() { requests = w.machine.QueueDeferredResolves(time.Now()) }); len(requests) > 0 {
				t.Tasks.StartTask(policy.RoundTimeout, func(ctx context.Context) {
					_ = background.SleepUnless(ctx, policy.RoundTimeout, requests[0].Done) // A lost Resolve costs only a status lookup.
				})
			}
		}
	})
}
