// Package scenario provides an object store whose individual requests a test can
// suspend, drop, fail, delay and replay. Its tests script exact schedules of the
// commit protocol against the real library, in the virtual time of testing/synctest.
package scenario

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// RoundTrip is the latency of a request that no rule suspends. The request takes effect halfway.
const RoundTrip = 50 * time.Millisecond

// Method is the type of a Request.
type Method string

// Methods of an objectstore.Store.
const (
	MethodGet  Method = "GET"
	MethodPut  Method = "PUT"
	MethodList Method = "LIST"
)

// Request is one call of a Connection.
type Request struct {
	Method Method
	// Name is the object name, or the prefix of a LIST.
	Name string
	Body []byte
	// ETag is the condition of a PUT, or the cached ETag of a GET.
	ETag  objectstore.ETag
	token string
}

type reply struct {
	object objectstore.Object
	page   objectstore.ListPage
	err    error
}

// Matcher selects requests. It runs when a request is sent.
type Matcher func(Request) bool

// MatchAll selects every request.
func MatchAll(Request) bool { return true }

// MatchFirst selects only the first request that match selects.
func MatchFirst(match Matcher) Matcher {
	isMatched := false // Connection.mutex guards it.
	return func(request Request) bool {
		if isMatched {
			return false
		}
		isMatched = match(request)
		return isMatched
	}
}

// MatchAfter selects the requests that match selects, once trigger has selected one.
func MatchAfter(trigger, match Matcher) Matcher {
	isTriggered := false // Connection.mutex guards it.
	return func(request Request) bool {
		isTriggered = isTriggered || trigger(request)
		return isTriggered && match(request)
	}
}

// Connection is one instance's access to a shared store.
type Connection struct {
	store objectstore.Store

	mutex    sync.Mutex
	rules    []*Rule
	requests []Request
}

var _ objectstore.Store = (*Connection)(nil)

// NewConnection returns a Connection to store, which must not block.
func NewConnection(store objectstore.Store) *Connection { return &Connection{store: store} }

// Rule suspends the requests that it matches, or their replies. Without a call of
// ReleaseRequests they are lost. The earliest matching rule takes a request.
type Rule struct {
	connection *Connection
	match      Matcher
	// suspendsReply means that a request takes effect before it is suspended.
	suspendsReply bool
	// err, if set, is what the caller receives instead of waiting.
	err error
	// delay, if set, is how long each reply is suspended.
	delay time.Duration

	// Connection.mutex guards these fields.
	isReleased bool
	suspended  []func()
	matched    chan struct{}
}

// SuspendRequests keeps matching requests from taking effect until ReleaseRequests. They
// take effect then even if their callers have stopped waiting.
func (c *Connection) SuspendRequests(match Matcher) *Rule { return c.addRule(&Rule{match: match}) }

// SuspendReplies lets matching requests take effect, and keeps their replies until ReleaseRequests.
func (c *Connection) SuspendReplies(match Matcher) *Rule {
	return c.addRule(&Rule{match: match, suspendsReply: true})
}

// DelayReplies lets matching requests take effect, and adds delay to their round trips.
func (c *Connection) DelayReplies(match Matcher, delay time.Duration) *Rule {
	return c.addRule(&Rule{match: match, delay: delay})
}

// FailRequests is SuspendRequests whose callers receive err.
func (c *Connection) FailRequests(match Matcher, err error) *Rule {
	return c.addRule(&Rule{match: match, err: err})
}

// FailReplies lets matching requests take effect, and returns err to their callers.
func (c *Connection) FailReplies(match Matcher, err error) *Rule {
	return c.addRule(&Rule{match: match, suspendsReply: true, err: err})
}

func (c *Connection) addRule(rule *Rule) *Rule {
	rule.connection, rule.matched = c, make(chan struct{})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rules = append(c.rules, rule)
	return rule
}

// GetMatched returns a channel that is closed once the rule suspends a request or a reply.
func (r *Rule) GetMatched() <-chan struct{} { return r.matched }

// StopMatching lets later requests pass. Those that the rule has matched stay suspended.
func (r *Rule) StopMatching() {
	c := r.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rules = slices.DeleteFunc(c.rules, func(other *Rule) bool { return other == r })
}

// ReleaseRequests stops the rule and delivers what it suspends, in order of arrival.
func (r *Rule) ReleaseRequests() {
	r.StopMatching()
	r.connection.mutex.Lock()
	suspended := r.suspended
	r.suspended, r.isReleased = nil, true
	r.connection.mutex.Unlock()
	for _, deliver := range suspended {
		deliver()
	}
}

func (r *Rule) suspendDelivery(deliver func()) {
	r.connection.mutex.Lock()
	isReleased := r.isReleased
	if !isReleased {
		if r.suspended = append(r.suspended, deliver); len(r.suspended) == 1 {
			close(r.matched)
		}
	}
	r.connection.mutex.Unlock()
	if isReleased {
		deliver()
	}
}

// GetRequests returns the matching requests that were sent so far, in order.
func (c *Connection) GetRequests(match Matcher) []Request {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(c.requests), func(request Request) bool { return !match(request) })
}

// ClearRequests empties the record that GetRequests reads.
func (c *Connection) ClearRequests() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests = nil
}

// ReplayRequest delivers a duplicate of request at once, and returns the store's error.
func (c *Connection) ReplayRequest(request Request) error { return c.applyRequest(request).err }

func (c *Connection) applyRequest(request Request) (result reply) {
	ctx := context.Background()
	switch request.Method {
	case MethodGet:
		result.object, result.err = c.store.GetObject(ctx, request.Name, request.ETag)
	case MethodPut:
		result.object.ETag, result.err = c.store.PutObject(ctx, request.Name, request.Body, request.ETag)
	case MethodList:
		result.page, result.err = c.store.ListObjects(ctx, request.Name, request.token)
	}
	return result
}

func (c *Connection) recordRequest(request Request) *Rule {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests = append(c.requests, request)
	for _, rule := range c.rules {
		if rule.match(request) {
			return rule
		}
	}
	return nil
}

func (c *Connection) sendRequest(ctx context.Context, request Request) reply {
	if err := ctx.Err(); err != nil {
		return reply{err: err}
	}
	rule := c.recordRequest(request)
	_ = background.SleepFor(ctx, RoundTrip/2) // Cancellation does not recall a request that was sent.
	replies := make(chan reply, 1)
	switch {
	case rule == nil:
		replies <- c.applyRequest(request)
	case rule.delay > 0:
		replies <- c.applyRequest(request)
		_ = background.SleepFor(ctx, rule.delay) // The last SleepFor reports a cancellation.
	case rule.suspendsReply:
		result := c.applyRequest(request)
		rule.suspendDelivery(func() { replies <- result })
	default:
		rule.suspendDelivery(func() { replies <- c.applyRequest(request) })
	}
	var result reply
	if rule != nil && rule.err != nil {
		result.err = rule.err
	} else {
		select {
		case result = <-replies:
		case <-ctx.Done():
		}
	}
	if err := background.SleepFor(ctx, RoundTrip/2); err != nil {
		return reply{err: err}
	}
	return result
}

// GetObject implements objectstore.Store.
func (c *Connection) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	result := c.sendRequest(ctx, Request{Method: MethodGet, Name: name, ETag: cachedETag})
	return result.object, result.err
}

// PutObject implements objectstore.Store.
func (c *Connection) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	result := c.sendRequest(ctx, Request{Method: MethodPut, Name: name, Body: body, ETag: expectedETag})
	return result.object.ETag, result.err
}

// ListObjects implements objectstore.Store.
func (c *Connection) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	result := c.sendRequest(ctx, Request{Method: MethodList, Name: prefix, token: token})
	return result.page, result.err
}
