package conflict

import (
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// An attempt has a lease on its intents, from Owner.CreatedAt and again from each Hold. Anyone
// whom it blocks aborts it once the lease has expired. A lease affects only latency.

type leaseID struct {
	attempt   tree.TransactionID
	renewedAt uint64
}

func toDuration(micros uint64) time.Duration { return time.Duration(micros) * time.Microsecond }

// getLease returns the lease of owner, whose status is pending.
func getLease(owner *head.Owner, pending head.Status) (renewedAt uint64, duration time.Duration) {
	renewedAt = max(owner.CreatedAt, pending.Timestamp)
	return renewedAt, policy.GetLeaseDuration(toDuration(owner.Expiry), toDuration(renewedAt-owner.CreatedAt))
}

// getAge returns the time since a convergent time of another instance. It may be negative.
func (r *Resolver) getAge(convergentTime uint64) time.Duration {
	return toDuration(r.Store.GetConvergentMicros() - convergentTime)
}

// hasLease reports whether status is pending, and the lease of owner has not expired by this instance's convergent clock.
func (r *Resolver) hasLease(owner *head.Owner, status head.Status) bool {
	renewedAt, duration := getLease(owner, status)
	return status.State == head.StatePending && r.getAge(renewedAt).Abs() < duration
}

// MayBeRunning reports whether b has a lease and is not known to have ended. It sends no request.
func (r *Resolver) MayBeRunning(b Blocker) bool {
	return r.hasLease(&b.Owner, b.Status) && !r.finalStatuses.Contains(b.Attempt)
}
