package scenario_test

import (
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestTimeoutOfUnreachableDestinationIsRetryable(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		destination := scenario.NewConnection(memstore.NewStore())
		destination.SuspendRequests(func(scenario.Request) bool { return true })
		_, err := admin.ImportRecords(c.t.Context(), destination, strings.NewReader(`{"key":"a","value":"1"}`), admin.ImportOptions{JobID: jobtest.NewID()})
		requireErrorIs(c.t, err, ledger.ErrRetryable)
		_, err = admin.BackUpDatabase(c.t.Context(), c.operator.DB, destination, admin.BackupOptions{})
		requireErrorIs(c.t, err, ledger.ErrRetryable)
	})
}
