package peer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// notifier has the subscriptions that an instance serves as an owner. Its mutex guards them too.
type notifier struct {
	mutex sync.Mutex
	heads map[string]*watchedHead
}

type watchedHead struct {
	members map[mesh.MemberID]*memberWatches
	// index has the waiting watches of all members. span contains their keys.
	index watchIndex
	span  keyrange.Range
	// added has the watches that no revision has been compared with.
	added []*watch
	// wake has a value after an addition, and after a revision has been cached.
	wake chan struct{}
}

// memberWatches has the subscriptions of one member, by their IDs.
type memberWatches struct {
	id        mesh.MemberID
	version   uint64
	renewedAt time.Time
	waiting   map[uint64]*watch
	// fired has those that each reply lists, until the member removes them.
	fired map[uint64]struct{}
}

func (h *watchedHead) startWatch(w *watch) {
	if len(h.index.countsByMaxAge) == 0 {
		h.span = w.read.Keys
	}
	w.member.waiting[w.id], h.added, h.span = w, append(h.added, w), h.span.ExtendRange(w.read.Keys)
	h.index.addWatch(w)
	background.NotifyChannel(h.wake)
}

func (h *watchedHead) endWatch(member *memberWatches, id uint64) {
	if w := member.waiting[id]; w != nil {
		h.index.removeWatch(w)
	}
	delete(member.waiting, id)
	delete(member.fired, id)
}

func (h *watchedHead) removeMember(member *memberWatches) {
	for id := range member.waiting {
		h.endWatch(member, id)
	}
	delete(h.members, member.id)
}

func (s *Service) serveSubscriptions(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start, id, version, nextVersion := d.GetString(), mesh.MemberID(d.GetUint()), d.GetUint(), d.GetUint()
	member := &memberWatches{id: id, waiting: map[uint64]*watch{}, fired: map[uint64]struct{}{}}
	// An update without a member is a removal.
	updates := codec.GetList(d, func(d *codec.Decoder) *watch {
		w := &watch{id: d.GetUint()}
		if d.GetBool() {
			w.member = member
			w.read, w.fences = head.GetCondition(d)
			w.maxAge = time.Duration(d.GetInt())
		}
		return w
	})
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	s.notifier.mutex.Lock()
	defer s.notifier.mutex.Unlock()
	h := s.notifier.heads[start]
	if h == nil {
		h = &watchedHead{members: map[mesh.MemberID]*memberWatches{}, index: newWatchIndex(), wake: make(chan struct{}, 1)}
		s.notifier.heads[start] = h
		s.Tasks.StartGoroutine(func(ctx context.Context) { s.watchHead(markRead(ctx), start, h) })
	}
	switch known := h.members[id]; {
	case version == 0 && known != nil:
		h.removeMember(known)
	case version != 0 && (known == nil || known.version != version):
		e.PutBool(false)
		return nil
	case version != 0:
		member = known
	}
	h.members[id], member.version, member.renewedAt = member, nextVersion, time.Now()
	for _, w := range updates {
		if h.endWatch(member, w.id); w.member != nil {
			w.member = member
			h.startWatch(w)
		}
	}
	e.PutBool(true)
	codec.PutList(e, slices.Sorted(maps.Keys(member.fired)), (*codec.Encoder).PutUint)
	return nil
}

// NoticeRevision reports that the head at start has a new revision in the cache.
func (s *Service) NoticeRevision(start string) {
	s.notifier.mutex.Lock()
	defer s.notifier.mutex.Unlock()
	if h := s.notifier.heads[start]; h != nil {
		background.NotifyChannel(h.wake)
	}
}

// watchHead runs while h has members. It sees this instance's PUTs in the cache, and those of
// others by one GET per PollInterval, or per the lowest maxAge of the watches if that is longer.
func (s *Service) watchHead(ctx context.Context, start string, h *watchedHead) {
	// All watches but h.added are unchanged in compared.
	var compared head.ChangeBase
	var reloadAt time.Time
	for background.SleepFor(ctx, policy.NotificationInterval) == nil && background.SleepUnless(ctx, min(time.Until(reloadAt), policy.SubscriptionRenewal), h.wake) == nil {
		if reloadAt = time.Now().Add(policy.SubscriptionRenewal); !s.expireMembers(start, h) {
			return
		}
		s.notifier.mutex.Lock()
		maxAge, hasWatch := h.index.findMaxAge()
		added, span := h.added, h.span
		h.added, maxAge = nil, max(maxAge, s.Settings.PollInterval)
		s.notifier.mutex.Unlock()
		if !hasWatch {
			compared = head.ChangeBase{}
			continue
		}
		stepContext, cancel := context.WithTimeout(ctx, s.store.GetDelay(policy.PeerCallTimeout))
		if view, err := s.host.LoadStoredView(stepContext, start, delivery.Freshness{MaxAge: maxAge}); err != nil {
			s.notifyMembers(start, h, s.listCandidates(h, nil, []keyrange.Range{{}})) // The subscribers meet the error themselves.
		} else {
			candidates := s.listCandidates(h, added, view.ListPossibleChanges(stepContext, s.nodes, span, compared))
			s.notifyMembers(start, h, slices.DeleteFunc(candidates, func(w *watch) bool {
				_, isFenced := view.FindViolatedFence(w.fences)
				return !isFenced && !view.MayInvalidateRead(stepContext, s.nodes, w.read)
			}))
			compared, reloadAt = view.GetChangeBase(), view.RequestedAt.Add(maxAge)
		}
		cancel()
	}
}

// listCandidates returns added and the watches that overlap changes, in the order of members and IDs.
func (s *Service) listCandidates(h *watchedHead, added []*watch, changes []keyrange.Range) []*watch {
	s.notifier.mutex.Lock()
	candidates := slices.Concat(added, h.index.selectWatches(changes))
	s.notifier.mutex.Unlock()
	slices.SortFunc(candidates, func(first, second *watch) int {
		return cmp.Or(cmp.Compare(first.member.id, second.member.id), cmp.Compare(first.id, second.id))
	})
	return slices.Compact(candidates)
}

// expireMembers drops the members that have not renewed. If none remains, it removes h and returns false.
func (s *Service) expireMembers(start string, h *watchedHead) bool {
	s.notifier.mutex.Lock()
	defer s.notifier.mutex.Unlock()
	expiry := time.Now().Add(-policy.SubscriptionExpiry)
	for _, member := range h.members {
		if member.renewedAt.Before(expiry) {
			h.removeMember(member)
		}
	}
	if len(h.members) == 0 {
		delete(s.notifier.heads, start)
	}
	return len(h.members) > 0
}

// notifyMembers fires those of changed that are still waiting, with one call to each of their members.
func (s *Service) notifyMembers(start string, h *watchedHead, changed []*watch) {
	s.notifier.mutex.Lock()
	defer s.notifier.mutex.Unlock()
	idsByMember := map[mesh.MemberID][]uint64{}
	for _, w := range changed {
		if w.member.waiting[w.id] == w {
			h.endWatch(w.member, w.id)
			w.member.fired[w.id], idsByMember[w.member.id] = struct{}{}, append(idsByMember[w.member.id], w.id)
		}
	}
	for _, member := range slices.Sorted(maps.Keys(idsByMember)) {
		var e codec.Encoder
		e.PutString(start)
		codec.PutList(&e, idsByMember[member], (*codec.Encoder).PutUint)
		s.Tasks.StartGoroutine(func(ctx context.Context) {
			_, _ = s.CallMember(ctx, member, methodNotify, e.Bytes) // The next renewal repeats it.
		})
	}
}
