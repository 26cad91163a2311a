package scenario_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// damagingStore flips one bit in its first reply for each object.
type damagingStore struct {
	objectstore.Store
	byteIndex    int
	damagedNames sync.Map
}

func (s *damagingStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	object, err := s.Store.GetObject(ctx, name, cachedETag)
	if len(object.Body) > s.byteIndex {
		if _, wasDamaged := s.damagedNames.Swap(name, true); !wasDamaged {
			object.Body = bytes.Clone(object.Body)
			object.Body[s.byteIndex] ^= 1
		}
	}
	return object, err
}

func TestReplyDamagedInTransitIsFetchedAgain(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=1")
		for byteIndex := range 8 {
			reader, err := (&cluster{t: c.t, store: &damagingStore{Store: c.store, byteIndex: byteIndex}}).tryOpenInstance()
			requireNoError(c.t, err)
			reader.requireValues("a=1")
		}
	})
}

// truncatingStore passes on only size bytes of its first reply for each object.
type truncatingStore struct {
	objectstore.Store
	size           int
	truncatedNames sync.Map
}

func (s *truncatingStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	object, err := s.Store.GetObject(ctx, name, cachedETag)
	if len(object.Body) > s.size {
		if _, wasTruncated := s.truncatedNames.Swap(name, true); !wasTruncated {
			object.Body = object.Body[:s.size]
		}
	}
	return object, err
}

func TestTruncatedReplyIsFetchedAgain(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		pairs := []string{"a=1", "b=" + strings.Repeat("x", 10000)}
		c.operator.commitValues(pairs...)
		c.flushHead("a")
		for size := range 9 {
			reader, err := (&cluster{t: c.t, store: &truncatingStore{Store: c.store, size: size}}).tryOpenInstance()
			requireNoError(c.t, err)
			reader.requireValues(pairs...)
		}
	})
}

// saltedStore has ETags that are no MD5, as a bucket with KMS has.
type saltedStore struct{ objectstore.Store }

func (s saltedStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	object, err := s.Store.GetObject(ctx, name, cachedETag)
	if err == nil && len(object.Body) == 0 {
		object.ETag += "salt"
	}
	return object, err
}

func TestEmptyObjectIsConfirmedWithoutStoreError(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.overwriteObject("empty", nil)
		reader, err := (&cluster{t: c.t, store: saltedStore{c.store}}).tryOpenInstance()
		requireNoError(c.t, err)
		object, err := reader.getResolver().Store.GetObject(c.t.Context(), "empty", objectstore.NoETag)
		requireNoError(c.t, err)
		requireEqual(c.t, "size", len(object.Body), 0)
		requireEqual(c.t, "store errors", reader.getCounter("store.events:error"), 0)
	})
}

// The erasing instance receives no version ID, as after the suspension of versioning.
func TestErasureReportsVersionsOfEarlierInstance(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=secret1")
		requireNoError(c.t, c.operator.EraseKey(c.t.Context(), "a", jobtest.WithNewID()))

		db, err := ledger.OpenDatabase(c.t.Context(), versionedStore{c.store})
		requireNoError(c.t, err)
		requireNoError(c.t, getError(db.RunTransaction(c.t.Context(), putValues("b=secret2"))))
		requireNoError(c.t, db.Close(c.t.Context()))
		requireErrorIs(c.t, c.operator.EraseKey(c.t.Context(), "b", jobtest.WithNewID()), ledger.ErrVersionedBucket)
		c.requireNoSecret()
	})
}
