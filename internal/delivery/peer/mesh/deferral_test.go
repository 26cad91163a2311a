package mesh

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// deferringTransport drops each request that ends with "lost". It then waits as package tlsnet does.
type deferringTransport struct {
	transport.Transport
	hasDeferred bool
}

func (t *deferringTransport) SendRequest(ctx context.Context, target transport.Endpoint, request []byte) ([]byte, error) {
	if !bytes.HasSuffix(request, []byte("lost")) {
		return t.Transport.SendRequest(ctx, target, request)
	}
	woken := make(chan struct{})
	wake := func() { close(woken) }
	if t.hasDeferred = background.BeginDeferredWait(ctx, &wake); t.hasDeferred {
		<-woken
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestFastCallNoticesCancellationWithinDeferralTime(t *testing.T) {
	runFleet(t, 1, func(t *testing.T, f *testFleet) {
		network := &deferringTransport{Transport: f.network.AddNode()}
		caller := f.createInstanceOn(network, storeio.DatabaseID{})
		caller.node = f.network.AddNode()
		caller.Start()
		f.waitForRoster(f.instances, 20*time.Second)
		for _, test := range []struct {
			usualDuration string
			isDeferred    bool
		}{{"1ms", true}, {"60ms", false}} {
			for range 50 {
				if _, err := caller.CallMember(t.Context(), f.instances[0].GetSelf(), methodSleep, []byte(test.usualDuration)); err != nil {
					t.Fatal(err)
				}
			}
			for range 10 {
				caller.pings.falseAlarms.addFalseAlarm(caller.store.GetUptime()) // The ping delay now exceeds maxDeferralTime.
			}
			application, cancel := context.WithCancel(t.Context())
			time.AfterFunc(time.Millisecond, cancel)
			startedAt := time.Now()
			_, err := caller.CallMember(&background.Scope{Parent: application, IsCall: true}, f.instances[0].GetSelf(), methodSleep, []byte("lost"))
			if elapsed := time.Since(startedAt); !errors.Is(err, context.Canceled) || elapsed > maxDeferralTime || network.hasDeferred != test.isDeferred {
				t.Errorf("%+v: err=%v after %v with hasDeferred=%t, expected context.Canceled within %v", test, err, elapsed, network.hasDeferred, maxDeferralTime)
			}
		}
	})
}
