package engine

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

// startPeriodicWork follows the bounded call called name, which has returned err.
func (e *Engine) startPeriodicWork(name string, err error) {
	if name == "transaction" && err == nil {
		e.sweeps.NoticeCommit()
	}
	e.notifyCallObserver()
}
