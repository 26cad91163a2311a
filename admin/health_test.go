package admin_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"go.opentelemetry.io/otel/attribute"
	sdkmetric "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// monitoredInstance is an instance with a MeterProvider of its own.
type monitoredInstance struct {
	*ledgertest.Instance
	t       *testing.T
	metrics *sdkmetric.ManualReader
}

func runMonitored(t *testing.T, test func(t *testing.T, openInstance func() monitoredInstance)) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		test(t, func() monitoredInstance {
			metrics := sdkmetric.NewManualReader()
			provider := sdkmetric.NewMeterProvider(sdkmetric.WithReader(metrics))
			return monitoredInstance{database.OpenInstance(ledger.WithMeterProvider(provider), ledger.WithLogger(slog.New(slog.DiscardHandler))), t, metrics}
		})
	})
}

// collectSeries returns each gauge's value and each histogram's sample count, by "name{attributes}".
func (m monitoredInstance) collectSeries() map[string]float64 {
	var collected metricdata.ResourceMetrics
	m.requireSuccess(m.metrics.Collect(m.t.Context(), &collected))
	series := map[string]float64{}
	for _, scope := range collected.ScopeMetrics {
		for _, metric := range scope.Metrics {
			getName := func(attributes attribute.Set) string {
				return metric.Name + "{" + attributes.Encoded(attribute.DefaultEncoder()) + "}"
			}
			switch data := metric.Data.(type) {
			case metricdata.Gauge[float64]:
				for _, point := range data.DataPoints {
					series[getName(point.Attributes)] = point.Value
				}
			case metricdata.Histogram[float64]:
				for _, point := range data.DataPoints {
					series[getName(point.Attributes)] = float64(point.Count)
				}
			}
		}
	}
	return series
}

func (m monitoredInstance) requireSuccess(err error) {
	m.t.Helper()
	if err != nil {
		m.t.Fatal(err)
	}
}

func (m monitoredInstance) requireValue(name string, minimum, maximum float64) {
	m.t.Helper()
	if value, exists := m.collectSeries()[name]; !exists || value < minimum || value > maximum {
		m.t.Fatalf("%s: exists=%t value=%v, expected %v to %v", name, exists, value, minimum, maximum)
	}
}

func (m monitoredInstance) requireNoSeries(name string) {
	m.t.Helper()
	if value, exists := m.collectSeries()[name]; exists {
		m.t.Fatalf("%s=%v, expected no such series", name, value)
	}
}

func (m monitoredInstance) commitWrite(write func(*ledger.Tx)) error {
	_, err := m.RunTransaction(m.t.Context(), func(tx *ledger.Tx) error {
		write(tx)
		return nil
	})
	return err
}

func TestHealthGaugesShowOldBackupAndStuckJob(t *testing.T) {
	runMonitored(t, func(t *testing.T, openInstance func() monitoredInstance) {
		monitor, operator := openInstance(), openInstance()
		go admin.ReportHealth(t.Context(), monitor.DB)
		time.Sleep(time.Second)
		monitor.requireValue("ledger.backup.age{}", 9e8, 1e9)
		monitor.requireValue("ledger.jobs.idle_time{}", 0, 0)

		operator.requireSuccess(operator.commitWrite(func(tx *ledger.Tx) { tx.PutValue("secret", []byte("value")) }))
		_, err := admin.BackUpDatabase(t.Context(), operator.DB, memstore.NewStore(), admin.BackupOptions{})
		operator.requireSuccess(err)
		// The job starts, and its call ends while it retries the lost reply of that commit.
		operator.FailNextCommit(ledgertest.CommitReplyLost)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		if err := operator.EraseKey(ctx, "secret", ledger.WithJobID("stuck")); err == nil {
			t.Fatal("the erasure has completed")
		}
		time.Sleep(time.Hour)
		monitor.requireValue("ledger.backup.age{}", 3600, 3660)
		monitor.requireValue("ledger.jobs.unfinished{}", 1, 1)
		monitor.requireValue("ledger.jobs.idle_time{}", 3590, 3610)

		_, err = admin.ResumeJob(t.Context(), operator.DB, "stuck")
		operator.requireSuccess(err)
		time.Sleep(2 * time.Minute)
		monitor.requireValue("ledger.jobs.unfinished{}", 0, 0)
		monitor.requireValue("ledger.health.age{}", 0, 60)
		monitor.DisconnectStore()
		time.Sleep(10 * time.Minute)
		monitor.requireValue("ledger.health.age{}", 600, 660)

		monitor.ReconnectStore()
		monitor.requireSuccess(monitor.Close(t.Context()))
		synctest.Wait()
		monitor.requireNoSeries("ledger.backup.age{}")
	})
}

func TestFeedLagShowsStuckConsumerAndOutageButNotIdleFeed(t *testing.T) {
	const name = "ledger.feed.lag{feed=billing}"
	runMonitored(t, func(t *testing.T, openInstance func() monitoredInstance) {
		consumer, writer, resume := openInstance(), openInstance(), make(chan struct{})
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		writer.requireSuccess(writer.commitWrite(func(tx *ledger.Tx) { tx.PutValue("key", []byte("value")) }))
		time.Sleep(time.Hour)
		go func() {
			for batch, err := range consumer.FollowChanges(ctx, ledger.Query{}, ledger.FeedOptions{Name: "billing"}) {
				if err == nil && len(batch.Changes) > 0 {
					<-resume
				}
			}
		}()
		time.Sleep(time.Minute)
		consumer.requireValue(name, 3660, 3661)
		close(resume)
		time.Sleep(time.Hour)
		consumer.requireValue(name, 0, 2)
		consumer.DisconnectStore()
		time.Sleep(10 * time.Minute)
		consumer.requireValue(name, 540, 600)
		consumer.ReconnectStore()
		time.Sleep(time.Minute)
		consumer.requireValue(name, 0, 2)
		cancel()
		synctest.Wait()
		consumer.requireNoSeries(name)
	})
}

func TestRetentionAndExpiryGaugesGrowWhileNothingIsRemoved(t *testing.T) {
	const passAge, expiryLag = "ledger.retention.pass.age{policy=sessions}", "ledger.expiry.lag{table=sessions}"
	sessions := table.NewTable[string, time.Time]("sessions")
	byExpiry := table.DeclareIndex[time.Time](sessions, "expiry", table.OnField(""))
	runMonitored(t, func(t *testing.T, openInstance func() monitoredInstance) {
		first, retention := openInstance(), ledger.Retention{MaxAge: 16 * time.Hour}
		first.requireSuccess(errors.Join(sessions.DeclareRetention(first.DB, retention), table.DeclareExpiry(first.DB, byExpiry)))
		first.requireSuccess(first.commitWrite(func(tx *ledger.Tx) { sessions.PutRecord(tx, "a", time.Now().Add(time.Hour)) }))
		// A new instance reports the pass of another.
		time.Sleep(30 * time.Minute)
		second := openInstance()
		second.requireSuccess(sessions.DeclareRetention(second.DB, retention))
		time.Sleep(time.Minute)
		second.requireValue(passAge, 31*60-1, 31*60+1)
		first.requireValue(expiryLag, 0, 0)

		first.requireSuccess(admin.SetReadOnly(t.Context(), first.DB, true))
		time.Sleep(89 * time.Minute)
		first.requireValue(expiryLag, 3590, 3610)
		first.requireSuccess(admin.SetReadOnly(t.Context(), first.DB, false))
		time.Sleep(2 * time.Hour)
		first.requireValue(expiryLag, 0, 0)
		second.requireValue(passAge, 0, 2*3600)

		first.DisconnectStore()
		second.DisconnectStore()
		time.Sleep(3 * time.Hour)
		second.requireValue(passAge, 3*3600, 5*3600)
	})
}

func TestOutcomesSeparateErrorsOfApplicationAndLedger(t *testing.T) {
	runMonitored(t, func(t *testing.T, openInstance func() monitoredInstance) {
		instance, errOwn := openInstance(), errors.New("the quota is exhausted")
		requireOutcome := func(operation, outcome string, err error) {
			t.Helper()
			instance.requireValue(fmt.Sprintf("ledger.operation.duration{error.type=%s,operation=%s,outcome=%[1]s}", outcome, operation), 1, 1)
			if outcome == "application" && err != errOwn { //nolint:errorlint // The identity must be kept.
				t.Errorf("%s: err=%#v, expected the closure's own", operation, err)
			}
		}
		_, err := instance.RunTransaction(t.Context(), func(*ledger.Tx) error { return errOwn })
		requireOutcome("transaction", "application", err)
		requireOutcome("read_transaction", "application", instance.RunReadTransaction(t.Context(), func(*ledger.ReadTx) error { return errOwn }))
		requireOutcome("wait", "application", instance.WaitUntil(t.Context(), func(*ledger.ReadTx) (bool, error) { return false, errOwn }))
		requireOutcome("transaction", "too_large", instance.commitWrite(func(tx *ledger.Tx) { tx.PutValue("key", make([]byte, ledger.MaxValueSize+1)) }))

		instance.requireSuccess(instance.commitWrite(func(tx *ledger.Tx) { table.NewTable[string, string]("names").PutRecord(tx, "a", "text") }))
		requireOutcome("read_transaction", "schema_mismatch", instance.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) error {
			_, err := table.NewTable[string, int]("names").GetRecord(tx, "a")
			return err
		}))
	})
}
