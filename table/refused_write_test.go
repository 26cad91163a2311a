package table_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

// A transaction buffers no write after a refused one, so its reads cannot show its own writes.
func TestReadsAfterRefusedWriteReturnItsError(t *testing.T) {
	reads := map[string]func(*ledger.Tx) error{
		"record": func(tx *ledger.Tx) error { _, err := tokens.GetRecord(tx, getTokenKey(0)); return err },
		"index":  func(tx *ledger.Tx) error { _, err := tokensBySecret.GetRecord(tx, "secret"); return err },
		"range":  func(tx *ledger.Tx) error { _, err := tokens.GetRange(tx, table.Query{}); return err },
	}
	for name, readToken := range reads {
		t.Run(name, func(t *testing.T) {
			runWithStoreTime(t, 1, func(t *testing.T, d deployment) {
				var readErr error
				_, err := d.openDatabase().RunTransaction(t.Context(), func(tx *ledger.Tx) error {
					tx.PutValue("large", []byte(strings.Repeat("v", ledger.MaxValueSize+1)))
					tokens.PutRecord(tx, getTokenKey(0), token{Secret: "secret"})
					readErr = readToken(tx)
					return readErr
				})
				if !errors.Is(readErr, ledger.ErrTooLarge) || !errors.Is(err, ledger.ErrTooLarge) {
					t.Errorf("readErr=%v err=%v, expected ErrTooLarge", readErr, err)
				}
			})
		})
	}
}
