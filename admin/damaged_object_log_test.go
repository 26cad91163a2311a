package admin_test

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func TestLogNamesDamagedSideObject(t *testing.T) {
	for _, suffix := range []string{"/members/roster", "/retention/registry"} {
		t.Run(suffix[1:], func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				database := ledgertest.NewDatabase(t)
				database.EnableStoreTime()
				var log bytes.Buffer
				member := database.OpenPeers(1, ledger.WithLogger(slog.New(slog.NewTextHandler(&log, nil))))[0]
				mustSucceed(t, member.DeclareRetention("config/", ledger.Retention{HistoryAge: time.Hour}))
				time.Sleep(time.Minute)
				name := damageObject(t, database.GetStore(), suffix)
				time.Sleep(10 * time.Minute)
				_ = member.Close(t.Context()) // It cannot leave a damaged roster.
				if !strings.Contains(log.String(), name) {
					t.Errorf("the log lacks the object name %q:\n%s", name, &log)
				}
			})
		})
	}
}

// damageObject overwrites the object whose name ends with suffix, and returns that name.
func damageObject(t *testing.T, store objectstore.Store, suffix string) string {
	t.Helper()
	for _, info := range listObjects(t, store) {
		if strings.HasSuffix(info.Name, suffix) {
			mustSucceed(t, getError(store.PutObject(t.Context(), info.Name, []byte("damaged"), info.ETag)))
			return info.Name
		}
	}
	t.Fatalf("no object name ends with %q", suffix)
	return ""
}
