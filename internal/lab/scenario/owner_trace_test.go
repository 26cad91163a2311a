package scenario_test

import (
	"context"
	"testing"
	"time"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"
	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger"
)

func TestSpansOfOwnersAreChildrenOfTheCall(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		recorder := tracetest.NewSpanRecorder()
		provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
		_, caller := c.openFleet(3, ledger.WithTracerProvider(provider)).selectRoles("a", "b")
		countChildren := func(name string) (count int) {
			spans := recorder.Ended()
			isClientOfCall := map[trace.SpanID]bool{}
			for _, span := range spans {
				isClientOfCall[span.SpanContext().SpanID()] = span.SpanKind() == trace.SpanKindClient && span.Parent().SpanID() == spans[len(spans)-1].SpanContext().SpanID()
			}
			for _, span := range spans {
				if span.Name() == name && span.Parent().IsRemote() && isClientOfCall[span.Parent().SpanID()] {
					count++
				}
			}
			return count
		}
		caller.commitValues("a=1", "b=1")
		requireEqual(c.t, "spans of the Prewrite and the Commit", countChildren("peer.submit_request"), 2)
		caller.requireValues("a2=" + absent)
		requireEqual(c.t, "spans of the read", countChildren("peer.read_head"), 1)
	})
}

func TestSpanOfCancelledWaitHasNoErrorStatus(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		recorder := tracetest.NewSpanRecorder()
		waiter := c.openInstance(ledger.WithTracerProvider(sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))))
		ctx, cancel := context.WithCancel(c.t.Context())
		time.AfterFunc(time.Second, cancel)
		err := waiter.WaitForChange(ctx, ledger.Query{Prefix: "a"})
		requireErrorIs(c.t, err, context.Canceled)
		spans := recorder.Ended()
		requireEqual(c.t, "name", spans[len(spans)-1].Name(), "wait")
		requireEqual(c.t, "status", spans[len(spans)-1].Status(), sdktrace.Status{})
	})
}
