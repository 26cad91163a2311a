package engine

// SetCallObserver makes the instance call observe, which must not block, after each successful bounded call.
func (e *Engine) SetCallObserver(observe func()) { e.callObserver.Store(&observe) }

// startPeriodicWork follows the successful call called name. Work that it triggers needs no timer, so an idle instance sends no request.
func (e *Engine) startPeriodicWork(name string) {
	if name == "transaction" {
		e.sweeps.NoticeCommit()
	}
	if observe := e.callObserver.Load(); observe != nil {
		(*observe)()
	}
}
