package s3store

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/httptransport"
	"github.com/nuvola-fleet/ledger/internal/base/storehint"
)

const (
	// An endpoint is stalled once it has answered none of its requests for stallTimeout.
	// It then gets one request per stalledRequestInterval, until it answers.
	stallTimeout           = 200 * time.Millisecond
	stalledRequestInterval = time.Second
)

// endpointHealth tracks whether one endpoint answers.
type endpointHealth struct {
	mutex sync.Mutex
	// unansweredSince is the time of the first request since the last response, or zero.
	unansweredSince time.Time
	lastRequestAt   time.Time
}

// admitRequest reports whether the endpoint may get a request, and if so records it.
func (h *endpointHealth) admitRequest() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	now := time.Now()
	if h.unansweredSince.IsZero() {
		h.unansweredSince = now
	}
	if now.Sub(h.unansweredSince) >= stallTimeout && now.Sub(h.lastRequestAt) < stalledRequestInterval {
		return false
	}
	h.lastRequestAt = now
	return true
}

func (h *endpointHealth) recordResponse() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.unansweredSince = time.Time{}
}

// selectEndpoint returns the index of the next endpoint in turn. It skips stalled ones, unless all are.
func (s *Store) selectEndpoint() uint64 {
	firstIndex, count := s.requestCount.Add(1), uint64(len(s.clients))
	for offset := range count {
		if index := (firstIndex + offset) % count; s.clients[index].health.admitRequest() {
			s.requestCount.Add(offset) // The successor of a stalled endpoint must not get both shares.
			return index
		}
	}
	return firstIndex % count
}

// sendRequest moves on to the next endpoint only if it has not transmitted input.
func (s *Store) sendRequest(ctx context.Context, input *request) (output response, err error) {
	count := uint64(len(s.clients))
	if count > 1 && input.operation == operationPut && storehint.HasHint(ctx, storehint.ConditionProbe) {
		output, err = s.broadcastProbe(ctx, input)
	} else {
		firstIndex := s.selectEndpoint()
		for offset := range count {
			output, err = s.sendToEndpoint(ctx, s.clients[(firstIndex+offset)%count], input)
			if isUnsent := httptransport.IsDialError(err) || errors.Is(err, errUnverifiedEndpoint); !isUnsent || ctx.Err() != nil {
				break
			}
		}
	}
	s.settings.recordHeader(output.header)
	return output, err
}

func (s *Store) sendToEndpoint(ctx context.Context, client *bucketClient, input *request) (response, error) {
	if input.operation == operationPut {
		if err := s.verifyEndpoint(ctx, client); err != nil {
			return response{}, err
		}
	}
	return client.sendRequest(ctx, input)
}
