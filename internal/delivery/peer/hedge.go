package peer

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// runHedged returns the result of call. After delay it runs hedge too, if the budget permits, and the first success counts.
func runHedged[Result any](ctx context.Context, s instance.Services, delay time.Duration, call, hedge func(context.Context) (*Result, error)) (*Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var hedged atomic.Pointer[Result]
	timer := time.AfterFunc(delay, func() {
		if s.Overload.IsStoreRefusing() || !s.Overload.TakeToken(overload.GetPriority(ctx), 0) {
			return
		}
		s.Tasks.StartGoroutine(func(context.Context) {
			if result, err := hedge(ctx); err == nil {
				hedged.Store(result)
				cancel()
			}
		})
	})
	defer timer.Stop()
	result, err := call(ctx)
	if first := hedged.Load(); err != nil && first != nil {
		s.Overload.RecordAnswer(true)
		return first, nil
	}
	return result, err
}
