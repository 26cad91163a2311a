package bench

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const (
	listingEventCount    = 5_000_000
	listingInstanceCount = 8
	listingPageSize      = 100
	scanTimeout          = 5 * time.Minute
	// Rates per second.
	appendRate, listingAbandonRate, newestPageRate, randomPageRate = 100, 2, 50, 20
)

// appendOperation appends one event under dataset.EventPrefix.
type appendOperation struct{ ID dataset.ID }

func (o appendOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	commit, err := s.db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.AppendValue(dataset.EventPrefix, s.data.GenerateEvent(o.ID, 0))
		return nil
	})
	response.CommitTimestamp, response.Key = uint64(commit.Timestamp), commit.GetAppendKey(dataset.EventPrefix, 0)
	return err
}

// scanOperation reads and checks all events under dataset.EventPrefix.
type scanOperation struct{ IsReverse bool }

func (o scanOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	checker := newEventChecker(s.data, dataset.EventOrg, o.IsReverse, "")
	for entry, err := range s.db.ScanEntries(ctx, ledger.Query{Prefix: dataset.EventPrefix, Reverse: o.IsReverse}) {
		if err == nil {
			_, err = checker.checkEntry(entry)
		}
		if err != nil {
			return err
		}
		response.EntryCount++
		response.ReadTimestamp = max(response.ReadTimestamp, uint64(entry.Timestamp))
	}
	return checker.checkEnd()
}

// listingWorkload pages through one long prefix during appends and abandoned commits.
type listingWorkload struct {
	withoutPreparation
	commits commitLog
	newest  watermark
	// newestKey is the key of the last acknowledged append.
	newestKey atomic.Pointer[string]
}

func (*listingWorkload) getShape(o *Options) workloadShape {
	return workloadShape{
		dataset:       dataset.Parameters{Seed: o.Seed, EventCount: cmp.Or(o.RecordCount, listingEventCount), IsEmpty: o.IsEmpty},
		instanceCount: listingInstanceCount, mainOperations: []string{"newest_page", "random_page", "append"},
		targets: []report.Target{
			report.NewOperationTarget("newest_page", report.MetricP99, 200),
			report.NewOperationTarget("random_page", report.MetricP99, 350),
			report.NewOperationTarget(report.ScanOperation, report.MetricRate, 500_000),
			newMemoryTarget(),
		},
	}
}

func (w *listingWorkload) startLoad(ctx context.Context, d *driver) {
	// The first instance is left to the scan, which takes all its CPU time.
	start := func(rate float64, handle func(context.Context, arrival)) {
		d.startArrivals(ctx, rate, func(ctx context.Context, a arrival) {
			a.slotIndex = 1 + a.random.IntN(len(d.pool.slots)-1)
			handle(ctx, a)
		})
	}
	start(appendRate, func(ctx context.Context, a arrival) {
		id := d.newID(a, dataset.EventOrg, 0)
		if response := d.executeAttempt(ctx, attempt{ID: id, PartCount: 1}, a.newWrite("append", appendOperation{id})); response.ErrorClass == "" {
			w.commits.addCommit(acknowledgedCommit{timestamp: response.CommitTimestamp})
			w.newest.raiseTo(response.CommitTimestamp)
			w.newestKey.Store(&response.Key)
		}
	})
	start(listingAbandonRate, func(ctx context.Context, a arrival) {
		if key := w.newestKey.Load(); key != nil {
			c := a.newWrite("abandon", abandonOperation{Keys: []string{*key}, AppendPrefix: dataset.EventPrefix})
			c.expectedClass = classAbandoned
			d.executeCall(ctx, c)
		}
	})
	start(newestPageRate, func(ctx context.Context, a arrival) {
		page := eventPageOperation{Org: dataset.EventOrg, Limit: listingPageSize, IsReverse: true}
		d.listNewestEvents(ctx, a, "newest_page", "", page, &w.commits)
	})
	start(randomPageRate, func(ctx context.Context, a arrival) {
		page := eventPageOperation{Org: dataset.EventOrg, Limit: listingPageSize, IsReverse: a.random.IntN(2) == 0, IsCold: true}
		if !d.data.IsEmpty {
			page.After = d.data.GetLoadedEventKey(dataset.EventOrg, a.random.IntN(d.data.EventCount))
		}
		d.executeCall(ctx, a.newRead("random_page", page))
	})
	if d.options.MachineIndex == 0 {
		// The first scan starts with the window, so that the window has at least one.
		d.startTicker(ctx, d.options.WarmUp, 0, func(ctx context.Context, _ arrival) { w.startScans(ctx, d) })
	}
}

func (w *listingWorkload) startScans(ctx context.Context, d *driver) {
	isReverse := true
	d.startClosedLoop(ctx, 0, func(ctx context.Context, a arrival) {
		isReverse = !isReverse
		c := a.newRead(report.ScanOperation, scanOperation{isReverse})
		c.timeout = scanTimeout
		minimum := w.newest.Load()
		response := d.executeCall(ctx, c)
		if err := checkFreshness(response.ReadTimestamp, minimum); err != nil && response.ErrorClass == "" {
			d.recorder.RecordViolation("scan: %v", err)
		}
	})
}

func (*listingWorkload) inspectGroup(ctx context.Context, d *driver, _ int, attempts []*attempt, found *findings) error {
	return d.findEvents(ctx, dataset.EventOrg, d.getScanLimit(attempts), found)
}
