// This test runs in the checkout of an earlier release.
package postedcall

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
)

// hookedStore calls beforePost before each PUT that posts a request to another instance.
type hookedStore struct {
	objectstore.Store
	beforePost func()
	headNames  sync.Map
}

func (s *hookedStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	object, err := s.Store.GetObject(ctx, name, cachedETag)
	if err == nil && strings.Contains(name, "/heads/") {
		s.headNames.Store(name, true)
	}
	return object, err
}

func (s *hookedStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if strings.HasSuffix(name, "/slot") {
		s.beforePost()
	}
	return s.Store.PutObject(ctx, name, body, expectedETag)
}

// raiseFormat gives the object called name a format that no release reads, as a finalization does for an earlier one.
func raiseFormat(ctx context.Context, store objectstore.Store, name string) error {
	object, err := store.GetObject(ctx, name, objectstore.NoETag)
	if err != nil {
		return err
	}
	body := append([]byte(nil), object.Body[:len(object.Body)-crc32.Size]...)
	body[2] = 100
	_, err = store.PutObject(ctx, name, binary.LittleEndian.AppendUint32(body, crc32.Checksum(body, crc32.MakeTable(crc32.Castagnoli))), object.ETag)
	return err
}

func addValue(ctx context.Context, db *ledger.DB) error {
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.AddValue("a", 1)
		return nil
	})
	return err
}

func TestPostedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database, profile := ledgertest.NewDatabase(t), faultstore.Profile{MinLatency: 50 * time.Millisecond, MaxLatency: 50 * time.Millisecond}
		peers := database.OpenPeers(3)
		load, stopLoad := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		defer writers.Wait()
		defer stopLoad()
		for _, peer := range peers {
			peer.SetProfile(profile)
			writers.Go(func() {
				for load.Err() == nil {
					_ = addValue(load, peer.DB)
				}
			})
		}
		time.Sleep(5 * time.Second)
		slowStore := faultstore.NewStore(database.GetStore(), profile, 1)
		defer slowStore.Close()
		store, isFinalized := &hookedStore{Store: slowStore}, make(chan struct{})
		store.beforePost = sync.OnceFunc(func() {
			defer close(isFinalized)
			stopLoad()
			for _, peer := range peers {
				peer.DisconnectStore()
			}
			for name := range store.headNames.Range {
				for errors.Is(raiseFormat(t.Context(), database.GetStore(), name.(string)), objectstore.ErrPreconditionFailed) {
				}
			}
		})
		sender, err := ledger.OpenDatabase(t.Context(), store, ledger.WithoutCombinerRole())
		if err != nil {
			t.Fatal(err)
		}
		defer sender.Close(t.Context())
		startedAt := time.Now()
		for count := 0; count < 100 && err == nil; count++ {
			startedAt = time.Now()
			err = addValue(t.Context(), sender)
		}
		select {
		case <-isFinalized:
			fmt.Printf("isNewerFormat=%t duration=%v err=%v\n", errors.Is(err, ledger.ErrNewerFormat), time.Since(startedAt), err)
		default:
			t.Fatalf("err=%v, expected a posted request", err)
		}
	})
}
