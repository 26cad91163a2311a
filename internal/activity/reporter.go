package activity

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	lagSampleInterval = 50 * time.Millisecond
	// maxClaimCount bounds the slots that one report tries.
	maxClaimCount = 16
)

// Reporter measures one instance while the database has a viewer.
//
// It polls the viewers every PollInterval, except in an idle instance. A member polls if it has had any work since the last time, or is unfit.
// A store-only instance has no fixed cost, so it polls only during a call. The slower its calls are, the sooner it therefore reports.
type Reporter struct {
	objects
	peers *peer.Service
	// window is nil while there is no viewer.
	window         atomic.Pointer[window]
	endedCallCount atomic.Uint64
	// mutex guards runningCalls.
	mutex        sync.Mutex
	runningCalls map[*Call]struct{}
	// isPolling means that the goroutine of pollViewers runs, which owns the fields below.
	isPolling atomic.Bool

	instanceID string
	// slotName is that of the last report, or "". slotETag is objectstore.NoETag if the slot has to be read first.
	slotName string
	slotETag objectstore.ETag
}

// NewReporter returns the Reporter of manager's instance, which ends with that.
func NewReporter(manager *partition.Manager) *Reporter {
	r := &Reporter{objects: objects{manager.Store, manager.Directory.Names}, peers: manager.Peers, instanceID: rand.Text(), runningCalls: map[*Call]struct{}{}}
	if r.peers != nil {
		r.startPolling()
	}
	return r
}

func (r *Reporter) startPolling() {
	if !r.isPolling.Load() && !r.isPolling.Swap(true) {
		r.Tasks.StartGoroutine(r.pollViewers)
	}
}

func (r *Reporter) pollViewers(ctx context.Context) {
	defer r.isPolling.Store(false)
	for lastWorkCount := uint64(0); background.SleepFor(ctx, PollInterval) == nil; {
		workCount := r.endedCallCount.Load() + r.countServedRequests()
		if len(r.listRunningCalls()) > 0 || r.peers != nil && (workCount != lastWorkCount || !r.peers.Mesh.IsHealthy()) {
			r.serveViewers(ctx)
		} else if r.peers == nil {
			return
		}
		lastWorkCount = workCount
	}
}

// Call is an application call.
type Call struct {
	Operation string
	Log       *telemetry.StepLog
	StartedAt time.Time
}

// BeginCall counts call as in progress until EndCall.
func (r *Reporter) BeginCall(call *Call) {
	r.mutex.Lock()
	r.runningCalls[call] = struct{}{}
	r.mutex.Unlock()
	r.startPolling()
}

// EndCall ends a BeginCall.
func (r *Reporter) EndCall(call *Call) {
	r.mutex.Lock()
	delete(r.runningCalls, call)
	r.mutex.Unlock()
	r.endedCallCount.Add(1)
}

func (r *Reporter) listRunningCalls() []*Call {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.runningCalls))
}

// RecordCall adds a call that has just ended to the next report, if there is a viewer. hasFailed means that it has timed out or was refused.
func (r *Reporter) RecordCall(call *Call, hasFailed bool) {
	if w := r.window.Load(); w != nil {
		w.addCall(call, hasFailed)
	}
}

// listViewers returns none after an error, which every other store request of the instance would report too.
func (r *Reporter) listViewers(ctx context.Context) []subscription {
	ctx, cancel := context.WithTimeout(ctx, lifetime)
	defer cancel()
	subscriptions, _ := r.getSubscriptions().ReadItems(ctx)
	return r.deleteExpired(subscriptions)
}

// serveViewers stores reports until there is no viewer.
func (r *Reporter) serveViewers(ctx context.Context) {
	startedAt := time.Now()
	if len(r.listViewers(ctx)) == 0 {
		return
	}
	w := &window{startedAt: time.Now()}
	w.addStoreRequest(time.Since(startedAt), true) // A member without units may send no other one in the first window.
	r.window.Store(w)
	r.Requests.Observer.Store(new(telemetry.StoreObserver(w.addStoreRequest)))
	defer r.window.Store(nil)
	defer r.Requests.Observer.Store(nil)
	for previous := r.readTotals(); ; {
		lag, viewers := r.measureLag(ctx), r.listViewers(ctx)
		if len(viewers) == 0 {
			return
		}
		current := r.readTotals()
		report := r.newReport(previous, current)
		report.Store, report.Calls = w.takeEvents(report.Window, r.listRunningCalls())
		report.Lag, previous = lag, current
		r.Telemetry.ReportFailure(ctx, "report activity", r.storeReport(ctx, report, viewers))
	}
}

// measureLag returns the mean wait for a CPU during the next ReportInterval.
func (r *Reporter) measureLag(ctx context.Context) time.Duration {
	var sum, sampleCount time.Duration
	for startedAt := time.Now(); time.Since(startedAt) < ReportInterval && ctx.Err() == nil; sampleCount++ {
		sum += r.Settings.MeasureLag(ctx, lagSampleInterval)
	}
	return sum / max(sampleCount, 1)
}

// totals has counts since the start of the instance.
type totals struct {
	uptime, cpuTime time.Duration
	servedCount     uint64
}

func (r *Reporter) readTotals() totals {
	return totals{r.GetUptime(), background.GetCPUTime(), r.countServedRequests()}
}

func (r *Reporter) countServedRequests() (count uint64) {
	for _, counter := range []telemetry.Counter{
		telemetry.OwnerRead, telemetry.OwnerRevisionRead, telemetry.OwnerSliceRead, telemetry.OwnerRequest, telemetry.ReplicaRead, telemetry.ReplicaRevisionRead,
	} {
		count += r.Telemetry.GetCount(counter)
	}
	return count
}

func (r *Reporter) newReport(start, end totals) *Report {
	report := &Report{Window: end.uptime - start.uptime, CPUTime: end.cpuTime - start.cpuTime, ServedCount: end.servedCount - start.servedCount}
	if r.peers != nil {
		report.Name, report.MemberID, report.IsUnfit = r.Settings.Peers.GetEndpoint().Address, uint64(r.peers.Mesh.GetSelf()), !r.peers.Mesh.IsHealthy()
	} else {
		hostName, _ := os.Hostname() // The process ID is still of use.
		report.Name = strings.TrimPrefix(fmt.Sprintf("%s/%d", hostName, os.Getpid()), "/")
	}
	return report
}

// storeReport writes to the instance's slot, or claims one that no other instance has written lately.
func (r *Reporter) storeReport(ctx context.Context, report *Report, viewers []subscription) error {
	ctx, cancel := context.WithTimeout(ctx, lifetime)
	defer cancel()
	copies, err := sealReport(report, viewers)
	if err != nil {
		return err
	}
	body := encodeSlot(slot{r.instanceID, r.Settings.GetWallTime(), copies})
	for range maxClaimCount {
		if r.slotName == "" {
			r.slotName = r.getSlotName(r.Settings.GetRandom())
		}
		if r.slotETag == objectstore.NoETag {
			stored, eTag, err := r.readSlot(ctx, r.slotName)
			if err != nil {
				return err
			}
			if stored.instanceID != r.instanceID && r.isCurrent(stored.writtenAt) {
				r.slotName = ""
				continue
			}
			r.slotETag = eTag
		}
		if r.slotETag, err = r.PutIdempotently(ctx, r.slotName, body, r.slotETag); err != nil {
			r.slotETag = objectstore.NoETag
		}
		if !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return err
		}
	}
	return failure.MarkLoggable(fmt.Errorf("%d of the %d report slots were tried, and all are in use", maxClaimCount, slotCount))
}
