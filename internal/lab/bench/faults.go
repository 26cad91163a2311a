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
			if phases := d.options.getPhases(); phase.HasPeerCut {
				isCutExtended := index+1 < len(phases) && phases[index+1].HasPeerCut
				for _, offset := range []time.Duration{start, end} {
					d.startTicker(ctx, offset, 0, func(ctx context.Context, _ arrival) {
						d.pool.sendOperation(ctx, slotIndex, peerCutOperation{offset == start || isCutExtended}, time.Now().Add(defaultTimeout))
					})
				}
			}
			if float64(slotIndex*d.options.MachineCount+d.options.MachineIndex) < phase.ThrottlePercent*float64(d.instanceCount)/100 {
				d.startTicker(ctx, start, 0, func(ctx context.Context, _ arrival) { d.throttleSlot(ctx, slotIndex, d.startTime.Add(end)) })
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
