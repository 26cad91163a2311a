package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/readlease"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// maxFollowerCount bounds the slices whose latest revision an instance keeps.
const maxFollowerCount = 64

// follower keeps one slice current at a replica.
//
// A strong read waits for a call that was sent after the read arrived. The head's validator, or else its owner, answers
// that from a store request that it sent after the call arrived. If a validator is late, the replica calls its alternate.
// If an owner is, the replica sends such a request itself.
type follower struct {
	sliceID
	server *replicaServer
	// confirmations shares the calls of strong reads, and reloads those of other reads, by their revision or 0.
	confirmations *delivery.Fetches[servedView]
	reloads       background.SharedCalls[uint64, *servedView]
	isReloading   atomic.Bool
	// latest has the highest revision so far, or nil. A change needs the lock of confirmations.
	latest atomic.Pointer[servedView]
	// load has not been reported to the owner.
	loadMutex sync.Mutex
	load      slicing.Load
	// ownerMapVersion is the version of the slicing.Map in the owner's last reply.
	ownerMapVersion atomic.Uint64
	// headSize is that of the last head that this replica has downloaded. nextHedgeAt is the uptime from which a hedge may download the next.
	headSize, nextHedgeAt atomic.Int64
	// alternateUntil is the uptime until which the calls for the validator go to its alternate.
	alternateUntil atomic.Int64
	subLease       readlease.SubLease
	// renewals shares the requests for subLease, by the revision that they wait for.
	renewals background.SharedCalls[uint64, struct{}]
}

func (s *replicaServer) getFollower(id sliceID) *follower {
	if f, found := s.followers.Get(id); found {
		return f
	}
	f := &follower{sliceID: sliceID{strings.Clone(id.start), id.bounds.CloneBounds()}, server: s}
	f.confirmations = delivery.NewFetches[servedView](s.Tasks, func() uint64 { return s.host.RequireFresh().Sequence })
	if concurrent, found, _ := s.followers.PeekOrAdd(f.sliceID, f); found {
		return concurrent
	}
	return f
}

func (f *follower) recordLoad(load slicing.Load) {
	f.loadMutex.Lock()
	defer f.loadMutex.Unlock()
	f.load = f.load.AddLoad(load)
}

func (f *follower) takeLoad() (load slicing.Load) {
	f.loadMutex.Lock()
	defer f.loadMutex.Unlock()
	load, f.load = f.load, load
	return load
}

// loadView returns a view that freshness accepts. It passes an earlier one to prefetch while it waits for the store.
func (f *follower) loadView(ctx context.Context, freshness delivery.Freshness, prefetch func(cached *servedView)) (*servedView, error) {
	if freshness.Sequence != 0 {
		return f.confirmations.LoadView(ctx, "", f, freshness, func() {
			if cached := f.latest.Load(); cached != nil {
				prefetch(cached)
			}
		})
	}
	for isOwn := false; ; {
		if view := f.FindViewLocked(freshness); view != nil && time.Since(view.receivedAt) < policy.MaxReplicaViewAge {
			if freshness.MaxAge != 0 && (isReloadDue(view.requestedAt, freshness.MaxAge) || isReloadDue(view.receivedAt, policy.MaxReplicaViewAge)) {
				f.startReload(freshness.MaxAge)
			}
			return view, nil
		}
		view, err := f.reloads.ShareCall(ctx, 0, func() (*servedView, error) {
			isOwn = true
			return f.fetchSlice(ctx, delivery.Freshness{MaxAge: (freshness.MaxAge + 1) / 2})
		})
		if err != nil || isOwn {
			return view, err
		}
	}
}

// isReloadDue reports whether a view from confirmedAt is about to be too old for the reads with maxAge, which may be 0.
func isReloadDue(confirmedAt time.Time, maxAge time.Duration) bool {
	return maxAge != 0 && time.Since(confirmedAt) > maxAge/2
}

// startReload keeps the next reads with maxAge from waiting for the store.
func (f *follower) startReload(maxAge time.Duration) {
	if !f.isReloading.Swap(true) {
		f.server.Tasks.StartGoroutine(func(ctx context.Context) {
			defer f.isReloading.Store(false)
			ctx, cancel := context.WithTimeout(markRead(ctx), policy.PrefetchTimeout)
			defer cancel()
			_, _ = f.fetchSlice(ctx, delivery.Freshness{MaxAge: (maxAge + 3) / 4}) // The read that needs a later view reports errors.
		})
	}
}

// loadRevision returns a revision that this instance or the owner retains.
func (f *follower) loadRevision(ctx context.Context, revision uint64) (*servedRevision, error) {
	if served := f.server.revisions.findRevision(revisionKey{f.sliceID, revision}); served != nil {
		return served, nil
	}
	view, err := f.reloads.ShareCall(ctx, revision, func() (*servedView, error) {
		view, err := f.requestSlice(ctx, sliceQuery{revision: revision, usesAlternate: f.isUsingAlternate()})
		if errors.Is(err, failure.ErrNotInPartialView) {
			return nil, nil // The reads that wait share that answer. After an error they would repeat the call, one at a time.
		}
		return view, err
	})
	if view == nil {
		return nil, cmp.Or(err, failure.ErrNotInPartialView)
	}
	f.storeView(view)
	return view.servedRevision, nil
}

// FindViewLocked implements delivery.FetchSource.
func (f *follower) FindViewLocked(freshness delivery.Freshness) *servedView {
	if view := f.latest.Load(); view != nil && freshness.AcceptsRequest(view.sequence, view.requestedAt) {
		return view
	}
	return nil
}

// GetFetchInterval implements delivery.FetchSource.
func (f *follower) GetFetchInterval(outstandingCount int) (interval time.Duration, isBlocked bool) {
	return f.server.store.GetDelay(policy.ReplicaFetchInterval), outstandingCount >= delivery.MaxFetchCount
}

// FetchView implements delivery.FetchSource.
func (f *follower) FetchView(ctx context.Context, beginRequest func() (uint64, time.Time)) error {
	sequence, _ := beginRequest()
	_, err := f.fetchSlice(ctx, delivery.Freshness{Sequence: sequence})
	return err
}

// fetchSlice returns the latest view after a request that freshness accepts.
func (f *follower) fetchSlice(ctx context.Context, freshness delivery.Freshness) (*servedView, error) {
	s := f.server
	bypassOwner := func(ctx context.Context) (*servedView, error) {
		s.Telemetry.CountEvent(telemetry.ReplicaOwnerBypassed)
		stored, err := s.host.LoadStoredView(ctx, f.start, freshness)
		if err != nil {
			return nil, err
		}
		f.headSize.Store(int64(stored.MemorySize))
		return s.revisions.retainStoredView(stored), nil
	}
	requestSlice := func(ctx context.Context, usesAlternate bool) (*servedView, error) {
		query := sliceQuery{isStrong: freshness.Sequence != 0, maxAge: freshness.MaxAge, usesAlternate: usesAlternate}
		view, err := f.requestSlice(overload.WithPriority(ctx, overload.PriorityRead), query)
		if errors.Is(err, ErrNoOwner) {
			return bypassOwner(ctx)
		}
		return view, err
	}
	hedgeDelay := max(s.store.GetDelay(policy.OwnerReplyTimeout), time.Duration(f.nextHedgeAt.Load())-s.store.GetUptime())
	hedge := func(ctx context.Context) (*servedView, error) {
		if !f.reserveHedge() {
			return nil, overload.ErrShed
		}
		return bypassOwner(ctx)
	}
	usesAlternate := f.isUsingAlternate()
	if freshness.Sequence != 0 && f.canUseAlternate() {
		hedgeDelay = s.store.GetDelay(policy.ValidatorReplyTimeout)
		hedge = func(ctx context.Context) (*servedView, error) {
			f.selectValidator(!usesAlternate)
			view, err := requestSlice(ctx, !usesAlternate)
			if err != nil { // Usually the late call has ended first.
				f.selectValidator(usesAlternate)
			}
			return view, err
		}
	}
	// An overloaded owner refuses the call before any commit. The hedge then serves all reads of the slice, so it gets reserved tokens.
	view, err := runHedged(overload.WithPriority(ctx, overload.PriorityMaintenance), s.Services, hedgeDelay, func(ctx context.Context) (*servedView, error) {
		return requestSlice(ctx, usesAlternate)
	}, hedge)
	if err != nil {
		return nil, err
	}
	view.sequence, view.receivedAt = max(view.sequence, freshness.Sequence), time.Now()
	return f.storeView(view), nil
}

// reserveHedge reports whether this replica's share of the downloads of the head allows another.
func (f *follower) reserveHedge() bool {
	replicaCount := 0
	for _, slice := range f.server.sliceMaps.getMap(f.start).Slices {
		replicaCount += len(slice.Units)
	}
	now, dueAt := f.server.store.GetUptime(), f.nextHedgeAt.Load()
	return int64(now) >= dueAt && f.nextHedgeAt.CompareAndSwap(dueAt, int64(now+policy.GetHeadHedgeInterval(int(f.headSize.Load()), replicaCount)))
}

// storeView returns the higher revision with the later sequence of view and f.latest, as delivery.SelectLaterView does.
func (f *follower) storeView(view *servedView) *servedView {
	f.confirmations.AnswerFetches("", func() (*servedView, uint64) {
		if earlier := f.latest.Load(); earlier != nil {
			if earlier.Revision > view.Revision {
				earlier, view = view, earlier
			}
			view = new(*view)
			view.sequence = max(view.sequence, earlier.sequence)
			view.requestedAt, view.receivedAt = selectLaterTime(view.requestedAt, earlier.requestedAt), selectLaterTime(view.receivedAt, earlier.receivedAt)
		}
		f.latest.Store(view)
		return view, view.sequence
	})
	return view
}

func selectLaterTime(first, second time.Time) time.Time {
	return slices.MaxFunc([]time.Time{first, second}, time.Time.Compare)
}

// requestSlice completes and sends query. The result has no sequence.
func (f *follower) requestSlice(ctx context.Context, query sliceQuery) (*servedView, error) {
	s := f.server
	var base *head.Slice
	if latest := f.latest.Load(); latest != nil {
		base, query.baseRevision = &latest.Slice, latest.Revision
	}
	query.sliceID, query.load = f.sliceID, f.takeLoad()
	if query.knownMap = s.sliceMaps.getMap(f.start); query.knownMap.Version <= f.ownerMapVersion.Load() {
		query.knownMap.Slices = nil
	} else {
		query.hasSlices = true
	}
	sentAt := time.Now()
	d, err := decompressReply(s.sendSliceQuery(ctx, &query))
	if err != nil {
		return nil, err
	}
	messageSize, mapVersion, laterMap := d.GetRemainingSize(), d.GetUint(), slicing.GetMap(d)
	view := &servedView{}
	if age := time.Duration(d.GetInt()); query.revision == 0 {
		view.requestedAt = sentAt.Add(-age)
	}
	if !d.GetBool() {
		base = nil
	}
	slice := head.GetSlice(d, f.start, base, f.bounds)
	view.servedRevision = &servedRevision{slice, messageSize + slice.GetMemorySize()}
	view.finalStatuses = codec.GetList(d, head.GetStatus)
	replaced := getReplacedNodes(d)
	if query.subLease != nil {
		query.subLease.grant = readlease.GetGrant(d)
	}
	if err := d.FinishDecoding(); err != nil {
		return nil, errors.Join(ErrNoOwner, err)
	}
	f.ownerMapVersion.Store(mapVersion)
	s.sliceMaps.StoreSliceMap(f.start, laterMap)
	s.revisions.retainRevision(view.servedRevision)
	if len(replaced) > 0 && !s.ownsHead(f.start) { // The owner needs the ETags of the nodes that it reclaims.
		s.scheduleEviction(replaced, f.bounds)
	}
	return view, nil
}

// sendSliceQuery calls the validator, unless the owner can answer without the store. Only the owner has every revision that it has written.
func (s *replicaServer) sendSliceQuery(ctx context.Context, query *sliceQuery) (*codec.Decoder, error) {
	if query.unit = query.knownMap.Validator; query.unit != 0 && (query.isStrong || query.revision != 0) {
		if d, err := s.callValidator(ctx, query); !errors.Is(err, ErrNoOwner) {
			return d, err
		}
	}
	query.unit = HashHead(query.start)
	return s.CallOwner(ctx, query.unit, methodFollowSlice, encodeSliceQuery(query))
}
