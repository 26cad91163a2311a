package txn

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// Two rules give a commit a higher timestamp than every commit that was acknowledged before it began:
//
//   - Within an instance, its timestamp is above dependencies.maxAcknowledged.
//   - Across instances, its timestamp is at or above its own wall clock, and no commit is
//     acknowledged before a wall clock has passed its timestamp (commit wait).

// waitToAcknowledge must return nil before a commit at timestamp is reported to a caller.
//
// It waits for as long as timestamp is ahead of maxWallTime, the highest known reading of any
// wall clock, so a wall clock that is ahead delays no commit. If that reading precedes the
// PUT that committed, the duration of the PUT remains as a margin for the offsets between clocks.
func (d *dependencies) waitToAcknowledge(ctx context.Context, timestamp, maxWallTime uint64) error {
	wallTime := d.Settings.GetWallMicros()
	isAhead := timestamp > maxWallTime || timestamp == wallTime
	if isAhead && timestamp <= wallTime+partition.MaxClockLead {
		lead := min(timestamp-min(maxWallTime, timestamp), partition.MaxClockLead)
		if err := background.SleepFor(ctx, time.Duration(lead+1)*time.Microsecond); err != nil {
			return err
		}
	}
	d.maxAcknowledged.RaiseValue(timestamp)
	return nil
}

// acknowledgeCommit returns commit, the outcome of the attempt, after waitToAcknowledge.
func (a *attempt) acknowledgeCommit(ctx context.Context, commit Commit) (Commit, error) {
	if commit.IsReplay {
		if err := a.waitToAcknowledge(ctx, commit.Timestamp, a.partitions.GetMaxWallMicros()); err != nil {
			return Commit{}, classifyError(err)
		}
	} else if a.status.State == head.StateCommitted {
		// A combiner can order the Commit after others that were sent later.
		maxWallTime := max(a.maxWallTime, a.statusView.MaxWallTime)
		if err := a.waitToAcknowledge(ctx, commit.Timestamp, maxWallTime); err != nil {
			return Commit{}, &UnknownOutcomeError{Token: a.encodeToken(a.owner.Attempt), Err: err}
		}
	}
	return commit, nil
}
