package workload

import (
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// WithEagerReadLeases is ledger.WithReadLeases for a workload with few reads: the first one of a head starts its lease.
func WithEagerReadLeases(duration time.Duration) ledger.Option {
	return func(c *config.Config) { c.ReadLeaseDuration, c.MinLeasedReadCount = duration, 1 }
}
