package removal_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// outageStore fails all GETs for outageDuration, once it has answered remainingNodeCount of nodes.
type outageStore struct {
	objectstore.Store
	remainingNodeCount atomic.Int64
	endTime            atomic.Int64
}

const outageDuration = 30 * time.Minute

func (s *outageStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if strings.Contains(name, "/objects/") && s.remainingNodeCount.Add(-1) == 0 {
		s.endTime.Store(time.Now().Add(outageDuration).UnixNano())
	}
	if time.Now().UnixNano() < s.endTime.Load() {
		return objectstore.Object{}, errors.Join(objectstore.ErrRejected, ledger.ErrRetryable) // The client would repeat any other failure by itself.
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

func TestFeedFollowsKeysThatItHadPassedBeforeOutage(t *testing.T) {
	const keyCount = 2000
	runInDatabase(t, func(t *testing.T, d *database) {
		d.commitWrites(func(tx *ledger.Tx) {
			for index := range keyCount {
				tx.PutValue(fmt.Sprintf("key/%04d", index), make([]byte, 100))
			}
		})
		time.Sleep(time.Minute)
		store := &outageStore{Store: d.GetStore()}
		store.remainingNodeCount.Store(150)
		follower, err := ledger.OpenDatabase(t.Context(), store, append(slices.Clip(d.options), ledger.WithPollInterval(10*time.Second))...)
		d.requireError(err, nil)
		time.AfterFunc(2*outageDuration, func() { d.putValue("key/0000", "later") })
		changes, _, err := followKeys(t.Context(), follower, "key/", ledger.FeedOptions{}, 3*outageDuration)
		if err != nil || store.endTime.Load() == 0 || len(changes) != keyCount+1 {
			t.Errorf("changeCount=%d err=%v endTime=%d, expected %d changes across an outage", len(changes), err, store.endTime.Load(), keyCount+1)
		}
		d.requireError(follower.Close(t.Context()), nil)
	}, withSmallNodes)
}
