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
