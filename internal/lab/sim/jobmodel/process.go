package jobmodel

import (
	"context"
	"hash/crc32"
	"sync"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// process is the connection of one instance to the store. It stops before or after any call. While it is stopped, no call of it has an effect.
type process struct {
	store objectstore.Store
	seed  uint64
	ctx   context.Context
	kill  context.CancelFunc

	mutex      sync.Mutex
	callCounts map[uint32]uint64
	// remainingCount is the count of stop points before the next stop. It is negative if there is none.
	remainingCount int
	// stopped is closed at the stop, and resumed at its end.
	stopped, resumed chan struct{}
}

func newProcess(store objectstore.Store, seed uint64) *process {
	p := &process{store: store, seed: seed, callCounts: map[uint32]uint64{}, remainingCount: -1, stopped: make(chan struct{}), resumed: make(chan struct{})}
	p.ctx, p.kill = context.WithCancel(context.Background())
	return p
}

// runUntil lets p pass stopPointCount stop points or, if that is negative, all. It returns when p has stopped, or done is closed.
func (p *process) runUntil(stopPointCount int, done <-chan struct{}) (isDone bool) {
	p.mutex.Lock()
	close(p.resumed)
	p.remainingCount, p.stopped, p.resumed = stopPointCount, make(chan struct{}), make(chan struct{})
	stopped := p.stopped
	p.mutex.Unlock()
	select {
	case <-stopped:
	case <-done:
	}
	synctest.Wait()
	return background.IsClosed(done)
}

// passStopPoint ignores the caller's context while p is stopped, as a frozen process does.
func (p *process) passStopPoint() error {
	for p.ctx.Err() == nil {
		p.mutex.Lock()
		if p.remainingCount > 0 {
			if p.remainingCount--; p.remainingCount == 0 {
				close(p.stopped)
			}
		}
		isStopped, resumed := p.remainingCount == 0, p.resumed
		p.mutex.Unlock()
		if !isStopped {
			return nil
		}
		select {
		case <-resumed:
		case <-p.ctx.Done():
		}
	}
	return objectstore.ErrRejected
}

// drawLatency depends on the object and the count of earlier calls for it, not on the order of goroutines.
func (p *process) drawLatency(name string) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	checksum := crc32.ChecksumIEEE([]byte(name))
	p.callCounts[checksum]++
	return workload.NewRandom(p.seed, uint64(checksum)<<32|p.callCounts[checksum]).DrawDuration(2*time.Millisecond, 20*time.Millisecond)
}

func callStore[T any](p *process, name string, apply func() (T, error)) (result T, err error) {
	time.Sleep(p.drawLatency(name))
	if err := p.passStopPoint(); err != nil {
		return result, err
	}
	applied, err := apply()
	if err := p.passStopPoint(); err != nil {
		return result, err
	}
	return applied, err
}

// GetObject implements objectstore.Store.
func (p *process) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	return callStore(p, name, func() (objectstore.Object, error) { return p.store.GetObject(ctx, name, cachedETag) })
}

// PutObject implements objectstore.Store.
func (p *process) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	return callStore(p, name, func() (objectstore.ETag, error) { return p.store.PutObject(ctx, name, body, expectedETag) })
}

// ListObjects implements objectstore.Store.
func (p *process) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	return callStore(p, prefix, func() (objectstore.ListPage, error) { return p.store.ListObjects(ctx, prefix, token) })
}

// GetTimeBounds implements objectstore.Clock.
func (p *process) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	now := time.Now().Round(0)
	return objectstore.TimeBounds{Earliest: now, Latest: now}, true
}
