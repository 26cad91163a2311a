package directory

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

const testPageSize = 16

func newTestStore(t *testing.T) *faultstore.Store {
	store := faultstore.NewStore(memstore.NewStore(), faultstore.GetStandardProfile(), 1)
	t.Cleanup(store.Close)
	return store
}

func openTestDirectory(t *testing.T, store objectstore.Store) *Directory {
	t.Helper()
	settings := config.NewConfig()
	settings.DirectoryPageSize = testPageSize
	client, err := storeio.NewClient(store, settings)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close(t.Context()) })
	d, err := OpenDirectory(t.Context(), client)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func TestRacingPublishersStoreEveryStartInFewPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const instanceCount, startsPerInstance = 12, 40
		store, keys := newTestStore(t), keyrange.ForPrefix("k")
		var instances []*Directory
		for range instanceCount {
			instances = append(instances, openTestDirectory(t, store))
		}
		expected := []string{"k"}
		for index, d := range instances {
			for number := range startsPerInstance {
				expected = append(expected, fmt.Sprintf("k%02d/%02d", index, number))
			}
			d.PublishStarts(slices.Clone(expected[len(expected)-startsPerInstance:]))
		}
		time.Sleep(10 * time.Second)

		d := openTestDirectory(t, store)
		if starts, err := d.ListStarts(t.Context(), keys); err != nil || !slices.Equal(starts, expected) {
			t.Fatalf("starts=%q err=%v, expected %q", starts, err, expected)
		}
		if maxPageCount := len(expected)/(testPageSize/2) + instanceCount; len(d.pages) > maxPageCount {
			t.Errorf("pageCount=%d, expected at most %d", len(d.pages), maxPageCount)
		}
		slices.Reverse(expected)
		if starts := d.ListNextStarts(keys, true, 50); !slices.Equal(starts, expected[1:51]) {
			t.Errorf("starts=%q in reverse, expected %q", starts, expected[1:51])
		}
	})
}

// racedStore has a competitor publish one of starts before each PUT of a page.
type racedStore struct {
	objectstore.Store
	competitor *Directory
	starts     chan string
}

func (s racedStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if strings.Contains(name, "directory/") && len(s.starts) > 0 {
		s.competitor.PublishStarts([]string{<-s.starts})
		synctest.Wait()
	}
	return s.Store.PutObject(ctx, name, body, expectedETag)
}

func TestPublisherStoresStartAfterManyLostRaces(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const raceCount = 2 * maxTriesDuringClose
		store := memstore.NewStore()
		raced, expected := racedStore{store, openTestDirectory(t, store), make(chan string, raceCount)}, []string{"k", "ka"}
		for number := range raceCount {
			expected = append(expected, fmt.Sprintf("kb%02d", number))
			raced.starts <- expected[len(expected)-1]
		}
		openTestDirectory(t, raced).PublishStarts([]string{"ka"})
		time.Sleep(10 * time.Second)

		if starts, err := openTestDirectory(t, store).ListStarts(t.Context(), keyrange.ForPrefix("k")); err != nil || !slices.Equal(starts, expected) {
			t.Errorf("starts=%q err=%v, expected %q", starts, err, expected)
		}
	})
}

func TestLearnedStartReloadsPageAndIsPublishedOnlyIfMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t)
		splitter, reader := openTestDirectory(t, store), openTestDirectory(t, store)
		requireStart := func(d *Directory, key, expected string) {
			t.Helper()
			if start, err := d.FindStart(t.Context(), Position{Key: key}); err != nil || start != expected {
				t.Fatalf("key=%q: start=%q err=%v, expected %q", key, start, err, expected)
			}
		}
		requireStart(reader, "kb", "k")
		splitter.PublishStarts([]string{"ka", "kb"})
		time.Sleep(time.Second)
		putCount := store.GetCounts().PutCount
		reader.AddStarts("ka")
		time.Sleep(2 * policy.DirectoryRepairDelay)
		requireStart(reader, "kb", "kb")
		if count := store.GetCounts().PutCount - putCount; count > 0 {
			t.Errorf("putCount=%d for a published start, expected 0", count)
		}

		reader.AddStarts("kc")
		time.Sleep(2 * policy.DirectoryRepairDelay)
		requireStart(openTestDirectory(t, store), "kc", "kc")
	})
}
