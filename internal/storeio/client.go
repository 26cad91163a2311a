// Package storeio turns single store requests into operations that end with a
// definite answer. It owns timeouts, hedging and backoff.
package storeio

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger/internal/background"
	"github.com/nuvola-fleet/ledger/internal/config"
	"github.com/nuvola-fleet/ledger/internal/failure"
	"github.com/nuvola-fleet/ledger/internal/telemetry"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	initialBackoff = 10 * time.Millisecond
	maxBackoff     = time.Second
	maxHedgeDelay  = 2 * time.Second
	// overloadDelayCount is the count of hedge delays without a reply that counts as
	// an overload signal. A congested object gets no hedge sooner.
	overloadDelayCount = 4
	// requestTimeout bounds one request, and so the hedges outstanding at once.
	requestTimeout = 20 * time.Second
)

// Client is one instance's access to the store, with the services that every layer above needs.
type Client struct {
	Settings  *config.Config
	Tasks     *background.Group
	Telemetry *telemetry.Recorder

	store                               objectstore.Store
	startedAt                           time.Time
	getLatency, putLatency, listLatency latencyTracker
	hedges                              hedgeBudget
	congestion                          congestionTable
	hintClock                           hintClock
}

// NewClient returns a Client. The caller must call Close.
func NewClient(store objectstore.Store, settings *config.Config) (*Client, error) {
	recorder, err := telemetry.NewRecorder(settings)
	if err != nil {
		return nil, err
	}
	return &Client{
		Settings: settings, Tasks: background.NewGroup(), Telemetry: recorder, store: store, startedAt: time.Now(),
		congestion: congestionTable{addJitter: settings.AddJitter, objects: map[string]*congestion{}},
	}, nil
}

// GetUptime returns the time since NewClient, by the monotonic clock.
func (c *Client) GetUptime() time.Duration { return time.Since(c.startedAt) }

// Close drains background tasks until ctx ends, and stops every goroutine.
func (c *Client) Close(ctx context.Context) error {
	return errors.Join(c.Tasks.Close(ctx), c.Telemetry.Close())
}

// ScaleDelay stretches a delay that was chosen for 80 ms requests to a slower store.
func (c *Client) ScaleDelay(delay time.Duration) time.Duration {
	return time.Duration(float64(delay) * max(1, float64(c.putLatency.getQuantile())/float64(initialQuantile)))
}

type reply struct {
	object objectstore.Object
	page   objectstore.ListPage
	err    error
	isPut  bool
}

// exchange is the requests of one operation. Several can be outstanding.
type exchange struct {
	client *Client
	name   string
	// requestContext outlives the operation, because cancelling an HTTP/1
	// request closes its connection.
	requestContext   context.Context
	cancel           context.CancelFunc
	replies          chan reply
	outstandingCount int
	timer            *time.Timer
	hedgeDelay       time.Duration
	backoff          time.Duration
	lastError        error
	sentAt           time.Time
	// overloadAt is when the lack of any reply becomes an overload signal.
	overloadAt    time.Time
	overloadDelay time.Duration
}

func (c *Client) startExchange(ctx context.Context, name string, hedgeDelay time.Duration) *exchange {
	requestContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	return &exchange{
		client: c, name: name, requestContext: requestContext, cancel: cancel, replies: make(chan reply, 2),
		timer: time.NewTimer(hedgeDelay), hedgeDelay: hedgeDelay, backoff: initialBackoff, overloadDelay: overloadDelayCount * hedgeDelay,
	}
}

// finishExchange gives outstanding requests one more hedge delay to complete.
func (x *exchange) finishExchange() {
	x.timer.Stop()
	if x.outstandingCount == 0 {
		x.cancel()
		return
	}
	x.client.Tasks.StartGoroutine(func(ctx context.Context) {
		defer x.cancel()
		x.timer.Reset(x.hedgeDelay)
		defer x.timer.Stop()
		for ; x.outstandingCount > 0; x.outstandingCount-- {
			select {
			case <-x.replies:
			case <-x.timer.C:
				return
			case <-ctx.Done():
				return
			}
		}
	})
}

func (x *exchange) sendRequest(counter telemetry.Counter, tracker *latencyTracker, call func(context.Context) reply) {
	x.sentAt = time.Now()
	if x.outstandingCount++; x.outstandingCount == 1 {
		x.overloadAt = x.sentAt.Add(x.overloadDelay)
	}
	x.client.Telemetry.CountEvent(counter)
	x.client.Tasks.StartGoroutine(func(context.Context) {
		ctx, cancel := context.WithTimeout(x.requestContext, requestTimeout)
		defer cancel()
		sentAt := time.Now()
		result := call(ctx)
		if isDefinite(result.err) {
			tracker.addSample(time.Since(sentAt))
			x.client.hedges.addReply()
			x.client.congestion.recordReply(x.name)
		} else if errors.Is(result.err, objectstore.ErrThrottled) {
			x.client.congestion.recordOverload(x.name, sentAt)
		}
		select {
		case x.replies <- result:
		case <-x.requestContext.Done():
		}
	})
}

func isDefinite(err error) bool {
	return err == nil || errors.Is(err, objectstore.ErrNotModified) || errors.Is(err, objectstore.ErrNotFound) ||
		errors.Is(err, objectstore.ErrPreconditionFailed)
}

// receiveReply returns the next definite reply, or isDue when it is time to send again.
func (x *exchange) receiveReply(ctx context.Context, interrupt <-chan time.Time) (result reply, isDue bool, err error) {
	for {
		select {
		case result = <-x.replies:
			x.outstandingCount--
			if isDefinite(result.err) {
				return result, false, nil
			}
			if errors.Is(result.err, objectstore.ErrRejected) {
				return result, false, &failure.ObjectError{Name: x.name, Err: result.err}
			}
			x.client.Telemetry.CountEvent(telemetry.StoreError)
			x.lastError = result.err
			x.scheduleRetry(result.isPut)
		case <-x.timer.C:
			x.timer.Reset(x.hedgeDelay)
			x.hedgeDelay = min(2*x.hedgeDelay, max(maxHedgeDelay, x.hedgeDelay))
			if x.outstandingCount == 0 || x.shouldHedge() {
				x.client.Telemetry.CountEvent(telemetry.StoreHedge)
				return result, true, nil
			}
		case <-interrupt:
			return reply{err: errInterrupted}, false, nil
		case <-ctx.Done():
			if x.outstandingCount > 0 && errors.Is(ctx.Err(), context.DeadlineExceeded) && x.client.IsCongested(x.name) {
				// Callers that have waited for their turn time out before a request is overdue.
				x.client.congestion.recordOverload(x.name, x.sentAt)
			}
			return result, false, x.explainTimeout(ctx.Err())
		case <-x.client.Tasks.GetContext().Done():
			return result, false, failure.ErrClosed
		}
	}
}

var errInterrupted = errors.New("wait was interrupted")

// shouldHedge reports whether to send another request beside those that have no reply yet.
func (x *exchange) shouldHedge() bool {
	isOverdue := !time.Now().Before(x.overloadAt)
	if isOverdue {
		x.client.congestion.recordOverload(x.name, x.sentAt)
	}
	return (isOverdue || !x.client.IsCongested(x.name)) && x.client.hedges.takeToken() || time.Since(x.sentAt) >= maxHedgeDelay
}

// scheduleRetry paces only GETs by the object's congestion: a PUT may be the flush or split that ends it.
func (x *exchange) scheduleRetry(isPut bool) {
	delay := x.client.Settings.AddJitter(x.backoff)
	if !isPut {
		delay = max(delay, x.client.congestion.getDelay(x.name))
	}
	x.timer.Reset(delay)
	x.backoff = min(2*x.backoff, maxBackoff)
}

func (x *exchange) explainTimeout(cause error) error {
	if x.lastError != nil {
		// The store's error is text only: the cause is the end of the context.
		cause = fmt.Errorf("%w (last store error: %s)", cause, x.lastError.Error())
	}
	return &failure.ObjectError{Name: x.name, Err: cause}
}

func (x *exchange) sendGet(cachedETag objectstore.ETag) {
	x.client.congestion.recordGet(x.name)
	x.sendRequest(telemetry.StoreGet, &x.client.getLatency, func(ctx context.Context) reply {
		object, err := x.client.store.GetObject(ctx, x.name, cachedETag)
		return reply{object: object, err: err}
	})
}

// repeatUntilReply calls send until a request has a definite reply.
func (x *exchange) repeatUntilReply(ctx context.Context, send func()) reply {
	defer x.finishExchange()
	if err := ctx.Err(); err != nil {
		return reply{err: err}
	}
	for {
		send()
		result, isDue, err := x.receiveReply(ctx, nil)
		if err != nil {
			return reply{err: err}
		}
		if !isDue {
			return result
		}
	}
}

// GetObject returns the object, objectstore.ErrNotFound or, if it still has
// cachedETag, objectstore.ErrNotModified. It retries until ctx ends.
func (c *Client) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if err := c.WaitUntilGetIsDue(ctx, name); err != nil {
		return objectstore.Object{}, &failure.ObjectError{Name: name, Err: err}
	}
	x := c.startExchange(ctx, name, c.getLatency.getHedgeDelay(0))
	isDuplicated := c.shouldDuplicate(ctx) && !c.IsCongested(name)
	result := x.repeatUntilReply(ctx, func() {
		if isDuplicated {
			isDuplicated = false
			x.sendGet(cachedETag)
		}
		x.sendGet(cachedETag)
	})
	return result.object, result.err
}

// ListObjects returns every object whose name starts with prefix.
func (c *Client) ListObjects(ctx context.Context, prefix string) (objects []objectstore.ObjectInfo, err error) {
	err = c.VisitObjects(ctx, prefix, func(object objectstore.ObjectInfo) { objects = append(objects, object) })
	return objects, err
}

// VisitObjects is ListObjects in the memory of one page.
func (c *Client) VisitObjects(ctx context.Context, prefix string, visit func(objectstore.ObjectInfo)) error {
	for token := ""; ; {
		x, pageToken := c.startExchange(ctx, prefix, c.listLatency.getHedgeDelay(0)), token
		result := x.repeatUntilReply(ctx, func() {
			x.sendRequest(telemetry.StoreList, &c.listLatency, func(ctx context.Context) reply {
				page, err := c.store.ListObjects(ctx, prefix, pageToken)
				return reply{page: page, err: err}
			})
		})
		if result.err != nil {
			return result.err
		}
		for _, object := range result.page.Objects {
			visit(object)
		}
		if token = result.page.NextToken; token == "" {
			return nil
		}
	}
}

func (x *exchange) sendPut(body []byte, expectedETag objectstore.ETag) {
	x.sendRequest(telemetry.StorePut, &x.client.putLatency, func(ctx context.Context) reply {
		eTag, err := x.client.store.PutObject(ctx, x.name, body, expectedETag)
		return reply{object: objectstore.Object{Body: body, ETag: eTag}, err: err, isPut: true}
	})
}

// PutIdempotently sends a PUT until one copy succeeds or gets
// objectstore.ErrPreconditionFailed. That error does not tell whose PUT won.
func (c *Client) PutIdempotently(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	x := c.startExchange(ctx, name, c.putLatency.getHedgeDelay(len(body)))
	result := x.repeatUntilReply(ctx, func() { x.sendPut(body, expectedETag) })
	return result.object.ETag, result.err
}

// CreateObject makes sure that an object exists. Every writer of name must have an equivalent body.
func (c *Client) CreateObject(ctx context.Context, name string, body []byte) error {
	if _, err := c.PutIdempotently(ctx, name, body, objectstore.NoETag); !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return err
	}
	return nil
}

// Swap is a conditional replacement of an object. Body must differ from every earlier body.
type Swap struct {
	Name         string
	Body         []byte
	ExpectedETag objectstore.ETag
	// ProbeDelay, if set, is when to GET the object without waiting for the
	// PUT's reply. It shortens a lost race by up to one round trip.
	ProbeDelay time.Duration
	// ProbeInterval, if set, repeats that GET up to maxProbeCount times in all.
	ProbeInterval time.Duration
	// IsUrgent sends the PUT twice. The earlier copy takes effect a fifth of a round trip sooner than one PUT.
	IsUrgent bool
}

const maxProbeCount = 3

// SwapObject returns a state of the object that follows swap.ExpectedETag, so no
// copy of the PUT can apply afterwards. isOwn reports whether that state is
// swap.Body. If it is not, the PUT may still have been applied before it: the
// caller decides from the content. After an error the PUT may yet apply.
func (c *Client) SwapObject(ctx context.Context, swap Swap) (current objectstore.Object, isOwn bool, err error) {
	if err := ctx.Err(); err != nil {
		return current, false, err
	}
	x := c.startExchange(ctx, swap.Name, c.putLatency.getHedgeDelay(len(swap.Body)))
	defer x.finishExchange()
	var probe <-chan time.Time
	if swap.ProbeDelay > 0 && !c.IsCongested(swap.Name) {
		probe = time.After(swap.ProbeDelay)
	}
	probeCount := 0
	if swap.IsUrgent && c.Settings.DuplicateDelay != 0 && !c.IsCongested(swap.Name) && c.hedges.takeToken() {
		x.sendPut(swap.Body, swap.ExpectedETag)
	}
	x.sendPut(swap.Body, swap.ExpectedETag)
	for isRefused := false; ; {
		result, isDue, err := x.receiveReply(ctx, probe)
		switch {
		case err != nil:
			return current, false, err
		case isDue:
			if isRefused || c.congestion.getDelay(swap.Name) == 0 {
				x.sendGet(swap.ExpectedETag)
			}
			if !isRefused {
				x.sendPut(swap.Body, swap.ExpectedETag)
			}
		case errors.Is(result.err, errInterrupted):
			x.sendGet(swap.ExpectedETag)
			if probeCount++; probeCount < maxProbeCount && swap.ProbeInterval > 0 {
				probe = time.After(swap.ProbeInterval)
			}
		case result.isPut && result.err == nil:
			return result.object, true, nil
		case result.isPut:
			isRefused = true
			x.timer.Reset(c.getLatency.getHedgeDelay(0))
			x.sendGet(swap.ExpectedETag)
		case result.err == nil && result.object.ETag != swap.ExpectedETag:
			return result.object, bytes.Equal(result.object.Body, swap.Body), nil
		case errors.Is(result.err, objectstore.ErrNotFound) && swap.ExpectedETag != objectstore.NoETag:
			return current, false, NewMissingObjectError(swap.Name)
		}
	}
}

// NewMissingObjectError reports that an object that must exist does not.
func NewMissingObjectError(name string) error {
	return failure.NewCorruptionError(name, "the object is missing")
}

// GetRequiredObject is GetObject for an object whose absence is corruption.
func (c *Client) GetRequiredObject(ctx context.Context, name string) (objectstore.Object, error) {
	object, err := c.GetObject(ctx, name, objectstore.NoETag)
	if errors.Is(err, objectstore.ErrNotFound) {
		err = NewMissingObjectError(name)
	}
	return object, err
}
