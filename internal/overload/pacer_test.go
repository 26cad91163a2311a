package overload

import (
	"testing"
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
