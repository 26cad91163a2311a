package directory

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

const testPageSize = 16

func newTestStore(t *testing.T) *faultstore.Store {
	store := faultstore.NewStore(memstore.NewStore(), faultstore.GetStandardProfile(), 1)
	t.Cleanup(store.Close)
	return store
}

func openTestDirectory(t *testing.T, store *faultstore.Store) *Directory {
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
