package peer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// notification lists the subscriptions of one member that may have changed up to revision, and those that have ended.
type notification struct {
	revision             uint64
	changedIDs, endedIDs []uint64
}

func putNotification(e *codec.Encoder, n notification) {
	e.PutUint(n.revision)
	codec.PutList(e, n.changedIDs, (*codec.Encoder).PutUint)
	codec.PutList(e, n.endedIDs, (*codec.Encoder).PutUint)
}

func getNotification(d *codec.Decoder) notification {
	return notification{d.GetUint(), codec.GetList(d, (*codec.Decoder).GetUint), codec.GetList(d, (*codec.Decoder).GetUint)}
}

// fireWatches records that revision has changed some watches, and ends others.
func (n *Notifier) fireWatches(h *watchedSlice, revision uint64, changed, ended []*watch) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index, w := range slices.Concat(changed, ended) {
		if w.member.watches[w.id] != w || w.hasEnded {
			continue
		}
		if w.firedRevision, w.hasEnded = revision, index >= len(changed); w.hasEnded {
			h.index.removeWatch(w)
		}
		if len(w.member.fired) == 0 {
			w.member.firedAt = time.Now()
		}
		w.member.fired[w.id] = w
	}
}

// listChanges returns the fired watches, and the single keys of those that have changed.
func (m *memberWatches) listChanges() (changes notification, keys []string) {
	fired := slices.SortedFunc(maps.Values(m.fired), func(first, second *watch) int { return cmp.Compare(first.id, second.id) })
	for _, w := range fired {
		if w.hasEnded {
			changes.endedIDs = append(changes.endedIDs, w.id)
			continue
		}
		changes.revision, changes.changedIDs = max(changes.revision, w.firedRevision), append(changes.changedIDs, w.id)
		if w.read.Keys.IsSingleKey() {
			keys = append(keys, w.read.Keys.Start)
		}
	}
	return changes, keys
}

// acknowledgeChanges forgets what member has received, unless it has changed again.
func (h *watchedSlice) acknowledgeChanges(member *memberWatches, changes notification) {
	for _, id := range changes.changedIDs {
		if w := member.fired[id]; w != nil && !w.hasEnded && w.firedRevision <= changes.revision {
			delete(member.fired, id)
		}
	}
	for _, id := range changes.endedIDs {
		h.removeWatch(member, id)
	}
	member.firedAt = time.Now()
}

// takeOverdueChanges returns what no notification has delivered in time. If the reply with it is lost too, the member replaces all its subscriptions.
func (h *watchedSlice) takeOverdueChanges(member *memberWatches) (changes notification) {
	if time.Since(member.firedAt) >= policy.NotificationTimeout {
		changes, _ = member.listChanges()
		h.acknowledgeChanges(member, changes)
	}
	return changes
}

// notifyMembers calls each member that has fired watches and no outstanding call. view is the last that has been compared, or nil.
func (n *Notifier) notifyMembers(h *watchedSlice, view *servedView) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var due []*memberWatches
	for _, member := range h.members {
		if view != nil && view.sequence > member.localSequence {
			member.confirmedSequence = member.memberSequence
		}
		switch {
		case len(member.fired) == 0 || member.isNotifying:
		case view != nil && member.confirmedSequence != member.memberSequence && !member.isDeferred:
			// With this view, the callers that the last notification has woken would each have to read.
			member.isDeferred, h.neededSequence = true, max(h.neededSequence, member.localSequence)
			background.NotifyChannel(h.wake)
		default:
			member.isNotifying, member.isDeferred, due = true, false, append(due, member)
		}
	}
	slices.SortFunc(due, func(first, second *memberWatches) int { return cmp.Compare(first.id, second.id) })
	for _, member := range due {
		e := &codec.Encoder{Bytes: make([]byte, 0, 512)}
		changes, keys := member.listChanges()
		e.PutString(h.start)
		n.sliceMaps.putLaterMap(e, h.start, member.mapVersion)
		e.PutUint(member.confirmedSequence)
		putNotification(e, changes)
		n.Tasks.StartGoroutine(func(ctx context.Context) {
			ctx = overload.WithPriority(markRead(ctx), overload.PriorityRead)
			n.encodeChangedKeys(ctx, e, h.groupID, view, keys)
			n.sendNotification(ctx, h, member, changes, e.Bytes)
		})
	}
}

// encodeChangedKeys appends a partial view of keys, which saves their subscriber a read for each, unless that is too large.
func (n *Notifier) encodeChangedKeys(ctx context.Context, e *codec.Encoder, id groupID, view *servedView, keys []string) {
	const maxViewSize = 256 << 10
	if size := len(e.Bytes); view != nil && len(keys) > 0 && len(keys) <= policy.MaxPartialViewCount {
		n.recordNotification(id, view, keys[0])
		ctx, cancel := context.WithTimeout(ctx, n.store.GetDelay(policy.Timeout(policy.NotificationTimeout)))
		defer cancel()
		extent := newBatchExtent(keys)
		if e.PutBool(true); !isViewTooLarge(&view.Contents, extent) &&
			n.encoder.encodePartialView(ctx, e, view, extent, fragmentLimits{bounds: id.bounds}) == nil && len(e.Bytes) <= maxViewSize {
			return
		}
		e.Bytes = e.Bytes[:size]
	}
	e.PutBool(false)
}

func (n *Notifier) sendNotification(ctx context.Context, h *watchedSlice, member *memberWatches, changes notification, payload []byte) {
	n.Telemetry.CountEvent(telemetry.ReplicaNotified)
	d, err := n.CallMember(ctx, member.id, methodNotify, codec.CompressMessage(payload))
	if err != nil {
		_ = background.SleepFor(ctx, n.Settings.AddJitter(policy.NotificationTimeout)) // The goroutine of h ends with ctx too.
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err == nil {
		h.acknowledgeChanges(member, changes)
		member.mapVersion, member.memberSequence, member.localSequence = d.GetUint(), d.GetUint(), n.host.RequireFresh().Sequence
	}
	if member.isNotifying = false; len(member.fired) > 0 {
		background.NotifyChannel(h.wake)
	}
}

// recordNotification counts a notification of key as load of its slice.
func (n *Notifier) recordNotification(id groupID, view *servedView, key string) {
	n.Mesh.RecordRead(id.unit, HashHead(id.start))
	if load := (slicing.Load{Key: key, NotificationCount: 1}); id.bounds == (keyrange.Range{}) {
		n.sliceMaps.recordLoad(&view.Slice, load)
	} else {
		n.replicas.getFollower(id.sliceID).recordLoad(load)
	}
}
