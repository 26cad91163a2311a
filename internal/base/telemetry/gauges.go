package telemetry

import (
	"context"
	"sync"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/metric"
)

// Gauge describes a value that is computed when metrics are collected, so that an age grows while its source is stuck.
type Gauge struct {
	// labelName is the name of its attribute, or empty.
	name, labelName, unit, description string
}

// Gauges. docs/metrics.md defines them.
var (
	FeedLag          = Gauge{"ledger.feed.lag", "feed", "s", "Age of the oldest change that a feed's consumer has not finished, or of the feed's oldest unanswered read."}
	ExpiryLag        = Gauge{"ledger.expiry.lag", "table", "s", "Time since the oldest record that an expiry is deleting became due."}
	RetentionPassAge = Gauge{"ledger.retention.pass.age", "policy", "s", "Time since the start of the last complete pass of a retention policy."}
	StandbyLag       = Gauge{"ledger.standby.lag", "", "s", "Time since the standby last had every acknowledged commit of its primary."}
	BackupAge        = Gauge{"ledger.backup.age", "", "s", "Time since the start of the last complete backup."}
	UnfinishedJobs   = Gauge{"ledger.jobs.unfinished", "", "{job}", "Jobs that have started and have not finished."}
	JobIdleTime      = Gauge{"ledger.jobs.idle_time", "", "s", "Longest time for which an unfinished job has stored no progress."}
	HealthReportAge  = Gauge{"ledger.health.age", "", "s", "Time since the gauges of backups and jobs were last read from the store."}
)

// gaugeSource is one call of ObserveGauge.
type gaugeSource struct {
	label    string
	getValue func() float64
}

// gaugeSources has the sources of one gauge, and the callback that is registered while it has any.
type gaugeSources struct {
	// registrationMutex is held during calls of the meter, which may wait for a running callback.
	registrationMutex sync.Mutex
	registration      metric.Registration
	sourceCount       int
	// sources is a set of *gaugeSource.
	sources sync.Map
}

// ObserveGauge reports the result of getValue, which must be safe for concurrent use, until stop is called. Of several sources with one label, the highest counts.
func (r *Recorder) ObserveGauge(gauge Gauge, label string, getValue func() float64) (stop func()) {
	stored, _ := r.gauges.LoadOrStore(gauge, new(gaugeSources))
	g, source := stored.(*gaugeSources), &gaugeSource{label, getValue}
	g.registrationMutex.Lock()
	defer g.registrationMutex.Unlock()
	g.sources.Store(source, nil)
	if g.sourceCount++; g.sourceCount == 1 {
		r.ReportFailure(context.Background(), "register gauge", g.registerCallback(r.meter, gauge))
	}
	return func() {
		g.registrationMutex.Lock()
		defer g.registrationMutex.Unlock()
		g.sources.Delete(source)
		if g.sourceCount--; g.sourceCount == 0 && g.registration != nil {
			r.ReportFailure(context.Background(), "unregister gauge", g.registration.Unregister())
		}
	}
}

func (g *gaugeSources) registerCallback(meter metric.Meter, gauge Gauge) error {
	instrument, err := meter.Float64ObservableGauge(gauge.name, metric.WithUnit(gauge.unit), metric.WithDescription(gauge.description))
	if err != nil {
		return err
	}
	g.registration, err = meter.RegisterCallback(func(_ context.Context, observer metric.Observer) error {
		values := map[string]float64{}
		for key := range g.sources.Range {
			source := key.(*gaugeSource)
			values[source.label] = max(values[source.label], source.getValue())
		}
		for label, value := range values {
			var attributes []attribute.KeyValue
			if label != "" {
				attributes = append(attributes, attribute.String(gauge.labelName, label))
			}
			observer.ObserveFloat64(instrument, value, metric.WithAttributes(attributes...))
		}
		return nil
	}, instrument)
	return err
}
