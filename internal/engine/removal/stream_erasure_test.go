package removal_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// The acquisition key is in another partition than the stream, and is newer than every commit in that.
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

// The batch of the event is refused, so the undo watches that event. The erasure of its stream leaves
// no version of it, only a history gap. The pause is at each point from the refusal to the end of the undo.
func TestResumedUndoKeepsUnclaimedRepetitionAfterErasureOfStream(t *testing.T) {
	for delay, isInterrupted := time.Duration(0), true; isInterrupted && !t.Failed(); delay += 100 * time.Millisecond {
		isInterrupted = false
		runInDatabase(t, func(t *testing.T, d *database) {
			source, duplicateKey, refused := d.createOtherDatabase(), memberKey{"globex", 1}, make(chan struct{})
			source.putProfiles("old")
			source.commitWrites(func(tx *ledger.Tx) { events.AppendRecord(tx, "acme", "secret@test") })
			export, event := source.exportParent("acme", table.ExportOptions{}), source.listStoredEntries(keyrange.TableNamespace, "secret@test")[0]
			d.db = d.OpenInstance().DB // Its requests take no time, so no step of the import times out.
			resume, isFinished := d.startAndDisconnect(func(db *ledger.DB, tables []table.Declaration) error {
				return getError(orgs.ImportParent(t.Context(), db, "acme", strings.NewReader(export), table.ImportOptions{Tables: tables}))
			}, declareInterruptedMembers("old0", func() {
				time.Sleep(5 * time.Second) // The other batches finish.
				d.putMember(duplicateKey, member{Email: "old0"})
				close(refused)
			}), func() {
				<-refused
				time.Sleep(delay)
			})
			isInterrupted = !isFinished
			d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, duplicateKey) })
			d.commitWrites(func(tx *ledger.Tx) { engine.UnwrapHandle(tx).GetTransaction().AddWrite(transfer.NewWrite(&event)) })
			d.repeatWithoutClaim()
			d.requireError(events.EraseStream(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
			err := resume()
			if memberCount := d.countMembers(d.db); err == nil || memberCount != profileCount {
				t.Errorf("delay=%v: memberCount=%d err=%v, expected %d and an error", delay, memberCount, err, profileCount)
			}
		}, withSmallBatches)
	}
}
