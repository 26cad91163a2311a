package standby

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
)

// A purge takes seconds, and after purgeBeforeCheckpoint no checkpoint depends on it. It therefore runs beside the later passes, each of which stages it again until it has finished.

// maxCarriedSize bounds the bytes of those purges. A pass with more waits for them.
const maxCarriedSize = 1 << 20

// purgeRun is one attempt to finish some purges. err is valid once done is closed.
type purgeRun struct {
	done chan struct{}
	err  error
}

func isPurge(request *head.Request) bool { return len(request.Edit.Purge.Ranges) > 0 }

// listUnfinishedPurges returns those of r.purges that the next pass must have.
func (r *Replica) listUnfinishedPurges() block {
	return slices.DeleteFunc(slices.Clone(r.purges), func(request *head.Request) bool {
		run := r.runs[request.Edit.Purge.ID]
		return run != nil && background.IsClosed(run.done) && run.err == nil
	})
}

// startPurges starts those of purges, which r.pass has, that have no run yet. It returns the error of a failed run, which the next call starts again.
func (r *Replica) startPurges(ctx context.Context, purges block) (err error) {
	var started []head.Purge
	runs, next := map[uint64]*purgeRun{}, &purgeRun{done: make(chan struct{})}
	for _, request := range purges {
		switch purge, run := request.Edit.Purge, r.runs[request.Edit.Purge.ID]; {
		case run == nil:
			started, runs[purge.ID] = append(started, purge), next
		case background.IsClosed(run.done) && run.err != nil:
			err = run.err
		default:
			runs[purge.ID] = run
		}
	}
	if r.purges, r.runs = purges, runs; len(started) > 0 {
		snapshot := &Replica{engine: r.engine, partitions: r.partitions, pass: r.pass}
		r.goroutines.Go(func() {
			defer close(next.done)
			next.err = snapshot.runPurges(ctx, started)
		})
	}
	return err
}

// waitForPurges follows a successful startPurges. The runs end with its context.
func (r *Replica) waitForPurges() error {
	for id, run := range r.runs {
		if <-run.done; run.err != nil {
			delete(r.runs, id)
			return run.err
		}
	}
	return nil
}

// purgeBeforeCheckpoint precedes the checkpoint of r.pass, whose floors the heads must have. That state may show an erasure as
// completed, so the erased versions leave the trees first: no read and no backup of it has them.
//
// So do some trimmed ones. Under a floor above the stored checkpoint, the primary may have removed versions that the standby never got,
// and readers take a key's history, and a stream, to be complete from its oldest stored version. Until the checkpoint, the floors refuse the reads of those keys.
func (r *Replica) purgeBeforeCheckpoint(ctx context.Context, purges block, floors []head.HistoryFloor) error {
	if len(purges) == 0 {
		return nil
	}
	checkpoint, err := r.LoadCheckpoint(ctx)
	if err != nil {
		return err
	}
	var gaps []keyrange.Range
	for _, floor := range floors {
		if floor.Timestamp > checkpoint.Timestamp {
			gaps = append(gaps, floor.Keys)
		}
	}
	otherKeys := keyrange.Set{{}}.SubtractSet(keyrange.NewSet(gaps...))
	var selected []head.Purge
	for _, request := range purges {
		purge := request.Edit.Purge
		if purge.Removal == head.RemovalTrimmed {
			purge.Ranges = purge.Ranges.SubtractSet(otherKeys)
		} else if r.runs[purge.ID] != nil {
			continue // An earlier checkpoint has waited for it.
		}
		if len(purge.Ranges) > 0 && purge.MaxEndTimestamp != 0 {
			selected = append(selected, purge)
		}
	}
	return r.removeVersions(ctx, selected, removal.NewRemover(r.engine).PurgeTrees)
}

func (r *Replica) runPurges(ctx context.Context, purges []head.Purge) error {
	return r.removeVersions(ctx, purges, func(ctx context.Context, erasures []head.Purge) error {
		if err := r.scrubScratch(ctx); err != nil {
			return err
		}
		err := removal.NewRemover(r.engine).RunErasure(ctx, erasures)
		if errors.Is(err, failure.ErrVersionedBucket) {
			r.partitions.Telemetry.ReportFailure(ctx, "erase in the standby", err)
			return updateState(ctx, r.partitions.Store, r.getNames(), storedState{hasNoncurrentVersions: true})
		}
		return err
	})
}

// removeVersions runs the trims that repeat those of the primary, and passes the other purges to erase.
// A difference under the floor of a trim may be the work of an erasure or a drop that the trim has overtaken.
func (r *Replica) removeVersions(ctx context.Context, purges []head.Purge, erase func(context.Context, []head.Purge) error) error {
	var trims, erasures []head.Purge
	for _, purge := range purges {
		if purge.Removal == head.RemovalTrimmed && !purge.OmitsFloor {
			trims = append(trims, purge)
		} else {
			erasures = append(erasures, purge)
		}
	}
	return background.RunParallel(ctx, 2, func(ctx context.Context, index int) error {
		switch {
		case index == 0 && len(trims) > 0:
			return removal.NewRemover(r.engine).TrimVersions(ctx, trims...)
		case index == 1 && len(erasures) > 0:
			return erase(ctx, erasures)
		}
		return nil
	})
}

// clearPass leaves only the unfinished purges in r.pass, which must be applied.
func (r *Replica) clearPass(ctx context.Context, settings settings) error {
	cleared := r.pass
	cleared.BlockPrefix, cleared.BlockCount, cleared.LastBlock, cleared.settings = "", 0, r.listUnfinishedPurges(), settings
	err := r.storePass(ctx, cleared)
	if err == nil {
		r.purges = cleared.LastBlock
	}
	if err == nil || errors.Is(err, errPassLost) {
		err = errors.Join(err, r.scrubScratch(ctx))
	}
	return err
}
