package peer

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// An instance has one subscription per key range, whatever the count of its listeners. It is at the replica of
// that range, or else at the owner, and stays there when it is notified. A notification is a hint: the listener
// then reads again. One call updates and renews all subscriptions of an instance to one slice.

const (
	methodSubscribe mesh.Method = iota + 24
	methodNotify
)

// Subscription asks for a hint once Read may be stale, or one of Fences is violated. The
// caller has to poll instead if Read.Revision has an intent in Read.Keys that may still commit.
type Subscription struct {
	Read   head.Read
	Fences []head.Fence
	// MaxAge, which only a feed sets, replaces PollInterval as the time within which the owner notices the write of another instance.
	MaxAge time.Duration
	// Hints has a buffer. It receives true for a notification, and false if no member answers.
	Hints chan bool
}

// Subscriber has the subscriptions of an instance. Its mutex guards them and their groups too.
type Subscriber struct {
	*Endpoint
	client    *Client
	sliceMaps *SliceMaps

	mutex  sync.Mutex
	lastID uint64
	byKey  map[subscriptionKey]*sharedSubscription
	byID   map[uint64]*sharedSubscription
	groups map[groupID]*subscriptionGroup
	// isChecking means that checkGroups runs.
	isChecking bool
	// waitViews has the last partial view of a single key that a notification has carried, or a wait has read.
	waitViews map[keyrange.Range]waitView
}

type waitView struct {
	*delivery.View
	receivedAt time.Time
}

type subscriptionKey struct {
	keys keyrange.Range
	// encodedFences makes the key comparable.
	encodedFences string
	maxAge        time.Duration
}

type sharedSubscription struct {
	subscriptionKey
	// start is that of the head that probably owns keys.
	start string
	id    uint64
	// group is nil while relocateSubscriptions has it.
	group  *subscriptionGroup
	fences []head.Fence
	// Every change after revision, except by the attempts in observed, is going to be notified.
	revision uint64
	observed []tree.TransactionID
	// There is none up to unchangedRevision, so the next replica need not search old nodes.
	unchangedRevision uint64
	// listeners has been empty since idleAt, if it is.
	listeners []*listener
	idleAt    time.Time
}

type listener struct {
	hints    chan bool
	revision uint64
	// index is in sharedSubscription.listeners.
	index int
}

func (l *listener) sendHint(isNotification bool) {
	select {
	case l.hints <- isNotification:
	default:
	}
}

func newSubscriber(client *Client) *Subscriber {
	return &Subscriber{
		Endpoint: client.Endpoint, client: client, sliceMaps: client.sliceMaps,
		byKey: map[subscriptionKey]*sharedSubscription{}, byID: map[uint64]*sharedSubscription{}, groups: map[groupID]*subscriptionGroup{},
		waitViews: map[keyrange.Range]waitView{},
	}
}

// AddSubscription subscribes to the head that starts at start, until cancel is called.
func (s *Subscriber) AddSubscription(start string, subscription *Subscription) (cancel func()) {
	key := subscriptionKey{keys: subscription.Read.Keys, maxAge: subscription.MaxAge}
	if len(subscription.Fences) > 0 {
		var e codec.Encoder
		head.PutCondition(&e, head.Read{}, subscription.Fences)
		key.encodedFences = string(e.Bytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := s.byKey[key]
	if shared == nil {
		s.lastID++
		shared = &sharedSubscription{subscriptionKey: key, start: start, id: s.lastID, fences: subscription.Fences, revision: subscription.Read.Revision, observed: subscription.Read.Observed}
		s.joinGroupLocked(shared, s.sliceMaps.GetSliceMap(start))
		s.byKey[shared.subscriptionKey], s.byID[shared.id] = shared, shared
	}
	added := &listener{subscription.Hints, subscription.Read.Revision, len(shared.listeners)}
	if shared.listeners = append(shared.listeners, added); added.revision < shared.revision {
		s.dropEarlierViewLocked(shared.keys, shared.revision)
		added.sendHint(true)
	}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		last := len(shared.listeners) - 1
		shared.listeners[added.index], shared.listeners[last].index = shared.listeners[last], added.index
		shared.listeners, shared.idleAt = slices.Delete(shared.listeners, last, last+1), time.Now()
	}
}

// dropEarlierViewLocked keeps a listener that has received a hint from reading again a view before revision.
func (s *Subscriber) dropEarlierViewLocked(keys keyrange.Range, revision uint64) {
	if view, found := s.waitViews[keys]; found && view.Revision < revision {
		delete(s.waitViews, keys)
	}
}

// endSubscriptionLocked sends a hint to all listeners of shared. A later listener starts another subscription.
func (s *Subscriber) endSubscriptionLocked(shared *sharedSubscription, isNotification bool) {
	shared.leaveGroup()
	delete(s.byKey, shared.subscriptionKey)
	delete(s.byID, shared.id)
	delete(s.waitViews, shared.keys)
	for _, l := range shared.listeners {
		l.sendHint(isNotification)
	}
}

// FindWaitView returns the partial view of extent that a notification or a wait has recently received, or nil.
// It returns none with intents, whose commits no subscription reports.
func (s *Subscriber) FindWaitView(start string, extent *head.Extent) *delivery.View {
	if !isKeyExtent(extent) {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if view, found := s.waitViews[extent.Keys]; found && view.Keys.Start == start &&
		!slices.ContainsFunc(view.Intents, func(in head.Intent) bool { return in.HasWriteIn(extent.Keys) }) {
		return view.View
	}
	return nil
}

// storeWaitViews keeps the view that waits have read. If a wait ends at once, its caller usually waits for the next change.
func (s *Subscriber) storeWaitViews(view *delivery.View, keys []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range keys {
		s.storeViewLocked(keyrange.ForKey(key), view)
	}
	s.startChecksLocked()
}

func (s *Subscriber) storeViewLocked(keys keyrange.Range, view *delivery.View) {
	if known, found := s.waitViews[keys]; found && known.Keys.Start == view.Keys.Start {
		view = delivery.SelectLaterView(known.View, view)
	}
	s.waitViews[keys] = waitView{view, time.Now()}
}

// serveNotification delays its reply. That batches the next notification, and lets the woken callers wait
// again first: the reply's sequence then follows their calls, so the next view ends those without a read.
func (s *Subscriber) serveNotification(ctx context.Context, d *codec.Decoder, e *codec.Encoder) (err error) {
	if err = codec.DecompressMessage(d); err != nil {
		return err
	}
	start, laterMap, sequence, changes := d.GetString(), slicing.GetMap(d), d.GetUint(), getNotification(d)
	var view *delivery.View
	if d.GetBool() {
		if view, err = s.client.decodeView(d, start, time.Now()); err != nil {
			return err
		}
		view.Sequence = sequence
	}
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	s.sliceMaps.startedCount.Add(1)
	s.sliceMaps.StoreSliceMap(start, laterMap)
	s.receiveNotification(changes, view)
	err = background.SleepUnless(ctx, policy.NotificationInterval, s.Tasks.GetDraining())
	e.PutUint(s.sliceMaps.getMap(start).Version)
	e.PutUint(s.host.RequireFresh().Sequence)
	return err
}

// receiveNotification wakes the listeners that precede changes. view, if it is not nil, has the single keys among those.
func (s *Subscriber) receiveNotification(changes notification, view *delivery.View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, id := range changes.changedIDs {
		shared := s.byID[id]
		if shared == nil || changes.revision <= shared.revision {
			continue
		}
		shared.revision, shared.observed = changes.revision, nil
		if s.dropEarlierViewLocked(shared.keys, changes.revision); view != nil && shared.keys.IsSingleKey() {
			s.storeViewLocked(shared.keys, view)
		}
		for _, l := range shared.listeners {
			if l.revision < changes.revision {
				l.sendHint(true)
			}
		}
	}
	var ended []*sharedSubscription
	for _, id := range changes.endedIDs {
		if shared := s.byID[id]; shared != nil && shared.group != nil {
			shared.leaveGroup()
			delete(s.waitViews, shared.keys)
			ended = append(ended, shared)
		}
	}
	if len(ended) > 0 {
		s.Tasks.StartGoroutine(func(ctx context.Context) { s.relocateSubscriptions(ctx, ended) })
	}
}

// relocateSubscriptions moves the subscriptions that a split or a merge has ended to their new
// heads, so that thousands of listeners need not read again. The listeners of all others do.
func (s *Subscriber) relocateSubscriptions(ctx context.Context, ended []*sharedSubscription) {
	ctx, cancel := context.WithTimeout(overload.WithPriority(ctx, overload.PriorityRead), s.store.GetDelay(policy.Timeout(policy.SubscriptionRenewal)))
	defer cancel()
	slices.SortFunc(ended, func(first, second *sharedSubscription) int {
		return strings.Compare(first.keys.Start, second.keys.Start)
	})
	var view *delivery.View
	var err error
	for _, shared := range ended {
		for err == nil && (view == nil || !view.IsActive() || !view.Keys.ContainsKey(shared.keys.Start)) {
			if view, err = s.host.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(shared.keys.Start)}, s.host.RequireFresh()); err == nil && !view.IsActive() {
				err = background.SleepFor(ctx, policy.NotificationInterval)
			}
		}
		s.mutex.Lock()
		if err == nil && view.Keys.Start != shared.start && view.Keys.ContainsRange(shared.keys) {
			shared.start = view.Keys.Start
			s.joinGroupLocked(shared, s.sliceMaps.GetSliceMap(shared.start))
		} else {
			s.endSubscriptionLocked(shared, true)
		}
		s.mutex.Unlock()
	}
}
