package table_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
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
				if _, err := group.ImportParent(t.Context(), destination, testCase.parent, bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: jobtest.NewID()}); err != nil {
					t.Fatal(err)
				}
				if commit, err := runCall(destination, testCase.key); err != nil || !commit.IsReplay || commit.Timestamp != original.Timestamp {
					t.Errorf("commit=%+v err=%v, expected a replay of %+v", commit, err, original)
				}
			})
		})
	}
}

// Version 0.3 accepts such a key, and also exports a stored origin as a record with one.
func TestImportAcceptsOnlyOriginsUnderOriginSuffix(t *testing.T) {
	for result, expectedErr := range map[string]error{"result": ledger.ErrInvalidArgument, txn.EncodeOrigin(txn.Origin{Timestamp: 1}): nil} {
		synctest.Test(t, func(t *testing.T) {
			group, source, destination := table.NewGroup[int64]("orgs"), ledgertest.OpenDatabase(t), ledgertest.OpenDatabase(t)
			const validKey, reservedKey = "request" + txn.OriginSuffix + "s", "request" + txn.OriginSuffix
			requireResult(source.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				tx.PutValue("key", nil)
				tx.SetResult([]byte(result))
				return nil
			}, ledger.WithIdempotencyKey(validKey), group.WithIdempotencyParent(1)))(t)
			var export bytes.Buffer
			requireResult(group.ExportParent(t.Context(), source, 1, &export, table.ExportOptions{}))(t)
			encodeKey := func(key string) []byte { return base64.StdEncoding.AppendEncode(nil, []byte(key)) }
			input := bytes.Replace(export.Bytes(), encodeKey(validKey), encodeKey(reservedKey), 1)
			if _, err := group.ImportParent(t.Context(), destination, 1, bytes.NewReader(input), table.ImportOptions{JobID: jobtest.NewID()}); !errors.Is(err, expectedErr) {
				t.Errorf("err=%v input=%s, expected %v", err, input, expectedErr)
			}
		})
	}
}

// The input has each origin on a line of its own, as version 0.3 exports it.
func TestReplayKeepsOriginThatVersion03Exported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount = 200
		group := table.NewGroup[int64]("orgs")
		db := ledgertest.OpenDatabase(t, func(c *config.Config) { c.MaxHeadSize = 64 << 10 })
		var input bytes.Buffer
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { tx.PutValue("key", nil) }))(t)
		requireResult(group.ExportParent(t.Context(), db, 1, &input, table.ExportOptions{}))(t)
		input.Truncate(bytes.IndexByte(input.Bytes(), '\n') + 1)
		getKey := func(index int) string { return fmt.Sprintf("%03d", index) }
		for index := range callCount {
			fmt.Fprintf(&input, `{"idempotency_key":[%q],"value_text":%q}`+"\n", getKey(index), strings.Repeat(".", index%7))
			fmt.Fprintf(&input, `{"idempotency_key":[{"base64":%q}],"value_base64":%q}`+"\n",
				base64.StdEncoding.EncodeToString([]byte(getKey(index)+txn.OriginSuffix)), base64.StdEncoding.EncodeToString([]byte(txn.EncodeOrigin(txn.Origin{Timestamp: 1}))))
		}
		fmt.Fprintf(&input, `{"ledger_parent_export_end":{"record_count":%d}}`+"\n", 2*callCount)
		requireResult(group.ImportParent(t.Context(), db, 1, bytes.NewReader(input.Bytes()), table.ImportOptions{JobID: jobtest.NewID()}))(t)
		for index := range callCount {
			commit := requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				tx.PutValue("key", nil)
				return nil
			}, ledger.WithIdempotencyKey(getKey(index)), group.WithIdempotencyParent(1)))(t)
			if !commit.IsReplay {
				t.Errorf("index=%d commit=%+v, expected a replay", index, commit)
			} else if commit.Timestamp != 1 {
				t.Errorf("index=%d commit=%+v, expected timestamp 1", index, commit)
			}
		}
	})
}
