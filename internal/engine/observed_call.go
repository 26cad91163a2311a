package engine

import (
	"context"
	"errors"
	"time"

	"go.opentelemetry.io/otel/trace"

	"github.com/nuvola-fleet/ledger/internal/activity"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

// observedCall is what errors, spans and activity reports know of a bounded call. Waits, scans and feeds have none.
type observedCall struct {
	*telemetry.StepLog
	reported            *activity.Call
	span                trace.Span
	startedAt, deadline time.Time
}

// beginCall returns a context with a step log. ctx must have a deadline.
func beginCall(ctx context.Context, name string, startedAt time.Time) (context.Context, observedCall) {
	call := observedCall{span: trace.SpanFromContext(ctx), startedAt: startedAt}
	call.deadline, _ = ctx.Deadline()
	if ctx, call.StepLog = telemetry.WithStepLog(ctx); call.span.IsRecording() {
		call.CollectKeys()
	}
	call.reported = &activity.Call{Operation: name, Log: call.StepLog, StartedAt: startedAt}
	return ctx, call
}

// endCall returns err, the result of call, with its cause.
func (e *Engine) endCall(call observedCall, err error) error {
	if err != nil {
		err = e.explainDelay(call, e.explainTimeout(err, call.startedAt))
	}
	if call.span.IsRecording() {
		e.annotateSpan(call, err)
	}
	hasFailed := err != nil && !errors.Is(err, context.Canceled) && (errors.Is(err, failure.ErrRetryable) || errors.Is(err, failure.ErrUnknownOutcome))
	e.activity.RecordCall(call.reported, hasFailed)
	return err
}

func (c observedCall) getTimeOutsideSteps(since time.Time) time.Duration {
	path := c.GetCriticalPathSince(since)
	return path[len(path)-1].Duration
}
