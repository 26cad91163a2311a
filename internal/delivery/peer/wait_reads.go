package peer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// WaitReads batches the reads of single keys that an instance's waits make in one slice. The count of
// calls is bounded, so a burst of waits or a slow fleet leads to larger batches, and not to more calls.
type WaitReads struct {
	*Endpoint
	client     *Client
	sliceMaps  *SliceMaps
	subscriber *Subscriber

	mutex sync.Mutex
	// queued has the batches that have not been sent, oldest first. open has those that are not full.
	queued []*readBatch
	open   map[groupID]*readBatch
	// outstandingCounts counts the calls of each group. callCount counts those of all groups that have not stalled.
	outstandingCounts map[groupID]int
	callCount         int
	// blockedCount counts the callers in LoadWaitView.
	blockedCount atomic.Int64
	// confirmedViews has the last result of loadConfirmedView for a poll interval, as a *delivery.View by its start key.
	confirmedViews sync.Map
}

// readBatch is one call. view and err are set before done is closed.
type readBatch struct {
	groupID
	keys []string
	done chan struct{}
	view *delivery.View
	err  error
}

func (b *readBatch) isFull() bool { return len(b.keys) == policy.MaxWaitRunCount }

// DeferredReadError ends the run of a closure whose read is queued, which frees its stack.
type DeferredReadError struct {
	batch  *readBatch
	extent head.Extent
}

// WaitForResult returns overload.ErrShed if the read was refused or has timed out, and neither a result nor an error if the caller may have to use the store.
// The result does not expire: a wait that repeated its read after a long queue would occupy a slot for a round trip, and so lengthen that queue.
func (e *DeferredReadError) WaitForResult(ctx context.Context) (*delivery.DeferredRead, error) {
	select {
	case <-e.batch.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if errors.Is(e.batch.err, ErrNoOwner) {
		return nil, nil
	} else if e.batch.err != nil {
		return nil, overload.ErrShed
	}
	return &delivery.DeferredRead{Extent: e.extent, View: e.batch.view}, nil
}

func (*DeferredReadError) Error() string {
	return "the read is queued with those of other waits, and the closure runs again"
}

func (*DeferredReadError) Unwrap() error { return failure.ErrRetryable }

// LoadWaitView is LoadPartialView for a wait. With freshness.MayDefer, it may return a DeferredReadError.
func (r *WaitReads) LoadWaitView(ctx context.Context, start string, freshness delivery.Freshness, extent *head.Extent) (*delivery.View, error) {
	if !isKeyExtent(extent) || !freshness.MayDefer {
		if view, err := r.reuseConfirmation(ctx, start, freshness, extent); view != nil || err != nil {
			return view, err
		}
	}
	if !isKeyExtent(extent) {
		return r.loadConfirmedView(ctx, start, freshness, extent)
	}
	batch := r.enqueueRead(r.subscriber.selectGroup(start, extent.Keys, r.sliceMaps.GetSliceMap(start)), extent.Keys.Start)
	defer r.blockedCount.Add(-1)
	if r.blockedCount.Add(1) > policy.MaxWaitReadCount && freshness.MayDefer {
		return nil, &DeferredReadError{batch, *extent}
	}
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if batch.err != nil && !errors.Is(batch.err, ErrNoOwner) {
		return r.client.LoadPartialView(ctx, start, freshness, extent) // The timeout of the batch must not end the wait.
	}
	return batch.view, batch.err
}

// loadConfirmedView is LoadPartialView that retains its result for reuseConfirmation.
func (r *WaitReads) loadConfirmedView(ctx context.Context, start string, freshness delivery.Freshness, extent *head.Extent) (*delivery.View, error) {
	view, err := r.client.LoadPartialView(ctx, start, freshness, extent)
	if views := &r.confirmedViews; err == nil && view.IsActive() {
		views.Store(start, view)
		time.AfterFunc(r.Settings.PollInterval, func() { views.CompareAndDelete(start, view) })
	}
	return view, err
}

// reuseConfirmation reads extent without a store request, if freshness accepts the view that another wait has read from that head. A burst
// of waits would otherwise take one store round trip for each policy.MaxWaitRunCount of them. It returns neither a view nor an error if it cannot.
func (r *WaitReads) reuseConfirmation(ctx context.Context, start string, freshness delivery.Freshness, extent *head.Extent) (*delivery.View, error) {
	retained, _ := r.confirmedViews.Load(start)
	confirmed, found := retained.(*delivery.View)
	if !found || !freshness.AcceptsRequest(confirmed.Sequence, confirmed.RequestedAt) {
		return nil, nil
	}
	freshness.Sequence, freshness.MaxAge = 0, 0
	view, err := r.client.LoadPartialView(ctx, start, freshness, extent)
	if err != nil || view.Revision < confirmed.Revision { // A replica, or another owner, may be behind.
		return nil, err
	}
	return delivery.SelectLaterView(confirmed, view), nil
}

// isKeyExtent reports whether extent is the version of one key.
func isKeyExtent(extent *head.Extent) bool {
	return extent.Keys.IsSingleKey() && *extent == head.NewExtent(extent.Keys)
}

func newBatchExtent(keys []string) *head.Extent {
	extent := head.NewExtent(keyrange.ForKey(keys[0]))
	if len(keys) > 1 {
		extent.BatchKeys = head.EncodeKeys(keys[1:])
	}
	return &extent
}

func (r *WaitReads) enqueueRead(id groupID, key string) *readBatch {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.open == nil {
		r.open, r.outstandingCounts = map[groupID]*readBatch{}, map[groupID]int{}
	}
	batch := r.open[id]
	if batch == nil {
		batch = &readBatch{groupID: id, done: make(chan struct{})}
		r.open[id], r.queued = batch, append(r.queued, batch)
	}
	if !slices.Contains(batch.keys, key) {
		batch.keys = append(batch.keys, key)
	}
	if batch.isFull() {
		delete(r.open, id)
	}
	r.startBatchesLocked()
	return batch
}

// startBatchesLocked sends the oldest batches that are full, or whose group has no outstanding call.
func (r *WaitReads) startBatchesLocked() {
	for ; r.callCount < policy.MaxWaitReadCount; r.callCount++ {
		index := slices.IndexFunc(r.queued, func(b *readBatch) bool { return b.isFull() || r.outstandingCounts[b.groupID] == 0 })
		if index < 0 {
			return
		}
		batch := r.queued[index]
		if r.queued = slices.Delete(r.queued, index, index+1); !batch.isFull() {
			delete(r.open, batch.groupID)
		}
		r.outstandingCounts[batch.groupID]++
		r.Tasks.StartGoroutine(func(ctx context.Context) { r.sendBatch(ctx, batch) })
	}
}

func (r *WaitReads) updateWaitReads(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	r.startBatchesLocked()
}

// sendBatch has the priority of a read. With a lower one, a replica that reads keep overloaded would refuse every try.
func (r *WaitReads) sendBatch(ctx context.Context, batch *readBatch) {
	ctx, cancel := context.WithTimeout(overload.WithPriority(ctx, overload.PriorityRead), r.store.GetDelay(policy.PeerCallTimeout))
	defer cancel()
	releaseCall := func() { r.updateWaitReads(func() { r.callCount-- }) }
	stallTimer := time.AfterFunc(r.store.GetDelay(policy.Timeout(policy.NotificationTimeout)), releaseCall)
	freshness := delivery.Freshness{Sequence: r.host.RequireFresh().Sequence, SharesCalls: true}
	if batch.view, batch.err = r.loadConfirmedView(ctx, batch.start, freshness, newBatchExtent(batch.keys)); batch.err == nil {
		r.subscriber.storeWaitViews(batch.view, batch.keys)
	}
	if stallTimer.Stop() {
		releaseCall()
	}
	r.updateWaitReads(func() {
		if r.outstandingCounts[batch.groupID]--; r.outstandingCounts[batch.groupID] == 0 {
			delete(r.outstandingCounts, batch.groupID)
		}
	})
	close(batch.done)
}
