package removal_test

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/table"
)

func withEarlySplits(settings *config.Config) {
	settings.SplitRequestCount, settings.SplitEntryCount, settings.SplitRate, settings.DirectoryPageSize = 12, 8, 0.5, 4
}

// All writers insert records with one value of the index "team", so every cut between their entries would contain that value.
func TestSplitsLeaveNoIndexValueInStartKeys(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const writerCount, commitCount = 8, 60
		emailEntries := keyrange.ForPrefix(head.CutIndexValue(makeEmailEntryRange("").Start))
		d.splitHead(emailEntries.Start)
		d.splitHead(emailEntries.End)
		var writers sync.WaitGroup
		for writerIndex := range writerCount {
			db := d.openInstance().DB
			writers.Go(func() {
				for commitIndex := range commitCount {
					id := (commitIndex*writerCount + writerIndex) * 7919 % 10007
					if _, err := db.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
						members.InsertRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprintf("secret%d@test", id), Team: "secretteam@test"})
						return nil
					}); err != nil {
						t.Errorf("writer %d: %v", writerIndex, err)
					}
				}
			})
		}
		writers.Wait()
		time.Sleep(time.Minute)
		eraser := d.openInstance().DB
		starts, err := engine.UnwrapHandle(eraser).GetResolver().Partitions.Directory.ListStarts(t.Context(), emailEntries)
		if err != nil || len(starts) < 2 {
			t.Fatalf("starts=%q err=%v, expected at least 2 partitions of email entries", starts, err)
		}
		d.requireError(orgs.EraseParent(t.Context(), eraser, "acme", jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	}, withSmallNodes, withEarlySplits)
}

func (d *database) splitHead(separator string) {
	d.t.Helper()
	manager := engine.UnwrapHandle(d.db).GetResolver().Partitions
	view, err := manager.LoadHead(d.t.Context(), separator, manager.RequireFresh())
	d.requireError(err, nil)
	d.requireError(manager.Maintenance.SplitHead(d.t.Context(), view, []string{separator}), nil)
}

// An owner stores the rejection of a duplicate, which names the entry. A split copies it to a head that never owns that entry.
func TestErasureRemovesRejectionsThatOtherHeadsHaveInherited(t *testing.T) {
	runInPeerMode(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", 1}, member{Email: "secret@test"})
		d.splitHead(head.IndexEntryPrefix)
		caller := d.OpenPeers(1, append(slices.Clip(d.options), ledger.WithoutPeerWork())...)[0].DB // An owner rejects its own request without a PUT.
		time.Sleep(time.Minute)
		_, err := caller.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			members.InsertRecord(tx, memberKey{"acme", 2}, member{Email: "secret@test"})
			return nil
		})
		d.requireError(err, ledger.ErrKeyExists)
		d.splitHead(keyrange.ForPrefix(head.IndexEntryPrefix).End)
		d.requireError(members.EraseRecord(t.Context(), d.db, memberKey{"acme", 1}, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	}, ledger.WithStatusPlacement(ledger.DedicatedStatus))
}

func TestErasureOfParentRemovesItsKeysFromBackfillCheckpoints(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		unindexed := table.NewTable[memberKey, member]("members", table.InGroup(orgs))
		d.commitWrites(func(tx *ledger.Tx) {
			for id := range 100 {
				unindexed.InsertRecord(tx, memberKey{"acme", id}, member{})
			}
		})
		d.requireError(membersByTeam.BuildIndex(t.Context(), d.db, table.BuildOptions{}), nil)
		for _, expectedCount := range []int{1, 0} {
			report, err := remnants.SearchStore(t.Context(), d.GetStore(), regexp.MustCompile(`"last_key":"`))
			if d.requireError(err, nil); len(report.ObjectNames) != expectedCount {
				t.Fatalf("checkpoints=%v, expected %d", report.ObjectNames, expectedCount)
			}
			d.requireError(orgs.EraseParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		}
	})
}

func TestDropOfTableRemovesItsKeysFromBackfillCheckpoints(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		requireCheckpointCount := func(expectedCount int) {
			t.Helper()
			var export bytes.Buffer
			_, err := admin.ExportRecords(t.Context(), d.db, &export, admin.ExportOptions{History: true})
			if d.requireError(err, nil); strings.Count(export.String(), "last_key") != expectedCount {
				t.Fatalf("export=%s, expected %d checkpoints", &export, expectedCount)
			}
		}
		var tables []*table.Table[memberKey, member]
		for _, name := range []string{"first", "second"} {
			d.commitWrites(func(tx *ledger.Tx) {
				table.NewTable[memberKey, member](name, table.InGroup(orgs)).InsertRecord(tx, memberKey{"acme", 1}, member{})
			})
			indexed := table.NewTable[memberKey, member](name, table.InGroup(orgs))
			index := table.NewIndex(indexed, "team", func(_ memberKey, m member) string { return m.Team })
			d.requireError(index.BuildIndex(t.Context(), d.db, table.BuildOptions{}), nil)
			tables = append(tables, indexed)
		}
		requireCheckpointCount(2)
		d.requireError(tables[0].DropTable(t.Context(), d.db, jobtest.WithNewID()), nil)
		requireCheckpointCount(1)
		d.requireError(errors.Join(tables[1].DropIndex(t.Context(), d.db, "team", jobtest.WithNewID()), tables[1].DropTable(t.Context(), d.db, jobtest.WithNewID())), nil)
		report, err := remnants.SearchStore(t.Context(), d.GetStore(), regexp.MustCompile(`"last_key":"`))
		if d.requireError(err, nil); len(report.ObjectNames) > 0 {
			t.Errorf("checkpoints=%v, expected none", report.ObjectNames)
		}
	})
}

// The first runs have their status object in the index, and fail. The last one no longer writes the entry.
func TestRerunStoresNoCommitRecordUnderEntryOfEarlierRun(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putMember(memberKey{"acme", 1}, member{})
		d.splitHead(head.IndexEntryPrefix)
		time.Sleep(time.Minute)
		writer, entry := d.openInstance().DB, makeEmailEntryRange("secret@test").Start
		_, err := writer.RunTransaction(t.Context(), func(tx *ledger.Tx) error {
			if tx.PutValue("plain", nil); writer.GetStats().Counters["ledger.attempts:locked"] > 0 {
				return nil
			}
			transaction := engine.UnwrapHandle(tx).GetTransaction()
			_, err := transaction.GetEntries(t.Context(), head.IndexEntryPrefix+"z")
			transaction.AddWrite(head.Write{Operation: head.OperationAdd, Key: entry})
			d.commitWrites(func(tx *ledger.Tx) {
				engine.UnwrapHandle(tx).GetTransaction().AddWrite(head.Write{Key: head.IndexEntryPrefix + "z"})
			})
			return err
		})
		d.requireError(err, nil)
		time.Sleep(time.Minute)
		_, err = admin.CollectGarbage(t.Context(), d.db, admin.GCOptions{Full: true})
		d.requireError(err, nil)
		d.requireSecretCount(0)
	})
}
