package peer

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Notifier has the subscriptions that an instance serves as a replica or an owner. Its mutex guards them too.
type Notifier struct {
	*Endpoint
	encoder   *viewEncoder
	replicas  *replicaServer
	sliceMaps *SliceMaps

	mutex  sync.Mutex
	slices map[groupID]*watchedSlice
}

// watchedSlice is a slice or, with zero bounds, an owned head.
type watchedSlice struct {
	groupID
	members map[mesh.MemberID]*memberWatches
	// index has the watches of all members that have not ended. span contains their keys.
	index watchIndex
	span  keyrange.Range
	// added has the watches that no revision has been compared with.
	added []*watch
	// The watches that were added before comparedSequence have been compared with comparedRevision.
	comparedSequence, comparedRevision uint64
	// The next view has to follow neededSequence.
	neededSequence uint64
	// wake has a value after an addition, after a revision has been cached, and when a notification is due.
	wake chan struct{}
}

// memberWatches has the subscriptions of one member, by their IDs.
type memberWatches struct {
	id        mesh.MemberID
	version   uint64
	expiresAt time.Time
	watches   map[uint64]*watch
	// fired has those whose last change the member has not acknowledged. It has acknowledged none since firedAt.
	fired   map[uint64]*watch
	firedAt time.Time
	// mapVersion is that of its slicing.Map. A notification carries any later one, because a member that only waits makes no read that would.
	mapVersion uint64
	// addedSequence is that of its newest watch.
	addedSequence uint64
	// isNotifying means that a notification is outstanding, and isDeferred that the next waits for one more view.
	isNotifying, isDeferred bool
	// The member's last message had its own sequence memberSequence, and arrived at localSequence of this
	// instance. Every view from now on was current after the member's confirmedSequence.
	memberSequence, localSequence, confirmedSequence uint64
}

func (h *watchedSlice) addWatch(w *watch) {
	if len(h.index.countsByMaxAge) == 0 {
		h.span = w.read.Keys
	}
	w.member.watches[w.id], h.added, h.span = w, append(h.added, w), h.span.ExtendRange(w.read.Keys)
	h.index.addWatch(w)
	background.NotifyChannel(h.wake)
}

func (h *watchedSlice) removeWatch(member *memberWatches, id uint64) {
	if w := member.watches[id]; w != nil && !w.hasEnded {
		h.index.removeWatch(w)
	}
	delete(member.watches, id)
	delete(member.fired, id)
}

func (h *watchedSlice) removeMember(member *memberWatches) {
	for id := range member.watches {
		h.removeWatch(member, id)
	}
	delete(h.members, member.id)
}

func (n *Notifier) serveSubscriptions(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
	id := groupID{sliceID{strings.Clone(d.GetString()), getKeys(d).CloneBounds()}, d.GetUint()}
	member := &memberWatches{id: mesh.MemberID(d.GetUint()), watches: map[uint64]*watch{}, fired: map[uint64]*watch{}}
	version, nextVersion, sequence, renewalInterval := d.GetUint(), d.GetUint(), d.GetUint(), time.Duration(d.GetInt())
	mapVersion := d.GetUint()
	// An update without a member is a removal.
	updates := codec.GetList(d, func(d *codec.Decoder) *watch {
		w := &watch{id: d.GetUint()}
		if d.GetBool() {
			w.member = member
			w.read, w.fences = head.GetCondition(d)
			if w.maxAge = time.Duration(d.GetInt()); !id.bounds.ContainsRange(w.read.Keys) {
				d.RecordError("a subscription exceeds its slice")
			}
		}
		return w
	})
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	h := n.slices[id]
	if h == nil {
		h = &watchedSlice{groupID: id, members: map[mesh.MemberID]*memberWatches{}, index: newWatchIndex(), wake: make(chan struct{}, 1)}
		n.slices[id] = h
		n.Tasks.StartGoroutine(func(ctx context.Context) {
			n.watchSlice(overload.WithPriority(markRead(ctx), overload.PriorityRead), h)
		})
	}
	switch known := h.members[member.id]; {
	case version == 0 && known != nil:
		h.removeMember(known)
	case version != 0 && (known == nil || known.version != version):
		e.PutBool(false)
		return nil
	case version != 0:
		member = known
	}
	h.members[member.id], member.version, member.expiresAt = member, nextVersion, time.Now().Add(policy.GetSubscriptionExpiry(renewalInterval))
	member.mapVersion, member.memberSequence, member.localSequence = mapVersion, sequence, n.host.RequireFresh().Sequence
	for _, w := range updates {
		if h.removeWatch(member, w.id); w.member != nil {
			w.member, w.addedSequence, member.addedSequence = member, member.localSequence, member.localSequence
			h.addWatch(w)
		}
	}
	e.PutBool(true)
	putNotification(e, h.takeOverdueChanges(member))
	e.PutUint(h.getNotifiedRevision(member))
	return nil
}

// getNotifiedRevision returns a revision up to which member has received every change, or 0.
func (h *watchedSlice) getNotifiedRevision(member *memberWatches) uint64 {
	if len(member.fired) > 0 || member.addedSequence > h.comparedSequence {
		return 0
	}
	return h.comparedRevision
}

// NoticeRevision reports that the head at start has a new revision in the cache.
func (n *Notifier) NoticeRevision(start string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if h := n.slices[getOwnerGroupID(start)]; h != nil {
		background.NotifyChannel(h.wake)
	}
}

// watchSlice runs while h has members. An owner sees its own PUTs in the cache, and those of others by one GET per
// PollInterval, or per the lowest maxAge of the watches if that is longer. A replica shares the calls of its reads.
func (n *Notifier) watchSlice(ctx context.Context, h *watchedSlice) {
	// All watches but h.added have been compared with compared.
	var compared head.ChangeBase
	var reloadAt time.Time
	for freshness := n.host.RequireFresh(); background.SleepFor(ctx, policy.NotificationInterval) == nil &&
		background.SleepUnless(ctx, min(time.Until(reloadAt), policy.SubscriptionRenewal), h.wake) == nil; {
		if reloadAt = time.Now().Add(policy.SubscriptionRenewal); !n.expireMembers(h) {
			return
		}
		n.mutex.Lock()
		maxAge, hasWatch := h.index.findMaxAge()
		added, span, nextFreshness := h.added, h.span, n.host.RequireFresh()
		h.added, maxAge = nil, max(maxAge, n.Settings.PollInterval)
		n.mutex.Unlock()
		if !hasWatch {
			compared = head.ChangeBase{}
			n.notifyMembers(h, nil)
			continue
		}
		stepContext, cancel := context.WithTimeout(ctx, n.store.GetDelay(policy.PeerCallTimeout))
		view, err := n.loadWatchedView(stepContext, h, freshness.Sequence, maxAge)
		switch freshness = nextFreshness; {
		case errors.Is(err, overload.ErrShed):
			n.mutex.Lock()
			h.added, reloadAt = append(h.added, added...), time.Time{}
			n.mutex.Unlock()
		case err != nil:
			n.fireWatches(h, 0, nil, n.listCandidates(h, nil, []keyrange.Range{{}})) // The subscribers meet the error themselves.
		default:
			n.compareWatches(stepContext, h, view, n.listCandidates(h, added, view.ListPossibleChanges(stepContext, n.getNodes(h.bounds), span, compared)))
			n.mutex.Lock()
			h.comparedSequence, h.comparedRevision = freshness.Sequence, view.Revision
			n.mutex.Unlock()
			if compared, reloadAt = view.GetChangeBase(), view.requestedAt.Add(maxAge); h.bounds != (keyrange.Range{}) {
				reloadAt = time.Time{}
			}
		}
		cancel()
		n.notifyMembers(h, view)
	}
}

// loadWatchedView returns a view that follows the last round's sequence or, for an owned head, one that is younger than maxAge.
func (n *Notifier) loadWatchedView(ctx context.Context, h *watchedSlice, sequence uint64, maxAge time.Duration) (*servedView, error) {
	if h.bounds != (keyrange.Range{}) {
		return n.replicas.getFollower(h.sliceID).loadView(ctx, delivery.Freshness{Sequence: max(sequence, h.neededSequence)}, func(*servedView) {})
	}
	stored, err := n.host.LoadStoredView(ctx, h.start, delivery.Freshness{Sequence: h.neededSequence, MaxAge: maxAge})
	if err != nil {
		return nil, err
	}
	return n.revisions.retainStoredView(stored), nil
}

// listCandidates returns added and the watches that overlap changes.
func (n *Notifier) listCandidates(h *watchedSlice, added []*watch, changes []keyrange.Range) []*watch {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Concat(added, h.index.selectWatches(changes))
}

// compareWatches fires those of candidates that view may have changed. Only the goroutine of h uses the revisions of their reads.
func (n *Notifier) compareWatches(ctx context.Context, h *watchedSlice, view *servedView, candidates []*watch) {
	var changed, ended []*watch
	for _, w := range candidates {
		if w.addedSequence < h.comparedSequence {
			w.read.Revision = max(w.read.Revision, h.comparedRevision)
		}
		if _, isFenced := view.FindViolatedFence(w.fences); isFenced || !view.IsActive() || !view.Keys.ContainsRange(w.read.Keys) {
			ended = append(ended, w)
		} else if w.read.Revision < view.Revision {
			if view.MayInvalidateRead(ctx, n.getNodes(h.bounds), w.read) {
				changed = append(changed, w)
			}
			w.read.Revision = view.Revision
		}
	}
	n.fireWatches(h, view.Revision, changed, ended)
}

// expireMembers drops the members that have not renewed. If none remains, it removes h and returns false.
func (n *Notifier) expireMembers(h *watchedSlice) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	now := time.Now()
	for _, member := range h.members {
		if member.expiresAt.Before(now) {
			h.removeMember(member)
		}
	}
	if len(h.members) == 0 {
		delete(n.slices, h.groupID)
	}
	return len(h.members) > 0
}
