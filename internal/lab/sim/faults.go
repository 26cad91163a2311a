package sim

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

// faultProfile is the faults of one seed. A rate is a probability per store call.
type faultProfile struct {
	// Faults of the call itself.
	lostRequestRate, lostReplyRate, lateRequestRate, slowReplyRate float64
	conflictRate, throttleRate, serverErrorRate                    float64
	// reorderRate is per GET. Its reply is overtaken by later ones, too often for a hedge to hide that.
	reorderRate float64
	// Faults that the call starts. A slow object delays one instance's calls for it.
	pauseRate, disconnectRate, killRate, clockJumpRate, slowObjectRate float64
	// flipDelayRate is per attempt. Its intents stay pending while its process runs on.
	flipDelayRate float64
	maxFlipDelay  time.Duration
	// mergerKillRate is per PUT that freezes or absorbs a head. Its sender dies once it has landed.
	mergerKillRate float64
	// deleterKillRate is per PUT of a head with a range deletion. Its sender dies before it is sent.
	deleterKillRate float64
	// remergeRate is per PUT of a head. It waits while its partition is merged and split again.
	remergeRate float64
	// backlogRate is per forwarded write. The receiver refuses it.
	backlogRate float64

	// maxDelay bounds pauses, disconnections and the delay of late requests.
	maxDelay time.Duration
	// maxClockOffset bounds the error of each wall clock.
	maxClockOffset time.Duration
	// minLatency bounds from below the mean latency that each instance draws. A
	// fast instance commits several times within one call of a slow one.
	minLatency time.Duration
	// ignoresCachedETag makes the store answer a conditional GET with the body.
	ignoresCachedETag bool
	// reportsTime gives each reply the store's time, as in an HTTP Date header.
	reportsTime bool
}

const maxLatency = 80 * time.Millisecond

func drawFaultProfile(r workload.Random) faultProfile {
	scale := workload.DrawElement(r, 0.1, 0.3, 1, 1)
	return faultProfile{
		lostRequestRate: r.DrawRate(0.03 * scale),
		lostReplyRate:   r.DrawRate(0.08 * scale),
		lateRequestRate: r.DrawRate(0.08 * scale),
		slowReplyRate:   r.DrawRate(0.1 * scale),
		reorderRate:     workload.DrawElement(r, 0, 0, 0, 0.4),
		conflictRate:    r.DrawRate(0.05 * scale),
		throttleRate:    r.DrawRate(0.03 * scale),
		serverErrorRate: r.DrawRate(0.08 * scale),

		pauseRate:      r.DrawRate(0.04 * scale),
		disconnectRate: r.DrawRate(0.005 * scale),
		killRate:       r.DrawRate(0.01 * scale),
		clockJumpRate:  r.DrawRate(0.02 * scale),
		slowObjectRate: r.DrawRate(0.2 * scale),
		flipDelayRate:  workload.DrawElement(r, 0, 0.1, 0.3, 0.7),
		maxFlipDelay:   1500 * time.Millisecond,
		mergerKillRate: workload.DrawElement(r, 0, 0.1, 0.4),
		remergeRate:    workload.DrawElement(r, 0, 0, 0.02, 0.2),

		maxDelay:          workload.DrawElement(r, 300*time.Millisecond, time.Second, 3*time.Second, 10*time.Second, 3*time.Minute),
		maxClockOffset:    workload.DrawElement(r, 0, 0, 100*time.Millisecond, 5*time.Second, time.Hour, time.Hour),
		minLatency:        workload.DrawElement(r, time.Millisecond, 5*time.Millisecond, 50*time.Millisecond),
		ignoresCachedETag: r.DrawBool(0.2),
		reportsTime:       r.DrawBool(0.3),
		backlogRate:       workload.DrawElement(r, 0, 0, 0.3, 0.9),
	}
}

// adjustToProfile adds the faults that the race of profile needs.
func (f *faultProfile) adjustToProfile(profile *workload.Profile) {
	switch {
	case profile.NeedsRemerges:
		f.remergeRate = 0.7
	case profile.NeedsReordering:
		f.reorderRate = 0.4
	case profile.NeedsSlowFlips:
		f.flipDelayRate, f.maxFlipDelay = 0.3, 10*time.Second
		f.deleterKillRate = 0.9 // The deletion of an index's entries invalidates their readers, and so hides the effect of the fence.
	}
}

func (f *faultProfile) drawDelay(r workload.Random) time.Duration {
	return r.DrawDuration(50*time.Millisecond, f.maxDelay)
}

func (f *faultProfile) drawClockOffset(r workload.Random) time.Duration {
	return time.Duration((2*r.Float64() - 1) * float64(f.maxClockOffset))
}

// getStoreTime returns what the store's clock shows at realTime.
func (s *simulation) getStoreTime(realTime time.Time) time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if realTime.Before(s.storeClockFaultEnd) {
		return realTime.Add(s.storeClockOffset)
	}
	return realTime
}

// injectDeleterKill may kill the process that is about to store h.
func (p *process) injectDeleterKill(h *head.Head) {
	deletesRange := func(in head.Intent) bool {
		return slices.ContainsFunc(in.Writes, func(w head.TentativeWrite) bool { return w.End != "" })
	}
	if len(h.RangeDeletions) == 0 && !slices.ContainsFunc(h.Intents, deletesRange) {
		return
	}
	s, r := p.simulation, workload.NewRandom(p.seed, h.Revision)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isInjectingFaults && p.lifetime.Err() == nil && s.drawFaultLocked(r, s.faults.deleterKillRate, "kill_before_range_deletion") {
		s.replaceProcessLocked(p)
	}
}

// injectEarlyDisconnect may cut off a process before the first request of a call with an idempotency key, so that a repetition overtakes it.
func (p *process) injectEarlyDisconnect(request *checker.Request) {
	const rate = 0.08
	s, r := p.simulation, workload.NewRandom(p.seed, uint64(request.ID))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isInjectingFaults && request.IdempotencyKey != "" && request.ClosureExit == checker.ExitNil && s.drawFaultLocked(r, rate, "early_disconnect") {
		p.disconnectEnd = time.Now().Add(r.DrawDuration(time.Second, 4*time.Second))
	}
}
