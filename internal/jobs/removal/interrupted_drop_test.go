package removal_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	sdktrace "go.opentelemetry.io/otel/sdk/trace"
	"go.opentelemetry.io/otel/sdk/trace/tracetest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestDropRefusesWritesUntilItsLastStep(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(stalledMember, member{Email: "secret1@test"})
		d.putMember(stalledMember, member{Email: "secret2@test"})
		result := make(chan error, 1)
		go func() { result <- members.DropTable(t.Context(), d.openInstance().DB, withStalledJobID) }()
		for hasRefused := false; ; time.Sleep(20 * time.Millisecond) {
			_, err := d.db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				members.PutRecord(tx, memberKey{"acme", 2}, member{Email: "later"})
				return nil
			})
			if err == nil && hasRefused {
				break
			}
			if err != nil {
				d.requireError(err, table.ErrSchemaMismatch)
				hasRefused = true
			}
		}
		d.requireSecretCount(0)
		d.requireError(errors.Join(members.DropTable(t.Context(), d.db, withStalledJobID), <-result), nil)
		d.requireIntact(1)
	})
}

// spanHook is a span processor that calls onStep at the start of each step of a removal or restore.
type spanHook struct {
	sdktrace.SpanProcessor
	onStep func()
}

func (h spanHook) OnStart(_ context.Context, span sdktrace.ReadWriteSpan) {
	if strings.Contains(span.Name(), "removal_step") {
		h.onStep()
	}
}

// The restore pauses before each of its steps in turn. The drop runs on the same instance, which so has the later catalog and heads.
func TestResumedRestoreWritesNoDroppedValue(t *testing.T) {
	for droppingStep, hasDropped := int64(1), true; hasDropped; droppingStep++ {
		runInDatabase(t, func(t *testing.T, d *database) {
			target := d.putMember(stalledMember, member{Email: "secret@test"})
			d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, stalledMember) })
			var stepCount atomic.Int64
			var db *ledger.DB
			db = d.OpenInstance(ledger.WithTracerProvider(sdktrace.NewTracerProvider(sdktrace.WithSpanProcessor(spanHook{tracetest.NewSpanRecorder(), func() {
				if stepCount.Add(1) == droppingStep {
					d.requireError(members.DropTable(t.Context(), db, jobtest.WithNewID()), nil)
				}
			}})))).DB
			_, restoreErr := orgs.RestoreParent(t.Context(), db, "acme", target.Timestamp, table.RestoreOptions{JobID: jobtest.NewID()})
			_, err := members.LoadRecord(t.Context(), d.db, stalledMember)
			if hasDropped = stepCount.Load() >= droppingStep; errors.Is(err, ledger.ErrNotFound) != hasDropped || droppingStep == 1 && !hasDropped {
				t.Errorf("droppingStep=%d hasDropped=%t: restoreErr=%v err=%v, expected ErrNotFound only after the drop", droppingStep, hasDropped, restoreErr, err)
			}
		})
	}
}
