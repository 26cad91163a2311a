package bench

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
)

// getRestartOffset returns the delay that lets the operations of the previous phase end before a restart.
func (p Phase) getRestartOffset() time.Duration { return min(time.Second, p.Duration/2) }

// startFaults kills instances and storage nodes, and steps clocks, as the options prescribe.
func (d *driver) startFaults(ctx context.Context) {
	acceptAll := func(*member) bool { return true }
	for _, span := range d.faultSpans {
		d.startTicker(ctx, max(span.start-workWindow, 0), 0, func(ctx context.Context, _ arrival) { d.injectFault(ctx, span) })
	}
	boundaries, firstRolledPosition := d.options.getBoundaries(), 0
	for index, phase := range d.options.Phases {
		start, end := boundaries[index], boundaries[index+1]
		d.startTicker(ctx, start, 0, func(ctx context.Context, _ arrival) {
			d.reportStep("Phase %s", phase.Name)
			d.pool.setClockSkew(ctx, phase.ClockSkew)
		})
		if index == 0 && phase.ProfileModifiers != "" || index > 0 && phase.ProfileModifiers != d.options.Phases[index-1].ProfileModifiers {
			d.startTicker(ctx, start, 0, func(ctx context.Context, _ arrival) {
				if err := d.setProfile(ctx, storecluster.Profile(d.options.Profile+phase.ProfileModifiers)); err != nil && ctx.Err() == nil {
					d.recorder.RecordViolation("the store's profile in phase %s: %v", phase.Name, err)
				}
			})
		}
		for slotIndex := d.pool.initialCount; phase.HasGrowth && slotIndex < len(d.pool.slots); slotIndex++ {
			offset := phase.Duration * time.Duration(slotIndex-d.pool.initialCount) / time.Duration(len(d.pool.slots)-d.pool.initialCount)
			d.startTicker(ctx, start+offset, 0, func(ctx context.Context, _ arrival) {
				if err := d.pool.startSlot(ctx, slotIndex); err != nil && ctx.Err() == nil {
					d.recorder.RecordViolation("grow in phase %s: %v", phase.Name, err)
				}
			})
		}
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
		if phase.HasOwnerKill {
			d.startTicker(ctx, max(start-time.Second, 0), 0, func(ctx context.Context, _ arrival) { d.killBusiestOwner(ctx, index, d.startTime.Add(start)) })
		}
		rolledCount := d.countInstances(phase.RollPercent)
		for slotIndex := range d.pool.slots {
			if position := d.getInterleavedPosition(slotIndex, firstRolledPosition); position < rolledCount {
				offset := phase.Duration * time.Duration(position) / time.Duration(rolledCount)
				d.startTicker(ctx, start+offset, 0, func(ctx context.Context, _ arrival) { d.pool.replaceInstance(ctx, slotIndex) })
			}
		}
		firstRolledPosition += rolledCount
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

const ownerCheckInterval = 250 * time.Millisecond

// ownerCheckOperation sets Response.IsOwner if the instance owns the head of Key.
type ownerCheckOperation struct{ Key string }

func (o ownerCheckOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	ctx, steps := telemetry.WithStepLog(ctx)
	err := firstReadOperation(o).executeOperation(ctx, s, response)
	peers := engine.UnwrapHandle(s.db).GetResolver().Partitions.Peers
	for _, step := range steps.GetCriticalPath() {
		if step.Kind == telemetry.StepReadHead && peers != nil {
			owner, _ := peers.Mesh.FindOwner(peer.HashHead(step.HeadStart))
			response.IsOwner = owner == peers.Mesh.GetSelf()
			break
		}
	}
	return err
}

// killBusiestOwner kills the owner of the busiest org's pointers at killAt, if it runs on this machine. While the head
// moves, no instance or two may report that they own it. So each is asked until killAt, and the first claim in the store wins.
func (d *driver) killBusiestOwner(ctx context.Context, phaseIndex int, killAt time.Time) {
	claimName := d.getMessageName(fmt.Sprintf("kill-owner-%d-%d", d.epoch, phaseIndex), 0)
	d.pool.killSlots(func(m *member) bool {
		for {
			response, _ := m.sendRequest(ctx, Request{Operation: ownerCheckOperation{dataset.GetPointerKey(0, 0)}, Timeout: defaultTimeout})
			if response.IsOwner {
				return createObject(ctx, d.platform.store, claimName, []byte(rand.Text())) == nil && sleepFor(ctx, time.Until(killAt))
			}
			if time.Until(killAt) < ownerCheckInterval || !sleepFor(ctx, ownerCheckInterval) {
				return false
			}
		}
	})
}
