package mesh

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/placement"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// view is one version of the roster, with this instance's opinion of each member.
type view struct {
	roster
	etag      objectstore.ETag
	hasJoined bool
	// changedAt is the uptime at which hasJoined last changed, or 0.
	changedAt time.Duration
	// ids and health have the order of members.
	ids    []MemberID
	health []atomic.Uint32
	table  atomic.Pointer[placement.Table]
	// indexByKey is the inverse of the keys of members.
	indexByKey map[transport.Key]int
	// replaced is closed when there is a later view.
	replaced chan struct{}
}

func (v *view) getHealth(index int) placement.Health { return placement.Health(v.health[index].Load()) }

// assumeHealthy is the placement.HealthFunc of an instance without an opinion.
func (v *view) assumeHealthy(id MemberID) placement.Health {
	if _, isFound := slices.BinarySearch(v.ids, id); isFound {
		return placement.Healthy
	}
	return placement.Down
}

func (v *view) setHealth(index int, health placement.Health) { v.health[index].Store(uint32(health)) }

func (v *view) hasKey(key transport.Key) bool {
	_, isFound := v.findKey(key)
	return isFound
}

func (v *view) findKey(key transport.Key) (index int, isFound bool) {
	index, isFound = v.indexByKey[key]
	return index, isFound
}

// installRoster makes object, the result of a request that was sent after base was installed, the
// current view. Its version may be lower, or it may be absent, if an operator has deleted the roster.
func (t *peerTable) installRoster(base *view, object objectstore.Object) (err error) {
	if object.ETag == base.etag {
		return nil
	}
	decoded := &roster{}
	if object.ETag != objectstore.NoETag {
		if decoded, err = decodeRoster(object.Body); err != nil {
			return &failure.ObjectError{Name: t.names.GetRosterName(), Err: err}
		}
	}
	next := &view{
		roster: *decoded, etag: object.ETag, replaced: make(chan struct{}),
		ids: make([]MemberID, len(decoded.members)), health: make([]atomic.Uint32, len(decoded.members)),
		indexByKey: make(map[transport.Key]int, len(decoded.members)),
	}
	for index := range next.members {
		next.indexByKey[next.members[index].Key] = index
		if next.ids[index] = next.members[index].ID; next.members[index].SuspectedVersion != 0 {
			next.setHealth(index, placement.Down) // Until this instance has an opinion of its own.
		}
	}
	_, next.hasJoined = next.findMember(t.self.ID)

	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.view.Load()
	if previous != base && next.version <= previous.version {
		return nil
	}
	for id, p := range t.peers {
		if index, isFound := slices.BinarySearch(next.ids, id); isFound {
			if next.hasJoined && !previous.hasJoined { // What it knew about p dates from its own outage, and the connection may be closed.
				p.unreachableAt, p.repliedAt = time.Time{}, time.Time{}
			}
			next.setHealth(index, p.getHealth())
			if next.members[index].SuspectedVersion != 0 {
				p.suspectedAt = time.Now()
			}
		} else {
			delete(t.peers, id)
		}
	}
	if next.changedAt = previous.changedAt; previous.hasJoined != next.hasJoined {
		next.changedAt = t.store.GetUptime()
		t.isolation.resetIsolation()
	}
	t.storeViewLocked(next, previous.table.Load().Assignment)
	close(previous.replaced)
	return nil
}

// rosterFollower reads and replaces the stored roster.
type rosterFollower struct {
	*Topology
	table *peerTable

	refresher refresher
}

// changeRoster makes one attempt to replace base, and installs the roster that follows it.
func (f *rosterFollower) changeRoster(ctx context.Context, base *view, change func(*roster)) (isOwn bool, err error) {
	next := roster{formatVersion: base.formatVersion, version: base.version + 1, members: slices.Clone(base.members), admittedTags: base.admittedTags}
	change(&next)
	object, isOwn, err := f.store.SwapObject(ctx, storeio.Swap{Name: f.names.GetRosterName(), Body: encodeRoster(&next), ExpectedETag: base.etag})
	if err != nil {
		return false, err
	}
	return isOwn, f.table.installRoster(base, object)
}

// refresher shares the GETs of the roster.
type refresher struct {
	requested chan struct{}
	// reportedVersion is a roster version that a peer has reported since the last GET began.
	reportedVersion atomic.Uint64

	mutex sync.Mutex
	// finished is closed after the next GET that begins.
	finished  chan struct{}
	hasWaiter bool
}

// refreshView waits for a GET of the roster that begins after the call, or until ctx ends.
func (f *rosterFollower) refreshView(ctx context.Context) *view {
	r := &f.refresher
	r.mutex.Lock()
	finished := r.finished
	r.hasWaiter = true
	r.mutex.Unlock()
	background.NotifyChannel(r.requested)
	select {
	case <-finished:
	case <-ctx.Done():
	}
	return f.view.Load()
}

// observeVersion schedules a GET if a peer has a later roster.
func (f *rosterFollower) observeVersion(version uint64) {
	if version > f.view.Load().version {
		f.refresher.reportedVersion.Store(version)
		background.NotifyChannel(f.refresher.requested)
	}
}

// followRoster sends every GET of the roster.
func (f *rosterFollower) followRoster(ctx context.Context) {
	r := &f.refresher
	var reportsIgnoredUntil time.Time
	for pollAt := time.Now().Add(policy.RosterPollInterval); background.SleepUnless(ctx, time.Until(pollAt), r.requested) == nil; {
		r.mutex.Lock()
		finished, hasWaiter := r.finished, r.hasWaiter
		r.finished, r.hasWaiter = make(chan struct{}), false
		r.mutex.Unlock()
		current, startedAt := f.view.Load(), time.Now()
		if (r.reportedVersion.Swap(0) <= current.version || startedAt.Before(reportsIgnoredUntil)) && !hasWaiter && startedAt.Before(pollAt) {
			continue
		}
		f.reportFailure(ctx, f.loadRoster(ctx))
		close(finished)
		if next := f.view.Load(); next.version != current.version && slices.Equal(next.ids, current.ids) {
			reportsIgnoredUntil = startedAt.Add(policy.GetSuspicionRefreshInterval(len(next.ids)))
		}
		pollAt = startedAt.Add(f.Settings.AddJitter(policy.RosterPollInterval))
		_ = background.SleepFor(ctx, policy.MinRosterRefreshInterval-time.Since(startedAt)) // The loop condition checks ctx.
	}
}

func (f *rosterFollower) loadRoster(ctx context.Context) error {
	defer f.mayBeEvicted.Store(false)
	base := f.view.Load()
	object, err := f.fetchRoster(ctx, base.etag)
	if ctx.Err() == nil {
		f.isRejected.Store(errors.Is(err, objectstore.ErrRejected))
	}
	if errors.Is(err, objectstore.ErrNotModified) {
		return nil
	} else if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return err
	}
	return f.table.installRoster(base, object)
}

// fetchRoster restarts a GET that has no answer. After an outage, its retries would wait for the budget that the application's calls have spent.
func (f *rosterFollower) fetchRoster(ctx context.Context, cachedETag objectstore.ETag) (objectstore.Object, error) {
	var wasCutOff atomic.Bool
	for {
		timeout := f.getReplyTimeout() + overload.GetLagTime(f.getLag())
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		timer := time.AfterFunc(timeout/2, func() {
			// After the outage, one whole attempt gets the time to read the roster.
			isCutOff := min(f.getIsolatedTime(), f.store.GetSilence()) > f.store.GetDelay(policy.EvictionDelay)
			f.mayBeEvicted.Store(wasCutOff.Swap(isCutOff) || isCutOff)
		})
		object, err := f.store.GetObject(attemptContext, f.names.GetRosterName(), cachedETag)
		timer.Stop()
		if cancel(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return object, err
		}
	}
}
