package table_test

import (
	"testing"
	"testing/synctest"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// A new instance has loaded none of the directory pages.
func TestPageAcrossParentsReadsPartitionsOfSeveralDirectoryPagesInParallel(t *testing.T) {
	const orgCount, maxRoundTripCount = 600, 50
	plans := table.NewTable[string, int]("plans", table.InGroup(Orgs))
	synctest.Test(t, func(t *testing.T) {
		d, load := deployment{t, ledgertest.NewDatabase(t)}, table.NewBulkLoad(table.BulkLoadOptions{JobID: jobtest.NewID()}, plans)
		defer load.Close()
		for org := range orgCount {
			requireSuccess(t, plans.StageRecord(load, getOrg(org), org))
		}
		requireSuccess(t, load.CreateDatabase(t.Context(), d.database.GetStore()))
		splitter := d.database.OpenInstance(func(c *config.Config) { c.DirectoryPageSize = 256 })
		splitOrgs(t, splitter.DB, orgCount)
		requireSuccess(t, splitter.Close(t.Context()))
		for _, reverse := range []bool{false, true} {
			reader, recordCount := d.openInstance(fixedLatency), 0
			measured := measureCost(reader, func() {
				recordCount = len(requireResult(plans.LoadRange(t.Context(), reader.DB, table.Query{Limit: orgCount, Reverse: reverse}))(t))
			})
			if measured.roundTripCount > maxRoundTripCount || recordCount != orgCount {
				t.Errorf("reverse=%t: %d records cost %+v, expected %d in at most %d round trips", reverse, recordCount, measured, orgCount, maxRoundTripCount)
			}
		}
	})
}
