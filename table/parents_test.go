package table_test

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// Each org has about three leaves. One after another, their seeks take two round trips per org.
func TestPageAcrossParentsReadsLeavesInParallel(t *testing.T) {
	const orgCount, pageSize, maxRoundTripCount = 300, 250, 50
	plans := table.NewTable[string, int]("plans", table.InGroup(Orgs))
	for _, partitionCount := range []int{1, orgCount} {
		synctest.Test(t, func(t *testing.T) {
			d, load := deployment{t, ledgertest.NewDatabase(t)}, table.NewBulkLoad(table.BulkLoadOptions{JobID: jobtest.NewID()}, plans, Configs)
			defer load.Close()
			for org := range orgCount {
				requireSuccess(t, plans.StageRecord(load, getOrg(org), org))
				for version := range 3 {
					requireSuccess(t, Configs.StageRecord(load, ConfigKey{ChannelKey{Org: getOrg(org)}, version}, strings.Repeat("x", 500)))
				}
			}
			requireSuccess(t, load.CreateDatabase(t.Context(), d.database.GetStore(), func(c *config.Config) { c.LeafSize = 512 }))
			splitter := d.database.OpenInstance()
			splitOrgs(t, splitter.DB, partitionCount)
			requireSuccess(t, splitter.Close(t.Context()))
			for _, query := range []table.Query{{Limit: pageSize}, {Limit: pageSize, Reverse: true}} {
				var page table.Page[string, int]
				for name, readPage := range map[string]func(*ledger.DB){
					"LoadRange": func(db *ledger.DB) { page.Records = requireResult(plans.LoadRange(t.Context(), db, query))(t) },
					"ListPage":  func(db *ledger.DB) { page = requireResult(plans.ListPage(t.Context(), db, query, ""))(t) },
					"Tx": func(db *ledger.DB) {
						requireResult(commitWrites(t, db, func(tx *ledger.Tx) { page.Records = requireResult(plans.GetRange(tx, query))(t) }))(t)
					},
				} {
					reader, label := d.openInstance(fixedLatency), fmt.Sprintf("%s partitionCount=%d reverse=%t", name, partitionCount, query.Reverse)
					if measured := measureCost(reader, func() { readPage(reader.DB) }); measured.roundTripCount > maxRoundTripCount || len(page.Records) != pageSize {
						t.Errorf("%s: %d records cost %+v, expected %d in at most %d round trips", label, len(page.Records), measured, pageSize, maxRoundTripCount)
					}
					for expected, record := range page.Records {
						if query.Reverse {
							expected = orgCount - 1 - expected
						}
						if record.Value != expected {
							t.Fatalf("%s: record=%+v, expected org %d", label, record, expected)
						}
					}
				}
			}
		})
	}
}
