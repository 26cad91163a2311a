package mailbox

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// replyGroup writes the reply object of one group of slots. Each poll downloads a whole object,
// so the bytes of a mailbox with a single one would grow with the square of its calls.
type replyGroup struct {
	*server
	index uint64
	// answered signals a new reply.
	answered chan struct{}
	// eTag belongs to the goroutine that writes the object.
	eTag objectstore.ETag

	running map[*runningCall]struct{}
	// replies is in order of completion. storedAt has the end of the first PUT of each
	// that has had one, and unstoredStarts the runningCall.startedAt of the others.
	replies                  []reply
	storedAt, unstoredStarts []time.Time
}

// runningCall is a call whose handler has not returned. startedAt estimates when its caller began it.
type runningCall struct {
	id                    uint64
	startedAt, receivedAt time.Time
}

func newReplyGroup(v *server, index uint64) *replyGroup {
	return &replyGroup{server: v, index: index, answered: make(chan struct{}, 1), running: map[*runningCall]struct{}{}}
}

// writeOnDemand writes the object of a group after the first whenever it has news, until the mailbox closes.
func (g *replyGroup) writeOnDemand(context.Context) {
	for g.ctx.Err() == nil {
		if startedAt := time.Now(); g.hasNews() {
			g.waitForNextWrite(g.ctx, startedAt, g.writeObject(g.ctx, func(context.Context, *replyObject) error { return nil }))
		} else {
			g.waitForNextWrite(g.ctx, time.Time{}, true)
		}
	}
}

func (g *replyGroup) hasNews() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return len(g.unstoredStarts) > 0 || len(g.listLateCallsLocked()) > 0
}

// waitForNextWrite follows a write that began at startedAt.
func (g *replyGroup) waitForNextWrite(ctx context.Context, startedAt time.Time, waitsForReply bool) {
	if waitsForReply {
		_ = background.SleepUnless(ctx, g.store.GetDelay(policy.SlotMemory/2), g.answered) // The caller checks ctx.
	}
	_ = background.SleepFor(ctx, g.getPollInterval()*2/3-time.Since(startedAt))
}

// listLateCallsLocked returns the running calls that their callers may soon post again. g may be nil.
func (g *replyGroup) listLateCallsLocked() (late []*runningCall) {
	if g == nil {
		return nil
	}
	for running := range g.running {
		if time.Since(running.receivedAt) >= time.Duration(policy.SlotMemory/2) {
			late = append(late, running)
		}
	}
	return late
}

// writeObject sends one PUT of the object that completeObject returns.
func (g *replyGroup) writeObject(ctx context.Context, completeObject func(context.Context, *replyObject) error) (isStored bool) {
	next := g.makeObject()
	ctx, cancel := context.WithTimeout(ctx, g.store.GetDelay(policy.MailboxTimeout))
	defer cancel()
	if err := completeObject(ctx, &next); err != nil {
		g.Telemetry.ReportFailure(ctx, "write mailbox", err)
		return false
	}
	current, isStored, err := g.store.SwapObject(ctx, storeio.Swap{
		Name: g.getReplyObjectName(g.start, g.index), Body: encodeReplyObject(next, g.Settings.GetRandom()), ExpectedETag: g.eTag, IsShared: true,
	})
	if g.ctx.Err() == nil {
		g.Telemetry.ReportFailure(ctx, "write mailbox", err)
	}
	if g.eTag = current.ETag; !isStored {
		g.pollSlotsOf(decodeReplyObject(current.Body))
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for isStored && len(g.storedAt) < len(next.replies) {
		g.callTimes.addSample(g.limitSample(time.Since(g.unstoredStarts[0])))
		g.storedAt, g.unstoredStarts = append(g.storedAt, time.Now()), g.unstoredStarts[1:]
	}
	if !isStored && err == nil && ListEntryIDs(current.Body) == nil {
		clear(g.storedAt) // An erasure has removed the stored replies, so they expire at once.
	}
	return isStored
}

// makeObject drops the replies that have been stored for policy.GetReplyRetention, or exceed maxBatchSize, and returns an object with the others.
func (g *replyGroup) makeObject() replyObject {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	index := len(g.replies)
	for size := 0; index > 0 && size < maxBatchSize && (index > len(g.storedAt) || time.Since(g.storedAt[index-1]) < g.store.GetDelay(policy.GetReplyRetention(size))); index-- {
		size += len(g.replies[index-1].payload)
	}
	g.unstoredStarts = g.unstoredStarts[max(index-len(g.storedAt), 0):]
	g.replies, g.storedAt = slices.Delete(g.replies, 0, index), g.storedAt[min(index, len(g.storedAt)):]
	next := replyObject{writtenAt: g.store.GetConvergentMicros(), replies: slices.Clone(g.replies), isGrouped: g.isGrouped}
	for _, running := range g.listLateCallsLocked() {
		next.runningIDs = append(next.runningIDs, running.id)
	}
	slices.Sort(next.runningIDs)
	return next
}
