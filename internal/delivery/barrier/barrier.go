// Package barrier delays the writes to a head for a bounded time, so that a reader of several heads can find an
// instant at which none of them is changing. A delayed request stays in its queue, and its sender notices only the latency.
//
// A barrier is in the memory of the head's owner, or stored in the head. No result depends on either: the reader validates its cut.
// The one statement that a reader relies on is that of confirmation.
package barrier

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/keyed"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Barrier selects the requests that an owner delays.
type Barrier struct {
	// ID is shared by the barriers that one release ends.
	ID uint64
	// Keys selects the requests that write them.
	Keys keyrange.Set
	// DelaysCommits selects every Commit, for a head that is the status object of intents elsewhere.
	DelaysCommits bool
	Timeout       time.Duration
}

func (b *Barrier) delaysRequest(r *head.Request, clock uint64) bool {
	return b.DelaysCommits && r.Kind == head.KindCommit || slices.ContainsFunc(b.Keys, func(keys keyrange.Range) bool { return r.HasWriteIn(keys, clock) })
}

type placedBarrier struct {
	Barrier
	expiresAt time.Time
}

// batch is the requests that the instance is writing to a head with clock.
type batch struct {
	requests []*head.Request
	clock    uint64
	done     chan struct{}
}

type headState struct {
	barriers []placedBarrier
	// batch is nil between two batches.
	batch *batch
	// confirmations await the next PUT, and claimed the outcome of the PUT of batch.
	confirmations, claimed []*confirmation
}

// Table has the barriers in an instance's memory.
type Table struct {
	heads     keyed.Map[headState]
	wakeQueue func(start string)
}

// NewTable returns an empty Table. wakeQueue starts the next round of the queue of the head at start, if that has one.
func NewTable(wakeQueue func(start string)) *Table { return &Table{wakeQueue: wakeQueue} }

func (t *Table) updateState(start string, update func(*headState)) {
	t.heads.UpdateState(start, func(s *headState) bool {
		s.barriers = slices.DeleteFunc(s.barriers, func(b placedBarrier) bool { return !time.Now().Before(b.expiresAt) })
		update(s)
		return len(s.barriers)+len(s.confirmations) > 0 || s.batch != nil
	})
}

// PlaceBarrier adds b to the head at start. It returns when the instance is not writing a request that b selects.
func (t *Table) PlaceBarrier(ctx context.Context, start string, b Barrier) error {
	var running *batch
	t.updateState(start, func(s *headState) {
		s.barriers, running = append(s.barriers, placedBarrier{b, time.Now().Add(b.Timeout)}), s.batch
	})
	time.AfterFunc(b.Timeout, func() { t.updateState(start, func(*headState) {}) })
	if running == nil || !slices.ContainsFunc(running.requests, func(r *head.Request) bool { return b.delaysRequest(r, running.clock) }) {
		return nil
	}
	t.wakeQueue(start) // The batch may only be waiting for nodes or a Resolve.
	return background.SleepUnless(ctx, b.Timeout, running.done)
}

// GetKeys returns the keys of the barriers with id in the head at start.
func (t *Table) GetKeys(start string, id uint64) (keys keyrange.Set) {
	t.updateState(start, func(s *headState) {
		for _, b := range s.barriers {
			if b.ID == id {
				keys = append(keys, b.Keys...)
			}
		}
	})
	return keyrange.NewSet(keys...)
}

// ReleaseBarriers removes the barriers with id from the head at start, and calls loadFresh. It returns a revision that was
// current during the call. If possible, that precedes the requests that the barriers have delayed.
func (t *Table) ReleaseBarriers(ctx context.Context, start string, id uint64, loadFresh func() (*delivery.View, error)) (*delivery.View, error) {
	c := &confirmation{done: make(chan struct{})}
	t.updateState(start, func(s *headState) {
		s.barriers, s.confirmations = slices.DeleteFunc(s.barriers, func(b placedBarrier) bool { return b.ID == id }), append(s.confirmations, c)
	})
	t.wakeQueue(start)
	view, err := loadFresh()
	t.updateState(start, func(s *headState) {
		s.confirmations = slices.DeleteFunc(s.confirmations, func(other *confirmation) bool { return other == c })
	})
	if err != nil || c.base == nil || c.base.Revision >= view.Revision {
		return view, err
	}
	select {
	case <-c.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c.isAccepted {
		return c.base, nil
	}
	return view, nil
}

// confirmation is the evidence of a conditional PUT: if the store accepts one, then
// the revision that it replaces was current at some time after the PUT was sent.
type confirmation struct {
	// base is the revision that the first PUT after the release replaces.
	base *delivery.View
	// isAccepted is final once done is closed.
	isAccepted bool
	done       chan struct{}
}

// WatchPut must precede each PUT that replaces base. If it returns a function, the writer calls that when the
// store's reply accepts the PUT. Reading the same body back does not count, because another instance may have written it earlier.
func (t *Table) WatchPut(base *delivery.View) (reportAccepted func()) {
	start := base.Keys.Start
	t.updateState(start, func(s *headState) {
		for _, c := range s.confirmations {
			c.base = base
		}
		if s.claimed, s.confirmations = s.confirmations, nil; len(s.claimed) > 0 {
			reportAccepted = func() { t.updateState(start, func(s *headState) { s.finishClaimed(true) }) }
		}
	})
	return reportAccepted
}

func (s *headState) finishClaimed(isAccepted bool) {
	for _, c := range s.claimed {
		c.isAccepted = isAccepted
		close(c.done)
	}
	s.claimed = nil
}
