package engine

import (
	"context"
	"iter"
)

// NewIterator returns an iterator that runs scan as the unbounded operation name. An
// error of scan is its last element, unless the consumer has already stopped.
func NewIterator[T any](ctx context.Context, e *Engine, name string, scan func(context.Context, func(T) bool) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		isStopped := false
		err := e.RunUnboundedOperation(ctx, name, func(ctx context.Context) error {
			return scan(ctx, func(item T) bool {
				isStopped = !yield(item, nil)
				return !isStopped
			})
		})
		if err != nil && !isStopped {
			var zero T
			yield(zero, err)
		}
	}
}
