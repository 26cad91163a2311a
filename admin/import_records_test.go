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
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestImportedIdempotencyRecordReplacesRefusal(t *testing.T) {
	checkCommitOutranksRefusal(t, ledger.WithReusableKey())
	checkCommitOutranksRefusal(t, ledger.WithIdempotencyKey("key"))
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
			mustSucceed(t, getError(admin.ImportRecords(t.Context(), store, bytes.NewReader(export), admin.ImportOptions{JobID: fmt.Sprint(index), Overwrite: index == 2})))
			if commit, err := runCall(destination, nil); err != nil || !commit.IsReplay {
				t.Errorf("prefix=%q index=%d: commit=%+v err=%v, expected a replay", prefix, index, commit, err)
			}
		}
	}
}

func TestImportRefusesPlainLineWithReservedKey(t *testing.T) {
	line := fmt.Sprintf(`{"key_base64":%q,"value":"v"}`, base64.StdEncoding.EncodeToString([]byte("requests/"+keyrange.RecordMarker+"key")))
	if _, err := admin.ImportRecords(t.Context(), memstore.NewStore(), strings.NewReader(line), admin.ImportOptions{JobID: "import"}); !errors.Is(err, ledger.ErrInvalidArgument) {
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
			options := admin.ImportOptions{JobID: "import", Overwrite: true, Increments: []io.ReadSeeker{bytes.NewReader(increment.Bytes())}}
			mustSucceed(t, getError(admin.ImportRecords(t.Context(), store, bytes.NewReader(base.Bytes()), options)))
			if commit, err := runCall(destination, nil); err != nil || !commit.IsReplay {
				t.Errorf("delay=%v: commit=%+v err=%v, expected a replay after the increment %s", delay, commit, err, &increment)
			}
		})
	}
}

func TestImportedRemovalKeepsRecordOfCommit(t *testing.T) {
	key := ledger.WithIdempotencyKey("key")
	for _, outcome := range []string{"commit", "final", "reusable"} {
		for _, removal := range []string{"retention", "erasure"} {
			for _, hasHistory := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/history=%t", outcome, removal, hasHistory), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						ctx, database, store := t.Context(), ledgertest.NewDatabase(t), memstore.NewStore()
						database.EnableStoreTime()
						source, destination := database.OpenInstance().DB, openDatabase(t, store)
						addValue := func(tx *ledger.Tx) error { tx.AddValue("balance", 1); return nil }
						mustSucceed(t, getError(destination.RunTransaction(ctx, addValue, key)))
						callOptions, closureErr := []ledger.TransactionOption{key}, ledger.ErrNotFound
						switch outcome {
						case "commit":
							closureErr = nil
						case "reusable":
							callOptions = append(callOptions, ledger.WithReusableKey())
						}
						if _, err := source.RunTransaction(ctx, func(*ledger.Tx) error { return closureErr }, callOptions...); !errors.Is(err, closureErr) {
							t.Fatalf("err=%v, expected %v", err, closureErr)
						}
						var base bytes.Buffer
						report, err := admin.ExportRecords(ctx, source, &base, admin.ExportOptions{History: hasHistory})
						mustSucceed(t, err)
						if removal == "erasure" {
							mustSucceed(t, source.EraseIdempotencyRecord(ctx, key, jobtest.WithNewID()))
						} else {
							mustSucceed(t, source.DeclareIdempotencyRetention(time.Hour))
						}
						options := admin.ImportOptions{Overwrite: true}
						for passIndex := range 4 { // One pass expires the record, and a later one trims its tombstone.
							time.Sleep(70 * time.Minute)
							mustSucceed(t, source.ApplyRetention(ctx))
							var increment bytes.Buffer
							report, err = admin.ExportRecords(ctx, source, &increment, admin.ExportOptions{History: hasHistory, Since: report.Timestamp})
							mustSucceed(t, err)
							options.JobID, options.Increments = fmt.Sprint(passIndex), append(options.Increments, bytes.NewReader(increment.Bytes()))
							for _, input := range options.Increments {
								mustSucceed(t, getError(input.Seek(0, io.SeekStart)))
							}
							mustSucceed(t, getError(admin.ImportRecords(ctx, store, bytes.NewReader(base.Bytes()), options)))
							if commit, err := destination.RunTransaction(ctx, addValue, key); err != nil || !commit.IsReplay {
								t.Fatalf("passIndex=%d: IsReplay=%t err=%v, expected a replay", passIndex, commit.IsReplay, err)
							}
						}
					})
				})
			}
		}
	}
}
