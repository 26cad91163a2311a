package peer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxUpdateCount bounds the subscriptions in one call.
const maxUpdateCount = 512

// groupID names a replica of a slice or, with zero bounds, the owner of a head.
type groupID struct {
	sliceID
	unit uint64
}

func getOwnerGroupID(start string) groupID { return groupID{sliceID{start: start}, HashHead(start)} }

// subscriptionGroup is an instance's subscriptions at one replica or owner.
type subscriptionGroup struct {
	groupID
	subscriptions map[uint64]*sharedSubscription
	// changedIDs has the additions and removals that the member does not know.
	changedIDs []uint64
	// version names the last update that the member has, and 0 replaces all. It is random: a former
	// replica, or one that has received a late call, could have an equal count of other updates.
	version uint64
	// mapVersion is that of the slicing.Map by which all subscriptions belong here.
	mapVersion uint64
	// The next call is due at renewAt, or once the unit has left member.
	member  mesh.MemberID
	renewAt time.Time
	// isBusy means that a call is scheduled or outstanding.
	isBusy bool
}

func (s *sharedSubscription) leaveGroup() {
	if g := s.group; g != nil {
		delete(g.subscriptions, s.id)
		s.group, g.changedIDs = nil, append(g.changedIDs, s.id)
	}
}

// selectGroup returns the group of keys in the head at start. Of a slice's replicas, that is the same for all keys of an instance.
func (s *Subscriber) selectGroup(start string, keys keyrange.Range, known slicing.Map) groupID {
	id := getOwnerGroupID(start)
	if slice := known.FindSlice(tree.SectionLive, keys, false); slice != nil && slice.Keys.ContainsRange(keys) {
		id.bounds, id.unit = slice.Keys, slice.SelectUnit(uint64(s.Mesh.GetSelf()))
	}
	return id
}

// joinGroupLocked moves shared to the group that known selects.
func (s *Subscriber) joinGroupLocked(shared *sharedSubscription, known slicing.Map) {
	id := s.selectGroup(shared.start, shared.keys, known)
	if shared.group != nil && shared.group.groupID == id {
		return
	}
	shared.leaveGroup()
	g := s.groups[id]
	if g == nil {
		id.start = strings.Clone(id.start)
		g = &subscriptionGroup{groupID: id, subscriptions: map[uint64]*sharedSubscription{}, mapVersion: known.Version}
		s.groups[id] = g
	}
	shared.group, shared.start = g, g.start
	g.subscriptions[shared.id], g.changedIDs = shared, append(g.changedIDs, shared.id)
	s.scheduleUpdateLocked(g)
}

// scheduleUpdateLocked delays the call, so that the waits that one batch of reads has served share it.
func (s *Subscriber) scheduleUpdateLocked(g *subscriptionGroup) {
	if s.startChecksLocked(); g.isBusy {
		return
	}
	g.isBusy = true
	s.Tasks.StartGoroutine(func(ctx context.Context) {
		if background.SleepFor(ctx, policy.NotificationInterval) == nil {
			s.updateGroup(overload.WithPriority(ctx, overload.PriorityRead), g)
		}
	})
}

func (s *Subscriber) startChecksLocked() {
	if !s.isChecking {
		s.isChecking = true
		s.Tasks.StartGoroutine(s.checkGroups)
	}
}

// checkGroups runs while there are groups or views.
func (s *Subscriber) checkGroups(ctx context.Context) {
	for isChecking := true; isChecking && background.SleepFor(ctx, policy.NotificationTimeout) == nil; {
		s.mutex.Lock()
		s.checkGroupsLocked()
		isChecking = len(s.groups)+len(s.waitViews) > 0
		s.isChecking = isChecking
		s.mutex.Unlock()
	}
}

// checkGroupsLocked drops what is unused, and schedules the calls for renewals and for moved slices.
func (s *Subscriber) checkGroupsLocked() {
	expiry := time.Now().Add(-policy.SubscriptionRenewal)
	maps.DeleteFunc(s.waitViews, func(_ keyrange.Range, view waitView) bool { return view.receivedAt.Before(expiry) })
	for _, g := range slices.SortedFunc(maps.Values(s.groups), func(first, second *subscriptionGroup) int { return cmp.Compare(first.unit, second.unit) }) {
		known := s.sliceMaps.GetSliceMap(g.start)
		for _, shared := range g.subscriptions {
			if len(shared.listeners) == 0 && shared.idleAt.Before(expiry) {
				s.endSubscriptionLocked(shared, false)
			} else if known.Version != g.mapVersion {
				s.joinGroupLocked(shared, known)
			}
		}
		g.mapVersion = known.Version
		if member, _ := s.Mesh.FindOwner(g.unit); len(g.subscriptions) == 0 && !g.isBusy && (len(g.changedIDs) == 0 || g.version == 0) {
			delete(s.groups, g.groupID)
		} else if member != g.member || len(g.subscriptions) == 0 || !time.Now().Before(g.renewAt) {
			s.scheduleUpdateLocked(g)
		}
	}
}

// updateGroup makes one call for g.
func (s *Subscriber) updateGroup(ctx context.Context, g *subscriptionGroup) {
	method, nextVersion := methodSubscribe, max(s.Settings.GetRandom(), 1)
	if g.bounds != (keyrange.Range{}) {
		method |= relayedMethodFlag // A replica must not relay it to the owner.
	}
	d, err := s.CallOwner(ctx, g.unit, method, s.encodeUpdate(g, nextVersion))
	isAccepted := err == nil && d.GetBool()
	var unchangedRevision uint64
	if isAccepted {
		s.receiveNotification(getNotification(d), nil)
		unchangedRevision = d.GetUint()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if g.isBusy, g.version = false, nextVersion; !isAccepted {
		g.version = 0
	}
	switch {
	case err != nil:
		for _, id := range slices.Sorted(maps.Keys(g.subscriptions)) {
			s.endSubscriptionLocked(g.subscriptions[id], false)
		}
	case !isAccepted || len(g.changedIDs) > 0:
		s.scheduleUpdateLocked(g)
	default:
		for _, shared := range g.subscriptions {
			shared.unchangedRevision = max(shared.unchangedRevision, unchangedRevision)
		}
	}
}

func (s *Subscriber) encodeUpdate(g *subscriptionGroup, nextVersion uint64) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if g.version == 0 {
		g.changedIDs = slices.Sorted(maps.Keys(g.subscriptions))
	}
	ids := g.changedIDs[:min(len(g.changedIDs), maxUpdateCount)]
	renewalInterval := policy.GetRenewalInterval(len(s.groups))
	// The jitter spreads the renewals of many groups that were created at once.
	g.changedIDs, g.renewAt = g.changedIDs[len(ids):], time.Now().Add(policy.SubscriptionRenewal+s.Settings.AddJitter(renewalInterval-policy.SubscriptionRenewal))
	g.member, _ = s.Mesh.FindOwner(g.unit)
	var e codec.Encoder
	e.PutString(g.start)
	e.PutRange(g.bounds)
	e.PutUint(g.unit)
	e.PutUint(uint64(s.Mesh.GetSelf()))
	e.PutUint(g.version)
	e.PutUint(nextVersion)
	e.PutUint(s.host.RequireFresh().Sequence)
	e.PutInt(int64(renewalInterval))
	e.PutUint(s.sliceMaps.getMap(g.start).Version)
	codec.PutList(&e, ids, func(e *codec.Encoder, id uint64) {
		shared := g.subscriptions[id]
		e.PutUint(id)
		if e.PutBool(shared != nil); shared != nil {
			head.PutCondition(e, head.Read{Keys: shared.keys, Revision: max(shared.revision, shared.unchangedRevision), Observed: shared.observed}, shared.fences)
			e.PutInt(int64(shared.maxAge))
		}
	})
	return e.Bytes
}
