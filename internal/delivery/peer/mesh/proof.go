package mesh

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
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
		current := m.view.Load()
		index, isFound := m.findSuccessor(current)
		if !isFound || !m.isMember() || current.ids[index] == verifiedID && time.Since(verifiedAt) < policy.ProofInterval {
			continue
		}
		startedAt := time.Now()
		if err := m.verifyMember(ctx, current.ids[index], uint64(index)); err != nil {
			delay = min(2*delay, policy.RosterPollInterval)
		} else {
			verifiedID, verifiedAt, delay = current.ids[index], startedAt, policy.RosterCheckInterval
		}
	}
}

// findSuccessor returns the next member that is not a suspect already.
func (m *membership) findSuccessor(current *view) (index int, isFound bool) {
	selfIndex, hasJoined := current.findMember(m.self.ID)
	for offset := 1; hasJoined && offset < len(current.ids); offset++ {
		if index = (selfIndex + offset) % len(current.ids); current.members[index].SuspectedVersion == 0 {
			return index, true
		}
	}
	return 0, false
}

// verifyMember returns nil once the member has given a proof, or has been marked as a suspect.
func (m *membership) verifyMember(ctx context.Context, id MemberID, slot uint64) (err error) {
	for range policy.ProofAttemptCount {
		if m.table.isUnreachable(id) {
			return ErrUnavailable // evictMembers marks it, with a backoff.
		}
		if err = m.requestProof(ctx, id, slot); err == nil {
			return nil
		}
	}
	current := m.view.Load()
	index, isFound := current.findMember(id)
	if !isFound || m.table.isUnreachable(id) {
		return err
	}
	isOwn, changeErr := m.roster.changeRoster(ctx, current, func(next *roster) { next.members[index].SuspectedVersion = next.version })
	if !isOwn {
		return errors.Join(err, changeErr)
	}
	m.Settings.Logger.Warn("ledger: a peer has not proved that it can write the store", "address", current.members[index].Address, "error", err)
	return nil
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
