package admin_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// startErasure stores the job of an erasure of key, as a call does that crashes afterwards.
func startErasure(t *testing.T, db *ledger.DB, id, key string) {
	t.Helper()
	request := jobs.Request{ID: id, Kind: jobs.KindEraseKeys, Scope: keyrange.NewKeySet(keyrange.UserNamespace + key)}
	_, err := jobs.RunJob(t.Context(), engine.UnwrapHandle(db), request, func(context.Context, *jobs.Job) (json.RawMessage, error) { return nil, errDisconnected })
	requireError(t, "the erasure", err, errDisconnected)
}

func TestOnlyRestoreOfWholeDatabaseTakesOverJobs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := openDatabase(t, memstore.NewStore())
		mustPutValue(t, source, "kept", []byte("value"))
		startErasure(t, source, "erasure", "secret")
		export := exportDatabase(t, source, admin.ExportOptions{})
		records, _, _ := strings.Cut(getRecordLines(export), `{"ledger_export_end"`)
		for name, testCase := range map[string]struct {
			input                           string
			exists, skipsTables, expectsJob bool
		}{
			"existing database":    {input: export, exists: true},
			"without tables":       {input: export, skipsTables: true},
			"without header":       {input: records},
			"with further records": {input: export + `{"key":"secret","value":"other"}`},
			"whole database":       {input: export, expectsJob: true},
		} {
			store := memstore.NewStore()
			if testCase.exists {
				openDatabase(t, store)
			}
			mustSucceed(t, importFiles(t.Context(), store, admin.ImportOptions{SkipTables: testCase.skipsTables}, testCase.input))
			db := openDatabase(t, store)
			mustSucceed(t, getError(db.GetValue(t.Context(), "kept")))
			if job, err := admin.GetJob(t.Context(), db, "erasure"); errors.Is(err, ledger.ErrNotFound) == testCase.expectsJob {
				t.Errorf("%s: job=%+v err=%v, expected hasJob=%t", name, job, err, testCase.expectsJob)
			}
		}
	})
}
