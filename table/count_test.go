package table_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type countedListing interface {
	CountRange(context.Context, *ledger.DB, table.Query, ...ledger.ReadOption) (int64, error)
	GetRangeCount(ledger.Reader, table.Query) (int64, error)
}

func requireCount(t *testing.T, db *ledger.DB, listing countedListing, query table.Query, expected int64, options ...ledger.ReadOption) {
	t.Helper()
	var transactionCount int64
	requireSuccess(t, db.RunReadTransaction(t.Context(), func(tx *ledger.ReadTx) (err error) {
		transactionCount, err = listing.GetRangeCount(tx, query)
		return err
	}, options...))
	if count := requireResult(listing.CountRange(t.Context(), db, query, options...))(t); count != expected || transactionCount != expected {
		t.Errorf("query=%+v: count=%d transactionCount=%d, expected %d", query, count, transactionCount, expected)
	}
}

func TestCountsEqualListings(t *testing.T) {
	const agentCount, orgCount = 9000, 3
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		s, db, org := newSchema("tag"), d.openDatabase(), tuple.Tuple{getOrg(1)}
		s.insertAgents(t, db, agentCount, orgCount)
		first := requireResult(commitWrites(t, db, func(tx *ledger.Tx) { Audit.AppendRecord(tx, getOrg(1), AuditEvent{}) }))(t).Timestamp
		time.Sleep(time.Second)
		requireResult(db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			Audit.AppendRecord(tx, getOrg(1), AuditEvent{})
			s.agents.DeleteRecord(tx, agentKey{getOrg(1), 1})
			s.agents.InsertRecord(tx, agentKey{getOrg(1), -1}, agent{})
			s.agents.InsertRecord(tx, agentKey{getOrg(1), -2}, agent{})
			recordCount, err := s.agents.GetRangeCount(tx, table.Query{Prefix: org})
			if tagCount := requireResult(s.byTag.GetRangeCount(tx, table.Query{Prefix: tuple.Tuple{"linux"}}))(t); recordCount != 3001 || tagCount != agentCount-1 {
				return fmt.Errorf("recordCount=%d tagCount=%d, expected the transaction's own writes", recordCount, tagCount)
			}
			return err
		}))(t)
		requireCount(t, db, s.agents, table.Query{}, agentCount+1)
		requireCount(t, db, s.agents, table.Query{}, agentCount, ledger.AsOf(first))
		requireCount(t, db, s.agents, table.Query{Prefix: org, Reverse: true}, 3001)
		requireCount(t, db, s.agents, table.Query{Prefix: org, Limit: 10}, 10)
		requireCount(t, db, s.byTag, table.Query{Reverse: true}, 2*(agentCount-1))
		requireCount(t, db, s.byTag, table.Query{Limit: 12000}, 12000)
		requireCount(t, db, s.byTag, table.Query{Prefix: tuple.Tuple{"linux"}}, agentCount, ledger.AsOf(first))
		requireCount(t, db, s.byTag, table.Query{Prefix: tuple.Tuple{"absent"}}, 0)
		requireCount(t, db, Audit, table.Query{}, 2)
		requireCount(t, db, Audit, table.Query{Prefix: org, Since: first.GetTime().Add(time.Microsecond)}, 1)
	})
}

func TestCountsLoadNoRecord(t *testing.T) {
	const agentCount, maxGetCount = 200, 60
	runDeployment(t, 2, func(t *testing.T, d deployment) {
		s := newSchema("tag")
		requireResult(commitWrites(t, d.openDatabase(), func(tx *ledger.Tx) {
			for number := range agentCount { // Each value is an object of its own.
				s.agents.InsertRecord(tx, agentKey{getOrg(number % 2), number}, agent{Name: strings.Repeat("x", 5000), Tags: []string{"linux"}})
			}
		}))(t)
		reader := d.openInstance(fixedLatency)
		measured := measureCost(reader, func() {
			requireCount(t, reader.DB, s.byTag, table.Query{}, agentCount)
			requireCount(t, reader.DB, s.agents, table.Query{}, agentCount)
			requireCount(t, reader.DB, s.agents, table.Query{Prefix: tuple.Tuple{getOrg(0)}}, agentCount/2)
		})
		if measured.getCount > maxGetCount {
			t.Errorf("cost=%+v, expected at most %d GETs", measured, maxGetCount)
		}
	})
}
