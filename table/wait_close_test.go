package table_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/table"
)

func TestCloseDuringSnapshotEndsIndexWaitWithErrClosed(t *testing.T) {
	runDeployment(t, 1, func(t *testing.T, d deployment) {
		s, connection := newSchema("placement"), scenario.NewConnection(d.database.GetStore())
		db, result := requireResult(ledger.OpenDatabase(t.Context(), connection))(t), make(chan error, 1)
		requireSuccess(t, s.putAgent(t, d.openDatabase(), firstKey, agent{}))
		puts := connection.SuspendRequests(func(request scenario.Request) bool { return request.Method == scenario.MethodPut })
		go func() { result <- s.byPlacement.WaitForChange(t.Context(), db, table.Query{}) }()
		<-puts.GetMatched()
		time.Sleep(time.Second)
		_ = db.Close(t.Context()) // It may report the suspended requests.
		puts.ReleaseRequests()
		requireError(t, <-result, ledger.ErrClosed)
	})
}
