package background

import (
	"context"
	"sync"
)

// SharedCalls lets concurrent callers with one key share a successful call. Unlike with package
// singleflight, a call ends with the context of its caller, and a waiter then makes its own.
type SharedCalls[Key comparable, Result any] struct {
	mutex sync.Mutex
	calls map[Key]*sharedCall[Result]
}

type sharedCall[Result any] struct {
	done         chan struct{}
	result       Result
	hasSucceeded bool
}

// ShareCall returns the result of call, or of one with the same key that is already running.
func (s *SharedCalls[Key, Result]) ShareCall(ctx context.Context, key Key, call func() (Result, error)) (result Result, err error) {
	s.mutex.Lock()
	for running := s.calls[key]; running != nil; running = s.calls[key] {
		s.mutex.Unlock()
		select {
		case <-running.done:
		case <-ctx.Done():
			return result, ctx.Err()
		}
		if running.hasSucceeded {
			return running.result, nil
		}
		s.mutex.Lock()
	}
	if s.calls == nil {
		s.calls = map[Key]*sharedCall[Result]{}
	}
	own := &sharedCall[Result]{done: make(chan struct{})}
	s.calls[key] = own
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.calls, key)
		close(own.done)
	}()
	own.result, err = call()
	own.hasSucceeded = err == nil
	return own.result, err
}
