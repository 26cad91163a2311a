// Package mailbox carries requests and calls to the owner of a head through the store. See journal/one-store-route.md.
//
// Senders add entries to the slots of a mailbox with conditional PUTs, and the owner polls the slots. An entry is either of:
//   - A request, from an instance that cannot call the owner. The head has the count of slots, and the result.
//   - A call, from a member that reaches no other. While the mailbox is open for calls, the owner
//     writes a reply object for each group of slots. The first also has the count of slots, a partial
//     view of the head, and the time that calls take, by which callers refuse new transactions.
//
// Like the network, a mailbox may lose, repeat or delay an entry, and two members may serve it at once. A reply always comes
// from a handler that started after its call. Clocks only decide when an entry is dropped, and whether a mailbox counts as open.
package mailbox

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/base/keyed"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	// MaxMessageSize bounds a request and a reply, because the other callers of the head download them too.
	MaxMessageSize = 32 << 10
	// maxBatchSize bounds the requests that one PUT adds to a slot, and the replies in a reply object.
	maxBatchSize = 32 * MaxMessageSize
	// maxStatusCount bounds the mailboxes whose status an instance caches.
	maxStatusCount = 4096
)

// ErrClosed means that no owner serves a mailbox. A call with this error may have been handled, or may be later.
var ErrClosed = errors.New("the mailbox is closed")

// Service is one instance as a caller and as an owner of mailboxes.
type Service struct {
	instance.Services
	store *storeio.Client
	names storeio.Names

	// These are indexed by the start key of the head.
	statuses    *lru.Cache[string, status]
	statusReads background.SharedCalls[string, status]
	senders     keyed.Map[senderState]
	// openings has the time of the last RequestOpening that has sent a request.
	openings  *lru.Cache[string, time.Time]
	lastCall  atomic.Pointer[answeredCall]
	admission admissionDraw

	receiveRequests func(context.Context, []*head.Request)
	readerMutex     sync.Mutex
	readers         map[Address]*reader
}

// status is what a GET of a reply object has returned at readAt. slotCount is 0 if the mailbox is closed.
type status struct {
	slotCount                   uint64
	view                        string
	isGrouped, requestsSearches bool
	callTime                    time.Duration
	readAt                      time.Time
	// getTime is the duration of that GET. confirmedGetTime is the lower of it and that of the GET before.
	getTime, confirmedGetTime time.Duration
	// closedAt is when a GET last found the mailbox closed after one that found it open.
	closedAt time.Time
}

// getGroup returns the index of the reply object for the calls in the slot at slotIndex.
func getGroup(slotIndex uint64, isGrouped bool) uint64 {
	if !isGrouped {
		return 0
	}
	return slotIndex / policy.SlotGroupSize
}

func getMaxSlotCount(isGrouped bool) uint64 {
	if isGrouped {
		return policy.MaxGroupedSlotCount
	}
	return policy.MaxSlotCount
}

// NewService returns a Service. It sends no request until it is used. receiveRequests gets the requests of each slot in order.
func NewService(store *storeio.Client, names storeio.Names, receiveRequests func(context.Context, []*head.Request)) *Service {
	statuses, _ := lru.New[string, status](maxStatusCount) // New fails only for a size below 1.
	openings, _ := lru.New[string, time.Time](maxStatusCount)
	return &Service{
		Services: store.Services, store: store, names: names, statuses: statuses, openings: openings,
		receiveRequests: receiveRequests, readers: map[Address]*reader{},
	}
}

// getPrefix returns a prefix among the outboxes, because an erasure overwrites every object there.
func (s *Service) getPrefix(start string) string {
	id := head.GetID(start)
	return fmt.Sprintf("%s%x/", s.names.GetAllOutboxesPrefix(), id[:])
}

// getReplyObjectName gives each group a directory, as getSlotName does.
func (s *Service) getReplyObjectName(start string, group uint64) string {
	if group == 0 {
		return s.getPrefix(start) + "replies"
	}
	return fmt.Sprintf("%sgroup-%d/replies", s.getPrefix(start), group)
}

// IsKnownOpen reports whether a recent GET has found the mailbox of the head at start open. That outlasts a
// transaction, whose Commit would otherwise download the head after a slow Prewrite. A call checks an older status again.
func (s *Service) IsKnownOpen(start string) bool {
	known, _ := s.statuses.Get(start)
	return known.slotCount > 0 && time.Since(known.readAt) < s.store.GetDelay(3*policy.MailboxTimeout)
}

// RequestsSearches reports whether the owner of the head at start asks callers to search for their inserted keys before a Commit.
func (s *Service) RequestsSearches(start string) bool {
	known, _ := s.statuses.Get(start)
	return known.requestsSearches
}

// LoadView returns what Owner.EncodeView has returned for the head at start, from a GET that is at most maxAge old, or ErrClosed.
func (s *Service) LoadView(ctx context.Context, start string, maxAge policy.Delay) (string, error) {
	known, found := s.statuses.Get(start)
	if known.slotCount == 0 {
		maxAge = policy.SlotPollInterval
	}
	if !found || time.Since(known.readAt) >= s.getUsualDelay(maxAge) {
		var err error
		known, err = s.statusReads.ShareCall(ctx, start, func() (status, error) {
			_, err := s.readReplyObject(ctx, start, 0)
			current, _ := s.statuses.Get(start)
			return current, err
		})
		if err != nil {
			return "", err
		}
	}
	if known.slotCount == 0 {
		return "", ErrClosed
	}
	return known.view, nil
}

// readReplyObject sends a GET, and caches the status of group 0.
func (s *Service) readReplyObject(ctx context.Context, start string, group uint64) (replyObject, error) {
	requestedAt, sentAt := s.store.GetConvergentMicros(), time.Now()
	object, err := s.store.GetObject(ctx, s.getReplyObjectName(start, group), objectstore.NoETag)
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return replyObject{}, err
	}
	decoded := decodeReplyObject(object.Body)
	if group > 0 {
		return decoded, nil
	}
	previous, _ := s.statuses.Get(start)
	current := status{readAt: time.Now(), closedAt: previous.closedAt, getTime: time.Since(sentAt)}
	current.confirmedGetTime = min(current.getTime, previous.getTime)
	if s.isWithin(policy.MailboxTimeout, decoded.writtenAt, requestedAt) || s.isWithin(policy.MailboxTimeout, decoded.writtenAt, s.store.GetConvergentMicros()) {
		current.slotCount, current.view = min(decoded.slotCount, getMaxSlotCount(decoded.isGrouped)), strings.Clone(decoded.view)
		current.isGrouped, current.requestsSearches, current.callTime = decoded.isGrouped, decoded.requestsSearches, decoded.callTime
	}
	if current.slotCount == 0 && previous.slotCount > 0 {
		current.closedAt = current.readAt
	}
	s.statuses.Add(strings.Clone(start), current)
	return decoded, nil
}

// getPollInterval returns the pause between two polls of one object. It does not grow on a slow store, whose GETs space the polls already.
func (s *Service) getPollInterval() time.Duration {
	return min(s.store.GetDelay(policy.SlotPollInterval), time.Duration(policy.SlotPollInterval))
}

// getUsualDelay is GetDelay for a caller's timeouts. One slow server would otherwise extend them beyond the deadline of every call.
func (s *Service) getUsualDelay(delay policy.Delay) time.Duration {
	return delay.GetDuration(s.store.GetUsualRoundTrip())
}

// isWithin reports whether two convergent times differ by at most timeout.
func (s *Service) isWithin(timeout policy.Timeout, first, second uint64) bool {
	return head.GetDistance(first, second) <= uint64(s.store.GetDelay(timeout).Microseconds())
}
