package table_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/table"
)

// The restore writes a time that has passed, and then stalls.
func TestCancellationRevertsVersionThatHasExpired(t *testing.T) {
	for _, isCanceled := range []bool{true, false} {
		t.Run(fmt.Sprintf("isCanceled=%t", isCanceled), func(t *testing.T) {
			runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
				db, renewedTime := d.openDatabase(), time.Now().Add(24*time.Hour)
				before := putToken(t, db, 0, time.Now())
				putToken(t, db, 0, renewedTime)
				isRenewed := func() bool {
					return requireResult(tokens.LoadRecord(t.Context(), db, getTokenKey(0)))(t).Value.ExpiresAt.Equal(renewedTime)
				}
				err := d.restoreWithHook(t, before.Timestamp, func() bool { return !isRenewed() }, func() {
					putToken(t, db, 2, time.Now())
					time.Sleep(2 * time.Hour)
					requireSuccess(t, table.ApplyExpiry(t.Context(), db, tokensByExpiry))
					if hasToken(t, db, 0) || hasToken(t, db, 2) {
						t.Errorf("tokens=%t %t, expected no due token", hasToken(t, db, 0), hasToken(t, db, 2))
					}
					if isCanceled {
						requireResult(admin.CancelJob(t.Context(), db, "restore"))(t)
					}
				})
				if errors.Is(err, ledger.ErrRetryable) { // The stall has outlasted the call's step.
					_, err = Orgs.RestoreParent(t.Context(), db, getOrg(0), before.Timestamp, table.RestoreOptions{JobID: "restore"})
				}
				if errors.Is(err, ledger.ErrJobCanceled) != isCanceled || !isCanceled && err != nil {
					t.Fatalf("err=%v, expected ErrJobCanceled only after a cancellation", err)
				}
				requireSuccess(t, table.ApplyExpiry(t.Context(), db, tokensByExpiry))
				if hasToken(t, db, 0) != isCanceled || isCanceled && !isRenewed() {
					t.Errorf("hasToken=%t, expected the renewed token after a cancellation, and none after a completion", hasToken(t, db, 0))
				}
			})
		})
	}
}

// The restore starts after the pass has listed the record, and pauses until the pass has ended.
func TestExpiryInFlightDoesNotStopRestore(t *testing.T) {
	runWithStoreTime(t, 2, func(t *testing.T, d deployment) {
		db, passEnded := d.openDatabase(), make(chan struct{})
		before := putToken(t, db, 0, time.Now().Add(time.Hour))
		putToken(t, db, 0, time.Now())
		time.Sleep(5 * time.Second)
		hasStarted := func() bool { _, err := admin.GetJob(t.Context(), db, "restore"); return err == nil }
		var restored chan error
		sweeper := d.openDatabase(withBeforeFlip(func() {
			if restored == nil {
				restored = make(chan error, 1)
				isPaused := make(chan struct{})
				go func() {
					restored <- d.restoreWithHook(t, before.Timestamp, hasStarted, func() { close(isPaused); <-passEnded })
				}()
				<-isPaused
			}
		}))
		requireSuccess(t, table.ApplyExpiry(t.Context(), sweeper, tokensByExpiry))
		close(passEnded)
		if err := <-restored; err != nil || !hasToken(t, db, 0) {
			t.Errorf("err=%v hasToken=%t, expected the restored token", err, hasToken(t, db, 0))
		}
	})
}
