package table_test

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

func TestLargeBuildSpreadsIndexAndFindsDistantDuplicate(t *testing.T) {
	const agentCount, orgCount = policy.BackfillSpreadCount + 100, 10
	synctest.Test(t, func(t *testing.T) {
		d, unindexed := deployment{t, ledgertest.NewDatabase(t)}, newSchema()
		load := table.NewBulkLoad(table.BulkLoadOptions{JobID: jobtest.NewID(), TemporaryDirectory: t.TempDir()}, unindexed.agents)
		defer load.Close()
		lastKey := agentKey{Org: getOrg(orgCount)}
		for number := range agentCount {
			key, value := getScatteredAgent(number, orgCount)
			if requireSuccess(t, unindexed.agents.StageRecord(load, key, agent{Name: value.Name})); number == 0 {
				requireSuccess(t, unindexed.agents.StageRecord(load, lastKey, value))
			}
		}
		requireSuccess(t, load.CreateDatabase(t.Context(), d.database.GetStore()))
		s, db := newSchema("name"), d.openDatabase()
		err := s.buildNameIndex(t.Context(), db)
		if found, isFound := errors.AsType[*table.DuplicatesError](err); !isFound || len(found.Duplicates) != 1 {
			t.Fatalf("err=%v, expected one duplicate", err)
		}
		partitions := engine.UnwrapHandle(db).GetResolver().Partitions
		segments := requireResult(partitions.LoadRange(t.Context(), keyrange.ForPrefix(table.GetEntryPrefix(1)), partitions.RequireFresh()))(t)
		for _, segment := range segments {
			if segment.View.Load.IsCoarse || len(segments) < policy.BackfillPartitionCount {
				t.Fatalf("partitionCount=%d isCoarse=%t, expected at least %d fine partitions", len(segments), segment.View.Load.IsCoarse, policy.BackfillPartitionCount)
			}
		}
		requireSuccess(t, s.putAgent(t, db, lastKey, agent{Name: "other"}))
		requireSuccess(t, s.buildNameIndex(t.Context(), db))
		if report := s.requireConsistentIndexes(t, db, 1); report.EntryCount != agentCount+1 {
			t.Errorf("entryCount=%d, expected %d", report.EntryCount, agentCount+1)
		}
	})
}
