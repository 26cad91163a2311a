package removal_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/table"
)

// notesTable has a tag index, and optionally one whose function computes secrets that no record has.
type notesTable struct {
	*table.Table[memberKey, []string]
	byTag *table.Index[string, memberKey, []string]
}

func declareNotes(hasSecrets bool, options ...table.Option) notesTable {
	notes := table.NewTable[memberKey, []string]("notes", options...)
	if hasSecrets {
		table.NewIndex(notes, "derived", func(key memberKey, tags []string) string { return fmt.Sprintf("secret%dx%d@test", key.ID, len(tags)) })
	}
	return notesTable{notes, table.NewMultivaluedIndex(notes, "tag", func(_ memberKey, tags []string) []string { return tags })}
}

// noteCount includes the ID 35, whose key ends like that of a manifest.
const noteCount = 80

// putNotes gives every second record a manifest that is an external value.
func (d *database) putNotes(notes notesTable, tags ...string) ledger.Commit {
	return d.commitWrites(func(tx *ledger.Tx) {
		for id := range noteCount {
			notes.PutRecord(tx, memberKey{"acme", id}, append(slices.Clip(tags), strings.Repeat(".", 1+id%2*600)))
		}
	})
}

func withSmallInlineValues(settings *config.Config) { settings.MaxInlineValueSize = 512 }

func TestDroppedIndexLeavesNoValueInManifests(t *testing.T) {
	for _, options := range [][]table.Option{nil, {table.InGroup(orgs)}} {
		runInDatabase(t, func(t *testing.T, d *database) {
			ctx, older, notes := t.Context(), declareNotes(true, options...), declareNotes(false, options...)
			first := d.putNotes(older, "first")
			d.putNotes(older, "second", "third")
			d.commitWrites(func(tx *ledger.Tx) { older.DeleteRecord(tx, memberKey{"acme", 0}) })
			d.requireError(notes.DropIndex(ctx, d.db, "derived", jobtest.WithNewID()), nil)
			d.requireSecretCount(0)
			d.requireNoFault()
			if records, err := notes.byTag.LoadRange(ctx, d.db, table.Query{Prefix: []any{"first"}}, ledger.AsOf(first.Timestamp)); err != nil || len(records) != noteCount {
				t.Errorf("recordCount=%d err=%v, expected %d at the earlier timestamp", len(records), err, noteCount)
			}
			d.putNotes(notes, "fourth")
			if report, err := notes.VerifyIndexes(ctx, d.db); err != nil || report.FaultCount > 0 {
				t.Errorf("report=%+v err=%v, expected no fault", report, err)
			}
		}, withSmallNodes, withSmallInlineValues)
	}
}

// The reader has the reference to a manifest that the drop then replaces.
func TestOutdatedReferenceLoadsScrubbedManifest(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		ctx, older, reader := t.Context(), declareNotes(true), engine.UnwrapHandle(d.db).GetReader()
		d.putNotes(older, "first")
		var manifests []tree.Entry
		d.requireError(reader.ScanEntries(read.WithoutValues(ctx), read.Scan{Keys: keyrange.ForPrefix(keyrange.TableNamespace + "r")}, read.Options{}, func(entry tree.Entry) bool {
			if entry.Flags&tree.FlagExternal != 0 && head.IsManifestKey(entry.Key) {
				manifests = append(manifests, entry)
			}
			return true
		}), nil)
		d.requireError(older.DropIndex(ctx, d.db, "derived", jobtest.WithNewID()), nil)
		if d.requireError(reader.LoadValues(ctx, manifests, false), nil); len(manifests) != noteCount/2 || !strings.Contains(manifests[0].Value, "first") {
			t.Errorf("manifests=%v, expected %d with the other index's values", manifests, noteCount/2)
		}
	}, withSmallInlineValues)
}

func TestFinalizationScrubsManifestsOfEarlierDrops(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		older := declareNotes(true)
		d.putNotes(older, "first")
		d.requireError(older.DropIndex(t.Context(), d.db, "derived", jobtest.WithNewID()), nil)
		d.requireSecretCount(noteCount)
		d.requireError(admin.FinalizeUpgrade(t.Context(), d.db), nil)
		d.requireSecretCount(0)
	}, func(settings *config.Config) { settings.CreationFormatVersion = codec.Format3 })
}
