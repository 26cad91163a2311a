package table_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// The import is disconnected after each count of round trips. Its repetition completes the job, and the table is dropped.
func TestPausedImportDoesNotRegisterDroppedTable(t *testing.T) {
	s, source := newSchema("name"), ledgertest.OpenDatabase(t)
	requireSuccess(t, s.putAgent(t, source, firstKey, agent{Name: "ada"}))
	var export bytes.Buffer
	requireResult(Orgs.ExportParent(t.Context(), source, firstKey.Org, &export, table.ExportOptions{}))(t)
	for delay, isFinished := roundTrip/2, false; !isFinished && !t.Failed(); delay += roundTrip {
		runDeployment(t, 1, func(t *testing.T, d deployment) {
			importParent := func(db *ledger.DB) error {
				return getError(Orgs.ImportParent(t.Context(), db, firstKey.Org, bytes.NewReader(export.Bytes()), table.ImportOptions{JobID: "import"}))
			}
			db, paused, result := d.openDatabase(), d.openInstance(fixedLatency), make(chan error, 1)
			go func() { result <- importParent(paused.DB) }()
			time.Sleep(delay)
			isFinished = len(result) > 0
			paused.DisconnectStore()
			requireSuccess(t, importParent(db))
			requireSuccess(t, s.agents.DropTable(t.Context(), db, jobtest.WithNewID()))
			paused.ReconnectStore()
			if err := <-result; err != nil {
				t.Logf("delay=%v: the paused import returned %v", delay, err)
			}
			requireError(t, getError(table.OpenCollection(t.Context(), db, s.agents.GetName(), table.KindTable)), ledger.ErrNotFound)
		})
	}
}
