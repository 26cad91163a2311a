package s3store

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"slices"
	"sync"
	"time"
)

const (
	// maxStoreConnections is divided among the endpoints of a Store. With 50 ms
	// requests it allows 10,000 requests/s, which take about one core.
	maxStoreConnections = 512
	// minEndpointConnections is the lower bound of an endpoint's share.
	minEndpointConnections = 16
	// maxConcurrentDials bounds the handshakes with one endpoint.
	maxConcurrentDials = 32
	// idleConnectionTimeout is below the 20 s after which S3 closes an idle
	// connection. A PUT that races with that close has an unknown outcome.
	idleConnectionTimeout = 15 * time.Second
)

// connectionPool holds the connections to one endpoint. Invariants:
//   - openCount counts dials and idle, busy and draining connections, and is at
//     most connectionLimit.
//   - idle or waiters is empty.
//   - A dial belongs to no request, so a cancellation does not waste it, and a
//     waiter takes whichever connection is available first.
type connectionPool struct {
	address         string
	tlsConfig       *tls.Config // nil for HTTP.
	connectionLimit int
	idleTimeout     time.Duration
	drainTimeout    time.Duration

	mutex                sync.Mutex
	openCount, dialCount int
	// idle is a stack, so that the surplus of a burst stays unused and expires.
	idle              []*connection
	waiters           list.List // Of chan acquisition, oldest first.
	isExpiryScheduled bool
}

type acquisition struct {
	connection *connection
	err        error
}

func computeConnectionLimit(endpointCount int) int {
	return max(minEndpointConnections, maxStoreConnections/endpointCount)
}

// newConnectionPool returns the pool for one of the endpointCount endpoints of a Store.
func newConnectionPool(endpoint *url.URL, tlsConfig *tls.Config, endpointCount int) *connectionPool {
	pool := &connectionPool{
		connectionLimit: computeConnectionLimit(endpointCount),
		idleTimeout:     idleConnectionTimeout, drainTimeout: drainTimeout,
	}
	defaultPort := "80"
	if endpoint.Scheme == "https" {
		defaultPort, pool.tlsConfig = "443", tlsConfig.Clone()
		pool.tlsConfig.ServerName, pool.tlsConfig.NextProtos = endpoint.Hostname(), []string{"http/1.1"}
	}
	pool.address = net.JoinHostPort(endpoint.Hostname(), cmp.Or(endpoint.Port(), defaultPort))
	return pool
}

// acquireConnection returns a connection for releaseConnection or discardConnection.
func (p *connectionPool) acquireConnection(ctx context.Context) (*connection, error) {
	for ctx.Err() == nil {
		result := p.waitForConnection(ctx)
		if result.err != nil || result.connection.isUsable() {
			return result.connection, result.err
		}
		p.discardConnection(result.connection)
	}
	return nil, ctx.Err()
}

func (p *connectionPool) waitForConnection(ctx context.Context) acquisition {
	p.mutex.Lock()
	if count := len(p.idle); count > 0 {
		newest := p.idle[count-1]
		p.idle = slices.Delete(p.idle, count-1, count)
		p.mutex.Unlock()
		return acquisition{connection: newest}
	}
	results := make(chan acquisition, 1)
	waiter := p.waiters.PushBack(results)
	p.startDialsLocked()
	p.mutex.Unlock()

	select {
	case result := <-results:
		return result
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.waiters.Remove(waiter) // No effect if a result was delivered.
	if len(results) > 0 {
		if result := <-results; result.err == nil {
			p.offerConnectionLocked(result.connection)
		}
	}
	return acquisition{err: ctx.Err()}
}

func (p *connectionPool) startDialsLocked() {
	for p.dialCount < min(p.waiters.Len(), maxConcurrentDials) && p.openCount < p.connectionLimit {
		p.dialCount++
		p.openCount++
		go p.addConnection()
	}
}

// addConnection fails every waiter if the dial fails, so that they move to
// another endpoint or back off instead of dialing in turn.
func (p *connectionPool) addConnection() {
	opened, err := dialConnection(p.address, p.tlsConfig)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialCount--
	if err != nil {
		p.openCount--
		for p.waiters.Len() > 0 {
			p.deliverLocked(acquisition{err: err})
		}
		return
	}
	p.offerConnectionLocked(opened)
	p.startDialsLocked()
}

func (p *connectionPool) deliverLocked(result acquisition) {
	p.waiters.Remove(p.waiters.Front()).(chan acquisition) <- result
}

func (p *connectionPool) offerConnectionLocked(available *connection) {
	if p.waiters.Len() > 0 {
		p.deliverLocked(acquisition{connection: available})
		return
	}
	available.idleSince = time.Now()
	p.idle = append(p.idle, available)
	p.scheduleExpiryLocked()
}

func (p *connectionPool) releaseConnection(released *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.offerConnectionLocked(released)
}

func (p *connectionPool) discardConnection(discarded *connection) {
	discarded.closeSocket()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.openCount--
	p.startDialsLocked()
}

func (p *connectionPool) scheduleExpiryLocked() {
	if !p.isExpiryScheduled && len(p.idle) > 0 {
		p.isExpiryScheduled = true
		time.AfterFunc(p.idleTimeout-time.Since(p.idle[0].idleSince), p.closeExpiredConnections)
	}
}

func (p *connectionPool) closeExpiredConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.idle) > 0 && time.Since(p.idle[0].idleSince) >= p.idleTimeout {
		p.idle[0].closeSocket()
		p.idle = slices.Delete(p.idle, 0, 1)
		p.openCount--
	}
	p.isExpiryScheduled = false
	p.scheduleExpiryLocked()
}
