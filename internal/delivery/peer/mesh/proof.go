package mesh

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A key in the roster shows that its member could write the store when it joined. To bound the time for which it outlives
// those credentials, each member regularly has its successor in order of ID store a nonce, and reads that back. A member
// that fails becomes a suspect, and only a writer of the store can clear a suspicion. So a wrong verdict evicts no one.

// proofSlotCount bounds the proof objects. A member's slot is its index in the roster.
const proofSlotCount = 4096

var errWrongProof = errors.New("the stored proof lacks the nonce")

// verifySuccessors runs until Close.
func (m *membership) verifySuccessors(ctx context.Context) {
	var verifiedID MemberID
	var verifiedAt time.Time
	for delay := policy.RosterCheckInterval; background.SleepFor(ctx, m.Settings.AddJitter(delay)) == nil && !m.Tasks.IsDraining(); {
		successors := m.listSuccessors(1)
		if len(successors) == 0 || !m.isMember() || successors[0].ID == verifiedID && time.Since(verifiedAt) < policy.ProofInterval {
			continue
		}
		startedAt := time.Now()
		if id, err := m.findProvenSuccessor(ctx, successors); err != nil {
			delay = min(2*delay, policy.RosterPollInterval)
		} else {
			verifiedID, verifiedAt, delay = id, startedAt, policy.RosterCheckInterval
		}
	}
}

// listSuccessors returns up to maxCount of the next members, except the suspects and the unreachable ones, which evictMembers marks.
func (m *membership) listSuccessors(maxCount int) (successors []Member) {
	current := m.view.Load()
	selfIndex, hasJoined := current.findMember(m.self.ID)
	for offset := 1; hasJoined && offset < len(current.members) && len(successors) < maxCount; offset++ {
		if member := current.members[(selfIndex+offset)%len(current.members)]; member.SuspectedVersion == 0 && !m.table.isUnreachable(member.ID) {
			successors = append(successors, member)
		}
	}
	return successors
}

// findProvenSuccessor marks the successors as suspects, up to the first that gives a proof, which checks the later ones.
// It returns that one, or 0. A batch follows only a stored suspicion, so an instance without the store sends no more calls than usual.
func (m *membership) findProvenSuccessor(ctx context.Context, batch []Member) (MemberID, error) {
	for ; len(batch) > 0; batch = m.listSuccessors(len(batch) * policy.ProofBatchGrowth) {
		failures := make([]error, len(batch)+1) // The last stays nil.
		var group sync.WaitGroup
		for index, member := range batch {
			group.Go(func() { failures[index] = m.verifyMember(ctx, member.ID) })
		}
		group.Wait()
		provenIndex := slices.Index(failures, nil)
		if err := m.suspectMembers(ctx, batch[:provenIndex], failures[0]); err != nil {
			return 0, err
		}
		if provenIndex < len(batch) {
			return batch[provenIndex].ID, nil
		}
	}
	return 0, nil
}

// verifyMember returns nil once the member has given a proof.
func (m *membership) verifyMember(ctx context.Context, id MemberID) (err error) {
	for range policy.ProofAttemptCount {
		index, isFound := m.view.Load().findMember(id)
		if !isFound || m.table.isUnreachable(id) {
			return ErrUnavailable
		}
		if err = m.requestProof(ctx, id, uint64(index)); err == nil {
			break
		}
	}
	return err
}

// suspectMembers marks those of failed that are reachable. It returns cause, the failure of the first, if there is none to mark.
func (m *membership) suspectMembers(ctx context.Context, failed []Member, cause error) error {
	for {
		current := m.view.Load()
		var indexes []int
		for _, member := range failed {
			if index, isFound := current.findMember(member.ID); isFound && current.members[index].SuspectedVersion == 0 && !m.table.isUnreachable(member.ID) {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) == 0 {
			return cause
		}
		isOwn, err := m.roster.changeRoster(ctx, current, func(next *roster) {
			for _, index := range indexes {
				next.members[index].SuspectedVersion = next.version
			}
		})
		if isOwn {
			m.Settings.Logger.Warn("ledger: a peer has not proved that it can write the store", "address", failed[0].Address, "count", len(indexes), "error", cause)
		}
		if isOwn || err != nil {
			return err
		}
	}
}

func (m *membership) requestProof(ctx context.Context, id MemberID, slot uint64) error {
	ctx, cancel := context.WithTimeout(ctx, m.getCallTimeout())
	defer cancel()
	var e codec.Encoder
	nonce := rand.Text()
	e.PutUint(slot)
	e.PutString(nonce)
	if _, err := m.caller.callControl(ctx, id, controlProveAccess, e.Bytes); err != nil {
		return err
	}
	object, err := m.store.GetObject(ctx, m.names.GetProofName(slot%proofSlotCount), objectstore.NoETag)
	if err == nil && !bytes.Equal(object.Body, encodeProof(id, nonce)) {
		return errWrongProof
	}
	return err
}

func (m *membership) serveProof(ctx context.Context, d *codec.Decoder) error {
	name, nonce := m.names.GetProofName(d.GetUint()%proofSlotCount), d.GetString()
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	object, err := m.store.GetObject(ctx, name, objectstore.NoETag)
	if err == nil || errors.Is(err, objectstore.ErrNotFound) {
		_, _, err = m.store.SwapObject(ctx, storeio.Swap{Name: name, Body: encodeProof(m.self.ID, nonce), ExpectedETag: object.ETag})
	}
	return err
}

// encodeProof includes the writer's ID, so that a member cannot have another one store its proof.
func encodeProof(writer MemberID, nonce string) []byte {
	var e codec.Encoder
	e.PutUint(uint64(writer))
	e.PutString(nonce)
	return codec.SealEnvelope(codec.KindProbe, e.Bytes)
}
