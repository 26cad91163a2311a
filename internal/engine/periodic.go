package engine

import (
	"errors"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
)

// SetCallObserver makes the instance call observe, which must not block, after each bounded call and at the start of each
// unbounded one. Work that it triggers needs no timer, so an idle instance sends no request.
func (e *Engine) SetCallObserver(observe func()) { e.callObserver.Store(&observe) }

// HasUnboundedCall reports whether a scan, wait, feed or other unbounded operation is running.
func (e *Engine) HasUnboundedCall() bool { return e.unboundedCallCount.Load() > 0 }

func (e *Engine) notifyCallObserver() {
	if observe := e.callObserver.Load(); observe != nil {
		(*observe)()
	}
}

// startPeriodicWork follows a bounded call that has returned err.
func (e *Engine) startPeriodicWork(err error) {
	if !errors.Is(err, failure.ErrRetryable) {
		e.sweeps.NoticeCall()
	}
	e.notifyCallObserver()
}
