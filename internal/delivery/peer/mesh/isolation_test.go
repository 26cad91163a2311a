package mesh

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// The timeouts come so late in each cut that the instance is never isolated.
func TestRepeatedOutagesThatEndBeforeIsolationCountAsFlapping(t *testing.T) {
	for name, test := range map[string]struct {
		silence, replyDelay time.Duration
		timeoutCount        int
		hasReplierTimedOut  bool
		expected            bool
	}{
		"own network":                      {time.Second, minOutageTime / 2, policy.ProbedPeerCount, false, true},
		"own network, reply to a new ping": {time.Second, time.Millisecond, policy.ProbedPeerCount, true, true},
		"other members reply":              {minOutageTime / 10, minOutageTime / 2, policy.ProbedPeerCount, false, false},
		"idle with a dead peer":            {time.Second, minOutageTime / 2, 1, false, false},
		"idle with a lost zone":            {time.Second, time.Millisecond, policy.ProbedPeerCount, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 0, func(t *testing.T, f *testFleet) {
				m := f.createInstance(storeio.DatabaseID{})
				for range 2 {
					time.Sleep(time.Second)
					m.recordDelayedReplies(0, 0, time.Millisecond)
					time.Sleep(test.silence)
					m.table.mutex.Lock()
					for range test.timeoutCount {
						m.table.recordTimeoutLocked()
					}
					if test.hasReplierTimedOut {
						m.table.peers[1].unreachableAt = time.Now().Add(-2 * test.replyDelay)
					}
					m.table.mutex.Unlock()
					if m.IsIsolated() {
						t.Fatal("IsIsolated=true at the first timeout, expected false")
					}
					m.recordDelayedReplies(0, 0, test.replyDelay)
				}
				if m.isDegraded() != test.expected {
					t.Errorf("isDegraded=%t, expected %t", m.isDegraded(), test.expected)
				}
			})
		})
	}
}
