package removal_test

import (
	"bytes"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/table"
)

// In a copy of a database, the erasure of a record with an earlier erasure cannot rely on its manifests, and purges all subtotals.
// It stalls after it has selected its keys, while another tenant is erased.
func TestErasureListsNoSubtotalOfOtherRecord(t *testing.T) {
	type account struct{ Team string }
	accounts := table.NewTable[memberKey, account]("accounts", table.InGroup(orgs))
	table.DeclareCount[string](accounts, "teams", table.OnField("Team"))
	runInDatabase(t, func(t *testing.T, source *database) {
		key := memberKey{"acme", 1}
		putAccount := func(d *database, key memberKey, team string) {
			d.commitWrites(func(tx *ledger.Tx) { accounts.PutRecord(tx, key, account{team}) })
		}
		putAccount(source, key, "first")
		putAccount(source, key, "acme-team")
		source.requireError(accounts.EraseHistory(t.Context(), source.db, key, jobtest.WithNewID()), nil)
		putAccount(source, memberKey{"initech", 1}, "initech-team")
		var export bytes.Buffer
		d := &database{Database: ledgertest.NewDatabase(t), t: t}
		d.requireError(getError(admin.ExportRecords(t.Context(), source.db, &export, admin.ExportOptions{History: true})), nil)
		d.requireError(getError(admin.ImportRecords(t.Context(), d.GetStore(), bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()})), nil)
		d.db = d.openInstance().DB
		putAccount(d, key, "last")
		d.splitHead(head.IndexEntryPrefix)
		time.Sleep(time.Minute)
		requireErased := func(team string) {
			t.Helper()
			report, err := remnants.SearchStore(t.Context(), d.GetStore(), regexp.MustCompile(team))
			if d.requireError(err, nil); len(report.ObjectNames) > 0 {
				t.Errorf("objects=%v, expected none with the erased team", report.ObjectNames)
			}
		}

		db, connection := d.openScriptedInstance()
		requests, result := connection.SuspendRequests(scenario.MatchAfter(d.matchHeadPut(head.IndexEntryPrefix), scenario.MatchAll)), make(chan error, 1)
		go func() { result <- accounts.EraseHistory(t.Context(), db, key, jobtest.WithNewID()) }()
		<-requests.GetMatched()
		d.requireError(orgs.EraseParent(t.Context(), d.db, "initech", jobtest.WithNewID()), nil)
		requireErased("initech-team")

		hasPurge := d.matchStoredHead(head.IndexEntryPrefix, func(h *head.Head) bool {
			return slices.ContainsFunc(h.Purges, func(purge head.Purge) bool { return purge.Removal == head.RemovalErased })
		})
		replies := connection.SuspendReplies(scenario.MatchAfter(hasPurge, scenario.MatchAll))
		requests.ReleaseRequests()
		<-replies.GetMatched()
		time.Sleep(time.Second)
		requireErased("initech-team")
		replies.ReleaseRequests()
		d.requireError(<-result, nil)
		requireErased("acme-team")
	})
}
