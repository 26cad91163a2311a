package admin_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestImportedIdempotencyRecordReplacesRefusal(t *testing.T) {
	for _, prefix := range []string{"", "requests/"} {
		errDeclined := errors.New("declined")
		runCall := func(db *ledger.DB, closureErr error) (ledger.Commit, error) {
			return db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
				tx.AddValue("charges", 1)
				return closureErr
			}, ledger.WithIdempotencyKey("key"), ledger.WithIdempotencyPrefix(prefix), ledger.WithReusableKey())
		}
		store := memstore.NewStore()
		source, destination := openDatabase(t, memstore.NewStore()), openDatabase(t, store)
		mustSucceed(t, getError(runCall(source, nil)))
		if _, err := runCall(destination, errDeclined); !errors.Is(err, errDeclined) {
			t.Fatalf("prefix=%q: err=%v, expected %v", prefix, err, errDeclined)
		}
		var exported bytes.Buffer
		mustSucceed(t, getError(admin.ExportRecords(t.Context(), source, &exported, admin.ExportOptions{})))
		mustSucceed(t, getError(admin.ImportRecords(t.Context(), store, bytes.NewReader(exported.Bytes()), admin.ImportOptions{})))
		if commit, err := runCall(destination, nil); err != nil || !commit.IsReplay {
			t.Errorf("prefix=%q: commit=%+v err=%v, expected a replay", prefix, commit, err)
		}
	}
}

func TestImportRefusesPlainLineWithReservedKey(t *testing.T) {
	line := fmt.Sprintf(`{"key_base64":%q,"value":"v"}`, base64.StdEncoding.EncodeToString([]byte("requests/"+keyrange.RecordMarker+"key")))
	if _, err := admin.ImportRecords(t.Context(), memstore.NewStore(), strings.NewReader(line), admin.ImportOptions{}); !errors.Is(err, ledger.ErrInvalidArgument) {
		t.Errorf("err=%v, expected ErrInvalidArgument", err)
	}
}
