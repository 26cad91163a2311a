package txn

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/oracle"
)

// maxOracleLoadCount is the count of snapshots that may fence one call before it stops declaring the fence.
const maxOracleLoadCount = 2

// oracleUse is a call's part in the protocol of package oracle. It only delays a Commit, and narrows the timestamps that it accepts.
type oracleUse struct {
	// isBounded means that the Commits stay within bounds, and that no request declares the
	// fence. It is never reset, because the call may have intents that no fence has checked.
	isBounded bool
	bounds    oracle.Bounds
	loadCount int
}

// consultOracle must precede the requests of each run. It sends no request unless a head has shown a new snapshot.
func (a *attempt) consultOracle(ctx context.Context) (err error) {
	use := &a.call.oracle
	version, floor, isCurrent := a.partitions.Oracle.GetEndedVersion()
	if !isCurrent && !use.isBounded {
		if use.bounds, err = a.partitions.Oracle.LoadBounds(ctx, 0, 0); err != nil {
			return err
		}
		use.loadCount++
		version, floor, isCurrent = a.partitions.Oracle.GetEndedVersion()
		use.isBounded = !isCurrent || use.loadCount > maxOracleLoadCount
	}
	a.oracleVersion = version
	a.minTimestamp.RaiseValue(floor + 1)
	return a.partitions.WaitForOracleFloor(ctx, floor)
}

// listFences returns the fences that a request with writes declares.
func (a *attempt) listFences() []head.Fence {
	if a.call.oracle.isBounded {
		return a.call.fences
	}
	return append(slices.Clip(a.call.fences), head.NewOracleFence(a.oracleVersion))
}

// isFencedByOracle reports whether rejection may be due to the fence of listFences. If another one is violated too, the retry finds that.
func (a *attempt) isFencedByOracle(rejection head.Rejection) bool {
	return rejection == head.Rejection{Reason: head.ReasonFenced} && !a.call.oracle.isBounded && a.partitions.Oracle.IsFenced(a.oracleVersion)
}

// applyOracleBounds restricts the timestamp of commit, if the call declares no fence.
func (a *attempt) applyOracleBounds(ctx context.Context, commit *head.Request) (err error) {
	use := &a.call.oracle
	if !use.isBounded {
		return nil
	}
	next := max(a.Settings.GetWallMicros(), a.statusView.Clock+1, commit.MinTimestamp, use.bounds.Floor+1)
	// A lead from next itself would move the timestamps further ahead with each snapshot.
	wallTime, lead := min(next, a.partitions.GetMaxWallMicros()), min(2*a.getReservationLead(), maxReservationLead)
	width := uint64(oracle.MinWidth)
	if next > wallTime+partition.MaxClockLead { // The database is ahead of all wall clocks.
		width = 8 * head.SharedClockHeadroom
	}
	if required := max(wallTime+lead/4, next+width/2); use.bounds.Ceiling < required {
		if use.bounds, err = a.partitions.Oracle.LoadBounds(ctx, required, max(wallTime+lead, next+width)); err != nil {
			return err
		}
	}
	commit.MinTimestamp, commit.MaxTimestamp = max(commit.MinTimestamp, use.bounds.Floor+1), min(commit.MaxTimestamp, use.bounds.Ceiling)
	return a.partitions.WaitForOracleFloor(ctx, use.bounds.Floor)
}
