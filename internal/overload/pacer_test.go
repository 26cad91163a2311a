package overload

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestUnmarkedObjectLeavesNoDeadline(t *testing.T) {
	pacer := &NewState(Environment{}).Objects
	for _, unmark := range []func(){pacer.PrioritizeObject("head", time.Second), pacer.PrioritizeObject("head", time.Minute)} {
		unmark()
	}
	if len(pacer.deadlines) > 0 {
		t.Errorf("deadlines=%v, expected none", pacer.deadlines)
	}
}

func TestQueuedRepliesAfterOneRefusalPaceOnlyLargeObject(t *testing.T) {
	for _, test := range []struct {
		size                    int
		isQueued, expectsPacing bool
	}{{LargeReplySize, true, true}, {LargeReplySize, false, false}, {LargeReplySize / 8, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			pacer := &NewState(Environment{AddJitter: func(mean time.Duration) time.Duration { return mean }}).Objects
			pacer.RecordRefusal("head", time.Now())
			for range objectSampleCount {
				pacer.RecordReply("head", test.size, func() bool { return test.isQueued })
			}
			if interval := pacer.GetInterval("head"); interval > 0 != test.expectsPacing {
				t.Errorf("%+v: interval=%v", test, interval)
			}
		})
	}
}
