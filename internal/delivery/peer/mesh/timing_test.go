package mesh

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// recordDelayedReplies records one reply of a different peer for each of delays. The pings that those request take roundTrip.
func (m *Mesh) recordDelayedReplies(flags messageFlags, roundTrip time.Duration, delays ...time.Duration) {
	for index, delay := range delays {
		id := MemberID(index + 1)
		if m.table.peers[id] == nil {
			m.table.peers[id] = &peer{id: id, checkRequested: make(chan struct{}, 1)}
		}
		m.table.recordReply(m.table.peers[id], message{flags: flags}, time.Now().Add(-delay))
		m.pings.recordRoundTrip(id, delay)
	}
	time.Sleep(roundTrip)
	for index := range delays {
		if p := m.table.peers[MemberID(index+1)]; p.isPingRequested {
			p.isPingRequested = false
			m.pings.recordRoundTrip(p.id, roundTrip)
		}
	}
}

func TestRepliesDelayedBySeparateCutsDoNotConfirmEachOther(t *testing.T) {
	const roundTrip, longDelay, maxTimeout = time.Millisecond, 800 * time.Millisecond, 300 * time.Millisecond
	for name, test := range map[string]struct {
		timeoutCount int
		flags        messageFlags
		// otherDelays raise the ping timeout above the first delay of the last peer, which then gets no further ping.
		otherDelays []time.Duration
	}{
		"own network flaps": {timeoutCount: policy.ProbedPeerCount, otherDelays: []time.Duration{longDelay, longDelay, longDelay}},
		"peer flaps":        {flags: flagCPULimited},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 0, func(t *testing.T, f *testFleet) {
				m := f.createInstance(storeio.DatabaseID{}) // Without Start, it takes no other samples.
				for range 2 {
					m.recordDelayedReplies(0, roundTrip, roundTrip, roundTrip, roundTrip, roundTrip)
				}
				for _, delay := range []time.Duration{100 * time.Millisecond, 200 * time.Millisecond, 400 * time.Millisecond} {
					m.table.mutex.Lock()
					for range test.timeoutCount {
						m.table.recordTimeoutLocked()
					}
					m.table.mutex.Unlock()
					time.Sleep(time.Second)
					m.recordDelayedReplies(test.flags, roundTrip, append(test.otherDelays, delay)...)
					if timeout := m.pings.getPingTimeout(); timeout > maxTimeout {
						t.Fatalf("delay=%v: pingTimeout=%v, expected at most %v", delay, timeout, maxTimeout)
					}
				}
				time.Sleep(time.Second)
				m.recordDelayedReplies(0, roundTrip, roundTrip)
				time.Sleep(time.Second)
				if m.recordDelayedReplies(0, longDelay, longDelay); m.pings.getPingTimeout() < longDelay {
					t.Fatalf("pingTimeout=%v after a confirmed round trip of %v, expected at least that", m.pings.getPingTimeout(), longDelay)
				}
			})
		})
	}
}
