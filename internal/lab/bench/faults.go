package bench

import (
	"context"
	"time"
)

// getRestartOffset returns the delay that lets the operations of the previous phase end before a restart.
func (p Phase) getRestartOffset() time.Duration { return min(time.Second, p.Duration/2) }

// startFaults kills instances and storage nodes, and steps clocks, as the options prescribe.
func (d *driver) startFaults(ctx context.Context) {
	acceptAll := func(*member) bool { return true }
	boundaries := d.options.getBoundaries()
	for index, phase := range d.options.Phases {
		start, end := boundaries[index], boundaries[index+1]
		d.startTicker(ctx, start, 0, func(ctx context.Context, _ arrival) {
			d.reportStep("Phase %s", phase.Name)
			d.pool.setClockSkew(ctx, phase.ClockSkew)
		})
		if phase.HasRestart {
			d.startTicker(ctx, start+phase.getRestartOffset(), 0, func(context.Context, arrival) { d.pool.killSlots(acceptAll) })
		}
		if phase.HasNodeLoss {
			d.startTicker(ctx, start, 0, func(ctx context.Context, _ arrival) {
				if err := d.platform.cluster.replaceNode(ctx, d.startTime.Add(end)); err != nil && ctx.Err() == nil {
					d.recorder.RecordViolation("node-loss in phase %s: %v", phase.Name, err)
				}
			})
		}
		for slotIndex := range d.pool.slots {
			if d.hasFault(phase, slotIndex) {
				faultEnd := end
				for next := index + 1; next < len(d.options.Phases) && d.options.Phases[next].hasFaultOf(phase); next++ {
					faultEnd = boundaries[next+1]
				}
				if index == 0 || !d.options.Phases[index-1].hasFaultOf(phase) {
					d.startTicker(ctx, start, 0, func(ctx context.Context, _ arrival) {
						d.injectFault(ctx, slotIndex, phase.Fault, d.startTime.Add(faultEnd))
					})
				}
			}
			if phase.HasRollout {
				offset := phase.Duration * time.Duration(d.getInterleavedIndex(slotIndex)) / time.Duration(d.instanceCount)
				d.startTicker(ctx, start+offset, 0, func(ctx context.Context, _ arrival) { d.pool.replaceInstance(ctx, slotIndex) })
			}
		}
		if phase.PausePercent > 0 {
			d.startPauses(ctx, phase.PausePercent/100, start, end)
		}
		if phase.KillPercentPerMinute == 0 {
			continue
		}
		// The machines take turns, so that the kills are evenly spaced in the fleet.
		interval := time.Duration(float64(time.Minute) * 100 / phase.KillPercentPerMinute / float64(d.instanceCount))
		first := start + interval/2 + interval*time.Duration(d.options.MachineIndex)
		d.startTicker(ctx, first, interval*time.Duration(d.options.MachineCount), func(_ context.Context, a arrival) {
			if a.time.Sub(d.startTime) < end {
				d.pool.killSlot(a.slotIndex, acceptAll)
			}
		})
	}
	if interval := d.options.KillCombinerEvery; interval > 0 {
		d.startTicker(ctx, d.options.WarmUp+interval/2, interval, func(ctx context.Context, _ arrival) {
			d.pool.killSlots(func(m *member) bool { return m.refreshStatus(ctx).IsCombiner })
		})
	}
}

// getInterleavedIndex numbers the slots of all machines so that consecutive ones are on different machines.
func (d *driver) getInterleavedIndex(slotIndex int) int {
	return slotIndex*d.options.MachineCount + d.options.MachineIndex
}

func (p Phase) hasFaultOf(other Phase) bool {
	return p.Fault == other.Fault && p.FaultPercent == other.FaultPercent
}

// hasFault reports whether the fault of phase applies to a slot. FaultIsolate takes whole machines.
func (d *driver) hasFault(phase Phase, slotIndex int) bool {
	position := float64(d.getInterleavedIndex(slotIndex)) / float64(d.instanceCount)
	if phase.Fault == FaultIsolate {
		position = (float64(d.options.MachineIndex) + float64(slotIndex)/float64(len(d.pool.slots))) / float64(d.options.MachineCount)
	}
	return position < phase.FaultPercent/100
}

func (d *driver) injectFault(ctx context.Context, slotIndex int, fault InstanceFault, end time.Time) {
	switch fault {
	case FaultThrottle:
		d.throttleSlot(ctx, slotIndex, end)
	case FaultFreeze:
		for target, _ := d.pool.slots[slotIndex].getMember(); target != nil && time.Now().Before(end) && ctx.Err() == nil; sleepFor(ctx, faultInterval) {
			target.pauseFor(ctx, faultInterval)
		}
	default:
		d.pool.sendOperation(ctx, slotIndex, linkFaultOperation{fault, time.Now(), end}, end)
	}
}

// faultySuffix ends the name of an operation that an instance with a fault of its own has received.
const faultySuffix = "_at_faulty"

// isAtFaultyInstance reports whether a call from arrival until now has met a fault that spares other
// instances. An isolated instance counts during the next phase too, which shows whether its return hurts the others.
func (d *driver) isAtFaultyInstance(slotIndex int, arrival time.Duration) bool {
	start := d.options.WarmUp
	for index, phase := range d.options.Phases {
		end := start + phase.Duration
		if phase.Fault == FaultIsolate && index+1 < len(d.options.Phases) {
			end += d.options.Phases[index+1].Duration
		}
		if phase.FaultPercent < 100 && d.hasFault(phase, slotIndex) && arrival < end && time.Since(d.startTime) >= start {
			return true
		}
		start += phase.Duration
	}
	return false
}
