package failure

import "fmt"

// ErrDeadlineNear is the ErrRetryable of a call that ends early, because it would not finish by its deadline.
var ErrDeadlineNear = fmt.Errorf("%w", ErrRetryable)

// Cause says why a call was slow. Package ledger documents the values.
type Cause string

// Causes.
const (
	CauseContention         Cause = "contention"
	CauseBusyPartition      Cause = "busy_partition"
	CauseBusyTenant         Cause = "busy_tenant"
	CauseSlowStore          Cause = "slow_store"
	CauseSlowMember         Cause = "slow_member"
	CauseOverloadedInstance Cause = "overloaded_instance"
	CauseOther              Cause = "other"
)

// TenantError is the ErrRetryable of a write whose tenant has more than its share of a partition.
type TenantError struct {
	// Prefix is the internal key prefix of the tenant.
	Prefix string
}

func (e *TenantError) Error() string { return ErrRetryable.Error() + ": a partition is overloaded" }
func (e *TenantError) Unwrap() error { return ErrRetryable }

// DelayError adds its cause to a timeout or a refusal.
type DelayError struct {
	Err   error
	Cause Cause
	// Detail is one line. It may contain keys.
	Detail string
}

func (e *DelayError) Error() string { return fmt.Sprintf("%v; cause %s: %s", e.Err, e.Cause, e.Detail) }
func (e *DelayError) Unwrap() error { return e.Err }
