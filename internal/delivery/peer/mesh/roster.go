package mesh

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// joinSlotCount is the count of join records, which fit in one page of a LIST.
const joinSlotCount = 1000

// Member is one entry of the roster.
type Member struct {
	ID MemberID
	transport.Endpoint
	// SuspectedVersion is the roster version in which a peer reported the member unreachable, or 0.
	SuspectedVersion uint64
}

// roster is the stored list of members.
type roster struct {
	// formatVersion is that of the envelope, or 0 if the roster is absent. No instance of an earlier format can join.
	formatVersion int
	version       uint64
	// members is sorted by ID.
	members []Member
	// admittedTags has, by slot, the tag of the last join record that was admitted.
	admittedTags [joinSlotCount]uint32
}

// ListMembers returns the roster in order of ID, without joining.
func ListMembers(ctx context.Context, store *storeio.Client, names storeio.Names) ([]Member, error) {
	object, err := store.GetObject(ctx, names.GetRosterName(), objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	decoded, err := decodeRoster(object.Body)
	if err != nil {
		return nil, &failure.ObjectError{Name: names.GetRosterName(), Err: err}
	}
	return decoded.members, nil
}

// FindOwnerAmong returns the owner of an unassigned unit if all of ids are healthy workers.
func FindOwnerAmong(ids []MemberID, unit uint64) MemberID { return placement.RankMembers(ids, unit)[0] }

func (r *roster) findMember(id MemberID) (index int, isFound bool) {
	return slices.BinarySearchFunc(r.members, id, func(member Member, id MemberID) int { return cmp.Compare(member.ID, id) })
}

func (r *roster) putMember(member Member) {
	if index, isFound := r.findMember(member.ID); isFound {
		r.members[index] = member
	} else {
		r.members = slices.Insert(r.members, index, member)
	}
}

func (r *roster) removeMember(id MemberID) {
	if index, isFound := r.findMember(id); isFound {
		r.members = slices.Delete(r.members, index, index+1)
	}
}

func encodeMember(e *codec.Encoder, member Member) {
	e.PutUint(uint64(member.ID))
	e.PutString(member.Address)
	e.PutFixed(member.Key[:])
	e.PutUint(member.SuspectedVersion)
}

func decodeMember(d *codec.Decoder) (member Member) {
	member.ID, member.Address = MemberID(d.GetUint()), d.GetString()
	d.GetFixed(member.Key[:])
	member.SuspectedVersion = d.GetUint()
	return member
}

func encodeRoster(r *roster) []byte {
	var e codec.Encoder
	e.PutUint(r.version)
	codec.PutList(&e, r.members, encodeMember)
	for _, tag := range r.admittedTags {
		e.PutUint(uint64(tag))
	}
	return codec.Envelope{Kind: codec.KindRoster, Version: r.formatVersion}.SealPayload(e.Bytes)
}

func decodeRoster(body []byte) (*roster, error) {
	d, err := codec.OpenEnvelope(codec.KindRoster, body)
	if err != nil {
		return nil, err
	}
	r := &roster{formatVersion: d.GetVersion(), version: d.GetUint(), members: codec.GetList(d, decodeMember)}
	var previousID MemberID
	for _, member := range r.members {
		if member.ID <= previousID {
			d.RecordError("member IDs are not ascending")
		}
		previousID = member.ID
	}
	for slot := range r.admittedTags {
		r.admittedTags[slot] = uint32(d.GetUint())
	}
	return r, d.FinishDecoding()
}

// encodeJoinRecord includes nonce so that no two records have the same ETag.
func encodeJoinRecord(member Member, nonce uint64) []byte {
	var e codec.Encoder
	encodeMember(&e, member)
	e.PutUint(nonce)
	return codec.SealEnvelope(codec.KindJoinRecord, e.Bytes)
}

func decodeJoinRecord(body []byte) (Member, error) {
	d, err := codec.OpenEnvelope(codec.KindJoinRecord, body)
	if err != nil {
		return Member{}, err
	}
	member := decodeMember(d)
	if d.GetUint(); member.ID == 0 {
		d.RecordError("member ID is 0")
	}
	return member, d.FinishDecoding()
}
