package scenario_test

import (
	"testing"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/nuvola-fleet/ledger"
)

func TestSpansOfOwnersAreChildrenOfTheCall(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		recorder := tracetest.NewSpanRecorder()
		provider := sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(recorder))
		_, caller := c.openFleet(3, ledger.WithTracerProvider(provider)).selectRoles("a", "b")
		countChildren := func(name string) (count int) {
			spans := recorder.Ended()
			for _, span := range spans {
				if span.Name() == name && span.Parent().IsRemote() && span.Parent().SpanID() == spans[len(spans)-1].SpanContext().SpanID() {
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
