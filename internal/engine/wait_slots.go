package engine

import (
	"container/list"
	"context"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// oldestGrantInterval is the count of grants per grant to the oldest waiter, which so never starves.
const oldestGrantInterval = 8

// waitSlots bounds the running steps of waits. A free slot usually goes to the newest waiter: that is
// often a caller that has just been woken, and whose step needs no request. The zero value is ready for use.
type waitSlots struct {
	mutex                    sync.Mutex
	runningCount, grantCount int
	// waiters has a chan struct{} per waiter, oldest first, which a grant closes.
	waiters list.List
}

// acquireSlot returns nil, after which releaseSlot must follow, or the error of ctx.
func (s *waitSlots) acquireSlot(ctx context.Context) error {
	s.mutex.Lock()
	if s.runningCount < policy.MaxWaitReadCount {
		s.runningCount++
		s.mutex.Unlock()
		return nil
	}
	granted := make(chan struct{})
	waiter := s.waiters.PushBack(granted)
	s.mutex.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if background.IsClosed(granted) {
		return nil
	}
	s.waiters.Remove(waiter)
	return ctx.Err()
}

func (s *waitSlots) releaseSlot() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := s.waiters.Back()
	if next == nil {
		s.runningCount--
		return
	}
	if s.grantCount++; s.grantCount%oldestGrantInterval == 0 {
		next = s.waiters.Front()
	}
	close(s.waiters.Remove(next).(chan struct{}))
}
