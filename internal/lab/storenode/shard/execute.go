package shard

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/disk"
)

// proposalTimeout bounds the wait for a proposed entry.
const proposalTimeout = 5 * time.Second

// proposal is a PUT that waits for its log entry.
type proposal struct {
	term uint64
	// outcomes receives one value: nil if the entry can no longer commit. It is
	// closed if the outcome cannot be known.
	outcomes chan *disk.Outcome
}

// executeRequest serves a request on this replica. An error is a disk failure.
func (r *replica) executeRequest(input *request) (response, error) {
	effectTime := time.Now().Add(input.Delay)
	if input.CatchUp != nil {
		return r.receiveSnapshot(input.CatchUp)
	}
	size := int64(requestOverhead + input.GetPayloadSize())
	if !r.store.executingBytes.TryAcquire(size) {
		return response{Status: statusOverloaded}, nil
	}
	defer r.store.executingBytes.Release(size)
	if input.Put != nil {
		return r.executePut(input.Put, effectTime)
	}
	if !r.waitForBarrier(effectTime) {
		return response{Status: statusRefused}, nil
	}
	if input.Get != nil {
		object, err := r.objects.GetObject(input.Get.Name, input.Get.ClientDigest)
		if object.Version.Digest == input.Get.ForwarderDigest {
			object.Body = nil
		}
		return response{Status: statusDone, Objects: []disk.Object{object}}, err
	}
	marker, err := r.objects.GetVersion(getMarkerName(GetDirectory(input.List.Prefix)))
	if err != nil {
		return response{}, err
	}
	objects, err := r.objects.ListObjects(input.List.Prefix, input.List.AfterName, input.List.Limit)
	return response{Status: statusDone, Objects: objects, HasSubdirectories: marker.Exists()}, err
}

func (r *replica) executePut(put *disk.Put, effectTime time.Time) (response, error) {
	if !r.isLeader() {
		return response{Status: statusRefused}, nil
	}
	atArrival, err := r.objects.GetVersion(put.Name)
	if err != nil {
		return response{}, err
	}
	time.Sleep(time.Until(effectTime))
	current, err := r.objects.GetVersion(put.Name)
	if err == nil && !put.IsAllowed(current) {
		// A failed condition is only a read. Confirming it with a barrier keeps
		// the body out of three logs.
		if !r.waitForBarrier(effectTime) {
			return response{Status: statusRefused}, nil
		}
		current, err = r.objects.GetVersion(put.Name)
	}
	if err != nil {
		return response{}, err
	}
	outcome := &disk.Outcome{Previous: current}
	if put.IsAllowed(current) {
		var proposalStatus status
		if outcome, proposalStatus = r.proposePut(put); proposalStatus != statusDone {
			return response{Status: proposalStatus}, nil
		}
	}
	return response{Status: statusDone, Put: PutResult{
		IsWritten: outcome.IsWritten,
		DidExist:  outcome.Previous.Exists(),
		HasRaced:  outcome.Previous.Index != atArrival.Index,
	}}, nil
}

func (r *replica) proposePut(put *disk.Put) (*disk.Outcome, status) {
	outcomes := make(chan *disk.Outcome, 1)
	r.mutex.Lock()
	if r.isLeader() && r.backlog.totalBytes >= maxLeaderBacklogBytes {
		r.mutex.Unlock()
		return nil, statusOverloaded
	}
	r.lastID++
	proposalID := r.lastID
	if r.raft.Propose(put.EncodeEntry(proposalID)) != nil {
		r.unlockAndDispatch()
		return nil, statusRefused
	}
	r.proposals[proposalID] = proposal{term: r.raft.BasicStatus().GetTerm(), outcomes: outcomes}
	r.unlockAndDispatch()
	select {
	case outcome, isKnown := <-outcomes:
		if !isKnown || outcome != nil && outcome.IsSkipped {
			return nil, statusUnknown
		}
		if outcome == nil {
			return nil, statusRefused
		}
		return outcome, statusDone
	case <-time.After(proposalTimeout):
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.proposals, proposalID)
		return nil, statusUnknown
	}
}

// finishProposalsLocked reports outcomes. Terms never decrease along the log,
// so a proposal of an earlier term than the last applied entry was discarded.
func (r *replica) finishProposalsLocked(outcomes []disk.Outcome, previousTerm uint64) {
	for index, outcome := range outcomes {
		if pending, exists := r.proposals[outcome.ProposalID]; exists {
			pending.outcomes <- &outcomes[index]
			delete(r.proposals, outcome.ProposalID)
		}
	}
	if appliedTerm := r.log.applied.GetTerm(); appliedTerm != previousTerm {
		for proposalID, pending := range r.proposals {
			if pending.term < appliedTerm {
				pending.outcomes <- nil
				delete(r.proposals, proposalID)
			}
		}
	}
}

// abandonProposalsLocked reports every pending proposal as unknown. A snapshot
// can contain a proposal's effect, and its entry is then never applied here.
func (r *replica) abandonProposalsLocked() {
	for _, pending := range r.proposals {
		close(pending.outcomes)
	}
	clear(r.proposals)
}
