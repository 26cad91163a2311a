package removal_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The generation key is in another partition than the stream, and is newer than every commit in that.
func TestErasureOfStreamSucceedsAfterRestoreInOtherPartition(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		target := d.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "secret@test") })
		parent, err := tuple.EncodeTuple(tuple.Tuple{"orgs", 1, "acme"})
		d.requireError(err, nil)
		d.splitHead(keyrange.TableNamespace + "g" + parent + "o")
		time.Sleep(time.Minute)
		d.putMember(stalledMember, member{Email: "undone"})
		d.expectReport(0, 1, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
		d.requireError(events.EraseStream(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	})
}
