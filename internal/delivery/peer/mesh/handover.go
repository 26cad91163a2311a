package mesh

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A unit of a healthy member moves in three steps: its source fills the caches of its destination, the destination gets
// the new assignment, and then the source does. A member that closes has its units moved in that way before it refuses calls.

// MovePreparer fills the caches of destination for a unit that this instance serves, and
// waits for work that the move would interrupt. It returns by the end of ctx.
type MovePreparer func(ctx context.Context, unit placement.Unit, destination MemberID)

// HandleMoves registers prepare. It must precede Start.
func (m *Mesh) HandleMoves(prepare MovePreparer) { m.coordinator.prepareMove = prepare }

// publishAssignment installs next after the members that gain units have it. A former owner relays to the new one, which
// would otherwise relay back. Then it sends next to the former owners, whose replies tell all callers.
func (c *coordinator) publishAssignment(ctx context.Context, next *placement.Assignment) {
	sources, destinations := c.getTable().ListMoves(next)
	encoded := placement.EncodeAssignment(next)
	sendAssignment := func(units []placement.Unit, method Method, timeout time.Duration) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		ids := (&placement.Assignment{Units: units}).ListMembers()
		_ = background.RunParallel(ctx, len(ids), func(ctx context.Context, index int) error {
			_, _ = c.caller.callControl(ctx, ids[index], method, encoded) // A member that misses the assignment fetches it.
			return nil
		})
	}
	if !slices.ContainsFunc(sources, func(unit placement.Unit) bool { return c.getHealth(unit.Member) != placement.Healthy }) {
		sendAssignment(sources, controlPrepareMoves, c.store.GetDelay(policy.MovePreparationTimeout))
	}
	sendAssignment(destinations, controlInstallAssignment, c.pings.getPingTimeout())
	c.table.installAssignment(next)
	sendAssignment(sources, controlInstallAssignment, c.pings.getPingTimeout())
}

func (c *coordinator) prepareMoves(ctx context.Context, encoded []byte) error {
	next, err := placement.DecodeAssignment(encoded)
	if err != nil || c.prepareMove == nil {
		return err
	}
	sources, destinations := c.getTable().ListMoves(next)
	return background.RunParallel(ctx, len(sources), func(ctx context.Context, index int) error {
		if sources[index].Member == c.self.ID {
			c.prepareMove(ctx, sources[index], destinations[index].Member)
		}
		return nil
	})
}

// handOverUnits has the coordinator move the units of this instance, which serves them meanwhile. It precedes Close, and
// leaves that half of the time of ctx. If it fails, the callers fail over as they do from a member that has resigned.
func (c *coordinator) handOverUnits(ctx context.Context) {
	if len(c.listUnits(c.self.ID)) == 0 || !c.IsHealthy() || c.IsIsolated() {
		return
	}
	timeout := c.store.GetDelay(policy.Timeout(policy.BalanceInterval))
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var e codec.Encoder
	e.PutUint(uint64(c.self.ID))
	encoded, err := c.caller.callControl(ctx, c.findCoordinator(), controlLeave, e.Bytes)
	if err == nil && c.receiveAssignment(encoded) == nil && len(c.listUnits(c.self.ID)) == 0 {
		_ = background.SleepFor(ctx, policy.PlanInterval) // The callers fetch the assignment meanwhile.
	}
}

// serveLeave returns after the next round in which the coordinator has a quorum.
func (c *coordinator) serveLeave(ctx context.Context, d *codec.Decoder) error {
	id := MemberID(d.GetUint())
	if err := d.FinishDecoding(); err != nil || !c.isRunning.Load() {
		return err
	}
	finished := make(chan struct{})
	c.mutex.Lock()
	c.tracker.RecordLeave(id)
	c.roundWaiters = append(c.roundWaiters, finished)
	c.mutex.Unlock()
	return background.SleepUnless(ctx, c.getCallTimeout(), finished)
}
