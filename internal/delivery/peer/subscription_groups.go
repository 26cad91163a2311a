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
	// isBusy means that the group is in subscriber.dueGroups, or that its call is outstanding.
	isBusy bool
	// isRateLimited means that a wait has joined the group. A feed has one subscription per head, so a delay would batch none of its updates.
	isRateLimited bool
}

func (s *sharedSubscription) leaveGroup() {
	if g := s.group; g != nil {
		delete(g.subscriptions, s.id)
		s.group, g.changedIDs = nil, append(g.changedIDs, s.id)
	}
}

// joinGroupLocked moves shared to the group that known selects. Of a slice's replicas, that is the same for all keys of an instance.
func (s *Service) joinGroupLocked(shared *sharedSubscription, known slicing.Map) {
	id := getOwnerGroupID(shared.start)
	if slice := known.FindSlice(tree.SectionLive, shared.keys, false); slice != nil && slice.Keys.ContainsRange(shared.keys) {
		id.bounds, id.unit = slice.Keys, slice.SelectUnit(uint64(s.Mesh.GetSelf()))
	}
	if shared.group != nil && shared.group.groupID == id {
		return
	}
	shared.leaveGroup()
	g := s.subscriber.groups[id]
	if g == nil {
		id.start = strings.Clone(id.start)
		g = &subscriptionGroup{groupID: id, subscriptions: map[uint64]*sharedSubscription{}, mapVersion: known.Version}
		s.subscriber.groups[id] = g
	}
	shared.group, shared.start, g.isRateLimited = g, g.start, g.isRateLimited || shared.maxAge == 0
	g.subscriptions[shared.id], g.changedIDs = shared, append(g.changedIDs, shared.id)
	s.scheduleUpdateLocked(g)
}

func (s *Service) scheduleUpdateLocked(g *subscriptionGroup) {
	b := s.subscriber
	switch {
	case g.isBusy:
	case g.isRateLimited:
		g.isBusy, b.dueGroups = true, append(b.dueGroups, g)
		background.NotifyChannel(b.wake)
	default:
		g.isBusy = true
		s.startGroupUpdate(g)
	}
	s.startUpdatesLocked()
}

func (s *Service) startUpdatesLocked() {
	if !s.subscriber.isRunning {
		s.subscriber.isRunning = true
		s.Tasks.StartGoroutine(s.sendUpdates)
	}
}

// sendUpdates runs while there are groups or views. Its calls have a bounded rate, so they carry more updates each when many waits start at once.
func (s *Service) sendUpdates(ctx context.Context) {
	b := s.subscriber
	for checkAt := time.Now().Add(policy.SubscriptionCheckInterval); ; {
		b.mutex.Lock()
		if !time.Now().Before(checkAt) {
			s.checkGroupsLocked()
			checkAt = time.Now().Add(policy.SubscriptionCheckInterval)
		}
		delay, wake := time.Until(checkAt), b.wake
		if len(b.dueGroups) > 0 {
			g := b.dueGroups[0]
			b.dueGroups, delay, wake = b.dueGroups[1:], policy.SubscriptionCallInterval, nil
			s.startGroupUpdate(g)
		}
		isRunning := len(b.groups)+len(b.waitViews) > 0
		b.isRunning = isRunning
		b.mutex.Unlock()
		if !isRunning || background.SleepUnless(ctx, delay, wake) != nil {
			return
		}
	}
}

// checkGroupsLocked drops what is unused, and schedules the calls for renewals and for moved slices.
func (s *Service) checkGroupsLocked() {
	b, expiry := s.subscriber, time.Now().Add(-policy.IdleSubscriptionTimeout)
	maps.DeleteFunc(b.waitViews, func(_ keyrange.Range, view waitView) bool { return view.receivedAt.Before(expiry) })
	for _, g := range slices.SortedFunc(maps.Values(b.groups), func(first, second *subscriptionGroup) int { return cmp.Compare(first.unit, second.unit) }) {
		known := s.GetSliceMap(g.start)
		for _, shared := range g.subscriptions {
			if len(shared.listeners) == 0 && shared.idleAt.Before(expiry) {
				b.endSubscriptionLocked(shared, false)
			} else if known.Version != g.mapVersion {
				s.joinGroupLocked(shared, known)
			}
		}
		g.mapVersion = known.Version
		if member, _ := s.Mesh.FindOwner(g.unit); len(g.subscriptions) == 0 && !g.isBusy && (len(g.changedIDs) == 0 || g.version == 0) {
			delete(b.groups, g.groupID)
		} else if member != g.member || len(g.subscriptions) == 0 || !time.Now().Before(g.renewAt) {
			s.scheduleUpdateLocked(g)
		}
	}
}

func (s *Service) startGroupUpdate(g *subscriptionGroup) {
	s.Tasks.StartGoroutine(func(ctx context.Context) { s.updateGroup(overload.WithPriority(ctx, overload.PriorityWait), g) })
}

// updateGroup makes one call for g.
func (s *Service) updateGroup(ctx context.Context, g *subscriptionGroup) {
	b, method, nextVersion := s.subscriber, methodSubscribe, max(s.Settings.GetRandom(), 1)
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
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if g.isBusy, g.version = false, nextVersion; !isAccepted {
		g.version = 0
	}
	switch {
	case err != nil:
		for _, id := range slices.Sorted(maps.Keys(g.subscriptions)) {
			b.endSubscriptionLocked(g.subscriptions[id], false)
		}
	case !isAccepted || len(g.changedIDs) > 0:
		s.scheduleUpdateLocked(g)
	default:
		for _, shared := range g.subscriptions {
			shared.unchangedRevision = max(shared.unchangedRevision, unchangedRevision)
		}
	}
}

func (s *Service) encodeUpdate(g *subscriptionGroup, nextVersion uint64) []byte {
	s.subscriber.mutex.Lock()
	defer s.subscriber.mutex.Unlock()
	if g.version == 0 {
		g.changedIDs = slices.Sorted(maps.Keys(g.subscriptions))
	}
	ids := g.changedIDs[:min(len(g.changedIDs), maxUpdateCount)]
	renewalInterval := policy.GetRenewalInterval(len(s.subscriber.groups))
	g.changedIDs, g.renewAt = g.changedIDs[len(ids):], time.Now().Add(renewalInterval)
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
