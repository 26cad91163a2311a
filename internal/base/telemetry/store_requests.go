package telemetry

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/metric"

	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// StoreObserver receives the duration of a store request. It must not block.
type StoreObserver func(duration time.Duration, isAnswered bool)

// StoreRequests measures the store requests of one instance.
type StoreRequests struct {
	// Observer is nil unless the activity of the instance is being reported.
	Observer atomic.Pointer[StoreObserver]
	duration metric.Float64Histogram
	types    [StoreList + 1]struct {
		answeredOptions, failedOptions []metric.RecordOption
		lastDuration                   atomic.Int64
	}
}

// NewStoreRequests creates the histogram.
func NewStoreRequests(settings *config.Config) (s *StoreRequests, err error) {
	s = &StoreRequests{}
	for counter := range s.types {
		_, typeName, _ := strings.Cut(counterNames[counter], ":")
		newOptions := func(outcome string) []metric.RecordOption {
			return []metric.RecordOption{metric.WithAttributes(attribute.String("type", typeName), attribute.String("outcome", outcome))}
		}
		s.types[counter].answeredOptions, s.types[counter].failedOptions = newOptions("answered"), newOptions("failed")
	}
	s.duration, err = settings.MeterProvider.Meter(scope).Float64Histogram("ledger.store.duration", metric.WithUnit("s"),
		metric.WithDescription("Duration of single requests to the object store."),
		metric.WithExplicitBucketBoundaries(0.005, 0.01, 0.02, 0.04, 0.06, 0.08, 0.1, 0.15, 0.25, 0.5, 1, 2, 5, 10))
	return s, err
}

// RecordRequest records a request of the type StoreGet, StorePut or StoreList.
func (s *StoreRequests) RecordRequest(counter Counter, duration time.Duration, isAnswered bool) {
	target := &s.types[counter]
	options := target.failedOptions
	if isAnswered {
		options = target.answeredOptions
		target.lastDuration.Store(int64(duration))
	}
	s.duration.Record(context.Background(), duration.Seconds(), options...)
	if observe := s.Observer.Load(); observe != nil {
		(*observe)(duration, isAnswered)
	}
}

// GetLastDuration returns the duration of the last answered GET or that of the last answered PUT, whichever is longer.
func (s *StoreRequests) GetLastDuration() time.Duration {
	return time.Duration(max(s.types[StoreGet].lastDuration.Load(), s.types[StorePut].lastDuration.Load()))
}
