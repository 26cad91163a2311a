package txn

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// validateUnlockedReads checks the unlocked reads, now that every write is an
// intent. It bounds the commit timestamp so that the attempt follows the versions
// that it read and precedes every later write to them.
func (a *attempt) validateUnlockedReads(ctx context.Context, commit *head.Request) error {
	a.Telemetry.CountEvent(telemetry.CommitUnlockedRead)
	a.partitions.Planner.PrepareWrite(a.statusView, true)
	// Other commits raise the status object's clock before the flip arrives.
	flipTime := a.Settings.GetWallMicros() + a.getReservationLead()/4
	for freshness, isRepeated := a.partitions.RequireFresh(), false; ; isRepeated = true {
		views, isValid, err := a.resolver.ValidateUnlockedReads(ctx, &a.owner, freshness)
		if err != nil {
			return err
		}
		if !isValid {
			return &retryError{cause: telemetry.RetryStaleRead}
		}
		commit.MinTimestamp, commit.MaxTimestamp = max(commit.MinTimestamp, a.statusView.Clock+1), head.MaxTimestamp
		for index, view := range views {
			// A version that was read may still be an intent, above the head's clock.
			newest, err := a.reader.FindMaxCommitTimestamp(ctx, partition.Segment{Keys: a.owner.UnlockedReads[index].Keys, View: view})
			if err != nil {
				return err
			}
			commit.MinTimestamp, commit.MaxTimestamp = max(commit.MinTimestamp, newest+1), min(commit.MaxTimestamp, view.Clock)
		}
		required := max(commit.MinTimestamp+head.SharedClockHeadroom/4, flipTime)
		if commit.MaxTimestamp >= required {
			a.recordSharedReads(views)
			return nil
		}
		err = background.RunParallel(ctx, len(views), func(ctx context.Context, index int) error {
			return a.reserveTimestamps(ctx, views[index], a.owner.UnlockedReads[index].Keys.Start, required)
		})
		if err != nil {
			return err
		}
		if isRepeated {
			// After an eviction the cache can be behind the head's queue, which then confirms the clock without I/O.
			freshness = a.partitions.RequireFresh()
		}
	}
}
