package table_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/txn"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestIdempotencyRecordIsNotTakenForOrigin(t *testing.T) {
	for name, testCase := range map[string]struct {
		parent      int64
		key         string
		expectedErr error
	}{
		"keyEndsWithSuffix":    {1, "request" + txn.OriginSuffix, ledger.ErrInvalidArgument},
		"keyContainsSuffix":    {1, "request" + txn.OriginSuffix + "s", nil},
		"suffixStartsInParent": {0x0100fe6f72, "gin", nil}, // The tag of an idempotency record is "i".
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				group, source, destination := table.NewGroup[int64]("orgs"), ledgertest.NewDatabase(t).OpenInstance().DB, ledgertest.NewDatabase(t).OpenInstance().DB
				runCall := func(db *ledger.DB, key string) (ledger.Commit, error) {
					return db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
						tx.PutValue("key", []byte("value"))
						return nil
					}, ledger.WithIdempotencyKey(key), group.WithIdempotencyParent(testCase.parent))
				}
				if _, err := runCall(source, "request"); err != nil {
					t.Fatal(err)
				}
				original, err := runCall(source, testCase.key)
				if !errors.Is(err, testCase.expectedErr) {
					t.Errorf("err=%v, expected %v", err, testCase.expectedErr)
				}
				if err != nil {
					return
				}
				var export bytes.Buffer
				if _, err := group.ExportParent(t.Context(), source, testCase.parent, &export, table.ExportOptions{}); err != nil {
					t.Fatal(err)
				}
				if _, err := group.ImportParent(t.Context(), destination, testCase.parent, bytes.NewReader(export.Bytes()), table.ImportOptions{}); err != nil {
					t.Fatal(err)
				}
				if commit, err := runCall(destination, testCase.key); err != nil || !commit.IsReplay || commit.Timestamp != original.Timestamp {
					t.Errorf("commit=%+v err=%v, expected a replay of %+v", commit, err, original)
				}
			})
		})
	}
}
