package txn

import (
	"context"
)

// waitToAcknowledge must return nil before a commit at timestamp is reported to a caller. Every commit that begins afterwards
// has a higher timestamp: in this instance because of maxAcknowledged, and in the others because of clock.Clock.WaitUntilPassed.
func (d *dependencies) waitToAcknowledge(ctx context.Context, timestamp, maxWallTime uint64) error {
	if err := d.store.WaitUntilPassed(ctx, timestamp, maxWallTime); err != nil {
		return err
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
	} else if a.state == stateCommitted {
		// A combiner can order the Commit after others that were sent later.
		maxWallTime := max(a.maxWallTime, a.statusView.MaxWallTime)
		if err := a.waitToAcknowledge(ctx, commit.Timestamp, maxWallTime); err != nil {
			return Commit{}, &UnknownOutcomeError{Token: a.encodeToken(a.owner.Attempt), Err: err}
		}
	}
	return commit, nil
}
