package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// A stored barrier asks the writers of a head to delay their writes to some keys for its Expiry, so that a reader can
// find an instant without commits. No result depends on it. It blocks no request, and the first write to its keys removes it.
//
// Its form is an intent with only advisory locks, whose attempt never commits.

// barrierIDPrefix starts the transaction ID of a stored barrier.
const barrierIDPrefix = "\xffbar"

// NewBarrierRequest returns the Prewrite that stores a barrier on keys, which one head owns. It overwrites the first bytes of owner.ID.
func NewBarrierRequest(owner Owner, keys keyrange.Set) *Request {
	copy(owner.ID[:], barrierIDPrefix)
	owner.PrimaryKey = keys[0].Start
	request := &Request{Kind: KindPrewrite, BaseRevision: owner.BaseRevision, RoutingKey: owner.PrimaryKey, Span: keys.GetSpan(), Owner: owner}
	for _, locked := range keys {
		request.Locks = append(request.Locks, Lock{Keys: locked, IsAdvisory: true})
	}
	return request
}

// IsBarrier reports whether in is a stored barrier.
func (in *Intent) IsBarrier() bool {
	return in.hasBarrierID() && len(in.Writes) == 0 &&
		!slices.ContainsFunc(in.Locks, func(lock Lock) bool { return !lock.IsAdvisory })
}

func (in *Intent) hasBarrierID() bool { return string(in.ID[:len(barrierIDPrefix)]) == barrierIDPrefix }

// DelaysRequest reports whether in is a stored barrier on keys that r writes in a head with clock.
func (in *Intent) DelaysRequest(r *Request, clock uint64) bool {
	return in.IsBarrier() && slices.ContainsFunc(in.Locks, func(lock Lock) bool { return r.HasWriteIn(lock.Keys, clock) })
}

// HasWriteIn reports whether r may create a version in keys, in a head with clock.
func (r *Request) HasWriteIn(keys keyrange.Range, clock uint64) bool {
	for index := range r.Writes {
		if target := r.Writes[index].getTarget(); target.overlapsRange(keys, clock+1) {
			return true
		}
	}
	return false
}

// updateBarriers removes the barriers of earlier revisions that r has passed.
// If r has stored one, that begins at wallTime, however long r has travelled.
func (h *Head) updateBarriers(r *Request, wallTime uint64) {
	for index := len(h.Intents) - 1; index >= 0 && (h.index == nil || h.index.mayHaveBarrier); index-- {
		if in := &h.Intents[index]; in.CreatedAt != wallTime && in.DelaysRequest(r, h.Clock) {
			h.Intents = slices.Delete(h.Intents, index, index+1)
		} else if in.ID == r.Owner.ID && in.IsBarrier() {
			in.CreatedAt = wallTime
		}
	}
}
