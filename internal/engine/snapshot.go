package engine

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// FindLastCommit returns a timestamp at or above every acknowledged commit to a key or a table, and below every commit that
// begins later, as far as timestamp order promises that.
func (e *Engine) FindLastCommit(ctx context.Context) (uint64, error) {
	keys := keyrange.NewSet(keyrange.ForPrefix(keyrange.UserNamespace), keyrange.ForPrefix(keyrange.TableNamespace))
	timestamp, err := e.GetReader().FindLastCommit(ctx, keys)
	if err != nil {
		return 0, err
	}
	return timestamp, e.runner.PassTimestamp(ctx, timestamp)
}
