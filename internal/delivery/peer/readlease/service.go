// Package readlease lets the owner of a head, and its replicas, answer strong reads from memory. See journal/read-leases.md.
//
// Invariants:
//   - A PUT that changes a key is sent only when each unexpired lease and sub-lease on that key has its Invalidation, or has ended.
//   - A lease lasts for its Duration from the start of the last store request that has returned it unrevoked.
//   - A sub-lease ends no later than the lease that granted it would without a renewal.
//   - A lease is used only if the clocks of two machines show that it has not expired, unless all members are on one.
package readlease

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// Methods that the Service calls.
const (
	MethodReadClock mesh.Method = iota + 56
	MethodInvalidate
	MethodRelease
)

// maxRecordCount bounds the heads and the members that a Service has statistics of.
const maxRecordCount = 4096

// Host is the instance of a Service.
type Host interface {
	// CallMember returns the reply of member, which may be this instance.
	CallMember(ctx context.Context, member mesh.MemberID, method mesh.Method, payload []byte) (*codec.Decoder, error)
	// OwnsHead reports whether this instance considers itself the owner of the head at start.
	OwnsHead(start string) bool
	// LoadStoredView returns a complete view of the head at start, without a peer.
	LoadStoredView(ctx context.Context, start string, freshness delivery.Freshness) (*delivery.View, error)
	// StoreLease tries to replace base with a revision that differs only in lease. It returns a later revision than base.
	StoreLease(ctx context.Context, base *delivery.View, lease head.ReadLease) (*delivery.View, error)
	// RemoveOtherLease tries to end the lease of another member in base, and to remove it.
	RemoveOtherLease(ctx context.Context, base *delivery.View)
}

// Service has the leases that one instance holds, and its readings of other members' clocks.
type Service struct {
	instance.Services
	mesh *mesh.Mesh
	host Host
	// origin is the zero of the clock that the instance reports.
	origin    time.Time
	machineID uint64

	// leases has each *heldLease by start key. One is removed only after it has ended.
	leases  sync.Map
	demands *lru.Cache[string, *demand]
	clocks  *lru.Cache[mesh.MemberID, *memberClock]
	// lateMembers has the time of each member's last late acknowledgement.
	lateMembers   *lru.Cache[mesh.MemberID, time.Time]
	witnessSearch witnessSearch
	// subLeaseEnd is the time since origin by which each sub-lease of this instance has expired at its holder.
	subLeaseEnd atomicmax.Uint64
	isClosing   atomic.Bool
}

// NewService returns a Service that holds no lease.
func NewService(services instance.Services, members *mesh.Mesh, host Host, machineID uint64) *Service {
	s := &Service{Services: services, mesh: members, host: host, origin: time.Now(), machineID: machineID}
	// New fails only for a size below 1.
	s.demands, _ = lru.New[string, *demand](maxRecordCount)
	s.clocks, _ = lru.New[mesh.MemberID, *memberClock](maxRecordCount)
	s.lateMembers, _ = lru.New[mesh.MemberID, time.Time](maxRecordCount)
	return s
}

// AddDriftMargin returns the time on one monotonic clock within which duration elapses on every other.
func AddDriftMargin(duration time.Duration) time.Duration { return duration + duration/10 }

// getOrAdd returns the record of key, which is the zero value at first.
func getOrAdd[Key comparable, Record any](records *lru.Cache[Key, *Record], key Key) *Record {
	if record, found := records.Get(key); found {
		return record
	}
	added := new(Record)
	if concurrent, found, _ := records.PeekOrAdd(key, added); found {
		return concurrent
	}
	return added
}
