package table_test

import (
	"context"
	"io"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

// Each writer inserts its claim only after the deletion of the other was acknowledged.
func TestTenantExportHasOneClaimAtAnyClockOffset(t *testing.T) {
	org := getOrg(0)
	claims := []*table.Table[string, string]{table.NewTable[string, string]("a", table.InGroup(Orgs)), table.NewTable[string, string]("z", table.InGroup(Orgs))}
	runSplitDeployment(t, 2, []string{claims[1].GetInternalKey(org)}, func(t *testing.T, d deployment) {
		writers := []*ledger.DB{d.openDatabase(withClockOffset(time.Hour)), d.openDatabase()}
		reader := d.openInstance(faultstore.Profile{MinLatency: 150 * time.Millisecond, MaxLatency: 400 * time.Millisecond})
		isRunning, stop := context.WithCancel(t.Context())
		var group sync.WaitGroup
		defer group.Wait()
		defer stop()
		group.Go(func() {
			for step := 0; isRunning.Err() == nil; step++ {
				_, err := writers[step/2%2].RunTransaction(t.Context(), func(tx *ledger.Tx) error {
					if step%2 == 0 {
						claims[step/2%2].PutRecord(tx, org, "claim")
					} else {
						claims[step/2%2].DeleteRecord(tx, org)
					}
					return nil
				})
				if err != nil {
					t.Errorf("step %d: %v", step, err)
					return
				}
			}
		})
		for index := range 60 {
			time.Sleep(2 * time.Second)
			if report := requireResult(Orgs.ExportParent(t.Context(), reader.DB, org, io.Discard, table.ExportOptions{}))(t); report.RecordCount > 1 {
				t.Fatalf("export %d has %d claims, expected at most 1", index, report.RecordCount)
			}
		}
	})
}
