package sweep

import (
	"bytes"
	"context"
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
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const (
	// The heads of an erasure are swept again after firstSweepDelay and after lastSweepDelay.
	firstSweepDelay = 15 * time.Minute
	lastSweepDelay  = 24 * time.Hour
	// erasureTimeResolution lets a series of erasures share one PUT of the schedule.
	erasureTimeResolution = time.Minute
	// scheduleCheckInterval is the time between two reads of the schedule by an instance that commits.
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
// schedule is stored, so any instance that commits continues the work of one that has exited.
type Scheduler struct {
	*Sweeper
	lastCheckUptime atomic.Int64
	startPolling    sync.Once
	scheduled       chan struct{}
}

// NewScheduler returns the Scheduler of an instance.
func NewScheduler(sweeper *Sweeper) *Scheduler {
	return &Scheduler{Sweeper: sweeper, scheduled: make(chan struct{}, 1)}
}

// ScheduleSweeps schedules the heads at starts, which an erasure has just swept.
func (s *Scheduler) ScheduleSweeps(ctx context.Context, starts []string) error {
	erasureTime := s.manager.Settings.GetWallTime().Truncate(erasureTimeResolution).Add(erasureTimeResolution)
	_, err := s.updateSchedule(ctx, func(sweeps []scheduledSweep) []scheduledSweep {
		for _, start := range starts {
			added := scheduledSweep{head.GetID(start), erasureTime, erasureTime.Add(firstSweepDelay)}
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

// pollSchedule runs due sweeps from each erasure of this instance until the schedule is empty.
func (s *Scheduler) pollSchedule(ctx context.Context) {
	for {
		select {
		case <-s.scheduled:
		case <-ctx.Done():
			return
		}
		for isEmpty := false; !isEmpty && background.SleepFor(ctx, erasureTimeResolution+firstSweepDelay) == nil; {
			isEmpty = s.checkSchedule(ctx)
		}
	}
}

// NoticeCommit starts the due sweeps, at most once per scheduleCheckInterval.
func (s *Scheduler) NoticeCommit() {
	last, uptime := s.lastCheckUptime.Load(), s.manager.Store.GetUptime()
	if uptime-time.Duration(last) >= scheduleCheckInterval && s.lastCheckUptime.CompareAndSwap(last, int64(uptime)) {
		s.manager.Tasks.StartGoroutine(func(ctx context.Context) { s.checkSchedule(ctx) })
	}
}

func (s *Scheduler) checkSchedule(ctx context.Context) (isEmpty bool) {
	isEmpty, err := s.RunDueSweeps(ctx)
	if ctx.Err() == nil {
		s.manager.Telemetry.ReportFailure(ctx, "sweep after erasure", err)
	}
	return isEmpty
}

// RunDueSweeps runs the sweeps that are due, and reports whether none remains scheduled.
func (s *Scheduler) RunDueSweeps(ctx context.Context) (isEmpty bool, err error) {
	for {
		var claimed []scheduledSweep
		now := s.manager.Settings.GetWallTime()
		// A claim postpones the sweep, so another instance repeats it if this one stops.
		isEmpty, err = s.updateSchedule(ctx, func(sweeps []scheduledSweep) []scheduledSweep {
			claimed = nil
			for index, sweep := range sweeps {
				if len(claimed) < maxClaimedHeadCount && !sweep.dueTime.After(now) {
					claimed, sweeps[index].dueTime = append(claimed, sweep), now.Add(firstSweepDelay)
				}
			}
			return sweeps
		})
		if err != nil || len(claimed) == 0 {
			return isEmpty, err
		}
		if err := s.repeatSweeps(ctx, claimed); err != nil {
			return false, err
		}
		if _, err := s.updateSchedule(ctx, func(sweeps []scheduledSweep) []scheduledSweep { return completeSweeps(sweeps, claimed, now) }); err != nil {
			return false, err
		}
	}
}

func (s *Scheduler) repeatSweeps(ctx context.Context, claimed []scheduledSweep) error {
	names := s.manager.Directory.Names
	return background.RunParallel(ctx, len(claimed)+1, func(ctx context.Context, index int) error {
		if index == len(claimed) {
			return outbox.ScrubOutboxes(ctx, s.manager.Store, names, s.manager.Settings.ReclaimDelay)
		}
		stored, err := s.readStoredHead(ctx, names.GetHeadName(claimed[index].headID))
		if err != nil {
			return err
		}
		return s.sweepCompletely(ctx, strings.Clone(stored.Keys.Start))
	})
}

// completeSweeps gives each of completed, which began at startTime, its next due time, or removes it.
func completeSweeps(sweeps, completed []scheduledSweep, startTime time.Time) []scheduledSweep {
	for _, sweep := range completed {
		index, isListed := findSweep(sweeps, sweep.headID)
		if !isListed {
			continue
		}
		switch erasureTime := sweeps[index].erasureTime; {
		case startTime.Sub(erasureTime) < firstSweepDelay:
			sweeps[index].dueTime = erasureTime.Add(firstSweepDelay)
		case startTime.Sub(erasureTime) < lastSweepDelay:
			sweeps[index].dueTime = erasureTime.Add(lastSweepDelay)
		default:
			sweeps = slices.Delete(sweeps, index, index+1)
		}
	}
	return sweeps
}

// updateSchedule calls edit with the stored sweeps, in order of head ID, until its result is stored.
func (s *Scheduler) updateSchedule(ctx context.Context, edit func([]scheduledSweep) []scheduledSweep) (isEmpty bool, err error) {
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
	return err == nil && len(sweeps) == 0, err
}
