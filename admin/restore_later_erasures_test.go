package admin_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestEarlierRestoreIsRefusedOnlyForErasedValues(t *testing.T) {
	eraseHistory := func(ctx context.Context, db *ledger.DB) error {
		return db.EraseHistory(ctx, "token", jobtest.WithNewID())
	}
	rotateToken := func(ctx context.Context, db *ledger.DB) error { return getError(putValue(ctx, db, "token", nil)) }
	eraseCall := func(ctx context.Context, db *ledger.DB) error {
		return db.EraseIdempotencyRecord(ctx, ledger.WithIdempotencyKey("call"), jobtest.WithNewID())
	}
	type calls []func(context.Context, *ledger.DB) error
	for name, test := range map[string]struct {
		laterCalls calls
		// expected has the errors of the restore without and with history.
		expected [2]error
	}{
		"drop":                    {laterCalls: calls{secretRemovals["drop"]}},
		"kept value":              {laterCalls: calls{eraseHistory}},
		"value that ended later":  {calls{eraseHistory, rotateToken}, [2]error{admin.ErrStateErased, nil}},
		"value that ended before": {calls{rotateToken, eraseHistory, rotateToken}, [2]error{admin.ErrStateErased, admin.ErrStateErased}},
		"result of a call":        {calls{eraseCall}, [2]error{admin.ErrStateErased, admin.ErrStateErased}},
	} {
		for index, hasHistory := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/hasHistory=%t", name, hasHistory), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					ctx, source, backup, store := t.Context(), openDatabase(t, memstore.NewStore()), memstore.NewStore(), memstore.NewStore()
					putSecrets(t, source)
					mustPutValue(t, source, "token", []byte("leaked"))
					mustPutValue(t, source, "token", []byte("rotated"))
					mustSucceed(t, getError(chargeOnce(ctx, source, "call")))
					first, err := admin.BackUpDatabase(ctx, source, backup, admin.BackupOptions{History: hasHistory})
					mustSucceed(t, err)
					mustPutValue(t, source, "other", nil)
					for _, call := range test.laterCalls {
						mustSucceed(t, call(ctx, source))
					}
					backUpDatabase(t, source, backup, hasHistory)
					_, err = admin.RestoreDatabase(ctx, store, backup, admin.RestoreOptions{JobID: "restore", Until: first.Timestamp})
					if !errors.Is(err, test.expected[index]) {
						t.Fatalf("err=%v, expected %v", err, test.expected[index])
					} else if err != nil {
						return
					}
					if note, err := notes.LoadRecord(ctx, openDatabase(t, store), 1); note.Value != "secret-drop" {
						t.Errorf("note=%+v err=%v, expected the restored one", note, err)
					}
					if name != "drop" {
						requireNoRemnant(t, store, "leaked")
					}
				})
			})
		}
	}
}
