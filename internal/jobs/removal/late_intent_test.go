package removal_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

// splitEmailIndex gives the entry of "secret@test" a head of its own, and returns the start keys of that and the next one.
func (d *database) splitEmailIndex() (entryStart, nextStart string) {
	d.t.Helper()
	entryStart, nextStart = head.IndexEntryPrefix, makeEmailEntryRange("t").Start
	d.splitHead(nextStart)
	d.splitHead(entryStart)
	time.Sleep(time.Minute)
	return entryStart, nextStart
}

func (d *database) matchHeadPut(start string) scenario.Matcher {
	name := engine.UnwrapHandle(d.db).GetResolver().Partitions.GetHeadName(start)
	return func(request scenario.Request) bool {
		return request.Method == scenario.MethodPut && request.Name == name
	}
}

// requireHeadsWithoutSecret searches every revision that is stored within duration.
func (d *database) requireHeadsWithoutSecret(duration time.Duration) {
	d.t.Helper()
	for range duration / (scenario.RoundTrip / 2) {
		report, err := remnants.SearchObjects(d.t.Context(), d.GetStore(), secretPattern, func(info objectstore.ObjectInfo) bool { return strings.Contains(info.Name, "/heads/") })
		if d.requireError(err, nil); len(report.ObjectNames) > 0 {
			d.t.Fatalf("secrets=%v, expected none", report.ObjectNames)
		}
		time.Sleep(scenario.RoundTrip / 2)
	}
}

// The deletion stands for any removal that has read the record, such as a retention pass. Its Prewrite is delayed
// until the erasure has returned, in the head of the erased entry or in that of another one.
func TestDelayedPrewriteOfRemovalNamesNoErasedEntry(t *testing.T) {
	for _, isOtherHead := range []bool{false, true} {
		runInDatabase(t, func(t *testing.T, d *database) {
			accounts := table.NewTable[memberKey, string]("accounts", table.InGroup(orgs))
			table.NewUniqueIndex(accounts, "email", func(_ memberKey, email string) string { return email })
			d.commitWrites(func(tx *ledger.Tx) {
				accounts.PutRecord(tx, memberKey{"acme", 1}, "secret@test")
				accounts.PutRecord(tx, memberKey{"acme", 2}, "visible@test")
			})
			start, nextStart := d.splitEmailIndex()
			if isOtherHead {
				start = nextStart
			}
			db, connection := d.openScriptedInstance()
			prewrite, result := connection.SuspendRequests(d.matchHeadPut(start)), make(chan error, 1)
			go func() { result <- orgs.DeleteParent(t.Context(), db, "acme", jobtest.WithNewID()) }()
			<-prewrite.GetMatched()
			d.requireError(accounts.EraseRecord(t.Context(), d.db, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
			prewrite.ReleaseRequests()
			d.requireHeadsWithoutSecret(3 * time.Second)
			d.requireError(<-result, nil)
		})
	}
}

// An owner or a combiner applies the Prewrite of a dead writer at each point of the erasure.
func TestPrewriteThatArrivesDuringErasureIsRemoved(t *testing.T) {
	for delay := time.Duration(0); delay < 3*time.Second; delay += 100 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.putValue("a", "secret@test")
			manager, keys := engine.UnwrapHandle(d.openInstance().DB).GetResolver().Partitions, keyrange.ForKey(keyrange.UserNamespace+"a")
			view, err := manager.LoadHead(t.Context(), keys.Start, manager.RequireFresh())
			d.requireError(err, nil)
			result := make(chan error, 1)
			go func() { result <- d.db.EraseKey(t.Context(), "a", jobtest.WithNewID()) }()
			time.Sleep(delay)
			_, err = manager.SubmitRequest(t.Context(), view, &head.Request{
				Kind: head.KindPrewrite, BaseRevision: view.Revision, RoutingKey: keys.Start, Span: keys,
				Owner: head.Owner{
					Attempt:   head.Attempt{ID: tree.TransactionID{1}, PrimaryKey: keys.Start, BaseRevision: view.Revision},
					CreatedAt: uint64(time.Now().UnixMicro()), Expiry: uint64(5 * time.Second.Microseconds()),
				},
				Writes: []head.Write{{Operation: head.OperationPut, Key: keys.Start, Value: "secret@test"}},
			})
			d.requireError(errors.Join(err, <-result), nil)
			d.requireSecretCount(0)
		})
	}
}
