package storerouter

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/base/httptransport"
)

const (
	// An endpoint is stalled when stallRequestCount requests were sent to it
	// since its last response, the first of them at least stallTimeout ago. One
	// request is not enough, because a healthy endpoint also loses some.
	stallTimeout      = 200 * time.Millisecond
	stallRequestCount = 3
	// probeInterval is the time between requests to an unavailable endpoint.
	probeInterval = time.Second
	// replicaCount is how many consecutive endpoints share the reads of a directory.
	replicaCount = 3
)

// request is what routing needs of an HTTP request.
type request struct {
	method string
	key    string // The prefix, for a LIST.
	// spread, if set, is sent as control.SpreadHeader.
	spread int
}

// result is the outcome of a request: err, or the other fields.
type result struct {
	statusCode int
	header     http.Header
	// isSlowDown means that a working node has refused the request.
	isSlowDown bool
	err        error
}

// endpoint is the transport and the health of one server. A 5xx status other than SlowDown
// does not count as a response, so a server that only fails is avoided too.
type endpoint struct {
	address   string
	transport http.RoundTripper

	unansweredCount     int       // Requests sent since the last response.
	firstUnansweredTime time.Time // When the first of those was sent.
	hasDialFailure      bool      // A dial failed since the last response.
	lastRequestTime     time.Time
	// outstandingKeys has one element per outstanding request.
	outstandingKeys []string
	// failedKey is the key of the last request, if that failed.
	failedKey string
	penalty   hint
}

func (e *endpoint) isAvailable(now time.Time) bool {
	isStalled := e.unansweredCount >= stallRequestCount && now.Sub(e.firstUnansweredTime) >= stallTimeout
	return !isStalled && !e.hasDialFailure
}

// mayReceive reports whether e is available or is due for a probe. A PUT is never
// a probe, because a stalled PUT has an unknown outcome.
func (e *endpoint) mayReceive(input *request, now time.Time) bool {
	return e.isAvailable(now) || input.method != http.MethodPut && now.Sub(e.lastRequestTime) >= probeInterval
}

// wasAsked reports whether a request for key would repeat one that is outstanding or has failed.
func (e *endpoint) wasAsked(key string) bool {
	return e.failedKey == key && key != "" || slices.Contains(e.outstandingKeys, key)
}

// endpointSet distributes requests over the available servers of one
// store. Health affects latency only: any server may receive any request.
type endpointSet struct {
	// busyRequestCount is how many outstanding requests end the preference for an endpoint.
	busyRequestCount int

	mutex     sync.Mutex // Guards the fields below, apart from an endpoint's address and transport.
	endpoints []endpoint
	nextIndex int
	readCount int // Rotates reads over the replicas.
	spreads   map[string]hint
}

func newEndpointSet(endpointCount int) *endpointSet {
	return &endpointSet{
		busyRequestCount: httptransport.ComputeConnectionLimit(endpointCount) * 3 / 4,
		endpoints:        make([]endpoint, endpointCount), spreads: map[string]hint{},
		// A random start spreads the first requests of many processes.
		nextIndex: rand.IntN(endpointCount), readCount: rand.IntN(1 << 16),
	}
}

// selectEndpoint sets input.spread, and returns an endpoint outside excluded, which
// must not hold all of them. The caller must call recordResult.
func (s *endpointSet) selectEndpoint(input *request, excluded []*endpoint, now time.Time) *endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if input.method == http.MethodGet {
		input.spread = s.spreads[input.key].getValue(now)
	}
	selected := s.findPreferredEndpointLocked(input, excluded, now)
	if selected == nil {
		selected = s.findFallbackEndpointLocked(input, excluded, now)
	}
	if selected.unansweredCount == 0 {
		selected.firstUnansweredTime = now
	}
	selected.unansweredCount++
	selected.outstandingKeys, selected.lastRequestTime = append(selected.outstandingKeys, input.key), now
	return selected
}

// listCandidatesLocked returns, in order of preference, the endpoints that hold the
// directory of input. That
// saves forwarding the body. A PUT prefers the leader, which is the first replica with
// the lowest penalty. Reads rotate, and leave out the slowest replica only: the load of
// two would overwhelm the third. The GETs of a hot object also go to the following nodes.
func (s *endpointSet) listCandidatesLocked(input *request, now time.Time) []*endpoint {
	key := input.key
	firstIndex := int(xxhash.Sum64String(key[:strings.LastIndexByte(key, '/')+1]) % uint64(len(s.endpoints)))
	candidates := make([]*endpoint, min(max(input.spread, replicaCount), len(s.endpoints)))
	for offset := range candidates {
		candidates[offset] = &s.endpoints[(firstIndex+offset)%len(s.endpoints)]
	}
	comparePenalties := func(left, right *endpoint) int { return left.penalty.getValue(now) - right.penalty.getValue(now) }
	if input.method == http.MethodPut {
		slices.SortStableFunc(candidates, comparePenalties)
		return candidates
	}
	for range max(len(candidates)/replicaCount, 1) {
		if slowest := slices.MaxFunc(candidates, comparePenalties); len(candidates) > 1 && slowest.penalty.getValue(now) > 0 {
			candidates = slices.DeleteFunc(candidates, func(candidate *endpoint) bool { return candidate == slowest })
		}
	}
	s.readCount++
	start := s.readCount % len(candidates)
	return slices.Concat(candidates[start:], candidates[:start])
}

// findPreferredEndpointLocked returns a candidate that is not busy, or nil. A hedge or
// a retry gets another one than the earlier request, if there is one.
func (s *endpointSet) findPreferredEndpointLocked(input *request, excluded []*endpoint, now time.Time) (selected *endpoint) {
	for _, candidate := range s.listCandidatesLocked(input, now) {
		if slices.Contains(excluded, candidate) || !candidate.mayReceive(input, now) || len(candidate.outstandingKeys) >= s.busyRequestCount {
			continue
		}
		isRepetition := candidate.wasAsked(input.key)
		// A slow node is no alternative to the leader.
		if !isRepetition && (selected == nil || candidate.penalty.getValue(now) <= selected.penalty.getValue(now)) {
			return candidate
		}
		if selected == nil {
			selected = candidate
		}
	}
	return selected
}

// findFallbackEndpointLocked returns the next endpoint in turn that may receive input
// and has no penalty. If there is none, it returns the least recently used one.
func (s *endpointSet) findFallbackEndpointLocked(input *request, excluded []*endpoint, now time.Time) (selected *endpoint) {
	for range s.endpoints {
		candidate := &s.endpoints[s.nextIndex]
		s.nextIndex = (s.nextIndex + 1) % len(s.endpoints)
		if slices.Contains(excluded, candidate) {
			continue
		}
		if candidate.mayReceive(input, now) && candidate.penalty.getValue(now) == 0 {
			return candidate
		}
		if selected == nil || candidate.lastRequestTime.Before(selected.lastRequestTime) {
			selected = candidate
		}
	}
	return selected
}

// recordResult ends a request.
func (s *endpointSet) recordResult(target *endpoint, input *request, outcome result) {
	err, key := outcome.err, input.key
	hasResponse := err == nil && outcome.statusCode < http.StatusInternalServerError
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recordHintsLocked(key, outcome.header, time.Now())
	index := slices.Index(target.outstandingKeys, key)
	target.outstandingKeys = slices.Delete(target.outstandingKeys, index, index+1)
	switch {
	case hasResponse:
		target.unansweredCount, target.hasDialFailure, target.failedKey = 0, false, ""
	case outcome.isSlowDown:
		// The server sheds load. Sending its requests through the other servers would only add to that.
		target.unansweredCount, target.hasDialFailure, target.failedKey = 0, false, key
	case !errors.Is(err, context.Canceled):
		target.hasDialFailure, target.failedKey = target.hasDialFailure || httptransport.IsDialError(err), key
	}
}
