package overload

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottleSendsAboutTwiceTheServedCalls(t *testing.T) {
	const callCount, interval = 1000, 10 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		var throttle Throttle
		random := rand.New(rand.NewPCG(1, 1))
		// The member serves one call per serviceTime.
		countSentCalls := func(target ThrottleTarget, serviceTime time.Duration) (sentCount int) {
			for index, servedAt := 0, time.Now(); index < callCount; index++ {
				if time.Sleep(interval); throttle.ShouldSend(target, random.Float64) {
					isRefused := time.Since(servedAt) < serviceTime
					if sentCount++; !isRefused {
						servedAt = time.Now()
					}
					throttle.RecordReply(target, isRefused)
				}
			}
			return sentCount
		}
		reads := ThrottleTarget{1, PriorityRead}
		for _, step := range []struct {
			target             ThrottleTarget
			serviceTime        time.Duration
			minCount, maxCount int
		}{
			{reads, 20 * interval, 30, 150},
			{reads, time.Hour, 19, 30},
			{reads, 0, 850, callCount},
			{reads, time.Hour, 19, 50},
			{ThrottleTarget{2, PriorityRead}, 0, callCount, callCount},
			{ThrottleTarget{1, PriorityInDoubt}, time.Hour, callCount, callCount},
		} {
			if count := countSentCalls(step.target, step.serviceTime); count < step.minCount || count > step.maxCount {
				t.Errorf("step=%+v: sentCount=%d", step, count)
			}
		}
	})
}
