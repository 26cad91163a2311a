package storeio

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// GetObject returns the object, objectstore.ErrNotFound or, if it still has
// cachedETag, objectstore.ErrNotModified. It retries until ctx ends.
func (c *Client) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if err := c.WaitUntilGetIsDue(ctx, name); err != nil {
		return objectstore.Object{}, &failure.ObjectError{Name: name, Err: err}
	}
	x := c.startExchange(ctx, name, c.getLatency.getHedgeDelay(0))
	x.isUrgent = c.hasUrgentGets(ctx)
	duplicateCount := c.getDuplicateCount(ctx)
	if duplicateCount > 0 && !c.maySpeculate(name) {
		duplicateCount = 0
	}
	result := x.repeatUntilReply(ctx, func() {
		for ; duplicateCount > 0; duplicateCount-- {
			x.sendGet(cachedETag)
		}
		x.sendGet(cachedETag)
	})
	return result.object, result.err
}

// ListObjects returns every object whose name starts with prefix, in order. It omits hidden files, which Ledger
// never writes: a server on a file system may list the temporary file of a PUT in progress.
func (c *Client) ListObjects(ctx context.Context, prefix string) (objects []objectstore.ObjectInfo, err error) {
	err = c.VisitObjects(ctx, prefix, func(object objectstore.ObjectInfo) { objects = append(objects, object) })
	slices.SortFunc(objects, func(left, right objectstore.ObjectInfo) int { return strings.Compare(left.Name, right.Name) })
	return objects, err
}

// VisitObjects is ListObjects in the memory of one page, and in any order.
func (c *Client) VisitObjects(ctx context.Context, prefix string, visit func(objectstore.ObjectInfo)) error {
	ctx = storehint.AddHint(ctx, storehint.AnyOrder)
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
			if !strings.Contains(object.Name, "/.") {
				visit(object)
			}
		}
		if token = result.page.NextToken; token == "" {
			return nil
		}
	}
}

func (x *exchange) sendPut(body []byte, expectedETag objectstore.ETag) {
	x.unrejectedPutCount++
	x.outstandingPutCount++
	x.client.uploadSize.Add(int64(len(body)))
	x.sendRequest(telemetry.StorePut, &x.client.putLatency, func(ctx context.Context) reply {
		defer x.client.uploadSize.Add(-int64(len(body)))
		sentAt := time.Now()
		eTag, err := x.client.store.PutObject(ctx, x.name, body, expectedETag)
		if err == nil {
			x.client.uploadRate.recordPut(len(body), time.Since(sentAt))
		}
		return reply{object: objectstore.Object{Body: body, ETag: eTag}, err: err, isPut: true}
	})
}

// PutIdempotently sends a PUT until one copy succeeds or gets
// objectstore.ErrPreconditionFailed. That error does not tell whose PUT won.
func (c *Client) PutIdempotently(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if err := c.checkPut(ctx, name); err != nil {
		return objectstore.NoETag, err
	}
	return c.putUntilReply(ctx, name, body, expectedETag)
}

func (c *Client) putUntilReply(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	x := c.startExchange(ctx, name, c.selectPutLatency().getHedgeDelay(len(body)))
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
