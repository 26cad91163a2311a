package admin_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestImportedIdempotencyRecordReplacesRefusal(t *testing.T) {
	checkCommitOutranksRefusal(t, ledger.WithReusableKey())
	checkCommitOutranksRefusal(t, ledger.WithFinalFailure())
}

func checkCommitOutranksRefusal(t *testing.T, option ledger.TransactionOption) {
	for _, prefix := range []string{"", "requests/"} {
		errDeclined := errors.New("declined")
		runCall := func(db *ledger.DB, closureErr error) (ledger.Commit, error) {
			return db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				tx.AddValue("charges", 1)
				return closureErr
			}, ledger.WithIdempotencyKey("key"), ledger.WithIdempotencyPrefix(prefix), option)
		}
		store := memstore.NewStore()
		source, destination := openDatabase(t, memstore.NewStore()), openDatabase(t, store)
		mustSucceed(t, getError(runCall(source, nil)))
		if _, err := runCall(destination, errDeclined); !errors.Is(err, errDeclined) {
			t.Fatalf("prefix=%q: err=%v, expected %v", prefix, err, errDeclined)
		}
		var committed, failed bytes.Buffer
		mustSucceed(t, getError(admin.ExportRecords(t.Context(), source, &committed, admin.ExportOptions{})))
		mustSucceed(t, getError(admin.ExportRecords(t.Context(), destination, &failed, admin.ExportOptions{})))
		for index, export := range [][]byte{committed.Bytes(), failed.Bytes(), failed.Bytes()} {
			mustSucceed(t, getError(admin.ImportRecords(t.Context(), store, bytes.NewReader(export), admin.ImportOptions{ID: fmt.Sprint(index), Overwrite: index == 2})))
			if commit, err := runCall(destination, nil); err != nil || !commit.IsReplay {
				t.Errorf("prefix=%q index=%d: commit=%+v err=%v, expected a replay", prefix, index, commit, err)
			}
		}
	}
}

func TestImportRefusesPlainLineWithReservedKey(t *testing.T) {
	line := fmt.Sprintf(`{"key_base64":%q,"value":"v"}`, base64.StdEncoding.EncodeToString([]byte("requests/"+keyrange.RecordMarker+"key")))
	if _, err := admin.ImportRecords(t.Context(), memstore.NewStore(), strings.NewReader(line), admin.ImportOptions{}); !errors.Is(err, ledger.ErrInvalidArgument) {
		t.Errorf("err=%v, expected ErrInvalidArgument", err)
	}
}

// The longer delay also lets the retention policy trim the record.
func TestImportedExpiryOfFailureKeepsRecordOfCommit(t *testing.T) {
	for _, delay := range []time.Duration{0, 3 * time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			runCall := func(db *ledger.DB, closureErr error) (ledger.Commit, error) {
				return db.RunTransaction(t.Context(), func(*ledger.Tx) error { return closureErr }, ledger.WithIdempotencyKey("key"))
			}
			database, store := ledgertest.NewDatabase(t), memstore.NewStore()
			database.EnableStoreTime()
			source, destination := database.OpenInstance().DB, openDatabase(t, store)
			mustSucceed(t, getError(runCall(destination, nil)))
			if _, err := runCall(source, ledger.ErrNotFound); !errors.Is(err, ledger.ErrNotFound) {
				t.Fatalf("err=%v, expected ErrNotFound", err)
			}
			var base, increment bytes.Buffer
			report, err := admin.ExportRecords(t.Context(), source, &base, admin.ExportOptions{})
			mustSucceed(t, err)
			time.Sleep(70 * time.Minute)
			mustSucceed(t, errors.Join(source.DeclareIdempotencyRetention(time.Hour), source.ApplyRetention(t.Context())))
			time.Sleep(delay)
			mustSucceed(t, getError(admin.ExportRecords(t.Context(), source, &increment, admin.ExportOptions{Since: report.Timestamp})))
			options := admin.ImportOptions{Overwrite: true, Increments: []io.ReadSeeker{bytes.NewReader(increment.Bytes())}}
			mustSucceed(t, getError(admin.ImportRecords(t.Context(), store, bytes.NewReader(base.Bytes()), options)))
			if commit, err := runCall(destination, nil); err != nil || !commit.IsReplay {
				t.Errorf("delay=%v: commit=%+v err=%v, expected a replay after the increment %s", delay, commit, err, &increment)
			}
		})
	}
}
