package overload

import (
	"testing"
	"time"
)

func TestRefusalsLimitMemberOnlyWhileItsCallsUseStore(t *testing.T) {
	for _, isFallingBack := range []bool{false, true} {
		runProcess(t, 0, func(p *testProcess) {
			for range 300 {
				if p.RecordStoreAnswer(true); isFallingBack {
					p.RecordFallback()
				}
				p.startOperations(10, time.Second)
			}
			if count := p.refusedCount.Load(); count > 0 != isFallingBack {
				t.Errorf("isFallingBack=%t: refusedCount=%d", isFallingBack, count)
			}
		})
	}
}
