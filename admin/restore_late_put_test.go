package admin_test

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// slowPrefixStore delays the GETs of the objects with prefix.
type slowPrefixStore struct {
	objectstore.Store
	prefix string
}

func (s slowPrefixStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if strings.HasPrefix(name, s.prefix) {
		time.Sleep(20 * time.Millisecond)
	}
	return s.Store.GetObject(ctx, name, cachedETag)
}

// slowSecretStore applies the PUTs that have a secret late, even if their caller has left, as a server does.
type slowSecretStore struct {
	objectstore.Store
	delayedCount *atomic.Int64
}

func (s slowSecretStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if bytes.Contains(body, []byte("secret")) {
		s.delayedCount.Add(1)
		time.Sleep(500 * time.Millisecond)
	}
	return s.Store.PutObject(context.WithoutCancel(ctx), name, body, expectedETag)
}

// Each part in turn is the last. The one with the erased record then fails while the PUTs of the others are in flight.
func TestRefusedRestoreReclaimsPutsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, source, backup := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore()
		putSecrets(t, source)
		first, err := admin.BackUpDatabase(ctx, source, backup, admin.BackupOptions{})
		mustSucceed(t, err)
		mustSucceed(t, secretRemovals["record"](ctx, source))
		backUpDatabase(t, source, backup, false)
		var delayedCount atomic.Int64
		for partIndex := range 3 {
			store, slowBackup := memstore.NewStore(), slowPrefixStore{backup, fmt.Sprintf("records/%06d/", partIndex)}
			_, err = admin.RestoreDatabase(ctx, slowSecretStore{store, &delayedCount}, slowBackup, admin.RestoreOptions{JobID: "restore", Until: first.Timestamp})
			requireError(t, "the restore", err, admin.ErrStateErased)
			requireNoRemnant(t, store, "secret")
		}
		if delayedCount.Load() == 0 {
			t.Error("delayedCount=0, expected a PUT in flight")
		}
	})
}
