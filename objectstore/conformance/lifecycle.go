package conformance

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// checkNoExpiration relies on the replies to the earlier checks, whose objects have various sizes.
func checkNoExpiration(_ context.Context, store objectstore.Store, _ string) error {
	if expiration := objectstore.GetBucketSettings(store).Expiration; expiration != "" {
		return fmt.Errorf("the store announced the expiration %q; remove that lifecycle rule, because it would delete objects that are in use", expiration)
	}
	return nil
}

// GetBucketSettings implements objectstore.BucketReporter.
func (s retryingStore) GetBucketSettings() objectstore.BucketSettings {
	return objectstore.GetBucketSettings(s.inner)
}
