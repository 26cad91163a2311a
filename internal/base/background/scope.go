package background

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Scope is a cancellable context for work that usually ends without blocking. Until the first call of Done, which
// arms it, it has no timer and no channel, and its parents do not know it. See journal/cpu-per-operation.md.
//
// The exported fields are set before the first use. The user must call Cancel.
type Scope struct {
	Parent context.Context
	// SecondParent, if set, ends the scope too. It provides neither values nor a deadline.
	SecondParent context.Context
	// ExpiresAt, if set, is a deadline besides that of Parent.
	ExpiresAt time.Time
	// OnArmed, if set, is called once when the scope is armed, and must not use it. Cancel calls its result.
	OnArmed func() (stop func() bool)
	// IsCall marks the scope of an application's call, which only that application or Close ends early.
	IsCall bool

	// armed is nil, cancelledState, or the ordinary context that replaces the scope.
	armed atomic.Pointer[armedState]
	// deferredWaiter is set between DeferWaits and ResumeWaits. It wakes the goroutine that waits without Done.
	deferredWaiter atomic.Pointer[func()]
	mutex          sync.Mutex
}

type armedState struct {
	context.Context
	cancel context.CancelFunc
	stops  [2]func() bool
}

var (
	cancelledState = newCancelledState()
	noWaiter       = func() {}
)

func newCancelledState() *armedState {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return &armedState{Context: ctx, cancel: func() {}}
}

type scopeKey struct{}

// Deadline implements context.Context.
func (s *Scope) Deadline() (time.Time, bool) {
	if deadline, hasDeadline := s.Parent.Deadline(); s.ExpiresAt.IsZero() || hasDeadline && deadline.Before(s.ExpiresAt) {
		return deadline, hasDeadline
	}
	return s.ExpiresAt, true
}

// Done implements context.Context.
func (s *Scope) Done() <-chan struct{} { return s.armScope().Done() }

// Err implements context.Context.
func (s *Scope) Err() error {
	if s.armed.Load() == nil && s.Parent.Err() == nil && (s.SecondParent == nil || s.SecondParent.Err() == nil) &&
		(s.ExpiresAt.IsZero() || time.Until(s.ExpiresAt) > 0) {
		return nil
	}
	return s.armScope().Err()
}

// Value implements context.Context. Through it, a derived context finds the armed one, and so needs no goroutine.
func (s *Scope) Value(key any) any {
	if key == (scopeKey{}) {
		return s
	}
	if state := s.armed.Load(); state != nil && state != cancelledState {
		return state.Value(key)
	}
	return s.Parent.Value(key)
}

func (s *Scope) armScope() *armedState {
	if state := s.armed.Load(); state != nil {
		return state
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if state := s.armed.Load(); state != nil {
		return state
	}
	state := new(armedState)
	if s.ExpiresAt.IsZero() {
		state.Context, state.cancel = context.WithCancel(s.Parent)
	} else {
		state.Context, state.cancel = context.WithDeadline(s.Parent, s.ExpiresAt)
	}
	if s.SecondParent != nil && s.SecondParent.Err() != nil {
		state.cancel()
	} else if s.SecondParent != nil {
		state.stops[0] = context.AfterFunc(s.SecondParent, state.cancel)
	}
	if s.OnArmed != nil {
		state.stops[1] = s.OnArmed()
	}
	if !s.armed.CompareAndSwap(nil, state) {
		state.release() // Cancel came first.
	}
	return s.armed.Load()
}

func (a *armedState) release() {
	a.cancel()
	for _, stop := range a.stops {
		if stop != nil {
			stop()
		}
	}
}

// Cancel ends the scope. It may be called repeatedly and concurrently.
func (s *Scope) Cancel() {
	if !s.armed.CompareAndSwap(nil, cancelledState) {
		s.armed.Load().release()
	}
	s.ResumeWaits()
}

// DeferWaits lets one goroutine wait without arming s, until Cancel or ResumeWaits. That delays only a
// cancellation by the application or by Close: it returns false if another goroutine may cancel a parent of s.
func (s *Scope) DeferWaits() bool {
	for outer := s; outer != nil && outer.armed.Load() == nil; outer, _ = outer.Parent.Value(scopeKey{}).(*Scope) {
		if outer.IsCall {
			s.deferredWaiter.Store(&noWaiter)
			return true
		}
	}
	return false
}

// ResumeWaits wakes the goroutine of DeferWaits, whose next wait arms s.
func (s *Scope) ResumeWaits() {
	if wake := s.deferredWaiter.Swap(nil); wake != nil {
		(*wake)()
	}
}

// BeginDeferredWait reports whether the caller may wait for *wake instead of ctx.Done. If so, EndDeferredWait must follow that wait.
func BeginDeferredWait(ctx context.Context, wake *func()) bool {
	s, isScope := ctx.(*Scope)
	return isScope && s.deferredWaiter.CompareAndSwap(&noWaiter, wake)
}

// EndDeferredWait keeps Cancel from calling *wake.
func EndDeferredWait(ctx context.Context, wake *func()) {
	ctx.(*Scope).deferredWaiter.CompareAndSwap(wake, &noWaiter)
}
