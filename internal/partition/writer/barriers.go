package writer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// PlaceBarrier adds b to the head at start. It returns when the instance is not writing a request that b selects.
func (t *Table) PlaceBarrier(ctx context.Context, start string, b delivery.Barrier) error {
	w := t.openWriter(start)
	batchDone := w.machine.PlaceBarrier(time.Now(), b)
	if w.endEvent(); batchDone == nil {
		return nil
	}
	return background.SleepUnless(ctx, b.Timeout, batchDone)
}

// ReleaseBarriers removes the barriers with id from the head at start, and calls loadFresh. It returns a revision that was
// current during the call. If possible, that precedes the requests that the barriers have delayed.
func (t *Table) ReleaseBarriers(ctx context.Context, start string, id uint64, loadFresh func() (*delivery.View, error)) (*delivery.View, error) {
	w := t.openWriter(start)
	c := w.machine.ReleaseBarriers(id)
	w.endEvent()
	view, err := loadFresh()
	w.sendEvent(func() { w.machine.WithdrawConfirmation(c) })
	if err != nil || c.Base == nil || c.Base.Revision >= view.Revision {
		return view, err
	}
	select {
	case <-c.Done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c.IsAccepted {
		return c.Base, nil
	}
	return view, nil
}

// GetBarrierKeys returns the keys of the barriers with id in the head at start.
func (t *Table) GetBarrierKeys(start string, id uint64) (keys keyrange.Set) {
	if w := t.findWriter(start); w != nil {
		w.sendEvent(func() { keys = w.machine.GetBarrierKeys(time.Now(), id) })
	}
	return keys
}
