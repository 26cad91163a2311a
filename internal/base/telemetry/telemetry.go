// Package telemetry counts what an instance does and reports it to OpenTelemetry.
// It never records keys or values.
package telemetry

import (
	"context"
	"errors"
	"strings"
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
	StoreError
	StoreConflict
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
	MaintenanceRenamed
	MaintenanceLost
	MaintenanceNodeWritten
	MaintenanceReclaimed
	MaintenanceStaleRoute
	CombinePosted
	CombineReceived
	CombineTakeover
	CombineBypassed
	CombineMoved
	CombineEarly
	CombineOutdated
	CombineStarved
	counterCount
)

// counterNames has the form "metric:type". Each metric is one instrument, with type as an attribute.
var counterNames = [counterCount]string{
	StoreGet: "store.requests:get", StorePut: "store.requests:put", StoreList: "store.requests:list",
	StoreHedge: "store.events:hedge", StoreError: "store.events:error", StoreConflict: "store.events:conflict",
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
	MaintenanceMerge: "maintenance:merge", MaintenanceRenamed: "maintenance:renamed",
	MaintenanceNodeWritten: "maintenance:node_written", MaintenanceReclaimed: "maintenance:reclaimed",
	MaintenanceStaleRoute: "maintenance:stale_route",
	CombinePosted:         "combining:posted", CombineReceived: "combining:received", CombineTakeover: "combining:takeover",
	CombineBypassed: "combining:bypassed", CombineMoved: "combining:moved", CombineEarly: "combining:early",
	CombineOutdated: "combining:outdated", CombineStarved: "combining:starved",
}

const scope = "github.com/nuvola-fleet/ledger"

// Recorder holds the counters and instruments of one instance.
type Recorder struct {
	counters     [counterCount]atomic.Uint64
	duration     metric.Float64Histogram
	tracer       trace.Tracer
	registration metric.Registration
}

// NewRecorder registers the instruments. The caller must call Close.
func NewRecorder(settings *config.Config) (*Recorder, error) {
	meter := settings.MeterProvider.Meter(scope)
	recorder := &Recorder{tracer: settings.TracerProvider.Tracer(scope)}
	var err error
	recorder.duration, err = meter.Float64Histogram("ledger.operation.duration", metric.WithUnit("s"),
		metric.WithExplicitBucketBoundaries(0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.2, 0.25, 0.3, 0.4, 0.5, 0.7, 1, 2, 5, 10, 30))
	if err != nil {
		return nil, err
	}
	var instruments [counterCount]metric.Int64ObservableCounter
	observables := make([]metric.Observable, counterCount)
	for index, name := range counterNames {
		metricName, _, _ := strings.Cut(name, ":")
		if instruments[index], err = meter.Int64ObservableCounter("ledger." + metricName); err != nil {
			return nil, err
		}
		observables[index] = instruments[index]
	}
	recorder.registration, err = meter.RegisterCallback(func(_ context.Context, observer metric.Observer) error {
		for index, name := range counterNames {
			_, typeName, _ := strings.Cut(name, ":")
			observer.ObserveInt64(instruments[index], int64(recorder.counters[index].Load()), metric.WithAttributes(attribute.String("type", typeName)))
		}
		return nil
	}, observables...)
	return recorder, err
}

// Close unregisters the instruments.
func (r *Recorder) Close() error { return r.registration.Unregister() }

// CountEvent adds 1 to counter.
func (r *Recorder) CountEvent(counter Counter) { r.counters[counter].Add(1) }

// GetCounters returns every counter by name.
func (r *Recorder) GetCounters() map[string]uint64 {
	counters := make(map[string]uint64, counterCount)
	for index, name := range counterNames {
		counters[name] = r.counters[index].Load()
	}
	return counters
}

// TraceOperation runs an application call in a span and records its duration.
func (r *Recorder) TraceOperation(ctx context.Context, name string, run func(context.Context) error) error {
	startedAt := time.Now()
	ctx, span := r.tracer.Start(ctx, name)
	defer span.End()
	err := run(ctx)
	outcome := ClassifyError(err)
	if err != nil && !errors.Is(err, failure.ErrNotFound) {
		span.SetStatus(codes.Error, outcome)
	}
	r.duration.Record(ctx, time.Since(startedAt).Seconds(), metric.WithAttributes(attribute.String("operation", name), attribute.String("outcome", outcome)))
	return err
}

var errorClasses = []struct {
	err  error
	name string
}{
	{failure.ErrUnknownOutcome, "unknown_outcome"},
	{failure.ErrNotFound, "not_found"},
	{failure.ErrKeyExists, "key_exists"},
	{failure.ErrConditionFailed, "condition_failed"},
	{failure.ErrRetryable, "retryable"},
	{failure.ErrCorrupt, "corrupt"},
}

// ClassifyError returns the class of err. Error texts can contain keys or application data.
func ClassifyError(err error) string {
	if err == nil {
		return "ok"
	}
	for _, class := range errorClasses {
		if errors.Is(err, class.err) {
			return class.name
		}
	}
	return "other"
}
