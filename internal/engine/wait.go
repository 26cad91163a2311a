package engine

import (
	"context"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// An instance has thousands of idle waits. They retain no session, and no context but their caller's.

// WaitUntil calls run as a read transaction, and again whenever what it read may have changed, until it returns true or an error.
func (e *Engine) WaitUntil(ctx context.Context, run func(*ReadTx) (bool, error)) error {
	return e.traceUnboundedOperation(ctx, "wait", func(ctx context.Context) error {
		var wait read.Wait
		for {
			var isDone bool
			err := e.resolver.Tasks.RunUntilClosed(ctx, func(ctx context.Context) error {
				var last *read.Session
				err := e.RunReadTransaction(ctx, read.Options{Freshness: wait.Freshness}, func(tx *ReadTx) (err error) {
					last = tx.session
					isDone, err = run(tx)
					return err
				})
				if err == nil && !isDone {
					wait = last.NewWait()
				}
				return err
			})
			if err != nil || isDone {
				return err
			}
			// The next run meets a raised fence too, and its Extension replaces the schema.
			if err := e.GetReader().WaitForChange(ctx, &wait); err != nil && !errors.Is(err, failure.ErrFenced) {
				return err
			}
		}
	})
}

// WaitForChange waits as read.Reader.OpenWait describes.
func (e *Engine) WaitForChange(ctx context.Context, keys keyrange.Range, isAwaited func(key string) bool, fences []head.Fence) error {
	return e.traceUnboundedOperation(ctx, "wait", func(ctx context.Context) error {
		var wait read.Wait
		err := e.resolver.Tasks.RunUntilClosed(ctx, func(ctx context.Context) (err error) {
			wait, err = e.GetReader().OpenWait(ctx, keys, isAwaited, fences)
			return err
		})
		if err != nil {
			return err
		}
		return e.GetReader().WaitForChange(ctx, &wait)
	})
}
