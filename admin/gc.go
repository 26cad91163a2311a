package admin

import (
	"context"
	"errors"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/sweep"
)

const (
	maxSweptHeadCount   = 128
	maxSweptObjectCount = 128
)

// GCOptions configure [CollectGarbage].
type GCOptions struct {
	// Full checks every object, not only those written since the last sweep of
	// their partition. It also finds objects whose PUT landed after that sweep,
	// and those of partitions that have been merged. It removes abandoned intents and loads,
	// and the old requests in outboxes and mailboxes, which may hold erased data.
	Full       bool
	OnProgress ProgressFunc
}

// A GCReport is the result of [CollectGarbage].
type GCReport struct {
	PartitionCount int64 `json:"partition_count"`
	// CheckedCount counts the nodes and large values that were listed.
	CheckedCount       int64 `json:"checked_count"`
	ReclaimedCount     int64 `json:"reclaimed_count"`
	ReclaimedByteCount int64 `json:"reclaimed_byte_count"`
	// DeferredCount counts objects that a write in progress may still reference.
	// A later sweep checks them again.
	DeferredCount int64 `json:"deferred_count"`
}

// CollectGarbage overwrites every unreferenced node and large value with an empty
// marker. Instances do that by themselves in the partitions that they write, so it
// is needed only for what a killed instance left in a partition that is now idle.
//
// It is safe beside writers and open cursors, and drops no committed version. It
// keeps corrupt objects, and reports them in an ErrCorrupt after it has finished.
func CollectGarbage(ctx context.Context, db *ledger.DB, options GCOptions) (GCReport, error) {
	manager := engine.UnwrapHandle(db).GetResolver().Partitions
	c := &collection{
		manager: manager, sweeper: sweep.NewSweeper(manager, maxSweptObjectCount), remover: removal.NewRemover(engine.UnwrapHandle(db)), isFull: options.Full,
		resolver: engine.UnwrapHandle(db).GetResolver(), progress: newProgressCounter(options.OnProgress, "partitions swept", 0), sweptNames: map[string]bool{},
	}
	err := engine.UnwrapHandle(db).RunUnboundedOperation(ctx, "collect_garbage", func(ctx context.Context) error {
		starts, err := manager.Directory.ListStarts(ctx, keyrange.Range{})
		if err != nil {
			return err
		}
		if options.Full {
			c.faults = append(c.faults, c.resolver.ClearAbandonedIntents(ctx))
		}
		found, err := walkHeads(ctx, starts, maxSweptHeadCount, func(ctx context.Context, link head.Link) (*head.Head, error) {
			return c.sweepHead(ctx, link.Start)
		})
		if c.report.PartitionCount = int64(len(found.owners)); err != nil || !options.Full {
			return err
		}
		return errors.Join(c.sweepRemainingHeads(ctx), c.sweeper.SweepRetiredHeads(ctx), c.sweeper.SweepOutboxesAndLoads(ctx))
	})
	return c.report, errors.Join(append(c.faults, err)...)
}

// collection is the state of one CollectGarbage call.
type collection struct {
	manager  *partition.Manager
	sweeper  *sweep.Sweeper
	remover  removal.Remover
	resolver *conflict.Resolver
	isFull   bool
	progress *progressCounter

	mutex      sync.Mutex
	report     GCReport
	faults     []error
	sweptNames map[string]bool
}

// sweepHead sweeps the head at start, after the rest of a compaction or merge that it is in.
func (c *collection) sweepHead(ctx context.Context, start string) (*head.Head, error) {
	view, err := c.manager.LoadHead(ctx, start, c.manager.RequireFresh())
	if err == nil && view.Keys.Start == start && view.IsActive() {
		view, err = c.remover.FinishCompaction(ctx, view)
	}
	if err == nil && view.Keys.Start == start && view.IsActive() && c.isFull {
		view, err = c.resolver.ForgetFailedAttempts(ctx, view)
	}
	if err == nil && (view.Keys.Start != start || !view.IsActive()) {
		view, err = c.manager.Maintenance.RetireHead(ctx, start)
	}
	if err != nil {
		return nil, err
	}
	swept, err := c.sweeper.SweepHead(ctx, view, c.isFull)
	c.progress.addCount(1)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sweptNames[c.manager.GetHeadName(start)] = true
	c.report.CheckedCount += swept.ListedCount
	c.report.ReclaimedCount += swept.ReclaimedCount
	c.report.ReclaimedByteCount += swept.ReclaimedSize
	c.report.DeferredCount += swept.DeferredCount
	c.faults = append(c.faults, swept.Faults...)
	return view.Head, err
}

// sweepRemainingHeads sweeps the merged heads to which no link leads any more.
func (c *collection) sweepRemainingHeads(ctx context.Context) error {
	return c.sweeper.VisitStoredHeads(ctx, func(name string) bool { return !c.sweptNames[name] }, func(ctx context.Context, stored *head.Head) error {
		_, err := c.sweepHead(ctx, strings.Clone(stored.Keys.Start))
		return err
	})
}
