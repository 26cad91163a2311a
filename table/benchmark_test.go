package table_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

var (
	scaleRecordCount = flag.Int("records", 200, "count of records in TestFeaturesAtScale")
	scaleOrgCount    = flag.Int("orgs", 4, "count of orgs, and of their partitions, in TestFeaturesAtScale")
	scaleEventCount  = flag.Int("events", 20, "count of audit events per org in TestFeaturesAtScale")
)

// With -v it logs each feature's virtual time and requests, on a cold instance
// with 50 ms per request. It checks only the answers.
func TestFeaturesAtScale(t *testing.T) {
	agentCount, orgCount := *scaleRecordCount, *scaleOrgCount
	runDeployment(t, orgCount, func(t *testing.T, d deployment) {
		s, loader := newSchema("name", "placement"), d.openInstance(faultstore.Profile{}).DB
		newSchema().insertAgents(t, loader, agentCount, orgCount)
		for org := range orgCount {
			requireResult(commitWrites(t, loader, func(tx *ledger.Tx) {
				for range *scaleEventCount {
					Audit.AppendRecord(tx, getOrg(org), AuditEvent{Action: "published"})
				}
			}))(t)
		}
		measureFeature := func(name string, expectedCount int, run func(db *ledger.DB) int) {
			instance := d.openInstance(fixedLatency)
			requireSuccess(t, table.RegisterTable(t.Context(), instance.DB, s.agents))
			var count int
			measured := measureCost(instance, func() { count = run(instance.DB) })
			if t.Logf("%-20s %10v %8d GET %7d PUT", name, time.Duration(measured.roundTripCount)*roundTrip, measured.getCount, measured.putCount); count != expectedCount {
				t.Errorf("%s: count=%d, expected %d", name, count, expectedCount)
			}
			requireSuccess(t, instance.Close(t.Context()))
		}
		for name, buildIndex := range []func(*ledger.DB, table.BuildOptions) error{
			func(db *ledger.DB, options table.BuildOptions) error {
				return s.byName.BuildIndex(t.Context(), db, options)
			},
			func(db *ledger.DB, options table.BuildOptions) error {
				return s.byPlacement.BuildIndex(t.Context(), db, options)
			},
		} {
			measureFeature([]string{"build unique", "build non-unique"}[name], agentCount, func(db *ledger.DB) (count int) {
				requireSuccess(t, buildIndex(db, table.BuildOptions{OnProgress: func(progress table.BuildProgress) { count = int(progress.RecordCount) }}))
				return count
			})
		}
		measureFeature("verify", 2*agentCount, func(db *ledger.DB) int { return int(s.requireConsistentIndexes(t, db, 2).EntryCount) })
		for name, l := range []lister{s.agents, s.byName} {
			name := []string{"table", "index"}[name]
			measureFeature("scan "+name, agentCount, func(db *ledger.DB) int {
				return len(requireResult(collectRecords(l.ScanRecords(t.Context(), db, table.Query{})))(t))
			})
			measureFeature("page "+name, 100, func(db *ledger.DB) int {
				return len(requireResult(l.LoadRange(t.Context(), db, table.Query{Limit: 100}))(t))
			})
		}
		measureFeature("page of one org", min(50, agentCount/orgCount), func(db *ledger.DB) int {
			return len(requireResult(s.agents.LoadRange(t.Context(), db, table.Query{Prefix: tuple.Tuple{getOrg(orgCount - 1)}, Limit: 50}))(t))
		})
		measureFeature("unique lookup", 77, func(db *ledger.DB) int {
			return requireResult(s.byName.LoadRecord(t.Context(), db, "agent-77"))(t).Key.Number
		})
		measureFeature("indexed put", 0, func(db *ledger.DB) int {
			key, _ := getInitialAgent(77, orgCount)
			requireSuccess(t, s.putAgent(t, db, key, agent{Name: "renamed"}))
			return 0
		})
		measureFeature("drop", 1, func(db *ledger.DB) int {
			requireSuccess(t, s.agents.DropIndex(t.Context(), db, "name", jobtest.WithNewID()))
			return len(requireResult(s.agents.ListIndexes(t.Context(), db))(t))
		})
	})
}

// BenchmarkIndexedTransaction replaces records with three indexes, on a store without latency.
func BenchmarkIndexedTransaction(b *testing.B) {
	for _, recordCount := range []int{1, 10, 100, 500} {
		b.Run(fmt.Sprint("records=", recordCount), func(b *testing.B) {
			s, db := newSchema("name", "placement", "tag"), ledgertest.OpenDatabase(b)
			for b.Loop() {
				requireResult(commitWrites(b, db, func(tx *ledger.Tx) {
					for number := range recordCount {
						key, value := getInitialAgent(number, 1)
						s.agents.PutRecord(tx, key, value)
					}
				}))(b)
			}
		})
	}
}

func BenchmarkScanRecords(b *testing.B) {
	for _, recordCount := range []int{5000, 50000} {
		b.Run(fmt.Sprint("records=", recordCount), func(b *testing.B) {
			s, db := newSchema(), ledgertest.OpenDatabase(b)
			s.insertAgents(b, db, recordCount, 1)
			for b.Loop() {
				for _, err := range s.agents.ScanRecords(b.Context(), db, table.Query{Prefix: tuple.Tuple{getOrg(0)}}) {
					if err != nil {
						b.Fatal(err)
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*recordCount), "ns/record")
		})
	}
}
