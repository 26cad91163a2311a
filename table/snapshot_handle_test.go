package table_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
)

func TestSnapshotHandleReadsTablesAndIndexesOnAnotherInstance(t *testing.T) {
	const agentCount, orgCount = 6, 3
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		db, s := d.openDatabase(), newSchema("name")
		s.insertAgents(t, db, agentCount, orgCount)
		opened := requireResult(db.OpenSnapshot(t.Context()))(t)
		key, value := getInitialAgent(1, orgCount)
		addedKey := agentKey{getOrg(2), agentCount}
		requireSuccess(t, s.putAgent(t, db, key, agent{Name: "renamed"}))
		requireSuccess(t, s.putAgent(t, db, addedKey, value))

		for _, snapshot := range []*ledger.Snapshot{opened, requireResult(d.openDatabase().OpenSnapshotAt(t.Context(), opened.GetTimestamp()))(t)} {
			if record := requireResult(s.agents.GetRecord(snapshot, key))(t); record.Value.Name != value.Name {
				t.Errorf("name=%q, expected %q", record.Value.Name, value.Name)
			}
			if records := requireResult(s.agents.GetRecords(snapshot, key, addedKey))(t); !records[0].Exists || records[1].Exists {
				t.Errorf("records=%+v, expected only the first to exist", records)
			}
			if record := requireResult(s.byName.GetRecord(snapshot, value.Name))(t); record.Key != key {
				t.Errorf("name %q has key %v, expected %v", value.Name, record.Key, key)
			}
			requireError(t, getError(s.byName.GetRecord(snapshot, "renamed")), ledger.ErrNotFound)
			if records := requireResult(s.agents.GetRange(snapshot, table.Query{}))(t); len(records) != agentCount {
				t.Errorf("the table has %d records, expected %d", len(records), agentCount)
			}
		}
	})
}

// The first read of a built index loads the catalog, and so runs twice.
func TestSnapshotHandleRepeatsUnlimitedIndexRange(t *testing.T) {
	const agentCount, orgCount = 6, 3
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		db, s := d.openDatabase(), newSchema("name")
		newSchema().insertAgents(t, db, agentCount, orgCount)
		requireSuccess(t, s.byName.BuildIndex(t.Context(), db, table.BuildOptions{}))
		snapshot := requireResult(d.openDatabase().OpenSnapshot(t.Context()))(t)
		if records := requireResult(s.byName.GetRange(snapshot, table.Query{}))(t); len(records) != agentCount {
			t.Fatalf("the index has %d records, expected %d", len(records), agentCount)
		}
	})
}
