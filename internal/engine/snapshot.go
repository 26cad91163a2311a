package engine

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// partitionsPerTimeout is the count of partitions for which SelectPresent gets another default timeout.
const partitionsPerTimeout = 8192

// SelectPresent is read.Reader.SelectPresent for all keys and tables, as an operation. The instance's later commits are above the result.
func (e *Engine) SelectPresent(ctx context.Context) (timestamp uint64, err error) {
	keys := keyrange.NewSet(keyrange.ForPrefix(keyrange.UserNamespace), keyrange.ForPrefix(keyrange.TableNamespace))
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, e.getVisitDeadline(ctx, keys.GetSpan()))
		defer cancel()
	}
	err = e.RunOperation(ctx, "open_snapshot", func(ctx context.Context) (err error) {
		if timestamp, err = e.GetReader().SelectPresent(ctx, keys, 0); err != nil {
			return err
		}
		return e.runner.PassTimestamp(ctx, timestamp)
	})
	return timestamp, err
}

// getVisitDeadline returns the default deadline of an operation that visits every head of keys several times.
func (e *Engine) getVisitDeadline(ctx context.Context, keys keyrange.Range) time.Time {
	startedAt, timeout := time.Now(), e.resolver.Settings.OperationTimeout
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	starts, _ := e.resolver.Partitions.Directory.ListStarts(ctx, keys) // The operation reports the error.
	return startedAt.Add(timeout * time.Duration(1+len(starts)/partitionsPerTimeout))
}
