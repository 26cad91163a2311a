package storeio

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/storehint"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// versioningMarkerName is the object that exists once an instance has written to a versioned bucket.
// After a suspension of versioning the old versions remain, but no reply shows that.
const versioningMarkerName = "versioned-bucket"

// markVersioning precedes every PUT, so that the marker exists before a known version becomes noncurrent.
func (c *Client) markVersioning(ctx context.Context) error {
	if c.hasMarkedVersioning.Load() || !c.GetBucketSettings().IsVersioned {
		return nil
	}
	_, err := c.putUntilReply(ctx, versioningMarkerName, codec.SealEnvelope(codec.KindProbe, nil), objectstore.NoETag)
	if err != nil && !errors.Is(err, objectstore.ErrPreconditionFailed) {
		return err
	}
	c.hasMarkedVersioning.Store(true)
	return nil
}

// FinishErasure makes the store discard its unfinished PUTs. It returns
// ErrVersionedBucket if the store may keep what the erasure has overwritten.
func (c *Client) FinishErasure(ctx context.Context) error {
	_, err := c.GetObject(storehint.AddHint(ctx, storehint.ErasureEnd), versioningMarkerName, objectstore.NoETag)
	switch {
	case err == nil || errors.Is(err, objectstore.ErrNotFound) && c.GetBucketSettings().IsVersioned:
		return fmt.Errorf("%w: the database no longer has the erased values, but noncurrent object versions hold them until those are deleted", failure.ErrVersionedBucket)
	case errors.Is(err, objectstore.ErrNotFound):
		return nil
	default:
		return err
	}
}

// GetBucketSettings returns what the store's replies have shown of its configuration.
func (c *Client) GetBucketSettings() objectstore.BucketSettings {
	return objectstore.GetBucketSettings(c.store)
}

// LogBucketExpiration logs an error, once, if the store has announced a lifecycle rule that deletes objects.
func (c *Client) LogBucketExpiration() {
	if expiration := c.GetBucketSettings().Expiration; expiration != "" && !c.hasLoggedExpiration.Swap(true) {
		c.Settings.Logger.Error("a lifecycle rule of the bucket will delete objects that the database needs; remove the rule", "expiration", expiration)
	}
}
