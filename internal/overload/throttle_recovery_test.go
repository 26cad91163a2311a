package overload

import (
	"testing"
	"testing/synctest"
	"time"
)

// Every commit has a timeout below maxRequiredTime, so none is sent while the unit counts as refusing.
func TestThrottleAcceptsShortTimeoutsOnceRefusalHasExpired(t *testing.T) {
	const timeout, interval = time.Second, 10 * time.Millisecond
	for _, refusedPriority := range []Priority{PriorityNewCommit, PriorityRunningCommit} {
		synctest.Test(t, func(t *testing.T) {
			var throttle Throttle
			target := ThrottleTarget{1, PriorityRunningCommit}
			isSent := func() bool {
				return !throttle.IsTooLate(target, time.Now().Add(timeout)) && throttle.ShouldSend(target, func() float64 { return 0.999 })
			}
			for range 20 {
				throttle.RecordReply(ThrottleTarget{1, refusedPriority}, true)
				if time.Sleep(signalMemory); isSent() {
					t.Fatalf("refusedPriority=%d: a commit was sent within %v of a refusal", refusedPriority, signalMemory)
				}
				if time.Sleep(interval); !isSent() {
					t.Fatalf("refusedPriority=%d: no commit was sent %v after a refusal", refusedPriority, signalMemory+interval)
				}
			}
			if throttle.RecordReply(target, false); !isSent() {
				t.Errorf("refusedPriority=%d: no commit was sent after a served one", refusedPriority)
			}
		})
	}
}
