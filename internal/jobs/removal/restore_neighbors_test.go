package removal_test

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// putProfiles writes more members of acme than three transactions of withSmallBatches hold.
func (d *database) putProfiles(emailPrefix string) ledger.Commit {
	return d.commitWrites(func(tx *ledger.Tx) {
		for id := range profileCount {
			members.PutRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprint(emailPrefix, id), Profile: strings.Repeat(".", 1000)})
		}
	})
}

const profileCount = 60

// declareInterruptedMembers returns a declaration of members with which a restore or an import calls
// interrupt after its check, in the transaction of the last profile.
func declareInterruptedMembers(email string, interrupt func()) []table.Declaration {
	declared := table.NewTable[memberKey, member]("members", table.InGroup(orgs))
	table.NewUniqueIndex(declared, "email", func(_ memberKey, m member) string { return m.Email })
	var callCount atomic.Int64
	table.NewIndex(declared, "team", func(_ memberKey, m member) string {
		if m.Email == email && callCount.Add(1) == 2 {
			interrupt()
		}
		return m.Team
	})
	return []table.Declaration{declared}
}

func TestRefusedRestoreAndImportAreCanceled(t *testing.T) {
	for _, isImport := range []bool{false, true} {
		runInDatabase(t, func(t *testing.T, d *database) {
			target := d.putProfiles("old")
			earlier := d.exportParent("acme", table.ExportOptions{})
			d.putProfiles("new")
			current, lastEmail := d.exportParent("acme", table.ExportOptions{}), fmt.Sprint("old", profileCount-1)
			tables := declareInterruptedMembers(lastEmail, func() {
				d.commitWrites(func(tx *ledger.Tx) {
					members.InsertRecord(tx, memberKey{"globex", 1}, member{Email: lastEmail})
					seats.AddValue(tx, "acme", 1)
				})
			})
			var err error
			if isImport {
				_, err = d.importParent("acme", earlier, table.ImportOptions{JobID: "stalled", Overwrite: true, Tables: tables})
			} else {
				_, err = d.restoreParent("acme", target, table.RestoreOptions{JobID: "stalled", Tables: tables})
			}
			d.requireError(err, ledger.ErrKeyExists)
			d.cancelStalledJob(0)
			_, err = seats.LoadRecord(t.Context(), d.db, "acme")
			d.requireError(err, nil)
			d.requireError(seats.EraseRecord(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
			d.requireParent("acme", current)
			d.requireIntact(profileCount + 1)
		}, withSmallBatches)
	}
}

func TestRetentionWaitsForRestore(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		target := d.putProfiles("old")
		earlier := d.exportParent("acme", table.ExportOptions{})
		d.putProfiles("new")
		time.Sleep(time.Hour)
		declared := table.NewTable[memberKey, member]("members", table.InGroup(orgs))
		table.NewUniqueIndex(declared, "email", func(_ memberKey, m member) string { return m.Email })
		applyRetention := sync.OnceFunc(func() {
			d.requireError(members.DeclareRetention(d.db, ledger.Retention{HistoryAge: time.Minute}), nil)
			d.requireError(d.db.ApplyRetention(t.Context()), nil)
		})
		table.NewIndex(declared, "team", func(key memberKey, m member) string {
			if key.ID == profileCount-1 {
				applyRetention()
			}
			return m.Team
		})
		d.expectReport(profileCount, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{Tables: []table.Declaration{declared}}))
		d.requireParent("acme", earlier)
	}, withSmallBatches)
}

func TestRestoreOfDeletedParentRestoresIdempotencyRecords(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.inviteMember("acme", 1, "erased@test")
		target := d.inviteMember("acme", 2, "restored@test")
		d.inviteMember("acme", 3, "undone@test")
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.deleteGroupedKeys() // The DeleteParent of earlier releases deleted the idempotency records too.
		d.requireError(d.db.EraseIdempotencyRecord(t.Context(), ledger.WithIdempotencyKey("erased@test"), orgs.WithIdempotencyParent("acme"), jobtest.WithNewID()), nil)
		d.expectReport(5, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
		for index, email := range []string{"erased@test", "restored@test", "undone@test"} {
			if commit := d.inviteMember("acme", index+1, email); commit.IsReplay != (index > 0) {
				t.Errorf("idempotency key %q: IsReplay=%t, expected %t", email, commit.IsReplay, index > 0)
			}
		}
	})
}

func TestRestoreLeavesExpiredEventsDeleted(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.requireError(events.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour, HistoryAge: 24 * time.Hour}), nil)
		target := d.inviteMember("acme", 1, "ada@test")
		time.Sleep(2 * time.Hour)
		d.expectReport(0, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{}))
	})
}

func TestRestorePassesCollectionsThatOtherParentsHaveLost(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		drafts := table.NewTable[string, string]("drafts", table.InGroup(orgs))
		d.requireError(events.DeclareRetention(d.db, ledger.Retention{MaxAge: time.Hour, HistoryAge: time.Hour}), nil)
		target := d.commitWrites(func(tx *ledger.Tx) {
			seats.AddValue(tx, "acme", 1)
			drafts.PutRecord(tx, "globex", "draft")
			events.AppendRecord(tx, "globex", "event")
		})
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.requireError(drafts.DropTable(t.Context(), d.db, jobtest.WithNewID()), nil)
		d.expectReport(1, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{DryRun: true}))
		time.Sleep(3 * time.Hour)
		d.expectRefusal(ledger.ErrHistoryUnavailable, `["orgs/events"]`)(d.restoreParent("acme", target, table.RestoreOptions{}))
		d.expectReport(1, 0, 0)(d.restoreParent("acme", target, table.RestoreOptions{Exclude: []string{"orgs/drafts", "orgs/events"}}))
	})
}

func TestDeleteParentSparesGroupOfSameName(t *testing.T) {
	type siteKey struct{ Org, Region string }
	sites := table.NewTable[siteKey, string]("sites", table.InGroup(table.NewGroup[siteKey]("orgs")))
	sitesByDomain := table.NewUniqueIndex(sites, "domain", func(_ siteKey, domain string) string { return domain })
	runInDatabase(t, func(t *testing.T, d *database) {
		d.commitWrites(func(tx *ledger.Tx) { sites.InsertRecord(tx, siteKey{"acme", "eu"}, "acme.test") })
		d.putProfiles("email")
		d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		_, err := sitesByDomain.LoadRecord(t.Context(), d.db, "acme.test")
		d.requireError(err, nil)
		_, err = table.OpenGroup(t.Context(), d.db, "orgs")
		d.requireError(err, ledger.ErrInvalidArgument)
	}, withSmallNodes)
}

func TestEmptyExportDoesNotDeleteParent(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		empty := d.exportParent("acme", table.ExportOptions{})
		d.expectReport(0, 0, 0)(d.importParent("acme", empty, table.ImportOptions{Overwrite: true}))
		first := d.inviteMember("acme", 1, "ada@test")
		d.expectRefusal(ledger.ErrInvalidArgument, "has no record")(d.importParent("acme", empty, table.ImportOptions{Overwrite: true}))
		d.requireIntact(1)
		group, err := table.OpenGroup(t.Context(), d.db, "orgs")
		d.requireError(err, nil)
		_, err = group.ExportParent(t.Context(), d.db, tuple.Tuple{"acme"}, io.Discard, table.ExportOptions{AsOf: first.Timestamp - 1})
		d.requireError(err, ledger.ErrNotFound)
	})
}

// The export is cut off at each point, while another instance erases a value of its snapshot.
func TestExportOfParentPassesErasure(t *testing.T) {
	for delay := time.Duration(0); delay < 500*time.Millisecond; delay += 50 * time.Millisecond {
		runInDatabase(t, func(t *testing.T, d *database) {
			d.putProfiles("old")
			exporter, result := d.openInstance(), make(chan error, 1)
			go func() {
				_, err := orgs.ExportParent(t.Context(), exporter.DB, "acme", io.Discard, table.ExportOptions{})
				result <- err
			}()
			time.Sleep(delay)
			exporter.DisconnectStore()
			d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
			exporter.ReconnectStore()
			d.requireError(<-result, nil)
		})
	}
}
