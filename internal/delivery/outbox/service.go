// Package outbox carries requests for hot heads to the one instance that writes
// them (flat combining), through the store alone.
//
// A hot head names a group. Each instance has one outbox object per group. The
// group's combiner lists the outboxes, reads the changed ones and applies their
// requests. Writers find their results in the head.
//
// All of this may lose, repeat or delay a request, and two instances may both act
// as a group's combiner. That costs time only: safety comes from head.ApplyRequest.
package outbox

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/mailbox"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// Host is the instance whose requests a Service carries, and which applies those of others.
type Host interface {
	delivery.Heads
	// EnqueueRequest adds p to the queue of view's head.
	EnqueueRequest(view *delivery.View, p *delivery.Pending)
	// IsActingOwner reports whether peers send this instance their requests to the head that starts at start.
	IsActingOwner(start string) bool
	// WakeQueues starts a round in every queue, because a combiner may have changed.
	WakeQueues()
}

// Service is one instance's outboxes and combiner roles.
type Service struct {
	instance.Services
	// Mailboxes carries the requests for the heads that owners write.
	Mailboxes *mailbox.Service

	store         *storeio.Client
	names         storeio.Names
	instanceID    uint64
	host          Host
	combinedHeads *lru.Cache[string, CombinedHead]
	// ownedSlot is the slot that the instance last wrote in any group, or nil.
	ownedSlot atomic.Pointer[uint64]

	mutex  sync.Mutex
	groups map[uint64]*group
	// delays has the last postings to any group, newest first.
	delays [delaySampleCount]delaySample
	// resignedAt is when the instance last resigned for lack of CPU.
	resignedAt time.Time
}

// group is the instance's state for one combiner group. Service.mutex guards it.
type group struct {
	*Service
	number uint64
	outbox outbox
	// role is set while this instance is the combiner.
	role       *role
	isWatching bool
	// watchLease owns the last ETag of the lease and the time of its first read. They outlive
	// the postings, so that calls whose timeout is below policy.LeaseTimeout replace a dead combiner too.
	leaseETag   objectstore.ETag
	leaseSeenAt time.Time
	// combinerLag is from the last change of the lease, which was read at lagReadAt.
	combinerLag time.Duration
	lagReadAt   time.Time
	// unservedAt is when an instance that declines the role last found no combiner.
	unservedAt time.Time
	// vacantAt is when the lease was last free, unless a combiner had released it while postings were waiting.
	vacantAt time.Time
	// stalledAt is when a route last gave up waiting for the combiner. Its PUT then moves the head to another group.
	stalledAt time.Time
}

// NewService returns a Service. It sends no request until something is posted.
func NewService(client *storeio.Client, names storeio.Names, host Host) *Service {
	s := &Service{Services: client.Services, store: client, names: names, instanceID: client.Settings.GetRandom() | 1, host: host, groups: map[uint64]*group{}}
	s.Mailboxes = mailbox.NewService(client, names, func(ctx context.Context, requests []*head.Request) {
		s.receiveRequests(ctx, requests, time.Now().Add(-client.GetDelay(policy.SlotMemory)))
	})
	s.combinedHeads, _ = lru.New[string, CombinedHead](maxCombinedHeadCount) // Fails only for a size below 1.
	return s
}

func (s *Service) getGroupLocked(number uint64) *group {
	g := s.groups[number]
	if g == nil {
		g = &group{Service: s, number: number}
		s.groups[number] = g
	}
	return g
}

// combinerState is who writes the heads of a group.
type combinerState int

const (
	// combinerIsRemote means that another instance is, or may be, the combiner.
	combinerIsRemote combinerState = iota
	// combinerIsSelf means that this instance is the combiner.
	combinerIsSelf
	// combinerIsAbsent means that there is no combiner and this instance will not become it.
	combinerIsAbsent
)

func (s *Service) getCombinerState(number uint64) combinerState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch g := s.getGroupLocked(number); {
	case g.role != nil:
		return combinerIsSelf
	case !g.unservedAt.IsZero() && time.Since(g.unservedAt) < s.store.GetDelay(policy.DeliveryTimeout):
		return combinerIsAbsent
	}
	return combinerIsRemote
}

// CombinesGroup reports whether this instance is the combiner of a group. The number 0 means no group.
func (s *Service) CombinesGroup(number uint64) bool {
	return number != 0 && s.getCombinerState(number) == combinerIsSelf
}

// IsCombiner reports whether this instance is the combiner of any group.
func (s *Service) IsCombiner() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, g := range s.groups {
		if g.role != nil {
			return true
		}
	}
	return false
}

// getInterval ignores the slowest requests, so that one slow server of the store does not delay the polls of every group.
func (s *Service) getInterval(interval policy.Interval) time.Duration {
	return interval.GetDuration(s.store.GetUsualRoundTrip())
}

func (s *Service) updateState(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// reportFailure logs an error after which writers post again, or fall back to their own PUTs.
func (g *group) reportFailure(ctx context.Context, task string, err error) {
	g.Telemetry.ReportFailure(ctx, task, err, slog.Uint64("group", g.number))
}
