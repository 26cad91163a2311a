package scenario_test

import (
	"strings"
	"sync"
	"testing"
	"time"

	"go.opentelemetry.io/otel/codes"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/nuvola-fleet/ledger"
)

// replyDelayer delays each handler of a read once that has encoded its reply, as a busy scheduler does, and counts the delayed ones.
type replyDelayer struct {
	tracetest.SpanRecorder
	mutex           sync.Mutex
	count, maxCount int
}

func (d *replyDelayer) addCount(delta int) (maxCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.count += delta
	d.maxCount = max(d.maxCount, d.count)
	return d.maxCount
}

func (d *replyDelayer) OnEnd(span sdktrace.ReadOnlySpan) {
	if span.Name() == "peer.read_head" && span.Parent().IsRemote() && span.Status().Code != codes.Error {
		d.addCount(1)
		time.Sleep(time.Millisecond)
		d.addCount(-1)
	}
}

// All reads share one GET, so their handlers continue at the same instant.
func TestOwnerBoundsBytesOfLargeReplies(t *testing.T) {
	const entryCount, valueSize, readCount = 125, 4000, 100
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues(formatKeys("a/%03d="+strings.Repeat("x", valueSize), entryCount)...)
		delayer := &replyDelayer{}
		_, caller := c.openFleet(2, ledger.WithTracerProvider(sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(delayer)))).selectRoles("a")
		var reads []func() []ledger.Entry
		for range readCount {
			reads = append(reads, caller.startRangeRead(rangeReaders["GetRange"], ledger.Query{Prefix: "a/", Limit: entryCount}))
		}
		for _, waitForEntries := range reads {
			requireEqual(c.t, "entryCount", len(waitForEntries()), entryCount)
		}
		maxCount := delayer.addCount(0)
		requireAtMost(c.t, "minimum count of concurrent replies", 2, maxCount)
		requireAtMost(c.t, "bytes of concurrent replies", maxCount*entryCount*valueSize, 16<<20)
	}, withFixedLayout)
}
