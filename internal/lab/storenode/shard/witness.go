package shard

import (
	"math/rand/v2"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
)

// A node is a witness of what its neighbors have acknowledged; see membership.go.

// callerEpoch belongs to the process of a member that has last sent a describeRequest.
type callerEpoch struct{ processID, epoch uint64 }

// describeSelf gives each new process of the caller a new epoch. The messages of its earlier processes
// are dropped from then on, so no acknowledgement that the answer omits can count later.
func (s *Store) describeSelf(input *describeRequest) *description {
	s.mutex.Lock()
	caller, isKnown := s.callers[input.CallerID]
	if !isKnown || caller.processID != input.ProcessID {
		caller = callerEpoch{input.ProcessID, rand.Uint64()}
		s.callers[input.CallerID] = caller
	}
	s.mutex.Unlock()
	replicas := s.getLocalReplicas()
	return &description{
		Identity: s.getIdentity(), CallerSyncCounts: s.getSyncCounts(input.CallerID), Epoch: caller.epoch,
		IsStarting: len(replicas) < len(s.getReplicaNodes(0)), LogPositions: getLogPositions(replicas),
	}
}

// recordMessage reports whether received has the current epoch of its sender, and if so records its sync count.
func (s *Store) recordMessage(received *message) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if caller, isKnown := s.callers[received.SenderID]; !isKnown || caller.epoch != received.Epoch {
		return false
	}
	sender := disk.ReplicaID{Shard: received.Shard, MemberID: received.SenderID}
	s.syncCounts[sender] = max(s.syncCounts[sender], received.SyncCount)
	return true
}

// getSyncCounts returns the counts of the replicas of memberID, by shard.
func (s *Store) getSyncCounts(memberID uint64) map[int]uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	counts := map[int]uint64{}
	for id, count := range s.syncCounts {
		if id.MemberID == memberID {
			counts[id.Shard] = count
		}
	}
	return counts
}

// exposesCopy reports whether the caller, which has started with startCounts, has forgotten a sync.
func (d *description) exposesCopy(startCounts map[int]uint64) bool {
	for shard, count := range d.CallerSyncCounts {
		if count > startCounts[shard] {
			return true
		}
	}
	return false
}
