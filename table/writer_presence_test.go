package table_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

// buildBesideOlderInstance returns the result of a build of one minute, which starts a minute
// after an instance without the index has written the table. That instance repeats call until the end.
func buildBesideOlderInstance(t *testing.T, d deployment, call func(context.Context, *ledger.DB) error) error {
	older := d.openInstance(fixedLatency)
	requireSuccess(t, newSchema().putAgent(t, older.DB, firstKey, agent{Name: "ada"}))
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var caller sync.WaitGroup
	caller.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			_ = call(ctx, older.DB) // A failed call counts too.
		}
	})
	time.Sleep(time.Minute)
	err := newSchema("name").buildNameIndex(ctx, d.openDatabase())
	caller.Wait()

	time.Sleep(time.Minute)
	counts := older.GetRequestCounts()
	if time.Sleep(time.Minute); older.GetRequestCounts() != counts {
		t.Errorf("counts=%+v, expected %+v for an idle instance", older.GetRequestCounts(), counts)
	}
	return err
}

func TestBuildWaitsForOlderInstanceWithAnyKindOfCall(t *testing.T) {
	agents := newSchema().agents
	for name, call := range map[string]func(context.Context, *ledger.DB) error{
		"scan": func(ctx context.Context, db *ledger.DB) error {
			return getError(collectRecords(agents.ScanRecords(ctx, db, table.Query{})))
		},
		"failed read": func(ctx context.Context, db *ledger.DB) error {
			return db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error { return getError(agents.GetRecord(tx, secondKey)) })
		},
		"one wait": func(ctx context.Context, db *ledger.DB) error { return agents.WaitForChange(ctx, db, table.Query{}) },
	} {
		t.Run(name, func(t *testing.T) {
			runDeployment(t, 2, func(t *testing.T, d deployment) {
				requireError(t, buildBesideOlderInstance(t, d, call), table.ErrIndexNotReady)
			})
		})
	}
}

// If the build overlooks the instance, that must at least write nothing without the index.
func TestBuildWaitsForIdleOlderInstance(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		bug := knownbug.ExpectFailure(t, "build-overlooks-older-instance")
		var older *ledger.DB
		err := buildBesideOlderInstance(t, d, func(_ context.Context, db *ledger.DB) error {
			older = db
			return nil
		})
		if err != nil {
			requireError(t, err, table.ErrIndexNotReady)
			return
		}
		bug.Errorf("BuildIndex has succeeded, expected it to wait for the older instance")
		requireError(t, newSchema().putAgent(t, older, secondKey, agent{Name: "bob"}), table.ErrSchemaMismatch)
		requireError(t, getError(newSchema().agents.LoadRecord(t.Context(), older, secondKey)), ledger.ErrNotFound)
		newSchema("name").requireConsistentIndexes(t, d.openDatabase(), 1)
	})
}
