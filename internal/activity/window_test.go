package activity

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

func TestStarvedCallCountsOnceInEachWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, log := telemetry.WithStepLog(t.Context())
		w, call := &window{startedAt: time.Now()}, &Call{Operation: "transaction", Log: log, StartedAt: time.Now()}
		requireOneWaiter := func(runningCalls ...*Call) {
			t.Helper()
			if _, calls := w.takeEvents(ReportInterval, runningCalls); calls.Conflicts["key"].Concurrency != 1 {
				t.Errorf("conflicts=%+v, expected a concurrency of 1 for the key", calls.Conflicts)
			}
		}
		log.RecordLostAttempt("key")
		time.Sleep(ReportInterval)
		requireOneWaiter(call)
		time.Sleep(ReportInterval)
		log.RecordLostAttempt("key")
		w.addCall(call, true)
		requireOneWaiter()
	})
}
