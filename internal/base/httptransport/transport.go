// Package httptransport configures net/http for many short requests to an object store.
package httptransport

import (
	"net/http"
	"sync"
	"time"
)

const (
	// maxStoreConnections is divided among the endpoints of a store. With 50 ms
	// requests it allows 10,000 requests/s, which take about one core.
	maxStoreConnections    = 512
	minEndpointConnections = 16
	// idleConnectionTimeout is below the 20 s after which S3 closes an idle
	// connection. A PUT that races with that close has an unknown outcome.
	idleConnectionTimeout = 15 * time.Second
	// An endpoint is stalled after stallLatencyCount times its mean latency, and at
	// least minStallTimeout, with requests and no response.
	stallLatencyCount = 4
	minStallTimeout   = 200 * time.Millisecond
	latencySmoothing  = 16
)

// Transport is the http.RoundTripper of one endpoint. It discards the idle connections
// of a stalled endpoint: after a server or a NAT mapping is lost they are all dead, and
// each hedge would take the next one instead of resolving the name and dialing.
type Transport struct {
	pool *http.Transport

	mutex sync.Mutex
	// unansweredSince is when the first request since the last response was sent, or zero.
	unansweredSince time.Time
	meanLatency     time.Duration
}

// ComputeConnectionLimit returns the connection limit of each of a store's endpoints.
func ComputeConnectionLimit(endpointCount int) int {
	return max(minEndpointConnections, maxStoreConnections/endpointCount)
}

// NewTransport returns a Transport with the TLS and proxy configuration of settings.
func NewTransport(settings *http.Transport, connectionLimit int) *Transport {
	pool := settings.Clone()
	pool.MaxIdleConns, pool.MaxIdleConnsPerHost, pool.MaxConnsPerHost = connectionLimit, connectionLimit, connectionLimit
	pool.IdleConnTimeout = idleConnectionTimeout
	// With HTTP/2, a hedge would share the connection of the request that it repeats.
	pool.Protocols = new(http.Protocols)
	pool.Protocols.SetHTTP1(true)
	dialer := newDialer(pool.TLSClientConfig)
	pool.DialContext, pool.DialTLSContext, pool.TLSClientConfig = dialer.dialPlain, dialer.dialTLS, dialer.tlsConfig
	return &Transport{pool: pool}
}

// RoundTrip implements http.RoundTripper.
func (t *Transport) RoundTrip(request *http.Request) (*http.Response, error) {
	sentAt := time.Now()
	if t.recordRequest(sentAt) {
		t.pool.CloseIdleConnections()
	}
	response, err := t.pool.RoundTrip(request)
	if err == nil {
		t.recordResponse(time.Since(sentAt))
	}
	return response, err
}

func (t *Transport) recordRequest(now time.Time) (isStalled bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isFirst := t.unansweredSince.IsZero()
	isStalled = !isFirst && now.Sub(t.unansweredSince) >= max(minStallTimeout, stallLatencyCount*t.meanLatency)
	if isFirst || isStalled {
		t.unansweredSince = now
	}
	return isStalled
}

func (t *Transport) recordResponse(latency time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unansweredSince = time.Time{}
	t.meanLatency += (latency - t.meanLatency) / latencySmoothing
}
