package delivery

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/keyed"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// MaxFetchCount bounds the outstanding fetches of one source. Further readers share the next fetch.
const MaxFetchCount = 8

// FetchSource is one head, or one slice of a head, that Fetches reads.
type FetchSource[V any] interface {
	// FindViewLocked returns the cached view if freshness accepts it, or nil.
	FindViewLocked(freshness Freshness) *V
	// GetFetchInterval returns the least time between an unanswered fetch and the next. With
	// isBlocked, the next one waits until one of the outstandingCount fetches has ended.
	GetFetchInterval(outstandingCount int) (interval time.Duration, isBlocked bool)
	// FetchView calls beginRequest just before its request. If that succeeds, it calls Fetches.AnswerFetches.
	FetchView(ctx context.Context, beginRequest func() (sequence uint64, requestedAt time.Time)) error
}

// Fetches shares requests among the readers of each key. A reader never joins a request that its Freshness excludes.
type Fetches[V any] struct {
	tasks       *background.Group
	getSequence func() uint64
	states      keyed.Map[fetchState[V]]
}

// fetch is one request, with its hedges and retries. It ends early if a later request is answered first.
type fetch[V any] struct {
	// sequence and requestedAt are set just before the request is sent.
	sequence    uint64
	requestedAt time.Time
	done        chan struct{}
	view        *V
	err         error
}

type fetchState[V any] struct {
	// sent has the unanswered fetches, oldest first.
	sent []*fetch[V]
	// next has not been sent, so it is fresh enough for every reader.
	next             *fetch[V]
	outstandingCount int
	// ended wakes the sender of next.
	ended chan struct{}
}

// NewFetches returns Fetches that numbers its requests with getSequence.
func NewFetches[V any](tasks *background.Group, getSequence func() uint64) *Fetches[V] {
	return &Fetches[V]{tasks: tasks, getSequence: getSequence}
}

// LoadView returns a view of source, which key names. It calls beforeWait, which may be nil, unless the cached view suffices.
func (f *Fetches[V]) LoadView(ctx context.Context, key string, source FetchSource[V], freshness Freshness, beforeWait func()) (*V, error) {
	for {
		cached, shared, isOwn := f.joinFetch(ctx, key, source, freshness)
		if cached != nil {
			return cached, nil
		}
		if beforeWait != nil {
			beforeWait()
		}
		cancelled := ctx.Done()
		if isOwn {
			cancelled = nil // The fetch ends with ctx, and has the better error.
		}
		select {
		case <-shared.done:
		case <-cancelled:
			return nil, ctx.Err()
		}
		if shared.view != nil || isOwn {
			return shared.view, shared.err
		}
	}
}

// AnswerFetches calls storeView under the lock of key. Its result was current after sequence, and so ends the fetches up to that.
func (f *Fetches[V]) AnswerFetches(key string, storeView func() (view *V, sequence uint64)) {
	f.updateState(key, func(state *fetchState[V]) {
		view, sequence := storeView()
		for len(state.sent) > 0 && state.sent[0].sequence <= sequence {
			state.sent[0].view = view
			close(state.sent[0].done)
			state.sent = state.sent[1:]
		}
	})
}

// RunLocked calls run under the lock of key.
func (f *Fetches[V]) RunLocked(key string, run func()) {
	f.updateState(key, func(*fetchState[V]) { run() })
}

// HasUnsentFetch reports whether a request for key is waiting to be sent.
func (f *Fetches[V]) HasUnsentFetch(key string) (found bool) {
	f.updateState(key, func(state *fetchState[V]) { found = state.next != nil })
	return found
}

// ListKeys returns the keys that have fetches.
func (f *Fetches[V]) ListKeys() []string { return f.states.ListKeys() }

func (f *Fetches[V]) updateState(key string, update func(*fetchState[V])) {
	f.states.UpdateState(key, func(state *fetchState[V]) bool {
		update(state)
		return state.outstandingCount > 0 || state.next != nil
	})
}

// joinFetch returns a cached view or a fetch that freshness accepts. A fetch that it starts ends with ctx.
func (f *Fetches[V]) joinFetch(ctx context.Context, key string, source FetchSource[V], freshness Freshness) (cached *V, shared *fetch[V], isOwn bool) {
	f.updateState(key, func(state *fetchState[V]) {
		if cached = source.FindViewLocked(freshness); cached != nil {
			return
		}
		for _, outstanding := range state.sent {
			if freshness.AcceptsRequest(outstanding.sequence, outstanding.requestedAt) {
				shared = outstanding
				return
			}
		}
		if state.ended == nil {
			state.ended = make(chan struct{}, 1)
		}
		if isOwn = state.next == nil; isOwn {
			state.next = &fetch[V]{done: make(chan struct{})}
			f.tasks.StartRequest(func() { f.runFetch(ctx, key, source) })
		}
		shared = state.next
	})
	return cached, shared, isOwn
}

// runFetch sends the next fetch of key as soon as source permits.
func (f *Fetches[V]) runFetch(ctx context.Context, key string, source FetchSource[V]) {
	var own *fetch[V]
	beginRequest := func() (uint64, time.Time) {
		f.updateState(key, func(state *fetchState[V]) {
			own = state.next
			own.sequence, own.requestedAt = f.getSequence(), time.Now()
			state.sent, state.next = append(state.sent, own), nil
			state.outstandingCount++
		})
		return own.sequence, own.requestedAt
	}
	err := f.waitUntilFetchIsDue(ctx, key, source)
	if err == nil {
		err = source.FetchView(ctx, beginRequest)
	}
	if own == nil {
		beginRequest()
	}
	f.updateState(key, func(state *fetchState[V]) {
		if index := slices.Index(state.sent, own); index >= 0 {
			own.err, state.sent = err, slices.Delete(state.sent, index, index+1)
			close(own.done)
		}
		state.outstandingCount--
		background.NotifyChannel(state.ended)
	})
}

func (f *Fetches[V]) waitUntilFetchIsDue(ctx context.Context, key string, source FetchSource[V]) error {
	for {
		var count int
		var lastSentAt time.Time
		var ended <-chan struct{}
		f.updateState(key, func(state *fetchState[V]) {
			if count, ended = state.outstandingCount, state.ended; len(state.sent) > 0 {
				lastSentAt = state.sent[len(state.sent)-1].requestedAt
			}
		})
		interval, isBlocked := source.GetFetchInterval(count)
		delay := interval - time.Since(lastSentAt)
		if isBlocked {
			delay = policy.RoundTimeout
		}
		if delay <= 0 {
			return nil
		}
		if err := background.SleepUnless(ctx, delay, ended); err != nil {
			return err
		}
	}
}
