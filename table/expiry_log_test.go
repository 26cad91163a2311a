package table_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestExpiryLogsNoKeyOrValue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		database.EnableStoreTime()
		var output bytes.Buffer
		db := database.OpenInstance(ledger.WithLogger(slog.New(slog.NewTextHandler(&output, nil)))).DB
		type login[Birth any] struct {
			ExpiresAt time.Time
			Birth     Birth
		}
		newer, older := table.NewTable[string, login[string]]("logins"), table.NewTable[string, login[time.Time]]("logins")
		table.NewIndex(newer, "expiry", func(_ string, value login[string]) time.Time { return value.ExpiresAt })
		index := table.NewIndex(older, "expiry", func(_ string, value login[time.Time]) time.Time { return value.ExpiresAt })
		requireResult(commitWrites(t, db, func(tx *ledger.Tx) { newer.InsertRecord(tx, "secret-key", login[string]{time.Now(), "secret-value"}) }))(t)
		requireSuccess(t, table.DeclareExpiry(db, index))
		time.Sleep(time.Minute)
		requireSuccess(t, db.Close(t.Context()))
		if log := output.String(); strings.Contains(log, "secret") || !strings.Contains(log, "the record cannot be evaluated") || !strings.Contains(log, "table=logins") {
			t.Errorf("log=%s, expected the failure and its table, without the key and the value", log)
		}
	})
}
