package table_test

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

// The build stops after each count of round trips, and so in every state.
func TestUniqueIndexAdmitsNoDuplicateAtAnyStepOfBuild(t *testing.T) {
	const agentCount, orgCount = 4, 2
	s, newKey := newSchema("name"), agentKey{getOrg(0), agentCount}
	for delay, isFinished := roundTrip/2, false; !isFinished; delay += roundTrip {
		runDeployment(t, orgCount, func(t *testing.T, d deployment) {
			early := d.openDatabase()
			newSchema().insertAgents(t, early, agentCount, orgCount)
			isFinished = d.interruptAfter(delay, s.buildNameIndex)
			for number, db := range []*ledger.DB{early, d.openDatabase()} {
				if err := s.putAgent(t, db, newKey, agent{Name: "agent-3"}); !errors.Is(err, table.ErrIndexNotReady) || isFinished {
					requireError(t, err, ledger.ErrKeyExists)
				}
				// Writes that add no unique value proceed.
				key, value := getInitialAgent(number, orgCount)
				value.Revision++
				requireSuccess(t, errors.Join(s.putAgent(t, db, key, value), s.putAgent(t, db, key, agent{}), s.deleteAgent(t, db, key)))
			}
			requireSuccess(t, s.buildNameIndex(t.Context(), d.openDatabase()))
			requireResult(commitWrites(t, early, func(tx *ledger.Tx) { s.agents.InsertRecord(tx, newKey, agent{Name: "new"}) }))(t)
			s.requireConsistentIndexes(t, early, 1)
		})
	}
}

func TestFirstWriteBuildsUniqueIndexOfEmptyTable(t *testing.T) {
	const instanceCount, writerCount = 4, 16
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s := newSchema("name")
		var instances []*ledger.DB
		for number := range instanceCount {
			instances = append(instances, d.openInstance(faultstore.GetStandardProfile()).DB)
			requireSuccess(t, table.RegisterTable(t.Context(), instances[number], newSchema().agents))
		}
		var writers sync.WaitGroup
		var commitCount atomic.Int64
		for number := range writerCount {
			writers.Go(func() {
				if err := s.putAgent(t, instances[number%instanceCount], agentKey{getOrg(number % 2), number}, agent{Name: "primary"}); err == nil {
					commitCount.Add(1)
				} else if !errors.Is(err, ledger.ErrKeyExists) {
					t.Errorf("err=%v, expected ErrKeyExists", err)
				}
			})
		}
		writers.Wait()
		if s.requireConsistentIndexes(t, instances[0], 1); commitCount.Load() != 1 {
			t.Errorf("commitCount=%d, expected 1", commitCount.Load())
		}
	})
}

// After its holder is deleted, the value has no entry, and the other duplicate still has the value.
func TestReportedDuplicateValueStaysRefused(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s, db := newSchema("name"), d.openDatabase()
		requireSuccess(t, newSchema().putAgent(t, db, firstKey, agent{Name: "ada"}))
		requireSuccess(t, newSchema("staged name").putAgent(t, db, secondKey, agent{Name: "ada"}))
		requireError(t, s.buildNameIndex(t.Context(), db), ledger.ErrKeyExists)
		requireSuccess(t, s.deleteAgent(t, db, firstKey))
		requireError(t, s.putAgent(t, db, firstKey, agent{Name: "ada"}), table.ErrIndexNotReady)
		requireSuccess(t, s.putAgent(t, db, firstKey, agent{Name: "bob"}))
		requireSuccess(t, s.buildNameIndex(t.Context(), db))
		requireSuccess(t, s.putAgent(t, db, secondKey, agent{Name: "cy"}))
		s.requireConsistentIndexes(t, db, 1)
	})
}

func TestRestartedOlderReleaseDoesNotRebuildDroppedIndex(t *testing.T) {
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		older, current, db := newSchema("name"), newSchema(), d.openDatabase()
		requireSuccess(t, older.buildNameIndex(t.Context(), db))
		requireSuccess(t, current.agents.DropIndex(t.Context(), db, "name", jobtest.WithNewID()))

		restarted := d.openDatabase()
		requireError(t, older.buildNameIndex(t.Context(), restarted), table.ErrIndexDropped)
		requireSuccess(t, older.putAgent(t, restarted, firstKey, agent{Name: "ada"}))
		requireSuccess(t, current.putAgent(t, db, secondKey, agent{Name: "bob"}))

		requireSuccess(t, older.byName.BuildIndex(t.Context(), restarted, table.BuildOptions{RebuildDropped: true}))
		requireSuccess(t, older.buildNameIndex(t.Context(), db))
		requireError(t, older.putAgent(t, db, firstKey, agent{Name: "bob"}), ledger.ErrKeyExists)
	})
}
