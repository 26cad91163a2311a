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
	// version is that of the fence in listFences.
	version uint64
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
	use.version = version
	a.minTimestamp.RaiseValue(floor + 1)
	return a.partitions.WaitForOracleFloor(ctx, floor)
}

// listFences returns the fences that a request with writes declares.
func (c *call) listFences() []head.Fence {
	if c.oracle.isBounded {
		return c.fences
	}
	return append(slices.Clip(c.fences), head.NewOracleFence(c.oracle.version))
}

// isFencedByOracle reports whether rejection may be due to the fence of listFences. If another one is violated too, the retry finds that.
func (c *call) isFencedByOracle(rejection head.Rejection) bool {
	return rejection == head.Rejection{Reason: head.ReasonFenced} && !c.oracle.isBounded && c.partitions.Oracle.IsFenced(c.oracle.version)
}

// applyOracleBounds restricts the timestamp of commit, if the call declares no fence.
func (c *call) applyOracleBounds(ctx context.Context, commit *head.Request, statusClock uint64) (err error) {
	use := &c.oracle
	if !use.isBounded {
		return nil
	}
	next := max(c.Settings.GetWallMicros(), statusClock+1, commit.MinTimestamp, use.bounds.Floor+1)
	// A lead from next itself would move the timestamps further ahead with each snapshot.
	wallTime, lead := min(next, c.partitions.GetMaxWallMicros()), min(2*c.getReservationLead(), maxReservationLead)
	width := uint64(oracle.MinWidth)
	if next > wallTime+partition.MaxClockLead { // The database is ahead of all wall clocks.
		width = 8 * head.SharedClockHeadroom
	}
	if required := max(wallTime+lead/4, next+width/2); use.bounds.Ceiling < required {
		if use.bounds, err = c.partitions.Oracle.LoadBounds(ctx, required, max(wallTime+lead, next+width)); err != nil {
			return err
		}
	}
	commit.MinTimestamp, commit.MaxTimestamp = max(commit.MinTimestamp, use.bounds.Floor+1), min(commit.MaxTimestamp, use.bounds.Ceiling)
	return c.partitions.WaitForOracleFloor(ctx, use.bounds.Floor)
}
