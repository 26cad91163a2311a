// Package removal erases versions and applies retention policies. Transactions delete what is
// current, and the heads' purges remove what has ended. This package orders the two, and
// finds the copies that are outside the trees.
//
// Every function may be repeated after any failure, on any instance.
package removal

import (
	"context"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/registry"
)

const (
	// maxPurgeSize bounds the bytes of keys that one purge adds to a head.
	maxPurgeSize = 256 << 10
	// The purges of an erasure hold the leaves of up to maxErasureStepCount full compaction steps in memory.
	maxErasureStepCount = 16
	// A trim must pass all heads of its policy in each interval, and skips the leaves without old versions.
	maxTrimStepCount = 1024
)

// stepName is the operation name of each step of a removal.
const stepName = "removal_step"

// Remover removes versions through one instance. It is safe for concurrent use.
type Remover struct {
	engine     *engine.Engine
	resolver   *conflict.Resolver
	partitions *partition.Manager
	registry   registry.Registry
}

// NewRemover returns a Remover.
func NewRemover(e *engine.Engine) Remover {
	partitions := e.GetResolver().Partitions
	return Remover{e, e.GetResolver(), partitions, registry.NewRegistry(partitions.Store, partitions.Directory.Names)}
}

func (r Remover) runStep(ctx context.Context, step func(context.Context) error) error {
	return r.engine.RunStep(ctx, stepName, step)
}

// TrimVersions returns when no tree has a version that purges select. Garbage collection reclaims the replaced objects.
func (r Remover) TrimVersions(ctx context.Context, purges ...head.Purge) error {
	if err := r.settleCommits(ctx, purges); err != nil {
		return err
	}
	_, err := r.runPurges(ctx, purges, maxTrimStepCount)
	return err
}

// PurgeTrees is TrimVersions for a standby, which has no intents, within the memory of an erasure. RunErasure must follow, which removes the other copies.
func (r Remover) PurgeTrees(ctx context.Context, purges []head.Purge) error {
	_, err := r.runPurges(ctx, purges, maxErasureStepCount)
	return err
}

func getAllRanges(purges []head.Purge) keyrange.Set {
	var ranges []keyrange.Range
	for _, purge := range purges {
		ranges = append(ranges, purge.Ranges...)
	}
	return keyrange.NewSet(ranges...)
}

// runPurges gives each head its parts of purges, and waits for them. They read the leaves of up to maxStepCount compaction steps at once.
// logged is the purge log, once that had them.
func (r Remover) runPurges(ctx context.Context, purges []head.Purge, maxStepCount int64) (logged []head.Purge, err error) {
	purges = slices.Clone(purges)
	for index := range purges {
		purges[index].ID = r.partitions.NewRequestID()
	}
	if logged, err = r.logPurges(ctx, purges); err != nil {
		return nil, err
	}
	stepLeafCount := int64(r.partitions.Settings.CompactionLeafCount)
	leaves := semaphore.NewWeighted(maxStepCount * stepLeafCount)
	return logged, background.RunParallel(ctx, len(purges), func(ctx context.Context, index int) error {
		return r.partitions.VisitHeads(ctx, purges[index].Ranges, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
			leafCount := stepLeafCount
			if part[0].IsSingleKey() {
				leafCount = min(leafCount, int64(len(part)))
			}
			if err := leaves.Acquire(ctx, leafCount); err != nil {
				return nil, err
			}
			defer leaves.Release(leafCount)
			for purge := purges[index]; len(part) > 0; {
				count := 0
				for size := 0; count < len(part) && size < maxPurgeSize; count++ {
					size += len(part[count].Start)
				}
				purge.Ranges, part = part[:count], part[count:]
				if err := r.runPurge(ctx, purge); err != nil {
					return nil, err
				}
			}
			return view, nil
		})
	})
}

func (r Remover) runPurge(ctx context.Context, purge head.Purge) error {
	return r.partitions.VisitHeads(ctx, purge.Ranges, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		edit, key := &head.Edit{Purge: purge}, part[0].Start
		edit.Purge.Ranges = part
		for code := head.CodeNotApplied; code != head.CodeDone; {
			result, err := r.partitions.SubmitRequest(ctx, view, &head.Request{Kind: head.KindPurge, BaseRevision: view.Revision, RoutingKey: key, Edit: edit})
			if err != nil {
				return nil, err
			}
			view, code = result.View, result.Code
		}
		purged, err := jobs.WaitForMaintenance(ctx, r.partitions, view, key, func(current *partition.View) bool { return !current.Head.HasPurge(purge.ID) })
		if err == nil && purged.RefusesRemoval(purge.Removal) {
			return nil, failure.ErrReadOnly
		}
		last := purged
		if err == nil && erasesKeys(purge) {
			last, err = r.waitForOtherTasks(ctx, purged, part)
		}
		if err != nil {
			return nil, err
		}
		// Keys that a split has taken in between may have returned without the purge, or with an unfinished one.
		return selectLowestEnd(view, purged, last), nil
	})
}

// waitForOtherTasks returns when no compaction task of purged, whose trees have lost keys, can name one of those any more.
// The purge of an interrupted erasure lists them, and any task may have stopped at one. No later step can stop there.
func (r Remover) waitForOtherTasks(ctx context.Context, purged *partition.View, keys keyrange.Set) (*partition.View, error) {
	return jobs.WaitForMaintenance(ctx, r.partitions, purged, keys[0].Start, func(current *partition.View) bool {
		hasPurge := slices.ContainsFunc(purged.Head.Purges, func(other head.Purge) bool {
			return slices.ContainsFunc(other.Ranges, keys.OverlapsRange) && current.Head.HasPurge(other.ID)
		})
		return !hasPurge && !slices.ContainsFunc(purged.RangeDeletions, func(earlier head.RangeDeletion) bool {
			return earlier.Cursor != "" && slices.ContainsFunc(current.RangeDeletions, func(d head.RangeDeletion) bool { return d.Cursor == earlier.Cursor })
		})
	})
}

// selectLowestEnd returns the view whose range ends first. A partition.HeadVisitor covers no keys above that.
func selectLowestEnd(view *partition.View, others ...*partition.View) *partition.View {
	for _, other := range others {
		if other.Keys.End != "" && view.Keys.EndsAfter(other.Keys.End) {
			view = other
		}
	}
	return view
}

// FinishCompaction returns when view's head has finished the range deletions and purges that view lists.
func (r Remover) FinishCompaction(ctx context.Context, view *partition.View) (*partition.View, error) {
	return jobs.WaitForMaintenance(ctx, r.partitions, view, view.Keys.Start, func(current *partition.View) bool {
		return !slices.ContainsFunc(view.Head.Purges, func(purge head.Purge) bool { return current.Head.HasPurge(purge.ID) }) &&
			!slices.ContainsFunc(current.RangeDeletions, func(d head.RangeDeletion) bool { return d.Revision <= view.Revision })
	})
}
