package direct

import (
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// refuseLateWrites returns the requests that have time for delay, a PUT, and the GET that follows a lost race. It ends the
// other writes of which no copy exists, so that their callers get a retryable error and not an unknown outcome.
func (r *route) refuseLateWrites(requests []*delivery.Pending, delay time.Duration) []*delivery.Pending {
	return slices.DeleteFunc(slices.Clone(requests), func(p *delivery.Pending) bool {
		kind, remaining := p.Request.Kind, time.Until(p.Deadline)
		if p.MayApply() || p.Deadline.IsZero() || kind != head.KindCommit && kind != head.KindPrewrite || remaining >= delay+2*r.store.GetRoundTrip() {
			return false
		}
		r.Telemetry.CountEvent(telemetry.CommitOverloaded)
		p.SetError(fmt.Errorf("%w: the write keeps losing races with other writers of its partition, and %v remain until the deadline",
			failure.ErrDeadlineNear, remaining.Round(time.Millisecond)))
		return true
	})
}
