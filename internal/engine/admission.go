package engine

import (
	"context"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/failure"
	"github.com/nuvola-fleet/ledger/internal/telemetry"
)

const (
	// admissionLease is how long a call counts against Config.MaxConcurrentCalls. Calls that wait for
	// a stalled partition, a lock or a nested call therefore cannot keep all others from starting.
	admissionLease = time.Second
	// admissionWaitDivisor divides a call's remaining time into the longest wait for admission.
	// An admitted call keeps most of its time, so that its work is not wasted.
	admissionWaitDivisor = 4
)

// admitCall waits, in order of arrival, until fewer than Config.MaxConcurrentCalls calls hold a
// lease. ctx must have a deadline. After a nil error, the caller must call release once.
//
// Without a limit, an overloaded instance runs so many calls that each of them times out, and
// their stacks and head revisions exhaust its memory. See journal/instance-memory.md.
func (e *Engine) admitCall(ctx context.Context) (release func(), _ error) {
	select {
	case e.leases <- struct{}{}:
	default:
		if err := e.waitForLease(ctx); err != nil {
			return nil, err
		}
	}
	expiry := time.AfterFunc(admissionLease, func() { <-e.leases })
	return func() {
		if expiry.Stop() {
			<-e.leases
		}
	}, nil
}

func (e *Engine) waitForLease(ctx context.Context) error {
	e.resolver.Telemetry.CountEvent(telemetry.AdmissionDelayed)
	deadline, _ := ctx.Deadline()
	timer := time.NewTimer(time.Until(deadline) / admissionWaitDivisor)
	defer timer.Stop()
	select {
	case e.leases <- struct{}{}:
		return nil
	case <-timer.C:
		e.resolver.Telemetry.CountEvent(telemetry.AdmissionRefused)
		return fmt.Errorf("%w: the instance is overloaded, with its limit of %d concurrent calls running", failure.ErrRetryable, cap(e.leases))
	case <-ctx.Done():
		return fmt.Errorf("%w: %w", failure.ErrRetryable, ctx.Err())
	case <-e.resolver.Tasks.GetContext().Done():
		return failure.ErrClosed
	}
}
