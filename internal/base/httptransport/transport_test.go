package httptransport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
)

const refusingAddress = "127.0.0.3:80"

// mockNetwork connects a Transport to in-memory servers. It opens no socket.
type mockNetwork struct {
	transport            *Transport
	latency, lookupDelay time.Duration

	mutex                      sync.Mutex
	dialCount, maxDialCount    int
	connectionCount, deadCount int // The first deadCount connections are silent.
	connectionCounts           map[string]int
}

func runOnMockNetwork(t *testing.T, connectionLimit int, latency time.Duration, script func(*testing.T, *mockNetwork)) {
	synctest.Test(t, func(t *testing.T) {
		network := &mockNetwork{transport: NewTransport(&http.Transport{}, connectionLimit), latency: latency, connectionCounts: map[string]int{}}
		dialer := newDialer(nil)
		dialer.connectAddress = network.connectAddress
		dialer.resolveHost = func(context.Context, string, string) ([]netip.Addr, error) {
			time.Sleep(network.lookupDelay)
			return []netip.Addr{netip.MustParseAddr("127.0.0.1"), netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3"), netip.IPv6Loopback()}, nil
		}
		network.transport.pool.DialContext = dialer.dialPlain
		script(t, network)
		time.Sleep(2 * idleConnectionTimeout) // A connection that does not expire fails the test as a leak.
	})
}

func (n *mockNetwork) updateState(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
}

func (n *mockNetwork) connectAddress(_ context.Context, _, address string) (net.Conn, error) {
	if address == refusingAddress {
		return nil, errors.New("connection refused")
	}
	var index int
	n.updateState(func() {
		index = n.connectionCount
		n.connectionCount++
		n.connectionCounts[address]++
		n.dialCount++
		n.maxDialCount = max(n.maxDialCount, n.dialCount)
	})
	time.Sleep(time.Millisecond)
	n.updateState(func() { n.dialCount-- })
	client, server := net.Pipe()
	go func() {
		for reader := bufio.NewReader(server); ; {
			if _, err := http.ReadRequest(reader); err != nil {
				return
			}
			time.Sleep(n.latency)
			var isDead bool
			if n.updateState(func() { isDead = index < n.deadCount }); !isDead {
				_, _ = io.WriteString(server, "HTTP/1.1 204 No Content\r\n\r\n")
			}
		}
	}()
	return client, nil
}

func (n *mockNetwork) sendRequest(timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/object", nil)
	if err != nil {
		return err
	}
	response, err := n.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (n *mockNetwork) sendRequests(t *testing.T, requestCount int, interval time.Duration) {
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() {
			if err := n.sendRequest(time.Minute); err != nil {
				t.Error(err)
			}
		})
		time.Sleep(interval)
	}
	requests.Wait()
	synctest.Wait()
}

func TestBurstIsBoundedAndSpreadOverAddresses(t *testing.T) {
	const connectionLimit = 100
	runOnMockNetwork(t, connectionLimit, 50*time.Millisecond, func(t *testing.T, network *mockNetwork) {
		network.sendRequests(t, 5*connectionLimit, 0)
		if network.connectionCount != connectionLimit || network.maxDialCount != maxConcurrentDials {
			t.Errorf("connectionCount=%d maxDialCount=%d, expected %d and %d", network.connectionCount, network.maxDialCount, connectionLimit, maxConcurrentDials)
		}
		if counts := network.connectionCounts; counts["127.0.0.1:80"] == 0 || counts["127.0.0.2:80"] == 0 || counts["[::1]:80"] != 0 {
			t.Errorf("connectionCounts=%v, expected both working IPv4 addresses and no IPv6 address", counts)
		}
	})
}

func TestRequestToStalledEndpointUsesNewConnection(t *testing.T) {
	const idleCount = 50
	runOnMockNetwork(t, idleCount, 50*time.Millisecond, func(t *testing.T, network *mockNetwork) {
		network.sendRequests(t, idleCount, 0)
		network.updateState(func() { network.deadCount = idleCount })
		firstErr, secondErr := network.sendRequest(250*time.Millisecond), network.sendRequest(250*time.Millisecond)
		if !errors.Is(firstErr, context.DeadlineExceeded) || secondErr != nil {
			t.Errorf("firstErr=%v secondErr=%v, expected a timeout and nil", firstErr, secondErr)
		}
	})
}

func TestSlowEndpointKeepsItsConnections(t *testing.T) {
	const idleCount = 20
	runOnMockNetwork(t, idleCount, 400*time.Millisecond, func(t *testing.T, network *mockNetwork) {
		network.sendRequests(t, idleCount, 0)
		network.sendRequests(t, 10, 300*time.Millisecond)
		if network.connectionCount != idleCount {
			t.Errorf("connectionCount=%d, expected %d", network.connectionCount, idleCount)
		}
	})
}

func TestSlowNameServerDelaysOnlyFirstConnection(t *testing.T) {
	const connectionCount, latency = 20, 50 * time.Millisecond
	runOnMockNetwork(t, connectionCount, latency, func(t *testing.T, network *mockNetwork) {
		network.lookupDelay = 10 * time.Second
		network.sendRequests(t, 1, 0)
		time.Sleep(2 * idleConnectionTimeout)
		startedAt := time.Now()
		network.sendRequests(t, connectionCount, 0)
		if elapsed, limit := time.Since(startedAt), maxRefreshDelay+2*latency; elapsed > limit {
			t.Errorf("later connections took %v, expected at most %v", elapsed, limit)
		}
	})
}
