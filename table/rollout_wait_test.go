package table_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

// startOlderRelease writes the table once without its index, and then reads it every second.
func startOlderRelease(t *testing.T, db *ledger.DB) (stopRelease func()) {
	older := newSchema()
	requireSuccess(t, older.putAgent(t, db, firstKey, agent{Name: "ada"}))
	ctx, cancel := context.WithCancel(t.Context())
	var reader sync.WaitGroup
	reader.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			_, _ = older.agents.LoadRecord(ctx, db, firstKey) // Only the cancellation fails it.
		}
	})
	time.Sleep(10 * time.Second)
	t.Cleanup(reader.Wait)
	return cancel
}

func TestBuildWaitsUntilOlderReleaseHasStopped(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, olderInstance, canary := newSchema("staged name"), d.openDatabase(), d.openDatabase()
		stopRelease := startOlderRelease(t, olderInstance)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		requireError(t, s.buildNameIndex(ctx, canary), table.ErrIndexNotReady)
		requireSuccess(t, newSchema().putAgent(t, olderInstance, secondKey, agent{Name: "bob"}))
		requireSuccess(t, s.putAgent(t, canary, secondKey, agent{Name: "cy"}))

		time.AfterFunc(time.Minute, stopRelease)
		startedAt := time.Now()
		requireSuccess(t, s.buildNameIndex(t.Context(), d.openDatabase()))
		if elapsed := time.Since(startedAt); elapsed < time.Minute || elapsed > 90*time.Second {
			t.Errorf("the build took %v, expected 60 to 90 s", elapsed)
		}
		s.requireConsistentIndexes(t, canary, 1)
	})
}

func TestUntypedDropLetsOlderReleaseWriteAgain(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, olderInstance, operator := newSchema("name"), d.openDatabase(), d.openDatabase()
		startOlderRelease(t, olderInstance)
		requireSuccess(t, s.byName.BuildIndex(t.Context(), d.openDatabase(), table.BuildOptions{RefuseOlderWriters: true}))
		requireError(t, newSchema().putAgent(t, olderInstance, secondKey, agent{Name: "bob"}), table.ErrSchemaMismatch)

		collection := requireResult(table.OpenCollection(t.Context(), operator, s.agents.GetName(), table.KindTable))(t)
		requireSuccess(t, collection.DropIndex(t.Context(), operator, "name", jobtest.WithNewID()))
		requireSuccess(t, newSchema().putAgent(t, olderInstance, secondKey, agent{Name: "bob"}))
		requireSuccess(t, s.putAgent(t, d.openDatabase(), firstKey, agent{Name: "cy"}))
	})
}
