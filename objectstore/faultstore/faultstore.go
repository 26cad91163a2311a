// Package faultstore wraps an objectstore.Store to inject latency and faults and
// to count requests. It works in real time and inside testing/synctest.
//
// The seed fixes the fault and timing of the n-th request. As on a real network,
// a PUT that has been sent still takes effect after its caller has cancelled it.
package faultstore

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

var (
	// ErrNoReply is the error of a request whose reply did not arrive within
	// Profile.ReplyTimeout. The effect of the request is unknown.
	ErrNoReply = errors.New("injected fault: no reply from the store")
	// ErrClosed is the error of a request that Close interrupted or preceded. An interrupted PUT
	// may have been applied. Only a request that Close preceded also matches objectstore.ErrRejected.
	ErrClosed = errors.New("fault store is closed")
)

// Counts holds totals since NewStore. Failed and cancelled requests count.
type Counts struct {
	GetCount, PutCount, ListCount int64
	// GetBytes and PutBytes are the sizes of the bodies returned and sent.
	GetBytes, PutBytes int64
	// FaultCount is the number of requests with an injected fault.
	FaultCount int64
	// RefusedCount is the number of requests that exceeded a Capacity.
	RefusedCount int64
}

// Store is an objectstore.Store that injects the faults of a Profile.
type Store struct {
	inner  objectstore.Store
	closed chan struct{}
	// calls counts the running calls and the PUTs that outlive theirs.
	calls sync.WaitGroup

	mutex       sync.Mutex // Guards the fields below.
	profile     Profile
	random      *rand.Rand
	counts      Counts
	isClosed    bool
	getCapacity func(prefix string) Capacity
	backlogs    map[string]*backlog
}

var _ objectstore.Store = (*Store)(nil)

// NewStore returns a Store that forwards requests to inner. It panics if profile
// is invalid; SetProfile returns that as an error. The caller must call Close.
func NewStore(inner objectstore.Store, profile Profile, seed uint64) *Store {
	store := &Store{inner: inner, closed: make(chan struct{}), random: rand.New(rand.NewPCG(seed, 0))}
	if err := store.SetProfile(profile); err != nil {
		panic(err)
	}
	return store
}

// SetProfile replaces the profile for later requests.
func (s *Store) SetProfile(profile Profile) error {
	if err := profile.validateFields(); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.profile = profile
	return nil
}

// GetCounts returns the current totals.
func (s *Store) GetCounts() Counts {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.counts
}

// Close fails the running requests, drops the PUTs that have not taken effect,
// and waits for the others. Afterwards the inner store receives no request.
func (s *Store) Close() {
	s.mutex.Lock()
	if !s.isClosed {
		s.isClosed = true
		close(s.closed)
	}
	s.mutex.Unlock()
	s.calls.Wait()
}

// GetObject implements objectstore.Store.
func (s *Store) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	object, err := sendRequest(ctx, s, name, Counts{GetCount: 1}, func(ctx context.Context) (objectstore.Object, error) {
		return s.inner.GetObject(ctx, name, cachedETag)
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts.GetBytes += int64(len(object.Body))
	if queue := s.findBacklogLocked(name); queue != nil && (err == nil || errors.Is(err, objectstore.ErrNotModified)) {
		queue.replySize = int64(len(object.Body))
	}
	return object, err
}

// PutObject implements objectstore.Store.
func (s *Store) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	return sendRequest(ctx, s, name, Counts{PutCount: 1, PutBytes: int64(len(body))}, func(ctx context.Context) (objectstore.ETag, error) {
		return s.inner.PutObject(ctx, name, body, expectedETag)
	})
}

// ListObjects implements objectstore.Store.
func (s *Store) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	return sendRequest(ctx, s, prefix, Counts{ListCount: 1}, func(ctx context.Context) (objectstore.ListPage, error) {
		return s.inner.ListObjects(ctx, prefix, token)
	})
}

// startRequest adds request to the counts and draws its schedule. On success the
// caller must call s.calls.Done.
func (s *Store) startRequest(name string, request Counts) (schedule, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return schedule{}, fmt.Errorf("%w: %w", objectstore.ErrRejected, ErrClosed)
	}
	s.calls.Add(1)
	result := s.profile.drawSchedule(s.random, request.PutCount > 0)
	s.counts.GetCount += request.GetCount
	s.counts.PutCount += request.PutCount
	s.counts.ListCount += request.ListCount
	s.counts.PutBytes += request.PutBytes
	delay, isAdmitted := s.admitRequestLocked(name, request)
	if !isAdmitted {
		s.counts.RefusedCount++
		return schedule{fault: faultThrottle, returnDelay: s.profile.MinLatency}, nil
	}
	result.effectDelay += delay
	result.returnDelay += delay
	if result.fault != faultNone {
		s.counts.FaultCount++
	}
	return result, nil
}

// sendRequest runs evaluate, at most once, as a newly drawn schedule prescribes.
func sendRequest[Reply any](ctx context.Context, s *Store, name string, request Counts, evaluate func(context.Context) (Reply, error)) (Reply, error) {
	var reply, noReply Reply
	if err := ctx.Err(); err != nil {
		return noReply, err
	}
	schedule, err := s.startRequest(name, request)
	if err != nil {
		return noReply, err
	}
	defer s.calls.Done()
	startTime := time.Now()
	effectTime := startTime.Add(schedule.effectDelay)
	// evaluateDetached lets a PUT take effect independently of its caller.
	evaluateDetached := func() {
		if request.PutCount == 0 {
			return
		}
		detached := context.WithoutCancel(ctx)
		s.calls.Go(func() {
			if s.waitUntil(detached, effectTime) == nil {
				_, _ = evaluate(detached)
			}
		})
	}

	replyErr := ErrNoReply
	switch schedule.fault {
	case faultNone:
		if err := s.waitUntil(ctx, effectTime); err != nil {
			evaluateDetached()
			return noReply, err
		}
		reply, replyErr = evaluate(ctx)
	case faultLostReply, faultLateRequest:
		evaluateDetached()
	case faultThrottle:
		replyErr = objectstore.ErrThrottled
	case faultConflict:
		replyErr = objectstore.ErrConcurrentWrite
	case faultLostRequest:
	}
	if err := s.waitUntil(ctx, startTime.Add(schedule.returnDelay)); err != nil {
		return noReply, err
	}
	return reply, replyErr
}

// waitUntil blocks until deadline, the end of ctx, or Close.
func (s *Store) waitUntil(ctx context.Context, deadline time.Time) error {
	delay := time.Until(deadline)
	if delay <= 0 {
		return nil
	}
	timer := time.NewTimer(delay)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.closed:
		return ErrClosed
	}
}
