package sim

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// maxStalledFlipNumber covers the start of an import or a restore, and its first two transactions.
const maxStalledFlipNumber = 3

// callStall suspends the attempts of one call before their commit points, once remainingFlipCount has reached 0.
type callStall struct {
	remainingFlipCount atomic.Int64
	reportStall        func()
	released           chan struct{}
}

type callStallKey struct{}

// waitWhileStalled ignores the end of ctx, as a frozen process does.
func waitWhileStalled(ctx context.Context) {
	if stall, found := ctx.Value(callStallKey{}).(*callStall); found && stall.remainingFlipCount.Add(-1) <= 0 {
		stall.reportStall()
		<-stall.released
	}
}

// startStalledCall sometimes runs call until it stalls. The caller then repeats it, and c.resumeCall lets the first one finish.
func (c *tenantClient) startStalledCall(name string, call func(context.Context, *ledger.DB) error) {
	if c.random.DrawBool(0.5) && !c.isScripted {
		return
	}
	resume := runUntilFlip(c.random.DrawInt(1, maxStalledFlipNumber), func(withStall func(context.Context) context.Context) {
		mayRepeat, err := c.tryCall(name, func(ctx context.Context, db *ledger.DB) error { return call(withStall(ctx), db) })
		if err != nil && !mayRepeat && !errors.As(err, new(*table.UniquenessError)) && !c.isRefusedByJoinedFloor(name, err) {
			c.addViolation("stalled %s: %v", name, err)
		}
	})
	if resume != nil {
		c.resumeCall = func() {
			resume()
			c.resumeCall = nil
			c.countEvent("resumed_call")
		}
	}
}

// runUntilFlip returns when the calls of run that use withStall have reached their commit point number flipNumber.
// resume waits for the end of run. It is nil if run has ended before that point.
func runUntilFlip(flipNumber int, run func(withStall func(context.Context) context.Context)) (resume func()) {
	stalled, finished := make(chan struct{}), make(chan struct{})
	stall := &callStall{reportStall: sync.OnceFunc(func() { close(stalled) }), released: make(chan struct{})}
	stall.remainingFlipCount.Store(int64(flipNumber))
	go func() {
		defer close(finished)
		run(func(ctx context.Context) context.Context { return context.WithValue(ctx, callStallKey{}, stall) })
	}()
	select {
	case <-finished:
		return nil
	case <-stalled:
		return func() {
			close(stall.released)
			<-finished
		}
	}
}

// writeAndResumeCall commits after the repetition of a stalled call. That call must then change nothing.
func (c *tenantClient) writeAndResumeCall() {
	if c.resumeCall != nil {
		c.runStep(c.writeMembers)
		c.resumeCall()
	}
}
