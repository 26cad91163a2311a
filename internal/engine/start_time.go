package engine

import (
	"context"
	"time"
)

type operationStartKey struct{}

// withOperationStartTime records the start of an operation that must keep the commits after its
// repetition. It precedes the tracer and the requests of prepareMaintenance, either of which can stall.
func withOperationStartTime(ctx context.Context, name string) context.Context {
	if !isErasure(name) && name != "delete_parent" && name != "import_parent" && name != "restore_parent" {
		return ctx
	}
	return context.WithValue(ctx, operationStartKey{}, time.Now())
}

// GetOperationStartTime returns when the erasure, drop or change of a parent under ctx began. For any other ctx, it returns the current time.
func GetOperationStartTime(ctx context.Context) time.Time {
	if startedAt, isSet := ctx.Value(operationStartKey{}).(time.Time); isSet {
		return startedAt
	}
	return time.Now()
}
