package placement

import (
	"math"
	"testing"
	"time"
)

// noisyHost loses a log-normal share of its time, half of whose variance is drawn again every 5 s. See journal/slow-hosts.md.
type noisyHost struct{ constantShare, share float64 }

func (h *noisyHost) getMeanStall() float64 {
	return float64(time.Millisecond) + float64(100*time.Millisecond)*h.share*h.share
}

// runNoisyRounds returns the mean time for which the hosts of the heads, and those of all members, have delayed a request.
func (f *fleetModel) runNoisyRounds(hosts map[string]*noisyHost, roundCount int) (headDelay, memberDelay time.Duration) {
	const sampleCount, idleLag, ownerLag = 20, 800 * time.Microsecond, 1500 * time.Microsecond
	var headSum, headCount, memberSum float64
	for range roundCount {
		isOwner, isDrawn := map[MemberID]bool{}, map[*noisyHost]bool{}
		for _, load := range f.loads {
			isOwner[f.owners[load.Unit]] = isOwner[f.owners[load.Unit]] || load.Unit == load.Head
		}
		for _, id := range f.ids {
			member := f.members[id]
			if hosts[member.host] == nil {
				hosts[member.host] = &noisyHost{constantShare: 0.09 * math.Exp(0.8*f.random.NormFloat64())}
			}
			host := hosts[member.host]
			if !isDrawn[host] && (host.share == 0 || f.random.IntN(5) == 0) {
				host.share = min(host.constantShare*math.Exp(0.8*f.random.NormFloat64()), 0.8)
			}
			isDrawn[host], member.lag = true, idleLag
			if memberSum += host.share * host.getMeanStall(); isOwner[id] {
				member.lag, headSum, headCount = ownerLag, headSum+host.share*host.getMeanStall(), headCount+1
			}
			for range sampleCount {
				if f.random.Float64() < host.share {
					member.lag += time.Duration(f.random.ExpFloat64() * host.getMeanStall() / sampleCount)
				}
			}
		}
		f.runRounds(1)
	}
	return time.Duration(headSum / headCount), time.Duration(memberSum / float64(roundCount*len(f.ids)))
}

func TestHeadsStayOnQuietMachinesOfNoisyFleet(t *testing.T) {
	const headCount, roundCount, seedCount = 40, 300, 4
	var headDelay, memberDelay time.Duration
	moveCount := 0
	for seed := range uint64(seedCount) {
		f, hosts := newFleetModel(seed, 480, headCount, 240), map[string]*noisyHost{}
		f.runNoisyRounds(hosts, 60)
		f.resetCounts()
		atHeads, atMembers := f.runNoisyRounds(hosts, roundCount)
		headDelay, memberDelay, moveCount = headDelay+atHeads/seedCount, memberDelay+atMembers/seedCount, moveCount+f.headMoveCount
	}
	t.Logf("headDelay=%v memberDelay=%v moveCount=%d", headDelay, memberDelay, moveCount)
	if headDelay > memberDelay/10 || moveCount > headCount*seedCount {
		t.Errorf("headDelay=%v moveCount=%d, expected at most a tenth of memberDelay=%v, and one move per head in 5 minutes", headDelay, moveCount, memberDelay)
	}
}
