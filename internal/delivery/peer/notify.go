package peer

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// notifier has the subscriptions that an instance serves as an owner. Its mutex guards them too.
type notifier struct {
	mutex sync.Mutex
	heads map[string]*watchedHead
}

type watchedHead struct {
	members map[mesh.MemberID]*memberWatches
	// added has the watches that no revision has been compared with.
	added []*watch
	// wake has a value after an addition, and after a revision has been cached.
	wake chan struct{}
}

type memberWatches struct {
	id        mesh.MemberID
	version   uint64
	renewedAt time.Time
	// hasFired has every subscription, by its ID. It is nil once the member has expired or started over.
	hasFired map[uint64]bool
}

// watch is a subscription at its owner. Without a member, it is a removal.
type watch struct {
	id     uint64
	member *memberWatches
	read   head.Read
	fences []head.Fence
	maxAge time.Duration
}

func (s *Service) serveSubscriptions(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start, id, version := d.GetString(), mesh.MemberID(d.GetUint()), d.GetUint()
	member := &memberWatches{id: id, hasFired: map[uint64]bool{}}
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
		h = &watchedHead{members: map[mesh.MemberID]*memberWatches{}, wake: make(chan struct{}, 1)}
		s.notifier.heads[start] = h
		s.Tasks.StartGoroutine(func(ctx context.Context) { s.watchHead(markRead(ctx), start, h) })
	}
	switch known := h.members[id]; {
	case version == 0 && known != nil:
		known.hasFired = nil
	case version != 0 && (known == nil || known.version != version):
		e.PutBool(false)
		return nil
	case version != 0:
		member = known
	}
	h.members[id], member.version, member.renewedAt = member, version+1, time.Now()
	for _, w := range updates {
		if w.member == nil {
			delete(member.hasFired, w.id)
		} else {
			w.member, member.hasFired[w.id], h.added = member, false, append(h.added, w)
			background.NotifyChannel(h.wake)
		}
	}
	var firedIDs []uint64
	for id, hasFired := range member.hasFired {
		if hasFired {
			firedIDs = append(firedIDs, id)
		}
	}
	slices.Sort(firedIDs)
	e.PutBool(true)
	codec.PutList(e, firedIDs, (*codec.Encoder).PutUint)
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

// watchHead runs while h has members. It sees this instance's PUTs in the cache, and those of others by one GET per getMaxAge.
func (s *Service) watchHead(ctx context.Context, start string, h *watchedHead) {
	// waiting is ordered by start key, and unchanged up to revision.
	var waiting []*watch
	var revision uint64
	var reloadAt time.Time
	for prunedAt := time.Now(); background.SleepFor(ctx, policy.NotificationInterval) == nil; {
		if background.SleepUnless(ctx, min(time.Until(reloadAt), policy.SubscriptionRenewal), h.wake) != nil {
			return
		}
		reloadAt = time.Now().Add(policy.SubscriptionRenewal)
		if time.Since(prunedAt) > policy.SubscriptionRenewal {
			if prunedAt = time.Now(); !s.pruneWatches(start, h, &waiting) {
				return
			}
		}
		s.notifier.mutex.Lock()
		added := h.added
		h.added = nil
		s.notifier.mutex.Unlock()
		if len(waiting)+len(added) == 0 {
			continue
		}
		stepContext, cancel := context.WithTimeout(ctx, s.store.GetDelay(policy.PeerCallTimeout))
		var changed []*watch
		maxAge := s.getMaxAge(added, waiting)
		if view, err := s.host.LoadStoredView(stepContext, start, delivery.Freshness{MaxAge: maxAge}); err != nil {
			changed = slices.Concat(waiting, added) // The subscribers meet the error themselves.
		} else {
			if view.Revision != revision {
				changed = s.selectChanged(stepContext, view, waiting, revision)
			}
			for index := range added {
				changed = append(changed, s.selectChanged(stepContext, view, added[index:index+1], 0)...)
			}
			revision, reloadAt = view.Revision, view.RequestedAt.Add(maxAge)
		}
		cancel()
		if waiting = append(waiting, added...); len(added) > 0 {
			slices.SortFunc(waiting, func(first, second *watch) int { return strings.Compare(first.read.Keys.Start, second.read.Keys.Start) })
		}
		if len(changed) > 0 {
			s.notifyMembers(start, changed, &waiting)
		}
	}
}

// getMaxAge returns the lowest maxAge in lists, and at least PollInterval.
func (s *Service) getMaxAge(lists ...[]*watch) time.Duration {
	maxAge := time.Duration(math.MaxInt64)
	for _, watches := range lists {
		for index := 0; index < len(watches) && maxAge > s.Settings.PollInterval; index++ {
			maxAge = min(maxAge, watches[index].maxAge)
		}
	}
	return max(maxAge, s.Settings.PollInterval)
}

// selectChanged returns the watches that view may invalidate. They are ordered and unchanged up to
// revision. It bisects them, so the count of lookups in view follows the count of changes.
func (s *Service) selectChanged(ctx context.Context, view *delivery.View, watches []*watch, revision uint64) []*watch {
	if len(watches) == 0 {
		return nil
	}
	read, isFenced := watches[0].read, false
	if len(watches) > 1 {
		read = head.Read{Keys: read.Keys, Revision: revision}
	}
	for _, w := range watches {
		_, isViolated := view.FindViolatedFence(w.fences)
		read.Keys, isFenced = read.Keys.ExtendRange(w.read.Keys), isFenced || isViolated
	}
	if !isFenced && !view.MayInvalidateRead(ctx, s.nodes, read) {
		return nil
	}
	if half := len(watches) / 2; half > 0 {
		return slices.Concat(s.selectChanged(ctx, view, watches[:half], revision), s.selectChanged(ctx, view, watches[half:], revision))
	}
	return slices.Clone(watches)
}

func (w *watch) isOverLocked() bool {
	hasFired, found := w.member.hasFired[w.id]
	return hasFired || !found
}

// pruneWatches drops expired members and cancelled watches. If no member remains, it removes h and returns false.
func (s *Service) pruneWatches(start string, h *watchedHead, waiting *[]*watch) bool {
	s.notifier.mutex.Lock()
	defer s.notifier.mutex.Unlock()
	for id, member := range h.members {
		if time.Since(member.renewedAt) > policy.SubscriptionExpiry {
			member.hasFired = nil
			delete(h.members, id)
		}
	}
	if *waiting = slices.DeleteFunc(*waiting, (*watch).isOverLocked); len(h.members) == 0 {
		delete(s.notifier.heads, start)
	}
	return len(h.members) > 0
}

// notifyMembers sends one call to each member of changed, and removes those watches from waiting.
func (s *Service) notifyMembers(start string, changed []*watch, waiting *[]*watch) {
	s.notifier.mutex.Lock()
	defer s.notifier.mutex.Unlock()
	idsByMember := map[mesh.MemberID][]uint64{}
	for _, w := range changed {
		if !w.isOverLocked() {
			w.member.hasFired[w.id], idsByMember[w.member.id] = true, append(idsByMember[w.member.id], w.id)
		}
	}
	*waiting = slices.DeleteFunc(*waiting, (*watch).isOverLocked)
	for _, member := range slices.Sorted(maps.Keys(idsByMember)) {
		var e codec.Encoder
		e.PutString(start)
		codec.PutList(&e, idsByMember[member], (*codec.Encoder).PutUint)
		s.Tasks.StartGoroutine(func(ctx context.Context) {
			_, _ = s.CallMember(ctx, member, methodNotify, e.Bytes) // The next renewal repeats it.
		})
	}
}
