package outbox

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// senderLagCount is the count of outboxes with whose lag a combiner compares its own.
const senderLagCount = 16

// cpuSample is the CPU time that the process had used at some time.
type cpuSample struct {
	takenAt time.Time
	cpuTime time.Duration
}

func (s *Service) sampleCPU() cpuSample { return cpuSample{time.Now(), s.Settings.GetCPUTime()} }

// checkCPU reports whether the instance should stay the combiner. After each policy.LagWindow that it is short of CPU, it
// resigns if the cause is a quota or other processes. Otherwise it halves its capacity, so that heads leave the group.
func (r *role) checkCPU() (isFit bool) {
	if !r.Overload.IsShortOfCPU() {
		r.shortageStart = cpuSample{}
		return true
	}
	if r.shortageStart.takenAt.IsZero() {
		r.shortageStart = r.sampleCPU()
	}
	start := r.shortageStart
	if time.Since(start.takenAt) < policy.LagWindow {
		return true
	}
	r.shortageStart = r.sampleCPU()
	coreCount := float64(r.shortageStart.cpuTime-start.cpuTime) / float64(time.Since(start.takenAt))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	senderLags, minCapacity := r.senderLags, policy.GetGroupCapacity(r.Settings, policy.ReferenceRoundTrip)/4
	isDenied := placement.IsDeniedCPU(r.Overload.GetLag(), placement.GetMedian(senderLags[:]), r.Settings.MaxSchedulingDelay, coreCount)
	canShed := len(r.headRates) > 1 && r.capacity > minCapacity
	if r.capacity = max(min(r.capacity, r.getRateLocked())/2, minCapacity); !isDenied && (canShed || time.Since(r.startedAt) < policy.GroupSettlingTime) {
		return true
	}
	r.Telemetry.CountEvent(telemetry.CombineCPULimited)
	r.resignedAt = time.Now()
	return false
}

// getYieldDuration returns for how long this instance leaves a free lease to others. The combiner of
// another group yields only briefly, because all senders may be combiners, and their requests wait meanwhile.
func (g *group) getYieldDuration() time.Duration {
	var hasResigned bool
	g.updateState(func() { hasResigned = time.Since(g.resignedAt) < policy.GroupSettlingTime })
	switch {
	case hasResigned || g.Overload.IsShortOfCPU():
		return g.getLeaseTimeout()
	case g.IsCombiner():
		return g.getInterval(policy.SecondRoleDelay)
	}
	return 0
}
