package peer

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// A wait subscribes to its reads at their owners. A notification is a hint: the wait then validates its reads. An
// instance renews its subscriptions to one head with one call, whose reply repeats the notifications.

// An earlier release uses methods 20 and 21. Its waits poll if their owner lacks those, and so do the waits of this one.
const (
	methodSubscribe mesh.Method = iota + 24
	methodNotify
)

// maxUpdateCount bounds the subscriptions in one call.
const maxUpdateCount = 512

// Subscription asks for a hint once Read may be stale, or one of Fences is violated.
type Subscription struct {
	Read   head.Read
	Fences []head.Fence
	// MaxAge, if set, replaces PollInterval as the time within which the owner notices the write of another instance.
	MaxAge time.Duration
	// Hints has a buffer. It receives true for a notification, and false if no owner answers.
	Hints chan bool
}

// subscriber has the subscriptions of an instance. Its mutex guards them too.
type subscriber struct {
	mutex  sync.Mutex
	lastID uint64
	heads  map[string]*subscribedHead
}

type subscribedHead struct {
	subscriptions map[uint64]*Subscription
	// changedIDs has the additions and removals that the owner does not know.
	changedIDs []uint64
	wake       chan struct{}
}

// AddSubscription subscribes at the owner of the head that starts at start, until cancel is called.
func (s *Service) AddSubscription(start string, subscription *Subscription) (cancel func()) {
	s.subscriber.mutex.Lock()
	defer s.subscriber.mutex.Unlock()
	h := s.subscriber.heads[start]
	if h == nil {
		start, h = strings.Clone(start), &subscribedHead{subscriptions: map[uint64]*Subscription{}, wake: make(chan struct{}, 1)}
		s.subscriber.heads[start] = h
		s.Tasks.StartGoroutine(func(ctx context.Context) { s.renewSubscriptions(ctx, start, h) })
	}
	s.subscriber.lastID++
	id := s.subscriber.lastID
	h.subscriptions[id], h.changedIDs = subscription, append(h.changedIDs, id)
	background.NotifyChannel(h.wake)
	return func() {
		s.subscriber.mutex.Lock()
		defer s.subscriber.mutex.Unlock()
		delete(h.subscriptions, id)
		h.changedIDs = append(h.changedIDs, id)
	}
}

// renewSubscriptions runs while h has subscriptions. version names the last update that the owner has, and 0
// replaces all. It is random: a former owner, or one that has received a late call, could have an equal count of other updates.
func (s *Service) renewSubscriptions(ctx context.Context, start string, h *subscribedHead) {
	for version := uint64(0); background.SleepUnless(ctx, policy.SubscriptionRenewal, h.wake) == nil; {
		nextVersion := max(s.Settings.GetRandom(), 1)
		update := s.encodeUpdate(start, h, version, nextVersion)
		if update == nil {
			return
		}
		d, err := s.CallOwner(ctx, HashHead(start), methodSubscribe, update)
		switch version = nextVersion; {
		case err != nil:
			version = 0
			s.subscriber.mutex.Lock()
			h.sendHints(slices.Sorted(maps.Keys(h.subscriptions)), false)
			s.subscriber.mutex.Unlock()
		case d.GetBool():
			s.receiveNotifications(start, d)
		default:
			version = 0
			background.NotifyChannel(h.wake)
		}
	}
}

// encodeUpdate returns the next call for h. If h has no subscriptions, it removes h and returns nil.
func (s *Service) encodeUpdate(start string, h *subscribedHead, version, nextVersion uint64) []byte {
	s.subscriber.mutex.Lock()
	defer s.subscriber.mutex.Unlock()
	if len(h.subscriptions) == 0 {
		delete(s.subscriber.heads, start)
		return nil
	}
	if version == 0 {
		h.changedIDs = slices.Sorted(maps.Keys(h.subscriptions))
	}
	ids := h.changedIDs[:min(len(h.changedIDs), maxUpdateCount)]
	if h.changedIDs = h.changedIDs[len(ids):]; len(h.changedIDs) > 0 {
		background.NotifyChannel(h.wake)
	}
	var e codec.Encoder
	e.PutString(start)
	e.PutUint(uint64(s.Mesh.GetSelf()))
	e.PutUint(version)
	e.PutUint(nextVersion)
	codec.PutList(&e, ids, func(e *codec.Encoder, id uint64) {
		subscription := h.subscriptions[id]
		e.PutUint(id)
		if e.PutBool(subscription != nil); subscription != nil {
			head.PutCondition(e, subscription.Read, subscription.Fences)
			e.PutInt(int64(subscription.MaxAge))
		}
	})
	return e.Bytes
}

func (s *Service) serveNotification(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
	s.receiveNotifications(d.GetString(), d)
	e.PutBool(true)
	return d.FinishDecoding()
}

func (s *Service) receiveNotifications(start string, d *codec.Decoder) {
	ids := codec.GetList(d, (*codec.Decoder).GetUint)
	s.subscriber.mutex.Lock()
	defer s.subscriber.mutex.Unlock()
	if h := s.subscriber.heads[start]; h != nil {
		h.sendHints(ids, true)
	}
}

func (h *subscribedHead) sendHints(ids []uint64, isNotification bool) {
	for _, id := range ids {
		if subscription := h.subscriptions[id]; subscription != nil {
			select {
			case subscription.Hints <- isNotification:
			default:
			}
		}
	}
}
