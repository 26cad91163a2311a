package table_test

import (
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// loadTwoSums returns an empty database whose table has two sums of all revisions. With isSeparated, an empty index lies between them.
func loadTwoSums(t *testing.T, isSeparated bool) (*ledgertest.Database, schema, *table.Aggregate[struct{}]) {
	database, s := ledgertest.NewDatabase(t), newSchema()
	table.DeclareSum[struct{}](s.agents, "first", "Revision")
	if isSeparated {
		table.DeclareIndex[string](s.agents, "empty", table.OnField("Name"), table.WithoutZeroValue())
	}
	sum := table.DeclareSum[struct{}](s.agents, "second", "Revision")
	load := table.NewBulkLoad(table.BulkLoadOptions{JobID: "load"}, s.agents)
	defer load.Close()
	requireSuccess(t, load.CreateDatabase(t.Context(), database.GetStore()))
	return database, s, sum
}

func TestBulkLoadKeepsAdjacentTotalsInOnePartition(t *testing.T) {
	countPartitions := func(isSeparated bool) int {
		database, _, _ := loadTwoSums(t, isSeparated)
		return len(requireResult(admin.InspectDatabase(t.Context(), database.OpenInstance().DB))(t).Partitions)
	}
	if adjacentCount, separatedCount := countPartitions(false), countPartitions(true); separatedCount != adjacentCount+2 {
		t.Errorf("adjacentCount=%d separatedCount=%d, expected two more partitions: for the index and the second sum", adjacentCount, separatedCount)
	}
}

// With one stripe for the whole batch, the updates committed one after another, at 4 per second.
func TestRecordsOfOneBatchShareNoStripeWithMoreThanThreeOthers(t *testing.T) {
	const recordCount = 64
	synctest.Test(t, func(t *testing.T) {
		database, s, sum := loadTwoSums(t, true)
		peers := database.OpenPeers(4)
		requireResult(commitWrites(t, peers[0].DB, func(tx *ledger.Tx) {
			for number := range recordCount {
				s.agents.InsertRecord(tx, agentKey{"acme", number}, agent{Revision: 1})
			}
		}))(t)
		if report := requireResult(s.agents.VerifyIndexes(t.Context(), peers[0].DB))(t); report.EntryCount != 2*recordCount/4 {
			t.Errorf("subtotalCount=%d, expected one for every 4 of %d records in each sum", report.EntryCount, recordCount)
		}
		for _, peer := range peers {
			peer.SetProfile(fixedLatency)
		}
		var writers sync.WaitGroup
		for number := range recordCount {
			writers.Go(func() {
				requireResult(commitWrites(t, peers[number%len(peers)].DB, func(tx *ledger.Tx) {
					s.agents.PutRecord(tx, agentKey{"acme", number}, agent{Revision: 2})
				}))(t)
			})
		}
		writers.Wait()
		if total := requireResult(sum.LoadTotal(t.Context(), peers[0].DB, struct{}{}))(t); total != 2*recordCount {
			t.Errorf("total=%d, expected %d", total, 2*recordCount)
		}
	})
}
