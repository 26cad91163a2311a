package removal_test

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
)

// These ordinary keys have the shapes of a marker's key and of an append's. Their timestamp precedes that of every test.
const (
	markerShapedKey = "builds/agent@0001a1f09b7d3e5586a2c9d41f07be3a9c5d2e81v12"
	appendShapedKey = "builds/agent@0001a1f09b7d3e5586a2c9d41f07be3a9c5d2e80012"
)

func (d *database) exportRecords(options admin.ExportOptions) (export []byte, timestamp ledger.Timestamp) {
	d.t.Helper()
	var output bytes.Buffer
	report, err := admin.ExportRecords(d.t.Context(), d.db, &output, options)
	d.requireError(err, nil)
	return output.Bytes(), report.Timestamp
}

func (d *database) importRecords(export []byte, options admin.ImportOptions) error {
	options.JobID = jobtest.NewID()
	return getError(admin.ImportRecords(d.t.Context(), d.GetStore(), bytes.NewReader(export), options))
}

func TestFeedHasChangesOfKeyWithShapeOfMarker(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(d.db.DeclareRetention("builds/", ledger.Retention{MaxAge: time.Hour, HistoryAge: 24 * time.Hour}), nil)
		first := d.putValue(markerShapedKey, "1")
		d.commitWrites(func(tx *ledger.Tx) { tx.DeleteValue(markerShapedKey) })
		d.putValue(markerShapedKey, "2")
		d.commitWrites(func(tx *ledger.Tx) { tx.DeleteRange(ledger.KeyRange{Prefix: "builds/"}) })
		last := d.putValue(markerShapedKey, "3")
		d.applyRetentionAfter(2 * time.Hour)
		all := []string{"=1", "=", "=2", "=", "=3", "=expired"}
		for after, expected := range map[ledger.Timestamp][]string{0: all, first: all[1:], last: all[5:]} {
			changes, _, err := followKeys(t.Context(), d.db, "builds/", ledger.FeedOptions{After: after}, time.Minute)
			for index := range changes {
				changes[index] = strings.TrimPrefix(changes[index], markerShapedKey)
			}
			if err != nil || !slices.Equal(changes, expected) {
				t.Errorf("after=%d: changes=%q err=%v, expected %q", after, changes, err, expected)
			}
		}
	}, withSmallNodes)
}

func TestImportWritesAndDeletesKeyWithShapeOfMarker(t *testing.T) {
	for _, hasHistory := range []bool{false, true} {
		runInDatabase(t, func(_ *testing.T, source *database) {
			destination := source.createOtherDatabase()
			destination.putValue("existing", "1")
			source.putValue(markerShapedKey, "release")
			export, timestamp := source.exportRecords(admin.ExportOptions{History: hasHistory})
			source.requireError(destination.importRecords(export, admin.ImportOptions{}), nil)
			source.requireError(destination.getReadError(markerShapedKey), nil)

			source.commitWrites(func(tx *ledger.Tx) { tx.DeleteValue(markerShapedKey) })
			increment, _ := source.exportRecords(admin.ExportOptions{History: hasHistory, Since: timestamp})
			importChain := func(overwrites bool) error {
				return destination.importRecords(export, admin.ImportOptions{Overwrite: overwrites, Increments: []io.ReadSeeker{bytes.NewReader(increment)}})
			}
			source.requireError(importChain(false), ledger.ErrKeyExists)
			source.requireError(importChain(true), nil)
			source.requireError(destination.getReadError(markerShapedKey), ledger.ErrNotFound)
		})
	}
}

// The marker of the expired key would have the key of the destination's value.
func TestMarkerReplacesNoValue(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, source *database) {
		destination, collidingKey := source.createOtherDatabase(), strings.TrimSuffix(appendShapedKey, "012")+"g12"
		destination.putValue(collidingKey, "kept")
		source.requireError(source.db.DeclareRetention("builds/", ledger.Retention{MaxAge: time.Hour}), nil)
		source.putValue(appendShapedKey, "1")
		source.applyRetentionAfter(2 * time.Hour)
		export, _ := source.exportRecords(admin.ExportOptions{})
		source.requireError(destination.importRecords(export, admin.ImportOptions{}), nil)
		source.requireError(destination.getReadError(collidingKey), nil)
	})
}

func TestExpiryOfKeyWithShapeOfMarkerIsNoGap(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.requireError(d.db.DeclareRetention("builds/", ledger.Retention{MaxAge: time.Hour}), nil)
		d.putValue(markerShapedKey, "1")
		time.Sleep(40 * time.Minute)
		d.putValue(appendShapedKey, "2")
		d.applyRetentionAfter(21 * time.Minute)
		for range 2 { // The second pass has trimmed the value.
			d.requireError(getError(d.db.GetRange(t.Context(), ledger.Query{Prefix: "builds/", After: appendShapedKey})), nil)
			if export, _ := d.exportRecords(admin.ExportOptions{}); bytes.Contains(export, []byte("ledger_replaced_keys")) {
				t.Errorf("export=%s, expected no gap", export)
			}
			d.applyRetentionAfter(10 * time.Minute)
		}
	})
}

func TestListingContinuesAfterAbsentKeyWithShapeOfAppend(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putValue(strings.TrimSuffix(appendShapedKey, "012")+"fff", "1")
		d.putValue("builds/linux", "2")
		d.requireError(eraseUsers(t.Context(), d.db), nil)
		if entries, err := d.db.GetRange(t.Context(), ledger.Query{Prefix: "builds/", After: appendShapedKey}); err != nil || len(entries) != 2 {
			t.Errorf("entryCount=%d err=%v, expected 2", len(entries), err)
		}
	})
}

// The source has erased the whole stream, so the export has no trace of it.
func TestPositionOfOtherDatabaseIsRefused(t *testing.T) {
	for name, prepare := range map[string]func(source, destination *database){
		"append": func(_, destination *database) { destination.appendJob() },
		"import": func(source, destination *database) {
			export, _ := source.exportRecords(admin.ExportOptions{})
			source.requireError(destination.importRecords(export, admin.ImportOptions{}), nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(t *testing.T, source *database) {
				destination, position := source.createOtherDatabase(), source.appendJob()
				source.appendJob()
				source.putValue("other", "1")
				source.requireError(eraseJobs(t.Context(), source.db), nil)
				prepare(source, destination)
				source.requireError(getError(destination.listJobsAfter(position)), ledger.ErrHistoryUnavailable)
			})
		})
	}
}
