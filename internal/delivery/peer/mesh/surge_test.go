package mesh

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// admitCalls gives the instance one application call per interval, for duration.
func (i *testInstance) admitCalls(interval, duration time.Duration) {
	i.Tasks.StartGoroutine(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, duration)
		defer cancel()
		for background.SleepFor(ctx, interval) == nil {
			if admission, err := i.Overload.AdmitCall(ctx, overload.PriorityRead, nil); err == nil {
				i.Overload.FinishCall(admission)
			}
		}
	})
}

// A paused member stands for one whose queue has grown since its last reply. The caller has had 100 calls per second.
func TestSurgeOfCallsExtendsPingTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		callInterval, pause time.Duration
		expectedErr         error
	}{
		"usual load":            {10 * time.Millisecond, policy.MaxPingTimeout * 3 / 4, ErrUnavailable},
		"surge":                 {2500 * time.Microsecond, policy.MaxPingTimeout * 3 / 4, nil},
		"surge and long outage": {2500 * time.Microsecond, 2 * policy.MaxPingTimeout, ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 2, func(t *testing.T, f *testFleet) {
				caller, owner := f.instances[0], f.instances[1]
				caller.admitCalls(10*time.Millisecond, 10*time.Second)
				time.Sleep(10 * time.Second)
				caller.admitCalls(test.callInterval, 5*time.Second)
				time.Sleep(300 * time.Millisecond)
				owner.node.SetPaused(true)
				time.AfterFunc(test.pause, func() { owner.node.SetPaused(false) })
				if err := caller.callSleep(owner, 0); !errors.Is(err, test.expectedErr) {
					t.Errorf("err=%v, expected %v", err, test.expectedErr)
				}
				time.Sleep(test.pause)
			})
		})
	}
}
