package txn

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// heldUploads is the values that a call has uploaded ahead.
//
// A large value is an object that a sweep reclaims once its head's watermark has passed, unless
// a request has installed it. A call whose uploads may take that long makes them before it places
// any intent, under a hold in each head, and all its attempts share them.
type heldUploads struct {
	byWrite map[head.Write]*heldUpload
	holds   map[head.Attempt]*partition.View
}

type heldUpload struct {
	id        tree.ObjectID
	reference string
	// user is the last attempt that has put the reference in a request, or nil.
	user atomic.Pointer[attempt]
}

// selectLargeWrites returns those of writes whose values become objects, and the bytes of these.
// What a merge function or an add reads stays in the head.
func (d *dependencies) selectLargeWrites(writes []head.Write) (large []*head.Write, size int) {
	for index := range writes {
		write := &writes[index]
		if len(write.Value) > d.Settings.MaxInlineValueSize && (len(write.Value) > head.MaxMergeSize ||
			!slices.ContainsFunc(writes, func(other head.Write) bool { return other.Key == write.Key && isAddOrMerge(other) })) {
			large, size = append(large, write), size+len(write.Value)
		}
	}
	return large, size
}

// uploadValues replaces the large values in request, which goes to view's head, with references.
func (a *attempt) uploadValues(ctx context.Context, view *partition.View, request *head.Request) error {
	large, _ := a.selectLargeWrites(request.Writes)
	return background.RunParallel(ctx, len(large), func(ctx context.Context, index int) (err error) {
		write := large[index]
		if held := a.call.uploads.byWrite[*write]; held != nil {
			held.user.Store(a)
			write.Value, write.IsExternal = held.reference, true
			return nil
		}
		id := a.partitions.Objects.NewID(view, request.BaseRevision)
		a.mutex.Lock()
		a.uploads = append(a.uploads, id)
		a.mutex.Unlock()
		write.Value, err = a.partitions.Objects.PutValue(ctx, id, view, write)
		write.IsExternal = true
		return err
	})
}

// uploadAhead stores the large values of writes that the call has not stored yet, if they are many.
func (c *call) uploadAhead(ctx context.Context, writes []head.Write) error {
	large, size := c.selectLargeWrites(writes)
	var missing []head.Write
	for _, write := range large {
		if c.uploads.byWrite[*write] == nil {
			missing = append(missing, *write)
		} else {
			size -= len(write.Value)
		}
	}
	if size < policy.MinHeldCallSize {
		return nil
	}
	parts, err := c.planParts(ctx, items{writes: missing}, c.getPlanFreshness())
	if err != nil {
		return err
	}
	if c.uploads.byWrite == nil {
		c.uploads = heldUploads{map[head.Write]*heldUpload{}, map[head.Attempt]*partition.View{}}
	}
	var mutex sync.Mutex
	var steps []func(context.Context) error
	err = background.RunParallel(ctx, len(parts), func(ctx context.Context, index int) error {
		p := parts[index]
		if _, size := c.selectLargeWrites(p.writes); size < policy.MinHeldPartSize {
			return nil
		}
		hold := head.Attempt{PrimaryKey: p.span.Start, BaseRevision: p.view.Revision}
		c.Settings.FillRandom(hold.ID[:])
		result, err := c.partitions.SubmitRequestForOutcome(ctx, p.view, c.newStatusRequest(head.KindHold, hold))
		mutex.Lock()
		defer mutex.Unlock()
		if c.uploads.holds[hold] = p.view; err != nil || !result.Status.IsHold() {
			return cmp.Or[error](err, &retryError{cause: telemetry.RetryAborted})
		}
		for _, write := range p.writes {
			steps = append(steps, func(ctx context.Context) (err error) {
				held := &heldUpload{id: c.partitions.Objects.NewID(p.view, hold.BaseRevision)}
				if held.reference, err = c.partitions.Objects.PutValue(ctx, held.id, p.view, &write); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					c.uploads.byWrite[write] = held
				}
				return err
			})
		}
		return nil
	})
	if err != nil {
		return err
	}
	// No upload starts earlier, because it would take the bandwidth from the other holds.
	return background.RunParallel(ctx, len(steps), func(ctx context.Context, index int) error { return steps[index](ctx) })
}

// releaseUploads ends the call's holds, and reclaims the values that no attempt can have committed.
func (c *call) releaseUploads() {
	for hold, view := range c.uploads.holds {
		c.startStatusRequest(head.KindAbort, hold, view)
	}
	var unused []tree.ObjectID
	for _, held := range c.uploads.byWrite {
		if user := held.user.Load(); user == nil || !user.state.mayHaveCommitted() {
			unused = append(unused, held.id)
		}
	}
	c.startReclaiming(unused)
	c.uploads = heldUploads{}
}

// startReclaiming reclaims values that nobody reads. A sweep finds those that it misses.
func (d *dependencies) startReclaiming(ids []tree.ObjectID) {
	if len(ids) > 0 {
		d.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
			d.Telemetry.ReportFailure(ctx, "reclaim values", d.partitions.Objects.ReclaimObjects(ctx, ids))
		})
	}
}
