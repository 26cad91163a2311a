// Package telemetry counts what an instance does and reports it to OpenTelemetry.
// It never records keys or values.
package telemetry

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/metric"
	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// Counter identifies a count of events.
type Counter int

// Counters. counterNames describes them.
const (
	StoreGet Counter = iota
	StorePut
	StoreList
	StoreHedge
	StoreCopy
	StoreError
	StoreConflict
	HeadPut
	HeadRequest
	HeadPutTime
	HeadQueueTime
	HeadBytesWritten
	AdmissionRefused
	CacheHeadHit
	CacheHeadMiss
	CacheNodeHit
	CacheNodeMiss
	RetryStaleRead
	RetryAborted
	RetrySplit
	RetrySecondPass
	RetrySnapshot
	IntentLookedUp
	IntentBlocked
	IntentAborted
	IntentPushed
	IntentAbandoned
	CommitLocked
	CommitRepaired
	CommitWaiting
	CommitChained
	CommitUnlockedRead
	CommitOverloaded
	MaintenanceFlush
	MaintenanceSplit
	MaintenanceMerge
	MaintenanceCompaction
	MaintenanceRenamed
	MaintenanceLost
	MaintenanceNodeWritten
	MaintenanceReclaimed
	MaintenanceReused
	MaintenanceStaleRoute
	CombinePosted
	CombineReceived
	CombineTakeover
	CombineBypassed
	CombineMoved
	CombineEarly
	CombineOutdated
	CombineCPULimited
	OwnerRead
	OwnerRevisionRead
	OwnerBarrier
	OwnerSliceRead
	OwnerRequest
	OwnerRelayed
	OwnerBypassed
	OwnerMailboxCall
	OwnerPartialViewExpired
	OwnerMerge
	OwnerSplit
	ReplicaRead
	ReplicaRevisionRead
	ReplicaNotified
	ReplicaValidated
	ReplicaHedged
	ReplicaOwnerBypassed
	ReplicaNodePrefetched
	ReplicaSlicesChanged
	ReadLeaseUsed
	ReadLeaseWaited
	ReadLeaseMissed
	ReadLeaseAcquired
	ReadLeaseInvalidated
	ReadLeaseUnacknowledged
	ReadLeaseReleased
	ReadLeaseRevoked
	PeerCallSucceeded
	PeerCallFailed
	PeerCallUnavailable
	PeerCallOverloaded
	PeerPinged
	PeerUnreachable
	PeerResigned
	PeerCPULimited
	PeerProbed
	PeerUnitMoved
	PeerLagTime
	PeerBytesSent
	PeerBytesReceived
	BackgroundFailed
	counterCount
)

// counterNames has the form "metric:type". Each metric is one instrument, with type as an attribute.
var counterNames = [counterCount]string{
	StoreGet: "store.requests:get", StorePut: "store.requests:put", StoreList: "store.requests:list",
	StoreHedge: "store.events:hedge", StoreCopy: "store.events:copy", StoreError: "store.events:error", StoreConflict: "store.events:conflict",
	HeadPut: "head.writes:put", HeadRequest: "head.writes:request", HeadPutTime: "head.time:put", HeadQueueTime: "head.time:queue", HeadBytesWritten: "head.io:written",
	AdmissionRefused: "admission:refused",
	CacheHeadHit:     "cache.lookups:head_hit", CacheHeadMiss: "cache.lookups:head_miss",
	CacheNodeHit: "cache.lookups:node_hit", CacheNodeMiss: "cache.lookups:node_miss",
	RetryStaleRead: "retries:stale_read", RetryAborted: "retries:aborted", RetrySplit: "retries:split",
	RetrySecondPass: "retries:second_pass", RetrySnapshot: "retries:snapshot",
	IntentLookedUp: "intents:looked_up", IntentBlocked: "intents:blocked", IntentAborted: "intents:aborted",
	IntentPushed: "intents:pushed", IntentAbandoned: "intents:abandoned",
	CommitLocked: "attempts:locked", CommitRepaired: "attempts:repaired", CommitWaiting: "attempts:waiting", CommitChained: "attempts:chained",
	CommitUnlockedRead: "attempts:unlocked_read", CommitOverloaded: "attempts:overloaded",
	MaintenanceFlush: "maintenance:flush", MaintenanceSplit: "maintenance:split", MaintenanceLost: "maintenance:lost",
	MaintenanceMerge: "maintenance:merge", MaintenanceCompaction: "maintenance:compaction", MaintenanceRenamed: "maintenance:renamed",
	MaintenanceNodeWritten: "maintenance:node_written", MaintenanceReclaimed: "maintenance:reclaimed",
	MaintenanceReused: "maintenance:reused", MaintenanceStaleRoute: "maintenance:stale_route",
	CombinePosted: "combining:posted", CombineReceived: "combining:received", CombineTakeover: "combining:takeover",
	CombineBypassed: "combining:bypassed", CombineMoved: "combining:moved", CombineEarly: "combining:early",
	CombineOutdated: "combining:outdated", CombineCPULimited: "combining:starved",
	OwnerRead: "owner:read", OwnerSliceRead: "owner:slice_read", OwnerRequest: "owner:request", OwnerRelayed: "owner:relayed",
	OwnerBypassed: "owner:bypassed", OwnerPartialViewExpired: "owner:partial_view_expired", OwnerRevisionRead: "owner:revision_read", OwnerBarrier: "owner:barrier",
	OwnerMerge: "owner:merge", OwnerSplit: "owner:split", OwnerMailboxCall: "owner:mailbox_call",
	ReplicaRead: "replica:read", ReplicaRevisionRead: "replica:revision_read", ReplicaNotified: "replica:notified", ReplicaValidated: "replica:validated", ReplicaHedged: "replica:hedged",
	ReplicaOwnerBypassed: "replica:owner_bypassed", ReplicaNodePrefetched: "replica:node_prefetched", ReplicaSlicesChanged: "replica:slices_changed",
	ReadLeaseUsed: "read_lease:used", ReadLeaseWaited: "read_lease:waited", ReadLeaseMissed: "read_lease:missed", ReadLeaseAcquired: "read_lease:acquired",
	ReadLeaseInvalidated: "read_lease:invalidated", ReadLeaseUnacknowledged: "read_lease:unacknowledged", ReadLeaseReleased: "read_lease:released", ReadLeaseRevoked: "read_lease:revoked",
	PeerCallSucceeded: "peer.calls:succeeded", PeerCallFailed: "peer.calls:failed",
	PeerCallUnavailable: "peer.calls:unavailable", PeerCallOverloaded: "peer.calls:overloaded",
	PeerPinged: "peer.health:pinged", PeerUnreachable: "peer.health:unreachable", PeerResigned: "peer.health:resigned", PeerCPULimited: "peer.health:starved",
	PeerProbed: "peer.health:probed", PeerUnitMoved: "peer.health:moved", PeerLagTime: "peer.time:lag",
	PeerBytesSent: "peer.io:sent", PeerBytesReceived: "peer.io:received",
	BackgroundFailed: "background:failed",
}

// metricMetadata has an entry for each metric in counterNames.
var metricMetadata = map[string]struct{ unit, description string }{
	"store.requests": {"{request}", "Requests sent to the object store."},
	"store.events":   {"{event}", "Repeated, failed and conflicting store requests."},
	"head.writes":    {"{write}", "PUTs of heads, and the requests that they carried."},
	"head.time":      {"us", "Total duration of the PUTs of heads, and of the requests' waits for those."},
	"head.io":        {"By", "Size of the PUTs of heads."},
	"admission":      {"{operation}", "Operations refused because the instance is overloaded."},
	"cache.lookups":  {"{lookup}", "Lookups in the head and node caches."},
	"retries":        {"{retry}", "Repetitions of transactions and reads, by cause."},
	"intents":        {"{intent}", "Intents of other transactions, by the action taken."},
	"attempts":       {"{attempt}", "Commit attempts that left the optimistic path."},
	"maintenance":    {"{event}", "Flushes, splits, merges and reclaimed objects."},
	"combining":      {"{event}", "Outbox requests and changes of the combiner role."},
	"owner":          {"{event}", "Work done for peers, and reads that no owner answered."},
	"read_lease":     {"{event}", "Reads under read leases, their invalidations, and their ends."},
	"replica":        {"{event}", "Work of read replicas, hedged reads, and changes of slices."},
	"peer.calls":     {"{call}", "Calls to owners, by outcome."},
	"peer.health":    {"{event}", "Pings, probes of the store, peers found unreachable, and work given up or moved."},
	"peer.time":      {"us", "Grows each second by the mean time that work has waited for a CPU."},
	"peer.io":        {"By", "Size of the messages exchanged with other instances."},
	"background":     {"{task}", "Background tasks that failed."},
}

const scope = "github.com/nuvola-fleet/ledger"

// Recorder holds the counters and instruments of one instance.
type Recorder struct {
	counters [counterCount]eventCounter
	duration metric.Float64Histogram
	meter    metric.Meter
	tracer   trace.Tracer
	failures failureLog
	// successOptions has the []metric.RecordOption of a successful operation, by its name.
	successOptions sync.Map
	// gauges has the *gaugeSources of each Gauge.
	gauges sync.Map
}

// eventCounter has a synchronous instrument, whose sum stays monotonic when one of
// several instances with the same MeterProvider closes.
type eventCounter struct {
	value      atomic.Uint64
	instrument metric.Int64Counter
	options    []metric.AddOption
}

// NewRecorder creates the instruments.
func NewRecorder(settings *config.Config) (*Recorder, error) {
	meter := settings.MeterProvider.Meter(scope)
	recorder := &Recorder{
		meter:    meter,
		tracer:   settings.TracerProvider.Tracer(scope),
		failures: failureLog{logger: settings.Logger, tasks: map[string]taskFailures{}},
	}
	var err error
	recorder.duration, err = meter.Float64Histogram("ledger.operation.duration", metric.WithUnit("s"),
		metric.WithDescription("Duration of application calls, with their retries."),
		metric.WithExplicitBucketBoundaries(0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.7, 1, 2, 5, 10, 30))
	if err != nil {
		return nil, err
	}
	for index, name := range counterNames {
		metricName, typeName, _ := strings.Cut(name, ":")
		counter, metadata := &recorder.counters[index], metricMetadata[metricName]
		counter.options = []metric.AddOption{metric.WithAttributes(attribute.String("type", typeName))}
		counter.instrument, err = meter.Int64Counter(metricPrefix+metricName, metric.WithUnit(metadata.unit), metric.WithDescription(metadata.description))
		if err != nil {
			return nil, err
		}
		counter.instrument.Add(context.Background(), 0, counter.options...) // A rate needs a point before the first event.
	}
	return recorder, nil
}

// CountEvent adds 1 to counter.
func (r *Recorder) CountEvent(counter Counter) { r.AddCount(counter, 1) }

// AddCount adds count to counter.
func (r *Recorder) AddCount(counter Counter, count int) {
	target := &r.counters[counter]
	target.value.Add(uint64(count))
	target.instrument.Add(context.Background(), int64(count), target.options...)
}

// GetCounters returns every counter by name.
func (r *Recorder) GetCounters() map[string]uint64 {
	counters := make(map[string]uint64, counterCount)
	for index, name := range counterNames {
		counters[name] = r.counters[index].value.Load()
	}
	return counters
}

// metricPrefix precedes the name of a counter in its metric and in ledger.Stats.
const metricPrefix = "ledger."

// ExportCounters is GetCounters with metricPrefix.
func (r *Recorder) ExportCounters() map[string]uint64 {
	counters := make(map[string]uint64, counterCount)
	for name, count := range r.GetCounters() {
		counters[metricPrefix+name] = count
	}
	return counters
}

// TraceOperation runs an application call in a span and records its duration.
func (r *Recorder) TraceOperation(ctx context.Context, name string, run func(context.Context) error) error {
	startedAt := time.Now()
	ctx, span := r.tracer.Start(ctx, name)
	defer span.End()
	err := run(ctx)
	if options, found := r.successOptions.Load(name); found && err == nil {
		r.duration.Record(ctx, time.Since(startedAt).Seconds(), options.([]metric.RecordOption)...)
	} else {
		r.recordOutcome(ctx, span, name, startedAt, err)
	}
	return unmarkError(err)
}

// recordOutcome keeps its attributes out of the stack frame of TraceOperation, which every idle wait holds.
func (r *Recorder) recordOutcome(ctx context.Context, span trace.Span, name string, startedAt time.Time, err error) {
	if !span.IsRecording() && !r.duration.Enabled(ctx) {
		return
	}
	outcome := ClassifyError(err)
	attributes := []attribute.KeyValue{attribute.String("operation", name), attribute.String("outcome", outcome)}
	if err != nil && !errors.Is(err, failure.ErrNotFound) && outcome != outcomeCancelled {
		errorType := attribute.String("error.type", outcome)
		attributes = append(attributes, errorType)
		span.SetAttributes(errorType)
		span.SetStatus(codes.Error, outcome)
	}
	options := []metric.RecordOption{metric.WithAttributes(attributes...)}
	if r.duration.Record(ctx, time.Since(startedAt).Seconds(), options...); err == nil {
		r.successOptions.Store(name, options)
	}
}
