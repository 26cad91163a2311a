package bench

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
)

// shortLivedHandles stands for a succession of short-lived processes inside one
// instance. Each has its own database handle, with empty caches and default options.
type shortLivedHandles struct {
	mutex   sync.Mutex
	current *shortLivedHandle
}

type shortLivedHandle struct {
	// opened is closed once db or err is set.
	opened chan struct{}
	db     *ledger.DB
	err    error
	users  sync.WaitGroup
}

// acquireHandle returns the current handle, and opens one that accepts users for lifetime
// if there is none. Unless there is an error, the caller must call users.Done.
func (h *shortLivedHandles) acquireHandle(ctx context.Context, s *server, lifetime time.Duration, skipsClose bool) (*shortLivedHandle, error) {
	h.mutex.Lock()
	if h.current == nil {
		h.current = &shortLivedHandle{opened: make(chan struct{})}
		go h.runHandle(h.current, s, lifetime, skipsClose)
	}
	handle := h.current
	handle.users.Add(1)
	h.mutex.Unlock()
	var err error
	select {
	case <-handle.opened:
		err = handle.err
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		handle.users.Done()
	}
	return handle, err
}

func (h *shortLivedHandles) runHandle(handle *shortLivedHandle, s *server, lifetime time.Duration, skipsClose bool) {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	handle.db, handle.err = s.openDatabase(ctx)
	cancel()
	close(handle.opened)
	if handle.err == nil {
		time.Sleep(lifetime)
	}
	h.mutex.Lock()
	h.current = nil
	h.mutex.Unlock()
	handle.users.Wait()
	switch {
	case handle.err != nil:
	case skipsClose:
		_ = handle.db.Close(ctx) // ctx has ended, so this only stops the goroutines, as an exit does.
	default:
		closeDatabase(ctx, handle.db)
	}
}
