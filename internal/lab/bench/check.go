package bench

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
)

const (
	checkCacheSize = 512 << 20
	// groupConcurrency groups are checked at a time, each with up to
	// readConcurrency reads in flight.
	groupConcurrency, readConcurrency = 32, 64
	// maxInspectionCount bounds the inspections of one group.
	maxInspectionCount = 3
)

// configureChecker configures the driver's own handle. The final check uses all
// CPUs and bounds its own concurrency, so admission control must not slow it.
func configureChecker(settings *config.Config) {
	settings.CacheSize, settings.MaxSchedulingDelay = checkCacheSize, math.MaxInt64
}

// runFinalCheck compares the database with the attempts of all machines.
func (d *driver) runFinalCheck(ctx context.Context, w workload) error {
	d.checkDeadline = time.Now().Add(d.options.CheckTimeout)
	ctx, cancel := context.WithDeadline(ctx, d.checkDeadline)
	defer cancel()
	if err := d.setProfile(ctx, storecluster.ProfileNone); err != nil {
		return err
	}
	d.reportStep("Exchanging %d transactions", len(d.attempts.byID))
	ownAttempts := slices.Collect(maps.Values(d.attempts.byID))
	var attempts []*attempt
	attempts, d.hasAllAttempts = d.exchangeAttempts(ctx, "attempts", ownAttempts, d.getChecker)
	d.confirmSlugs(ctx, ownAttempts, attempts)
	d.reportStep("Checking %d transactions against the database", len(attempts))
	if verifyIndexes := w.getShape(d.options).verifyIndexes; verifyIndexes != nil && d.options.MachineIndex == 0 {
		result, err := verifyIndexes(ctx, d.db)
		if err != nil {
			return err
		}
		for _, fault := range result.Faults {
			d.recorder.RecordViolation("final check: %s", fault)
		}
	}
	attemptsByGroup := map[int][]*attempt{}
	for _, a := range attempts {
		attemptsByGroup[a.Group] = append(attemptsByGroup[a.Group], a)
	}
	groups := slices.SortedFunc(maps.Keys(attemptsByGroup), func(first, second int) int {
		return cmp.Compare(dataset.GetOrgID(first), dataset.GetOrgID(second))
	})
	var checkedCount atomic.Int64
	err := runInParallel(ctx, len(groups), groupConcurrency, func(ctx context.Context, index int) error {
		attempts := attemptsByGroup[groups[index]]
		violations, err := d.checkGroup(ctx, w, groups[index], attempts)
		for _, violation := range violations {
			d.recorder.RecordViolation("final check of group %d: %s", groups[index], violation)
		}
		if err == nil {
			checkedCount.Add(int64(len(attempts)))
		}
		return err
	})
	d.recorder.RecordFinalCheck(int(checkedCount.Load()), err == nil && d.hasAllAttempts)
	return err
}

// getChecker returns the index of the machine that checks a. Each has one range of orgs, and so reads few partitions.
func (d *driver) getChecker(a *attempt) int {
	return int(uint64(dataset.GetOrgID(a.Group)) * uint64(d.options.MachineCount) >> 32)
}

// getScanLimit returns the limit of a scan that has to find the writes of attempts
// and the entry before them. Without all attempts it is 0, which means no limit.
func (d *driver) getScanLimit(attempts []*attempt) int {
	if !d.hasAllAttempts {
		return 0
	}
	return len(attempts) + 1
}

// checkGroup returns the violations of one group.
//
// An inspection is many reads. The transaction of a lost instance can commit
// between two of them and then looks partial, so such a group is inspected again.
// A transaction that really is lost, partial or doubled stays so.
func (d *driver) checkGroup(ctx context.Context, w workload, group int, attempts []*attempt) ([]string, error) {
	unresolved := slices.DeleteFunc(slices.Clone(attempts), func(a *attempt) bool { return a.Token == "" })
	err := runInParallel(ctx, len(unresolved), readConcurrency, func(ctx context.Context, index int) error {
		return d.resolveOutcome(ctx, unresolved[index])
	})
	if err != nil {
		return nil, err
	}
	mayChange := slices.ContainsFunc(attempts, func(a *attempt) bool { return a.Outcome == outcomeUnknown })
	for inspectionCount := 1; ; inspectionCount++ {
		found := &findings{}
		if err := w.inspectGroup(ctx, d, group, attempts, found); err != nil {
			if classifyError(err) != classViolation {
				return nil, err
			}
			return []string{err.Error()}, nil
		}
		found.compareAttempts(attempts, d.hasAllAttempts)
		if len(found.violations) == 0 || !mayChange || inspectionCount == maxInspectionCount {
			return found.violations, nil
		}
	}
}

// resolveOutcome makes the outcome of an attempt with a token definite.
func (d *driver) resolveOutcome(ctx context.Context, a *attempt) error {
	commit, isCommitted, err := d.db.ResolveToken(ctx, a.Token)
	a.Outcome = outcomeNotApplied
	if isCommitted {
		a.Outcome, a.Timestamp = outcomeCommitted, uint64(commit.Timestamp)
	}
	return err
}
