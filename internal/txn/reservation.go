package txn

import (
	"context"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A timestamp reservation keeps the clock of a head that is read without locks ahead of the
// wall clock, so that commits fit below it without a PUT there. A write to that head gets
// a timestamp above the reservation and waits for it to pass, as do the commits that follow
// that write. The reservation is therefore short, and one instance renews it.
const (
	// maxReservationLead, in microseconds, leaves part of the commit wait for head.SharedClockHeadroom and clock offsets.
	maxReservationLead  = partition.MaxClockLead * 3 / 4
	sharedReadCacheSize = 256
)

// getReservationLead returns how far a reservation is ahead of the wall clock, in microseconds.
func (d *dependencies) getReservationLead() uint64 {
	return min(uint64(d.store.GetDelay(policy.ReservationLead).Microseconds()), maxReservationLead)
}

func (d *dependencies) recordSharedReads(views []*partition.View) {
	for _, view := range views {
		d.sharedReadTimes.Add(strings.Clone(view.Keys.Start), time.Now())
	}
}

func (d *dependencies) hasRecentSharedRead(view *partition.View) bool {
	readAt, found := d.sharedReadTimes.Peek(view.Keys.Start)
	return found && time.Since(readAt) < d.store.GetDelay(policy.ContentionMemory)
}

// reserveTimestamps raises the clock of key's head to at least required. Of the instances
// that race to do so, the winner renews the reservation in the background.
func (d *dependencies) reserveTimestamps(ctx context.Context, view *partition.View, key string, required uint64) error {
	view, isWinner, err := d.submitReservation(ctx, view, key, required)
	if isWinner && d.hasRecentSharedRead(view) {
		d.scheduleRenewal(view, key, time.Now())
	}
	return err
}

// submitReservation reports whether this request set the clock that the returned view has.
func (d *dependencies) submitReservation(ctx context.Context, view *partition.View, key string, required uint64) (_ *partition.View, isWinner bool, _ error) {
	wallTime := d.Settings.GetWallMicros()
	target := max(required+head.SharedClockHeadroom, wallTime+d.getReservationLead())
	result, err := d.partitions.SubmitRequest(ctx, view, &head.Request{
		Kind: head.KindAdvanceClock, RoutingKey: key, Timestamp: wallTime, MinTimestamp: required, MaxTimestamp: target,
	})
	return result.View, err == nil && result.WasNeeded && result.View.Clock == target, err
}

// scheduleRenewal renews the reservation until the instance no longer reads the head, another
// task has renewed it first, or a renewal fails. An attempt then reserves for itself.
func (d *dependencies) scheduleRenewal(view *partition.View, key string, renewedAt time.Time) {
	d.Tasks.StartTask(policy.CleanupTimeout, func(ctx context.Context) {
		lead := d.getReservationLead()
		interval := time.Duration(lead/4) * time.Microsecond
		if background.SleepUnless(ctx, interval-time.Since(renewedAt), d.Tasks.GetDraining()) != nil || d.Tasks.IsDraining() || !d.hasRecentSharedRead(view) {
			return
		}
		sentAt := time.Now()
		if view, isWinner, _ := d.submitReservation(ctx, view, key, d.Settings.GetWallMicros()+lead*4/5); isWinner {
			d.scheduleRenewal(view, key, sentAt)
		}
	})
}
