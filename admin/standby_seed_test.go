package admin_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// scrubbedSeedStore returns the ends of a seed's passes as reclaimed. At the next GET outside the seed, it calls cancel.
type scrubbedSeedStore struct {
	objectstore.Store
	cancel     context.CancelFunc
	isScrubbed atomic.Bool
}

func (s *scrubbedSeedStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if s.isScrubbed.Load() && !strings.Contains(name, "/seed/") {
		s.cancel()
		return objectstore.Object{}, context.Canceled
	}
	object, err := s.Store.GetObject(ctx, name, cachedETag)
	if err == nil && strings.Contains(name, "/seed/ends/") && strings.Contains(name, "/results/") {
		s.isScrubbed.Store(true)
		return objectstore.Object{ETag: objectstore.ComputeETag(nil)}, nil
	}
	return object, err
}

// The replicator cannot find out whether a faster one has created the standby.
func TestInterruptedReplicatorReportsNoScrubbedSeedAsCorrupt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary := openDatabase(t, memstore.NewStore())
		putSecrets(t, primary)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := admin.ReplicateDatabase(ctx, &scrubbedSeedStore{Store: memstore.NewStore(), cancel: cancel}, primary, admin.ReplicateOptions{})
		if !errors.Is(err, context.Canceled) || errors.Is(err, ledger.ErrCorrupt) {
			t.Errorf("err=%v, expected only the cancellation", err)
		}
	})
}
