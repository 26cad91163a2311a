package chaos

import (
	"context"
	"errors"
	"io"
	"net"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// proxy forwards one instance's TCP connections to the store's endpoints, or from
// its peers, and can cut them or delay their data.
type proxy struct {
	// storeURL names the proxy's listeners in place of the store's http endpoints.
	storeURL  string
	listeners []net.Listener

	mutex sync.Mutex
	// connections ends when the current connections are cut.
	connections context.Context
	cut         context.CancelFunc
	// Data is suspended until these times.
	requestReleaseTime, replyReleaseTime time.Time
}

func newProxy(ctx context.Context) *proxy {
	p := &proxy{}
	p.connections, p.cut = context.WithCancel(context.Background())
	context.AfterFunc(ctx, p.cutConnections)
	return p
}

// startProxy listens on loopback until ctx ends. It leaves https endpoints as
// they are, because their certificates would not match.
func startProxy(ctx context.Context, storeURL url.URL) (*proxy, error) {
	p := newProxy(ctx)
	query := storeURL.Query()
	var endpoints []string
	for endpoint := range strings.SplitSeq(strings.Join(query["endpoint"], ","), ",") {
		target, err := url.Parse(strings.TrimSpace(endpoint))
		if err == nil && target.Scheme == "http" && target.Port() != "" {
			if target.Host, err = p.addListener(ctx, target.Host); err != nil {
				return nil, err
			}
			endpoint = target.String()
		}
		endpoints = append(endpoints, endpoint)
	}
	if len(p.listeners) > 0 {
		query["endpoint"] = endpoints
		storeURL.RawQuery = query.Encode()
	}
	p.storeURL = storeURL.String()
	return p, nil
}

// addListener returns a loopback address that leads to targetAddress until ctx ends.
func (p *proxy) addListener(ctx context.Context, targetAddress string) (string, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	p.listeners = append(p.listeners, listener)
	go p.acceptConnections(listener, targetAddress)
	return listener.Addr().String(), nil
}

func (p *proxy) acceptConnections(listener net.Listener, targetAddress string) {
	for {
		client, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			go p.forwardConnection(client, targetAddress)
		}
	}
}

func (p *proxy) forwardConnection(client net.Conn, targetAddress string) {
	p.mutex.Lock()
	ctx, cancel := context.WithCancel(p.connections)
	p.mutex.Unlock()
	defer cancel()
	context.AfterFunc(ctx, func() { client.Close() })
	server, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { server.Close() })
	go func() {
		defer cancel()
		_, _ = io.Copy(&delayedWriter{ctx, p, &p.replyReleaseTime, client}, server) // An error ends the connection.
	}()
	_, _ = io.Copy(&delayedWriter{ctx, p, &p.requestReleaseTime, server}, client)
	// A request that was suspended still takes effect after its sender has left.
	_ = background.SleepFor(ctx, time.Second)
}

// delayedWriter writes no earlier than releaseTime, which the proxy's mutex guards.
type delayedWriter struct {
	ctx         context.Context
	proxy       *proxy
	releaseTime *time.Time
	destination io.Writer
}

func (w *delayedWriter) Write(data []byte) (int, error) {
	w.proxy.mutex.Lock()
	delay := time.Until(*w.releaseTime)
	w.proxy.mutex.Unlock()
	if delay > 0 {
		if err := background.SleepFor(w.ctx, delay); err != nil {
			return 0, err
		}
	}
	return w.destination.Write(data)
}

// cutConnections closes the current connections, with their data in flight.
func (p *proxy) cutConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.cut()
	p.connections, p.cut = context.WithCancel(context.Background())
}

// loseReplies lets the requests of half of duration take effect, and drops their replies.
func (p *proxy) loseReplies(duration time.Duration) {
	p.delayData(0, duration)
	time.Sleep(duration / 2)
	p.cutConnections()
	p.delayData(0, 0)
}

// delayData delays the requests and the replies that arrive within the given durations.
func (p *proxy) delayData(requestDelay, replyDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestReleaseTime, p.replyReleaseTime = time.Now().Add(requestDelay), time.Now().Add(replyDelay)
}
