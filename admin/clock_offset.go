package admin

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// GetMaxClockOffset returns the value of [SetMaxClockOffset], which is 0 by default. It reads the head
// of every partition. After an interrupted change it returns the lowest of their values.
func GetMaxClockOffset(ctx context.Context, db *ledger.DB) (maxOffset time.Duration, err error) {
	e := engine.UnwrapHandle(db)
	err = e.RunUnboundedOperation(ctx, "get_max_clock_offset", func(ctx context.Context) (err error) {
		_, maxOffset, err = scanClockOffsets(ctx, e)
		return err
	})
	return maxOffset, err
}

// SetMaxClockOffset stores how far the clocks of two instances may differ, from 0 to 10 s. Commit
// timestamps follow real time as long as the clocks differ by at most maxOffset, or by the duration of one PUT.
//
// Every instance then acknowledges a commit no earlier than maxOffset after its timestamp, so a value below the duration of
// a PUT costs nothing. Members in peer mode correct their offsets, and need no value. After an error, call it again.
func SetMaxClockOffset(ctx context.Context, db *ledger.DB, maxOffset time.Duration) error {
	if maxOffset < 0 || maxOffset > clock.MaxOffsetLimit {
		return fmt.Errorf("%w: the maximum clock offset %v is not between 0 and %v", ledger.ErrInvalidArgument, maxOffset, clock.MaxOffsetLimit)
	}
	e := engine.UnwrapHandle(db)
	return e.RunUnboundedOperation(ctx, "set_max_clock_offset", func(ctx context.Context) error {
		if err := e.GetReader().Partitions.Directory.RefuseStandby(); err != nil { // It gets the value of its primary.
			return err
		}
		// Version 0.4 compatibility: its instances would not wait.
		if err := e.GetReader().Partitions.Directory.Format.RequireFormat(ctx, codec.Format3); err != nil {
			return err
		}
		latest, _, err := scanClockOffsets(ctx, e)
		if err != nil {
			return err
		}
		// One head gets the version first, so that no late PUT of this call can undo a later call.
		fence := head.NewClockOffsetFence(uint64(latest.NewSuccessor(maxOffset)))
		if err := e.RaiseFence(ctx, head.NewClockOffsetReservation(fence.Version)); err != nil {
			return err
		}
		return e.RaiseFence(ctx, fence)
	})
}

// scanClockOffsets returns the highest version that any head has or reserves, and the lowest offset that any head has.
func scanClockOffsets(ctx context.Context, e *engine.Engine) (latest clock.MaxOffsetVersion, lowestOffset time.Duration, err error) {
	var mutex sync.Mutex
	lowestOffset = clock.MaxOffsetLimit
	err = e.GetReader().Partitions.VisitHeads(ctx, keyrange.Set{{}}, func(_ context.Context, view *partition.View, _ keyrange.Set) (*partition.View, error) {
		mutex.Lock()
		defer mutex.Unlock()
		version := clock.MaxOffsetVersion(view.GetClockOffsetVersion())
		latest, lowestOffset = max(latest, version, clock.MaxOffsetVersion(view.GetReservedClockOffsetVersion())), min(lowestOffset, version.GetOffset())
		return view, nil
	})
	if err != nil {
		return 0, 0, err
	}
	return latest, lowestOffset, nil
}
