package admin_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// splitAtKeys starts a partition of db just below each of keys, and makes the last one coarse.
func splitAtKeys(t *testing.T, db *ledger.DB, keys ...string) {
	t.Helper()
	ctx, partitions := t.Context(), engine.UnwrapHandle(db).GetReader().Partitions
	for index, key := range keys {
		time.Sleep(time.Second) // The last maintenance ends.
		key = keyrange.UserNamespace + key
		view, err := partitions.LoadHead(ctx, key, partitions.RequireFresh())
		mustSucceed(t, err)
		if mustSucceed(t, partitions.Maintenance.SplitWithSalt(ctx, view, []string{key})); index == len(keys)-1 {
			mustSucceed(t, getError(partitions.SubmitRequest(ctx, view, &head.Request{Kind: head.KindSetCoarse, RoutingKey: key, Edit: &head.Edit{}})))
		}
	}
}

// requireLayout compares the separators of the raw keys in store. That of a coarse partition ends with " coarse".
func requireLayout(t *testing.T, store objectstore.Store, expected ...string) {
	t.Helper()
	partitions := engine.UnwrapHandle(openDatabase(t, store)).GetReader().Partitions
	segments, err := partitions.LoadRange(t.Context(), keyrange.ForPrefix(keyrange.UserNamespace), partitions.RequireFresh())
	mustSucceed(t, err)
	var actual []string
	for _, segment := range segments[1:] {
		separator := strings.TrimPrefix(head.RemoveSalt(segment.Keys.Start), keyrange.UserNamespace)
		if segment.View.Load.IsCoarse {
			separator += " coarse"
		}
		actual = append(actual, separator)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("separators=%q, expected %q", actual, expected)
	}
}

func putKeysUnder(t *testing.T, db *ledger.DB, keyCount int, prefixes ...string) {
	t.Helper()
	for _, prefix := range prefixes {
		for index := range keyCount {
			mustPutValue(t, db, fmt.Sprint(prefix, index), make([]byte, 50))
		}
	}
}

func TestStandbySplitsBusyHeadsAtBoundariesOfItsPrimary(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		primary, store := openDatabase(t, memstore.NewStore()), memstore.NewStore()
		mustPutValue(t, primary, "first", nil)
		copyOnce(t, store, primary)
		splitAtKeys(t, primary, "idle/", "org/2", "user/secretname/b", "zone/")
		putKeysUnder(t, primary, 10, "org/1/", "org/2/", "user/secretname/a", "user/secretname/b", "zone/")
		requireSameVersions(t, copyOnce(t, store, primary), primary, 0)
		expected := []string{"org/2", "user/secretname/b", "zone/ coarse"}
		requireLayout(t, store, expected...)

		putKeysUnder(t, primary, 10, "org/1/", "org/2/", "zone/")
		copyOnce(t, store, primary)
		requireLayout(t, store, expected...)

		mustSucceed(t, primary.EraseRange(t.Context(), ledger.KeyRange{Prefix: "user/"}, jobtest.WithNewID()))
		requireSameVersions(t, copyOnce(t, store, primary), primary, 0)
		requireNoRemnant(t, store, "secret")
		verifyDatabase(t, store)
	})
}
