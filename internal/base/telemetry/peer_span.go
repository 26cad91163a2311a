package telemetry

import (
	"context"

	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"
)

// TracePeerCall runs serve in a span if the calling instance records a trace.
func (r *Recorder) TracePeerCall(ctx context.Context, name string, serve func(context.Context) error) error {
	if !trace.SpanContextFromContext(ctx).IsRemote() {
		return serve(ctx)
	}
	ctx, span := r.tracer.Start(ctx, name, trace.WithSpanKind(trace.SpanKindServer))
	defer span.End()
	err := serve(ctx)
	if err != nil {
		span.SetStatus(codes.Error, ClassifyError(err))
	}
	return err
}

// StartClientSpan starts the caller's side of a peer call. It returns nil if ctx records no trace.
func (r *Recorder) StartClientSpan(ctx context.Context) (span trace.Span) {
	if trace.SpanFromContext(ctx).IsRecording() {
		_, span = r.tracer.Start(ctx, "peer.call", trace.WithSpanKind(trace.SpanKindClient))
	}
	return span
}
