package delivery

import (
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Barrier selects the requests that an owner delays for a bounded time, so that a reader of several heads can find an
// instant at which none of them is changing. A delayed request stays in its queue, and its sender notices only the latency.
type Barrier struct {
	// ID is shared by the barriers that one release ends.
	ID uint64
	// Keys selects the requests that write them.
	Keys keyrange.Set
	// DelaysCommits selects every Commit, for a head that is the status object of intents elsewhere.
	DelaysCommits bool
	Timeout       time.Duration
}

// DelaysRequest reports whether b selects r in a head with clock.
func (b *Barrier) DelaysRequest(r *head.Request, clock uint64) bool {
	return b.DelaysCommits && r.Kind == head.KindCommit || slices.ContainsFunc(b.Keys, func(keys keyrange.Range) bool { return r.HasWriteIn(keys, clock) })
}
