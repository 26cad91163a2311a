package s3store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// A probe is a PUT with a false condition, which Ledger sends when it opens a database. Once a
// Store with several endpoints has passed one, no endpoint gets a PUT before it has refused that probe.

// probeTimeout bounds the wait for the other endpoints after one has refused a probe.
const probeTimeout = 500 * time.Millisecond

// conditionHeaders gives the order of Store.probes and bucketClient.hasRefusedProbe.
var conditionHeaders = [...]string{"If-None-Match", "If-Match"}

// broadcastProbe sends probe to every endpoint. It succeeds if any of them accepts it.
func (s *Store) broadcastProbe(ctx context.Context, probe *request) (response, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type probeResult struct {
		output response
		err    error
	}
	results := make(chan probeResult, len(s.clients))
	for _, client := range s.clients {
		go func() {
			output, err := client.sendProbe(ctx, probe)
			results <- probeResult{output, err}
		}()
	}
	var refusal, lastError error
	for range s.clients {
		result := <-results
		if lastError = result.err; lastError == nil {
			return result.output, nil
		}
		kind := s.translateError(operationPut, probe.key, lastError)
		if errors.Is(kind, objectstore.ErrPreconditionFailed) || refusal == nil && errors.Is(kind, objectstore.ErrRejected) {
			if refusal == nil {
				defer time.AfterFunc(probeTimeout, cancel).Stop()
			}
			refusal = lastError
		}
		if errors.Is(kind, objectstore.ErrPreconditionFailed) {
			s.probes[probe.getConditionIndex()].Store(probe)
		}
	}
	return response{}, cmp.Or(refusal, lastError)
}

// verifyEndpoint sends client the probes that it has not refused yet.
func (s *Store) verifyEndpoint(ctx context.Context, client *bucketClient) error {
	for index := range s.probes {
		probe := s.probes[index].Load()
		if probe == nil || client.hasRefusedProbe[index].Load() {
			continue
		}
		_, err := client.sendProbe(ctx, probe)
		if err == nil {
			return fmt.Errorf("%w: %w: endpoint %q accepted a PUT of %q with a false %s condition",
				objectstore.ErrRejected, failure.ErrUnsafeStore, client.bucketURL.Host, probe.key, probe.conditionHeader)
		}
		if !isConditionRefused(err) {
			// The error is text only: its status is no answer to the caller's PUT.
			return errors.Join(fmt.Errorf("%w: %s", errUnverifiedEndpoint, err.Error()), ctx.Err())
		}
	}
	return nil
}

var errUnverifiedEndpoint = errors.New("the endpoint has not answered the test of conditional writes")

func (c *bucketClient) sendProbe(ctx context.Context, probe *request) (response, error) {
	output, err := c.sendRequest(ctx, probe)
	if err == nil || isConditionRefused(err) {
		c.hasRefusedProbe[probe.getConditionIndex()].Store(err != nil)
	}
	return output, err
}

func (r *request) getConditionIndex() int {
	return slices.Index(conditionHeaders[:], r.conditionHeader)
}

// isConditionRefused excludes NoSuchKey, for which a server has compared no ETag.
func isConditionRefused(err error) bool {
	refusal, isResponse := errors.AsType[*responseError](err)
	return isResponse && refusal.statusCode == http.StatusPreconditionFailed
}
