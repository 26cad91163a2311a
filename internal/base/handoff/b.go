package handoff

import (
	"context"
	"slices"
	"sync"
)

var shared = NewPool()

type Event struct {
	mutex   sync.Mutex
	isSet   bool
	waiters []*Signal
}

func (e *Event) Set() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.isSet = true
	if len(e.waiters) > 0 {
		e.waiters[0].HandOff()
	}
}
func (e *Event) Wait(ctx context.Context) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.isSet {
		return true
	}
	s := shared.TakeSignal()
	defer s.ReleaseSignal()
	for e.waiters = append(e.waiters, s); !e.isSet && ctx.Err() == nil; e.mutex.Lock() {
		e.mutex.Unlock()
		s.WaitForSignal(ctx)
	}
	e.waiters = slices.DeleteFunc(e.waiters, func(o *Signal) bool { return o == s })
	if e.isSet && len(e.waiters) > 0 {
		e.waiters[0].HandOff()
	}
	return e.isSet
}
