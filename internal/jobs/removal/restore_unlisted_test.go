package removal_test

import (
	"io"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table"
)

// deleteManifests leaves the records of all groups as storage format 1 has them.
func (d *database) deleteManifests() ledger.Commit {
	return d.commitWrites(func(tx *ledger.Tx) {
		transaction := engine.UnwrapHandle(tx).GetTransaction()
		entries, err := transaction.GetRange(d.t.Context(), read.Scan{Keys: keyrange.ForPrefix(keyrange.TableNamespace + "g")})
		d.requireError(err, nil)
		for _, entry := range entries {
			if strings.HasSuffix(entry.Key, "#") {
				transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: entry.Key})
			}
		}
	})
}

func TestRecordWithoutManifestIsRefusedAfterErasureOfLaterHolder(t *testing.T) {
	for name, declareIndex := range map[string]func(*table.Table[string, string]){
		"single": func(slugs *table.Table[string, string]) {
			table.NewUniqueIndex(slugs, "name", func(_, slug string) string { return slug })
		},
		"sparse": func(slugs *table.Table[string, string]) {
			table.NewUniqueIndex(slugs, "name", func(_, slug string) string { return slug }, table.WithoutZeroValue())
		},
	} {
		t.Run(name, func(t *testing.T) {
			slugs := table.NewTable[string, string]("slugs", table.InGroup(orgs))
			declareIndex(slugs)
			runInDatabase(t, func(t *testing.T, d *database) {
				d.commitWrites(func(tx *ledger.Tx) {
					slugs.PutRecord(tx, "acme", "production")
					slugs.PutRecord(tx, "globex", "staging")
				})
				before := d.deleteManifests()
				d.requireError(orgs.DeleteParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
				d.expectReport(1, 0, 0)(d.restoreParent("acme", before, table.RestoreOptions{DryRun: true}))
				d.commitWrites(func(tx *ledger.Tx) { slugs.PutRecord(tx, "trial", "production") })
				d.requireError(orgs.EraseParent(t.Context(), d.db, "trial", jobtest.WithNewID()), nil)

				d.expectRefusal(ledger.ErrHistoryUnavailable, "has no manifest")(d.restoreParent("acme", before, table.RestoreOptions{}))
				_, err := orgs.ExportParent(t.Context(), d.db, "acme", io.Discard, table.ExportOptions{AsOf: before.Timestamp})
				d.requireError(err, ledger.ErrHistoryUnavailable)
				d.requireParent("globex", d.exportParent("globex", table.ExportOptions{AsOf: before.Timestamp}))
				d.expectReport(1, 0, 0)(d.restoreParent("acme", before, table.RestoreOptions{Tables: []table.Declaration{slugs}}))
				if report, err := slugs.VerifyIndexes(t.Context(), d.db); err != nil || report.FaultCount > 0 || report.EntryCount != 2 {
					t.Errorf("report=%+v err=%v, expected 2 entries and no fault", report, err)
				}
			})
		})
	}
}

// Commit fa7faaa wrote this export after such an erasure.
func TestExportWithoutIndexValueIsRefused(t *testing.T) {
	const export = `{"ledger_parent_export":{"version":1,"group":"orgs","parent":["acme"],"parent_types":["string"],"timestamp":946684800226047}}
{"ledger_collection":{"name":"orgs/slugs","kind":"table","key_types":[],"indexes":[{"name":"name","definition":"(string) unique=true multivalued=false sparse=false version=0"}]}}
{"key":[],"value":"production","checksum":"c0fb3d6071e0cf3b"}
{"ledger_parent_export_end":{"record_count":1}}
`
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.expectRefusal(table.ErrSchemaMismatch, "lacks")(d.importParent("acme", export, table.ImportOptions{}))
	})
}
