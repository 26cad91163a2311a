package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// A call records what it waits for, and only a call that fails or is traced evaluates that. See journal/finding-causes.md.

const (
	// roundTripsPerStep bounds the store requests for which a healthy member keeps a caller waiting.
	roundTripsPerStep = 4
	// lagsPerStep is about how often one step waits for a CPU.
	lagsPerStep = 8
)

// diagnosis is the cause that accounts for most of a call's time.
type diagnosis struct {
	cause failure.Cause
	delay time.Duration
	// step is the longest one with that cause. It is zero if lost attempts are the only contention.
	step telemetry.Step
}

// conditions are the measurements of the instance at the end of a call.
type conditions struct {
	// lag is the wait for a CPU, or 0 if that is negligible.
	lag, storeLatency time.Duration
	// isRefused means that the call has ended with overload.ErrShed.
	isRefused bool
}

func (c conditions) classifyStep(step telemetry.Step) failure.Cause {
	switch {
	case step.Kind == telemetry.StepConflict:
		return failure.CauseContention
	case step.Kind == telemetry.StepAdmission, c.lag > 0 && step.Duration <= lagsPerStep*c.lag:
		return failure.CauseOverloadedInstance
	case step.Kind == telemetry.StepOther:
		return failure.CauseOther
	case step.IsQueued:
		return failure.CauseBusyPartition
	case step.Member != "" && (c.isRefused || step.Duration > roundTripsPerStep*c.storeLatency):
		return failure.CauseSlowMember
	}
	return failure.CauseSlowStore // A member waits for the same store.
}

// diagnosePath takes the critical path after the attempts that were lost to conflicts, which took lostTime.
func (c conditions) diagnosePath(path []telemetry.Step, lostTime time.Duration) diagnosis {
	candidates := []diagnosis{{cause: failure.CauseOther}, {cause: failure.CauseContention, delay: lostTime}}
	for _, step := range path {
		cause := c.classifyStep(step)
		index := slices.IndexFunc(candidates, func(d diagnosis) bool { return d.cause == cause })
		if index < 0 {
			index, candidates = len(candidates), append(candidates, diagnosis{cause: cause})
		}
		if candidates[index].delay += step.Duration; step.Duration > candidates[index].step.Duration {
			candidates[index].step = step
		}
	}
	return slices.MaxFunc(candidates, func(first, second diagnosis) int { return cmp.Compare(first.delay, second.delay) })
}

func (e *Engine) diagnoseCall(call observedCall, err error) (diagnosis, conditions) {
	store, lostTime := e.resolver.Store, max(call.GetAttempts().LostAt.Sub(call.startedAt), 0)
	path := call.GetCriticalPathSince(call.startedAt.Add(lostTime))
	c := conditions{storeLatency: max(store.Requests.GetLastDuration(), store.GetSilence()), isRefused: errors.Is(err, overload.ErrShed)}
	// Not every instance samples its lag. A step that has outlasted the deadline was waiting for a CPU since then.
	if lag := max(e.resolver.Overload.GetLag(), time.Since(call.deadline)-call.getTimeOutsideSteps(call.deadline)); lag >= e.resolver.Settings.MaxSchedulingDelay {
		c.lag = lag
	}
	return c.diagnosePath(path, lostTime), c
}

// explainDelay adds its cause to a timeout or a refusal. It returns any other error unchanged.
func (e *Engine) explainDelay(call observedCall, err error) error {
	if unknown, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown && needsCause(unknown.Err) {
		unknown.Err = e.newDelayError(call, unknown.Err)
	} else if tenant, isRefused := errors.AsType[*failure.TenantError](err); isRefused && GetDelayCause(err) == "" {
		call.RecordRefusal(tenant.Prefix)
		return &failure.DelayError{Err: err, Cause: failure.CauseBusyTenant, Detail: fmt.Sprintf("the writes to %v exceed their share of that partition", e.DescribeKey(tenant.Prefix))}
	} else if errors.Is(err, failure.ErrRetryable) && needsCause(err) {
		return e.newDelayError(call, err)
	}
	return err
}

func needsCause(err error) bool {
	_, hasCause := errors.AsType[*failure.DelayError](err)
	return !hasCause && (errors.Is(err, context.DeadlineExceeded) || errors.Is(err, overload.ErrShed) || errors.Is(err, failure.ErrDeadlineNear))
}

func (e *Engine) newDelayError(call observedCall, err error) error {
	d, c := e.diagnoseCall(call, err)
	var subject string
	switch attempts := call.GetAttempts(); {
	case d.cause == failure.CauseContention && attempts.ConflictKey != "":
		subject = fmt.Sprintf("on conflicts over %v, with attempt count %d", e.DescribeKey(attempts.ConflictKey), attempts.Count)
	case d.cause == failure.CauseContention:
		subject = "waiting for other transactions"
	case d.cause == failure.CauseBusyPartition:
		subject = "waiting for other writers"
	case d.cause == failure.CauseSlowMember:
		subject = "waiting for member " + d.step.Member
	case d.cause == failure.CauseSlowStore:
		subject = "waiting for the store"
	case d.step.Kind == telemetry.StepAdmission:
		subject = "waiting for admission in this instance"
	case d.cause == failure.CauseOverloadedInstance:
		subject = fmt.Sprintf("in this instance, whose goroutines wait %v for a CPU", c.lag.Round(time.Millisecond))
	case call.reported.Operation == "transaction", call.reported.Operation == "read_transaction":
		subject = "outside requests, as in the closure or a backoff"
	default:
		subject = "outside requests, as in a backoff"
	}
	if d.step.HasHead() {
		subject += fmt.Sprintf(" (step %s, partition %s)", d.step.Kind, GetPartitionID(d.step.HeadStart))
	}
	return &failure.DelayError{Err: err, Cause: d.cause, Detail: fmt.Sprintf("spent %v of %v %s; store latency %v",
		d.delay.Round(time.Millisecond), time.Since(call.startedAt).Round(time.Millisecond), subject, c.storeLatency.Round(time.Millisecond))}
}

// GetDelayCause returns the cause that explainDelay has added to err, or "".
func GetDelayCause(err error) failure.Cause {
	if delay, found := errors.AsType[*failure.DelayError](err); found {
		return delay.Cause
	}
	return ""
}
