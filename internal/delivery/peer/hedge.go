package peer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// hedgedCall is the state of runHedged.
type hedgedCall[Result any] struct {
	background.Scope
	services instance.Services
	hedge    func(context.Context) (*Result, error)
	hedgeAt  time.Time
	hedged   atomic.Pointer[Result]
}

// runHedged returns the result of call. After delay it runs hedge too, if the budget permits, and the first success counts.
func runHedged[Result any](ctx context.Context, s instance.Services, delay time.Duration, call, hedge func(context.Context) (*Result, error)) (*Result, error) {
	c := &hedgedCall[Result]{services: s, hedge: hedge, hedgeAt: time.Now().Add(delay)}
	c.Parent, c.OnArmed = ctx, func() func() bool { return time.AfterFunc(time.Until(c.hedgeAt), c.startHedge).Stop }
	defer c.Cancel()
	result, err := call(&c.Scope)
	if first := c.hedged.Load(); err != nil && first != nil {
		s.Overload.RecordAnswer(true)
		return first, nil
	}
	return result, err
}

func (c *hedgedCall[Result]) startHedge() {
	ctx, s := &c.Scope, c.services
	if s.Overload.IsStoreRefusing() || !s.Overload.TakeToken(overload.GetPriority(ctx), 0) {
		return
	}
	s.Tasks.StartGoroutine(func(context.Context) {
		if result, err := c.hedge(ctx); err == nil {
			c.hedged.Store(result)
			c.Cancel()
		}
	})
}
