package sweep

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/outbox"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const (
	// The heads of an erasure are swept again after Settings.ErasureSweepDelay, and after intervalFactor times that.
	// A process may be paused for any time, so the sweeps never end: they continue at the latter interval.
	intervalFactor = 96
	// Erasures within ErasureSweepDelay / resolutionDivisor share one PUT of the schedule.
	resolutionDivisor = 15
	// scheduleCheckInterval is the time between two reads of the schedule by an instance that serves calls.
	scheduleCheckInterval = 5 * time.Minute
	// maxClaimedHeadCount bounds the heads that an instance sweeps at once.
	maxClaimedHeadCount = 16
)

// scheduledSweep names its head by ID, because a start key is application data.
type scheduledSweep struct {
	headID tree.HeadID
	// erasureTime is that of the last erasure, rounded up.
	erasureTime, dueTime time.Time
}

// Scheduler repeats the sweep of an erasure, for the PUTs that the store applies after it. The
// schedule is stored, so any instance that serves calls continues the work of one that has exited.
type Scheduler struct {
	*Sweeper
	delay, resolution time.Duration
	lastCheckUptime   atomic.Int64
	startPolling      sync.Once
	scheduled         chan struct{}
	cleanHeads        func(context.Context) error
}

// NewScheduler returns the Scheduler of an instance. cleanHeads removes what late requests have left in any head.
func NewScheduler(sweeper *Sweeper, cleanHeads func(context.Context) error) *Scheduler {
	delay := sweeper.manager.Settings.ErasureSweepDelay
	return &Scheduler{Sweeper: sweeper, delay: delay, resolution: max(delay/resolutionDivisor, time.Second), scheduled: make(chan struct{}, 1), cleanHeads: cleanHeads}
}

// ScheduleSweeps schedules the heads at starts, which an erasure has just swept.
func (s *Scheduler) ScheduleSweeps(ctx context.Context, starts []string) error {
	erasureTime := s.manager.Settings.GetWallTime().Truncate(s.resolution).Add(s.resolution)
	_, err := s.updateSchedule(ctx, func(sweeps []scheduledSweep) []scheduledSweep {
		for _, start := range starts {
			added := scheduledSweep{head.GetID(start), erasureTime, erasureTime.Add(s.delay)}
			index, isListed := findSweep(sweeps, added.headID)
			if !isListed {
				sweeps = slices.Insert(sweeps, index, added)
			}
			if sweeps[index].dueTime.Before(added.dueTime) {
				added.dueTime = sweeps[index].dueTime
			}
			sweeps[index] = added
		}
		return sweeps
	})
	background.NotifyChannel(s.scheduled)
	s.startPolling.Do(func() { s.manager.Tasks.StartGoroutine(s.pollSchedule) })
	return err
}

func findSweep(sweeps []scheduledSweep, id tree.HeadID) (index int, isListed bool) {
	return slices.BinarySearchFunc(sweeps, id, func(sweep scheduledSweep, id tree.HeadID) int { return bytes.Compare(sweep.headID[:], id[:]) })
}

// pollSchedule runs due sweeps from each erasure of this instance until its second sweep.
func (s *Scheduler) pollSchedule(ctx context.Context) {
	for {
		select {
		case <-s.scheduled:
		case <-ctx.Done():
			return
		}
		for isSettled := false; !isSettled && background.SleepFor(ctx, s.resolution+s.delay) == nil; {
			isSettled = s.checkSchedule(ctx)
		}
	}
}

// NoticeCall starts the due sweeps, at most once per scheduleCheckInterval.
func (s *Scheduler) NoticeCall() {
	last, uptime := s.lastCheckUptime.Load(), s.manager.Store.GetUptime()
	if uptime-time.Duration(last) >= scheduleCheckInterval && s.lastCheckUptime.CompareAndSwap(last, int64(uptime)) {
		s.manager.Tasks.StartGoroutine(func(ctx context.Context) { s.checkSchedule(ctx) })
	}
}

func (s *Scheduler) checkSchedule(ctx context.Context) (isSettled bool) {
	isSettled, err := s.RunDueSweeps(ctx)
	if ctx.Err() == nil {
		s.manager.Telemetry.ReportFailure(ctx, "sweep after erasure", err)
	}
	return isSettled
}

// RunDueSweeps runs the sweeps that are due, and reports whether all heads have had their second sweep.
func (s *Scheduler) RunDueSweeps(ctx context.Context) (isSettled bool, err error) {
	cleanHeads := sync.OnceValue(func() error { return s.cleanHeads(ctx) })
	sweepRetiredHeads := sync.OnceValue(func() error { return s.SweepRetiredHeads(ctx) })
	for {
		var claimed []scheduledSweep
		now := s.manager.Settings.GetWallTime()
		// A claim postpones the sweep, so another instance repeats it if this one stops.
		isSettled, err = s.updateSchedule(ctx, func(sweeps []scheduledSweep) []scheduledSweep {
			claimed = nil
			for index, sweep := range sweeps {
				if sweep.erasureTime.Sub(now) > s.resolution+s.delay || sweep.dueTime.Sub(now) > s.resolution+s.delay+s.getInterval() {
					// A clock that was ahead must not postpone the sweep. The erasure keeps its age, or two clocks would restart its sweeps for ever.
					sweeps[index] = scheduledSweep{sweep.headID, slices.MinFunc([]time.Time{sweep.erasureTime, now}, time.Time.Compare), now.Add(s.delay)}
				} else if len(claimed) < maxClaimedHeadCount && !sweep.dueTime.After(now) {
					claimed, sweeps[index].dueTime = append(claimed, sweep), now.Add(s.delay)
				}
			}
			return sweeps
		})
		if err != nil || len(claimed) == 0 {
			return isSettled, err
		}
		if err := errors.Join(cleanHeads(), s.repeatSweeps(ctx, claimed, sweepRetiredHeads)); err != nil {
			return false, err
		}
		if _, err := s.updateSchedule(ctx, func(sweeps []scheduledSweep) []scheduledSweep { return s.completeSweeps(sweeps, claimed, now) }); err != nil {
			return false, err
		}
	}
}

func (s *Scheduler) repeatSweeps(ctx context.Context, claimed []scheduledSweep, sweepRetiredHeads func() error) error {
	names := s.manager.Directory.Names
	var hasRetiredHead atomic.Bool
	err := background.RunParallel(ctx, len(claimed)+1, func(ctx context.Context, index int) error {
		if index == len(claimed) {
			return s.SweepOutboxesAndLoads(ctx)
		}
		stored, err := s.readStoredHead(ctx, names.GetHeadName(claimed[index].headID))
		if err != nil {
			return err
		}
		if stored.Retirement != nil {
			hasRetiredHead.Store(true)
			return nil
		}
		return s.sweepCompletely(ctx, strings.Clone(stored.Keys.Start))
	})
	if err != nil || !hasRetiredHead.Load() {
		return err
	}
	return sweepRetiredHeads()
}

// SweepOutboxesAndLoads removes the copies of data that belong to no head: old requests, old entries of the purge log, and the objects of loads that cannot complete.
func (s *Sweeper) SweepOutboxesAndLoads(ctx context.Context) error {
	store, names := s.manager.Store, s.manager.Directory.Names
	return errors.Join(outbox.ScrubOutboxes(ctx, store, names, s.manager.Settings.ReclaimDelay), s.sweepPurgeLog(ctx), bulk.ReclaimAbandonedLoads(ctx, store, names.ID))
}

// completeSweeps gives each of completed, which began at startTime, its next due time.
func (s *Scheduler) completeSweeps(sweeps, completed []scheduledSweep, startTime time.Time) []scheduledSweep {
	for _, sweep := range completed {
		index, isListed := findSweep(sweeps, sweep.headID)
		if !isListed {
			continue
		}
		switch erasureTime := sweeps[index].erasureTime; {
		case startTime.Sub(erasureTime) < s.delay:
			sweeps[index].dueTime = erasureTime.Add(s.delay)
		case startTime.Sub(erasureTime) < s.getInterval():
			sweeps[index].dueTime = erasureTime.Add(s.getInterval())
		default:
			sweeps[index].dueTime = startTime.Add(s.getInterval())
		}
	}
	return sweeps
}

// getInterval returns the time from an erasure to its second sweep, and between the later ones.
func (s *Scheduler) getInterval() time.Duration { return intervalFactor * s.delay }

// updateSchedule calls edit with the stored sweeps, in order of head ID, until its result is stored.
func (s *Scheduler) updateSchedule(ctx context.Context, edit func([]scheduledSweep) []scheduledSweep) (isSettled bool, err error) {
	sweeps, err := storeio.ListObject[scheduledSweep]{
		Client: s.manager.Store, Name: s.manager.Directory.Names.GetSweepScheduleName(), Kind: codec.KindSweepSchedule,
		PutItem: func(e *codec.Encoder, sweep scheduledSweep) {
			e.PutFixed(sweep.headID[:])
			e.PutInt(sweep.erasureTime.Unix())
			e.PutInt(sweep.dueTime.Unix())
		},
		GetItem: func(d *codec.Decoder) (sweep scheduledSweep) {
			d.GetFixed(sweep.headID[:])
			sweep.erasureTime, sweep.dueTime = time.Unix(d.GetInt(), 0), time.Unix(d.GetInt(), 0)
			return sweep
		},
	}.UpdateItems(ctx, edit)
	isRecent := func(sweep scheduledSweep) bool {
		return sweep.dueTime.Sub(sweep.erasureTime) < 2*s.getInterval()
	}
	return err == nil && !slices.ContainsFunc(sweeps, isRecent), err
}
