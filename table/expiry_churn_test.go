package table_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/table"
)

// Two loops start short-lived instances, beside two servers. The first server is the leader until it dies.
func TestShortLivedInstancesDoNotStopExpiry(t *testing.T) {
	for _, test := range []struct {
		lifetime            time.Duration
		isKilled, continues bool
	}{
		{lifetime: 150 * time.Millisecond, continues: true}, {lifetime: 150 * time.Millisecond, isKilled: true, continues: true},
		{lifetime: 500 * time.Millisecond}, {lifetime: 4 * time.Second},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
				leader := openExpiringFleet(t, d, 1)[0]
				time.Sleep(time.Minute)
				server := openExpiringFleet(t, d, 1)[0]
				ctx, cancel := context.WithCancel(t.Context())
				var loops sync.WaitGroup
				defer loops.Wait()
				defer cancel()
				for range 2 {
					loops.Go(func() {
						for ctx.Err() == nil {
							command := d.openInstance(fixedLatency, withoutLog)
							if err := table.DeclareExpiry(command.DB, tokensByExpiry); err != nil {
								t.Error(err)
							}
							if time.Sleep(test.lifetime); test.isKilled {
								command.DisconnectStore()
							}
							loops.Go(func() { _ = command.Close(context.Background()) }) // That of a disconnected instance fails.
						}
					})
				}
				if time.Sleep(90 * time.Second); !test.continues {
					cancel()
					time.Sleep(test.lifetime)
				}
				leader.DisconnectStore()
				requireTimelyExpiry(t, server.DB, maxFailoverDelay-10*time.Second)
			})
		})
	}
}
