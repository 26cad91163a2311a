package readlease

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// witnessSearchInterval bounds for how long a witness that has failed stays selected.
const witnessSearchInterval = time.Second

// witnessSearch finds the member whose clock checks the calls within this instance's machine.
type witnessSearch struct {
	mutex   sync.Mutex
	witness mesh.MemberID
	// rosterETag is from before the search that has found witness.
	rosterETag   objectstore.ETag
	isRunning    bool
	nextSearchAt time.Time
	// localMembers has the members on this machine. The running search owns it.
	localMembers map[mesh.MemberID]bool
}

// findWitness returns a member on another machine, this instance if all members share its machine, or else 0. It starts a search when that is due.
func (s *Service) findWitness() mesh.MemberID {
	w := &s.witnessSearch
	w.mutex.Lock()
	defer w.mutex.Unlock()
	rosterETag := s.mesh.GetRosterETag()
	if w.witness == s.mesh.GetSelf() && w.rosterETag != rosterETag { // A member on another machine may have joined.
		w.witness, w.nextSearchAt = 0, time.Time{}
	}
	if !w.isRunning && !time.Now().Before(w.nextSearchAt) {
		w.isRunning = true
		s.Tasks.StartGoroutine(func(ctx context.Context) {
			witness := s.searchWitness(ctx)
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.witness, w.rosterETag, w.isRunning, w.nextSearchAt = witness, rosterETag, false, time.Now().Add(witnessSearchInterval)
		})
	}
	return w.witness
}

// searchWitness calls each member on this machine only once. One that does not answer may be on another machine.
func (s *Service) searchWitness(ctx context.Context) mesh.MemberID {
	w, witness := &s.witnessSearch, s.mesh.GetSelf()
	known := w.localMembers
	w.localMembers = map[mesh.MemberID]bool{}
	for member := range s.mesh.IterateOtherMembers() {
		if !known[member] {
			if result := s.readClock(ctx, member); result == nil {
				witness = 0
				continue
			} else if result.machineID != s.machineID {
				return member
			}
		}
		w.localMembers[member] = true
	}
	return witness
}
