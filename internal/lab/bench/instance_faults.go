package bench

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// workWindow is the time before a fault over which the work of its instances is measured.
const workWindow = 2 * time.Second

// FaultSteal takes stolenShare of each period, whose mean is meanStealPeriod.
const stolenShare, meanStealPeriod = 0.7, 60 * time.Millisecond

// faultySuffix ends the name of an operation that an instance with a fault of its own has received.
const faultySuffix = "_at_faulty"

// faultSpan is consecutive phases with the same InstanceFault. Its times are offsets from the start of the warm-up.
type faultSpan struct {
	Phase
	start, end time.Duration
	// reportEnd is the end of faultySuffix. An isolated instance keeps it during the next phase, which shows whether its return hurts the others.
	reportEnd time.Duration
	// slotIndexes has this machine's faulty slots.
	slotIndexes atomic.Pointer[[]int]
}

func (p Phase) hasFaultOf(other Phase) bool {
	return p.Fault == other.Fault && p.FaultPercent == other.FaultPercent && p.TargetsOwners == other.TargetsOwners
}

// planFaultSpans gives each fault the instances after those of the previous one, which have lost their work.
// A fault of whole machines takes the last ones.
func (d *driver) planFaultSpans() (spans []*faultSpan) {
	phases, boundaries, firstPosition := d.options.Phases, d.options.getBoundaries(), 0
	for index, phase := range phases {
		if phase.Fault == "" {
			continue
		}
		if index == 0 || !phases[index-1].hasFaultOf(phase) {
			span, faultyCount := &faultSpan{Phase: phase, start: boundaries[index]}, d.countInstances(phase.FaultPercent)
			var slotIndexes []int
			for slotIndex := range d.pool.slots {
				isFaulty := d.getInterleavedPosition(slotIndex, firstPosition) < faultyCount
				if phase.Fault.takesMachines() {
					machinePosition := float64(d.options.MachineCount-1-d.options.MachineIndex) + float64(slotIndex)/float64(len(d.pool.slots))
					isFaulty = machinePosition < float64(d.options.MachineCount)*phase.FaultPercent/100
				}
				if isFaulty {
					slotIndexes = append(slotIndexes, slotIndex)
				}
			}
			if span.slotIndexes.Store(&slotIndexes); !phase.Fault.takesMachines() {
				firstPosition += faultyCount
			}
			spans = append(spans, span)
		}
		span := spans[len(spans)-1]
		if span.end, span.reportEnd = boundaries[index+1], boundaries[index+1]; phase.Fault == FaultIsolate {
			span.reportEnd = boundaries[min(index+2, len(phases))]
		}
	}
	return spans
}

// countInstances returns percent of the instances of all machines, rounded up.
func (d *driver) countInstances(percent float64) int {
	return int(math.Ceil(float64(d.instanceCount) * percent / 100))
}

// getInterleavedPosition numbers the slots of all machines, cyclically from firstPosition, so that consecutive ones are on different machines.
func (d *driver) getInterleavedPosition(slotIndex, firstPosition int) int {
	return (slotIndex*d.options.MachineCount + d.options.MachineIndex + d.instanceCount - firstPosition%d.instanceCount) % d.instanceCount
}

// injectFault begins workWindow before the span, or at the start of the warm-up.
func (d *driver) injectFault(ctx context.Context, span *faultSpan) {
	work, end := d.measureWork(ctx, d.startTime.Add(span.start)), d.startTime.Add(span.end)
	if span.TargetsOwners {
		slices.SortStableFunc(work, func(first, second slotWork) int {
			return cmp.Compare(second.ownerRequestCount, first.ownerRequestCount)
		})
		var slotIndexes []int
		for index := range *span.slotIndexes.Load() {
			slotIndexes = append(slotIndexes, work[index].slotIndex)
		}
		span.slotIndexes.Store(&slotIndexes)
	}
	for _, slot := range work {
		if slices.Contains(*span.slotIndexes.Load(), slot.slotIndex) {
			d.tasks.Go(func() { d.injectSlotFault(ctx, slot, span.Fault, end) })
		}
	}
}

func (d *driver) injectSlotFault(ctx context.Context, slot slotWork, fault InstanceFault, end time.Time) {
	switch target, _ := d.pool.slots[slot.slotIndex].getMember(); {
	case fault != FaultThrottle && fault != FaultFreeze && fault != FaultSteal:
		d.pool.sendOperation(ctx, slot.slotIndex, linkFaultOperation{fault, time.Now(), end}, end)
	case target == nil:
	case fault == FaultFreeze:
		for ; time.Now().Before(end) && ctx.Err() == nil; sleepFor(ctx, faultInterval) {
			target.pauseFor(ctx, faultInterval)
		}
	case fault == FaultSteal:
		drawDuration := func(share float64) time.Duration {
			return time.Duration(rand.ExpFloat64() * share * float64(meanStealPeriod))
		}
		for ; time.Now().Before(end) && ctx.Err() == nil; sleepFor(ctx, drawDuration(1-stolenShare)) {
			target.pauseFor(ctx, drawDuration(stolenShare))
		}
	default:
		if err := target.limitCPU(ctx, slot.coreCount*throttledShare, end); err != nil {
			d.recorder.RecordViolation("cannot throttle an instance: %v", err)
		}
	}
}

// slotWork is what the instance of a slot has done in a period.
type slotWork struct {
	slotIndex         int
	coreCount         float64
	ownerRequestCount uint64
}

// measureWork returns the work of each slot from now until end.
func (d *driver) measureWork(ctx context.Context, end time.Time) []slotWork {
	const counterName = "owner:request"
	work := make([]slotWork, len(d.pool.slots))
	_ = runInParallel(ctx, len(work), len(work), func(ctx context.Context, index int) error { // It fails only with ctx.
		work[index].slotIndex = index
		if target, _ := d.pool.slots[index].getMember(); target != nil {
			first, startedAt := target.refreshStatus(ctx), time.Now()
			sleepFor(ctx, time.Until(end))
			last := target.refreshStatus(ctx)
			work[index].coreCount = (last.CPUSeconds - first.CPUSeconds) / max(time.Since(startedAt), time.Millisecond).Seconds()
			work[index].ownerRequestCount = last.Counters[counterName] - first.Counters[counterName]
		}
		return nil
	})
	sleepFor(ctx, time.Until(end))
	return work
}

// isAtFaultyInstance reports whether a call from arrival until now has met a fault that spares other instances.
func (d *driver) isAtFaultyInstance(slotIndex int, arrival time.Duration) bool {
	return slices.ContainsFunc(d.faultSpans, func(span *faultSpan) bool {
		return span.FaultPercent < 100 && arrival < span.reportEnd && slices.Contains(*span.slotIndexes.Load(), slotIndex) && time.Since(d.startTime) >= span.start
	})
}
