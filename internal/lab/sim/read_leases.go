package sim

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
)

// readLeaseSeedFlag, added to a seed of any workload, gives it peers with read leases.
const readLeaseSeedFlag = 1 << 50

func (s *simulation) usesReadLeases() bool { return s.seed&readLeaseSeedFlag != 0 }

// getReadLeaseOption gives each instance its own duration. Most faults would outlast the recommended one.
func (s *simulation) getReadLeaseOption(instanceIndex int) ledger.Option {
	r := workload.NewRandom(s.seed, streamReadLeases+uint64(instanceIndex))
	if !s.usesReadLeases() {
		return ledger.WithReadLeases(0)
	}
	withLeases := workload.WithEagerReadLeases(workload.DrawElement(r, config.RecommendedReadLeaseDuration, time.Second, time.Second, 2*time.Second))
	return func(c *config.Config) {
		if withLeases(c); s.faults.maxClockOffset == 0 { // Pairs of instances then share a machine. Otherwise all do.
			c.ClockID = uint64(1 + instanceIndex/2)
		}
	}
}

// recordStoredVersions sees each head at the instant at which it is stored.
func (s *simulation) recordStoredVersions(h *head.Head) {
	const maxRecentKeyCount = 6
	if !s.usesReadLeases() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range h.Live {
		entry := &h.Live[index]
		if key, isUserKey := strings.CutPrefix(entry.Key, keyrange.UserNamespace); isUserKey && entry.Timestamp > s.storedTimestamps[key] {
			s.storedTimestamps[key] = entry.Timestamp
			s.recentKeys = append(s.recentKeys[max(len(s.recentKeys)+1-maxRecentKeyCount, 0):], key)
		}
	}
}

// startPolling makes each instance read the recently written keys, because the clients read too seldom to keep a lease.
func (s *simulation) startPolling() (stopPolling func()) {
	// maxPollCount bounds the CPU time of a seed with long pauses.
	const maxPollCount, meanInterval = 400, 60 * time.Millisecond
	ctx, cancel := context.WithCancel(context.Background())
	var pollers sync.WaitGroup
	for instanceIndex := 0; s.usesReadLeases() && instanceIndex < s.instanceCount; instanceIndex++ {
		pollers.Go(func() {
			r := workload.NewRandom(s.seed, streamPolls+uint64(instanceIndex))
			for count := 0; count < maxPollCount && background.SleepFor(ctx, r.DrawDuration(meanInterval/4, 2*meanInterval)) == nil; count++ {
				if p := s.getProcess(instanceIndex); p.getPeerService() != nil {
					p.pollRecentKey(ctx, r)
				}
			}
		})
	}
	return func() {
		cancel()
		pollers.Wait()
	}
}

// pollRecentKey checks that a read returns no version below one that was stored before it began.
func (p *process) pollRecentKey(ctx context.Context, r workload.Random) {
	s := p.simulation
	s.mutex.Lock()
	if len(s.recentKeys) == 0 || time.Now().Before(p.pauseEnd) {
		s.mutex.Unlock()
		return
	}
	key := workload.DrawElement(r, s.recentKeys...)
	s.mutex.Unlock()
	p.pollKey(ctx, key)
}

// pollKey reports a violation if p reads a version of key below one that was stored before.
func (p *process) pollKey(ctx context.Context, key string) {
	s := p.simulation
	s.mutex.Lock()
	storedTimestamp := s.storedTimestamps[key]
	s.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if entry, err := p.db.GetEntry(ctx, key); err == nil && uint64(entry.Timestamp) < storedTimestamp {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.violations = append(s.violations, checker.Violation{
			Rule: checker.RuleSerializability, Message: fmt.Sprintf("%v has read %q at timestamp %d after %d was stored", p, key, entry.Timestamp, storedTimestamp),
		})
	}
}
