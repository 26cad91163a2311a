package txn

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

// checkTimeToCommit returns failure.ErrRetryable if a Commit would probably have no outcome
// by the deadline of ctx. The attempt must not have sent anything that can commit it.
func (a *attempt) checkTimeToCommit(ctx context.Context) error {
	deadline, hasDeadline := ctx.Deadline()
	required := a.store.EstimateWriteTime(a.partitions.GetHeadName(a.statusView.Keys.Start))
	if !hasDeadline || time.Until(deadline) >= required {
		return nil
	}
	a.Telemetry.CountEvent(telemetry.CommitOverloaded)
	return fmt.Errorf("%w: the commit needs about %v, and %v remain until the deadline", failure.ErrRetryable, required.Round(time.Millisecond), time.Until(deadline).Round(time.Millisecond))
}
