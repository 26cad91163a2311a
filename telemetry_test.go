package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	sdkmetric "go.opentelemetry.io/otel/sdk/metric"
	"go.opentelemetry.io/otel/sdk/metric/metricdata"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/objectstore/s3store"
)

// telemetrySink receives all that an instance reports.
type telemetrySink struct {
	metrics *sdkmetric.ManualReader
	spans   *tracetest.InMemoryExporter
	tracers *sdktrace.TracerProvider
	// logs is read only after the instance is closed.
	logs    strings.Builder
	options []ledger.Option
}

func newTelemetrySink() *telemetrySink {
	sink := &telemetrySink{metrics: sdkmetric.NewManualReader(), spans: tracetest.NewInMemoryExporter()}
	sink.tracers = sdktrace.NewTracerProvider(sdktrace.WithSyncer(sink.spans))
	sink.options = []ledger.Option{
		ledger.WithMeterProvider(sdkmetric.NewMeterProvider(sdkmetric.WithReader(sink.metrics))),
		ledger.WithTracerProvider(sink.tracers),
		ledger.WithLogger(slog.New(slog.NewTextHandler(&sink.logs, &slog.HandlerOptions{Level: slog.LevelDebug}))),
	}
	return sink
}

// collectCounts returns each counter's value and each histogram's sample count, by "name attributes".
func (s *telemetrySink) collectCounts(t *testing.T) map[string]int64 {
	t.Helper()
	var collected metricdata.ResourceMetrics
	if err := s.metrics.Collect(t.Context(), &collected); err != nil {
		t.Fatal(err)
	}
	counts := map[string]int64{}
	for _, scope := range collected.ScopeMetrics {
		for _, metric := range scope.Metrics {
			if metric.Unit == "" || metric.Description == "" {
				t.Errorf("%s: unit=%q description=%q, expected both", metric.Name, metric.Unit, metric.Description)
			}
			switch data := metric.Data.(type) {
			case metricdata.Sum[int64]:
				for _, point := range data.DataPoints {
					counts[metric.Name+" "+point.Attributes.Encoded(attribute.DefaultEncoder())] = point.Value
				}
			case metricdata.Histogram[float64]:
				for _, point := range data.DataPoints {
					counts[metric.Name+" "+point.Attributes.Encoded(attribute.DefaultEncoder())] = int64(point.Count)
				}
			}
		}
	}
	return counts
}

func insertTelemetryValue(ctx context.Context, db *ledger.DB, key, value string) error {
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.InsertValue(key, []byte(value))
		return nil
	})
	return err
}

func TestMetricsCountOperationsRequestsRetriesAndIntents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink, database := newTelemetrySink(), ledgertest.NewDatabase(t)
		observed, rival := database.OpenInstance(sink.options...), database.OpenInstance(ledger.WithStatusPlacement(ledger.DedicatedStatus))
		rival.FailNextCommit(ledgertest.CommitRequestLost)
		_ = insertTelemetryValue(t.Context(), rival.DB, "slug", "abandoned") // It leaves an intent.
		runCount := 0
		_, err := observed.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			if _, err := tx.GetEntries("slug", "plan"); err != nil {
				return err
			}
			tx.PutValue("slug", nil)
			if runCount++; runCount == 1 {
				return insertTelemetryValue(t.Context(), rival.DB, "plan", "gold")
			}
			return nil
		})
		if insertErr := insertTelemetryValue(t.Context(), observed.DB, "plan", "silver"); err != nil || !errors.Is(insertErr, ledger.ErrKeyExists) {
			t.Fatalf("err=%v insertErr=%v, expected nil and ErrKeyExists", err, insertErr)
		}
		if _, err := observed.GetValue(t.Context(), "plan", ledger.WithMaxStaleness(time.Hour)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute) // Background work ends.

		counts, requests := sink.collectCounts(t), observed.GetRequestCounts()
		for name, expected := range map[string]int64{
			"ledger.operation.duration operation=transaction,outcome=ok":                               1,
			"ledger.operation.duration error.type=key_exists,operation=transaction,outcome=key_exists": 1,
			"ledger.operation.duration operation=get,outcome=ok":                                       1,
			"ledger.store.requests type=get":                                                           requests.GetCount,
			"ledger.store.requests type=put":                                                           requests.PutCount,
			"ledger.store.requests type=list":                                                          requests.ListCount,
			"ledger.store.duration outcome=answered,type=get":                                          requests.GetCount,
			"ledger.store.duration outcome=answered,type=put":                                          requests.PutCount,
			"ledger.retries type=stale_read":                                                           1,
		} {
			if count, isReported := counts[name]; !isReported || count != expected {
				t.Errorf("%s: count=%d isReported=%v, expected %d", name, count, isReported, expected)
			}
		}
		for _, name := range []string{"ledger.intents type=looked_up", "ledger.intents type=aborted", "ledger.cache.lookups type=head_hit"} {
			if counts[name] == 0 {
				t.Errorf("%s: count=0, expected a positive count", name)
			}
		}
	})
}

func TestCountersIncludeClosedInstances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sink, database := newTelemetrySink(), ledgertest.NewDatabase(t)
		closed, running := database.OpenInstance(sink.options...), database.OpenInstance(sink.options...)
		closeInstance(t, closed.DB)
		expected := closed.GetRequestCounts().PutCount + running.GetRequestCounts().PutCount
		if putCount := sink.collectCounts(t)["ledger.store.requests type=put"]; putCount != expected {
			t.Errorf("putCount=%d, expected %d", putCount, expected)
		}
	})
}

func TestSpansAreChildrenOfCallerSpanAndCarryErrorClass(t *testing.T) {
	sink := newTelemetrySink()
	db := ledgertest.OpenDatabase(t, sink.options...)
	ctx, parent := sink.tracers.Tracer("test").Start(t.Context(), "request")
	defer parent.End()
	for range 2 {
		_ = insertTelemetryValue(ctx, db, "slug", "acme") // The spans show the outcomes.
	}
	_, _ = db.GetValue(ctx, "absent")

	var statuses []string
	for _, span := range sink.spans.GetSpans() {
		if span.Parent.SpanID() == parent.SpanContext().SpanID() {
			statuses = append(statuses, fmt.Sprintf("%s %v %s", span.Name, span.Status.Code == codes.Error, span.Status.Description))
		}
	}
	if expected := []string{"transaction false ", "transaction true key_exists", "get false "}; !slices.Equal(statuses, expected) {
		t.Fatalf("statuses=%q, expected %q", statuses, expected)
	}
}

// nodeFailingStore sends PUTs of new objects to a failing store once isActive is set.
type nodeFailingStore struct {
	objectstore.Store
	failing  objectstore.Store
	isActive atomic.Bool
}

func (s *nodeFailingStore) PutObject(ctx context.Context, name string, body []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if s.isActive.Load() && expected == "" {
		return s.failing.PutObject(ctx, name, body, expected)
	}
	return s.Store.PutObject(ctx, name, body, expected)
}

// Flushes fail through the real S3 adapter, so that they are logged. The server
// echoes the credentials, as S3 does in the details of SignatureDoesNotMatch.
func TestTelemetryContainsNoKeysValuesOrCredentials(t *testing.T) {
	const secret = "CONFIDENTIAL"
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(writer, "<Error><Code>SignatureDoesNotMatch</Code><Message>Check your key.</Message><CanonicalRequest>%s %s</CanonicalRequest></Error>",
			request.Header.Get("Authorization"), request.Header.Get("X-Amz-Security-Token"))
	}))
	defer server.Close()
	failing, err := s3store.OpenStore(t.Context(), s3store.Options{
		Bucket: "bucket", Endpoints: []string{server.URL}, Region: "us-east-1",
		Credentials: credentials.NewStaticCredentialsProvider(secret+"-id", secret+"-key", secret+"-token"),
	})
	if err != nil {
		t.Fatal(err)
	}
	sink, store := newTelemetrySink(), &nodeFailingStore{Store: memstore.NewStore(), failing: failing}
	rejectOperand := func(_ []byte, _ bool, operand []byte) ([]byte, error) { return nil, errors.New(string(operand)) }
	db := openInstance(t, store, append(sink.options, ledger.WithMergeFunction("reject", 1, rejectOperand))...)
	store.isActive.Store(true)

	for index := range 40 {
		if err := insertTelemetryValue(t.Context(), db, fmt.Sprint(secret, index), strings.Repeat(secret, 200)); err != nil {
			t.Fatal(err)
		}
	}
	for index, run := range []func(*ledger.Tx) error{
		func(*ledger.Tx) error { return errors.New(secret) },
		func(tx *ledger.Tx) error { tx.InsertValue(secret+"0", []byte(secret)); return nil },
		func(tx *ledger.Tx) error { tx.MergeValue(secret, "reject", 1, []byte(secret)); return nil },
	} {
		if _, err := db.RunTransaction(t.Context(), run, ledger.WithIdempotencyKey(secret+strconv.Itoa(index))); err == nil || !strings.Contains(err.Error(), secret) {
			t.Errorf("closure %d: err=%v, expected an error that contains %s", index, err, secret)
		}
	}
	counts := sink.collectCounts(t)
	closeInstance(t, db)

	for name, report := range map[string]struct{ text, expectedText string }{
		"logs":    {sink.logs.String(), "SignatureDoesNotMatch"},
		"spans":   {fmt.Sprintf("%+v", sink.spans.GetSpans()), "condition_failed"},
		"metrics": {fmt.Sprint(counts), "outcome=application"},
	} {
		if strings.Contains(report.text, secret) || !strings.Contains(report.text, report.expectedText) {
			t.Errorf("%s: expected %q and not %q in:\n%.2000s", name, report.expectedText, secret, report.text)
		}
	}
}
