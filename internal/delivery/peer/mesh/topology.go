package mesh

import (
	"context"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Topology is what this instance currently believes about the members and their units. Reading it takes no lock.
type Topology struct {
	instance.Services
	store *storeio.Client
	names storeio.Names
	self  Member
	// view changes only under peerTable.mutex.
	view      atomic.Pointer[view]
	service   service
	isolation isolation
	// isRejected means that the store has rejected the last GET of the roster. The instance then calls no owner.
	isRejected atomic.Bool
	// hasFailedToJoin means that the store has refused an attempt to join, as it does with read-only credentials.
	hasFailedToJoin atomic.Bool
	// mayBeEvicted means that the instance has reached neither a member nor the store for long enough to be evicted.
	mayBeEvicted atomic.Bool
	// handoverAt is the uptime at which this instance last gained a unit from another member, or 0.
	handoverAt atomic.Int64
	// Tests replace getLag.
	getLag func() time.Duration
}

// GetSelf returns the ID of this instance, or 0 in store-only mode.
func (t *Topology) GetSelf() MemberID { return t.self.ID }

// GetRosterSize is GetMemberCount that does not require this instance to have joined.
func (t *Topology) GetRosterSize() int { return len(t.view.Load().ids) }

// GetRosterETag identifies the roster that this instance knows.
func (t *Topology) GetRosterETag() objectstore.ETag { return t.view.Load().etag }

// GetMemberCount returns the size of the roster, or 0 while this instance is not in it.
func (t *Topology) GetMemberCount() int {
	if current := t.view.Load(); current.hasJoined {
		return len(current.ids)
	}
	return 0
}

// GetTimeOutsideRoster returns for how long this instance has been waiting to join, at its start or after an eviction.
func (t *Topology) GetTimeOutsideRoster() (elapsed time.Duration, isOutside bool) {
	if t.mayBeEvicted.Load() {
		return 0, true
	}
	current := t.view.Load()
	return t.store.GetUptime() - current.changedAt, !current.hasJoined
}

// isMember reports whether the other members accept the messages of this instance, as far as it knows.
func (t *Topology) isMember() bool { return !t.mayBeEvicted.Load() && t.view.Load().hasJoined }

func (t *Topology) isServing() bool {
	return !t.service.term.Load().hasEnded.Load() && !t.Tasks.IsDraining()
}

func (t *Topology) findCoordinator() MemberID {
	if !t.isMember() || t.Tasks.IsDraining() {
		return 0
	}
	return t.getTable().FindCoordinator(t.getHealth)
}

func (t *Topology) listUnits(id MemberID) []placement.Unit {
	return slices.DeleteFunc(slices.Clone(t.getTable().Units), func(unit placement.Unit) bool { return unit.Member != id })
}

// iteratePeers yields the other members that are not down, in order of ID from the one after startIndex.
func (t *Topology) iteratePeers(current *view, startIndex int) iter.Seq[MemberID] {
	return func(yield func(MemberID) bool) {
		for offset := range current.ids {
			index := (startIndex + 1 + offset) % len(current.ids)
			if current.getHealth(index) != placement.Down && current.ids[index] != t.self.ID && !yield(current.ids[index]) {
				return
			}
		}
	}
}

// IterateOtherMembers yields the other members of the roster, whatever their health, in order of ID from the one after this instance.
func (t *Topology) IterateOtherMembers() iter.Seq[MemberID] {
	ids := t.view.Load().ids
	startIndex, _ := slices.BinarySearch(ids, t.self.ID)
	return func(yield func(MemberID) bool) {
		for offset := range ids {
			if id := ids[(startIndex+offset)%len(ids)]; id != t.self.ID && !yield(id) {
				return
			}
		}
	}
}

func (t *Topology) iterateRandomPeers() iter.Seq[MemberID] {
	current := t.view.Load()
	return t.iteratePeers(current, int(t.Settings.GetRandom()%uint64(max(len(current.ids), 1))))
}

// getCallTimeout bounds a call to a member that still answers pings.
func (t *Topology) getCallTimeout() time.Duration { return t.store.GetDelay(policy.PeerCallTimeout) }

// getReplyTimeout bounds a message that may include a handshake or a store request.
func (t *Topology) getReplyTimeout() time.Duration {
	return t.store.GetDelay(policy.Timeout(policy.MaxPingBackoff))
}

func (t *Topology) reportFailure(ctx context.Context, err error) {
	t.Telemetry.ReportFailure(ctx, "peer membership", err)
}
