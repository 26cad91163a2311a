package removal_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// createIdleAndBusyPartitions returns the last commit of the idle one. Only the busy one, from "jobs/m", has an ended version.
func (d *database) createIdleAndBusyPartitions() (position ledger.Timestamp) {
	d.putKey("jobs/b1")
	d.putKey("jobs/n")
	d.splitAt("jobs/m")
	position = d.putKey("jobs/b2")
	time.Sleep(time.Minute)
	d.putKey("jobs/n")
	return position
}

func (d *database) trimJobs() {
	d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{HistoryAge: time.Hour}), nil)
	time.Sleep(2 * time.Hour)
}

// followIdleKeys commits one change of an idle key. It returns the ErrHistoryUnavailable of a feed that does not deliver it.
func (d *database) followIdleKeys(position ledger.Timestamp) error {
	d.t.Helper()
	count, err := d.countChanges("jobs/b", ledger.FeedOptions{After: position, Until: d.putKey("jobs/b3")})
	if !errors.Is(err, ledger.ErrHistoryUnavailable) && (count != 1 || err != nil) {
		d.t.Fatalf("count=%d err=%v, expected 1 change", count, err)
	}
	return err
}

func TestMergeKeepsFloorFromNeighborAfterManyErasures(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		position := d.createIdleAndBusyPartitions()
		for index := range 130 {
			prefix := fmt.Sprintf("jobs/t%03d/", index)
			d.putKey(prefix + "key")
			d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Prefix: prefix}, jobtest.WithNewID()), nil)
		}
		d.trimJobs()
		d.mergeAt("jobs/m")
		d.requireError(d.followIdleKeys(position), nil)
	})
}

// followIdleKeysFor follows the idle keys from position for duration, and returns the last checkpoint.
func (d *database) followIdleKeysFor(position ledger.Timestamp, duration time.Duration) (checkpoint ledger.Timestamp) {
	startedAt := time.Now()
	for batch, err := range d.db.FollowChanges(d.t.Context(), ledger.Query{Prefix: "jobs/b"}, ledger.FeedOptions{After: position}) {
		d.requireError(err, nil)
		if checkpoint = batch.Checkpoint; time.Since(startedAt) >= duration {
			break
		}
	}
	return checkpoint
}

func TestPassAfterMergeKeepsPageCursorOfUntrimmedKeys(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		position, query := d.createIdleAndBusyPartitions(), ledger.Query{Prefix: "jobs/b", Limit: 1}
		d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{HistoryAge: time.Hour}), nil)
		time.Sleep(55 * time.Minute)
		first, err := d.db.ListPage(t.Context(), query, "")
		d.requireError(err, nil)
		d.mergeAt("jobs/m")
		time.Sleep(45 * time.Minute)
		if second, err := d.db.ListPage(t.Context(), query, first.Cursor); err != nil || len(second.Entries) != 1 || second.Entries[0].Key != "jobs/b2" {
			t.Errorf("second page=%+v err=%v, expected jobs/b2", second, err)
		}
		_, err = d.db.GetValue(t.Context(), "jobs/n", ledger.AsOf(position))
		d.requireError(err, ledger.ErrHistoryUnavailable)
	})
}

func TestPassAfterMergeKeepsPageCursorOfInstanceWithoutPolicy(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		query := ledger.Query{Prefix: "jobs/b", Limit: 1}
		d.createIdleAndBusyPartitions()
		d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{HistoryAge: time.Hour}), nil)
		time.Sleep(55 * time.Minute)
		reader := d.OpenInstance().DB
		first, err := reader.ListPage(t.Context(), query, "")
		d.requireError(err, nil)
		d.mergeAt("jobs/m")
		time.Sleep(45 * time.Minute)
		if second, err := reader.ListPage(t.Context(), query, first.Cursor); err != nil || len(second.Entries) != 1 || second.Entries[0].Key != "jobs/b2" {
			t.Errorf("second page=%+v err=%v, expected jobs/b2", second, err)
		}
	})
}

// The feed is stopped for less than the HistoryAge.
func TestPassAfterMergeKeepsRecentCheckpointOfUntrimmedKeys(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		position := d.createIdleAndBusyPartitions()
		d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{HistoryAge: time.Hour}), nil)
		checkpoint := d.followIdleKeysFor(position, 55*time.Minute)
		d.mergeAt("jobs/m")
		time.Sleep(45 * time.Minute)
		d.requireError(d.followIdleKeys(checkpoint), nil)
		_, err := d.db.GetValue(t.Context(), "jobs/n", ledger.AsOf(position))
		d.requireError(err, ledger.ErrHistoryUnavailable)
	})
}

func TestPassAfterMergeKeepsFeedOfUntrimmedKeys(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		bug := knownbug.ExpectFailure(t, "pass-after-merge-ends-reader")
		position := d.createIdleAndBusyPartitions()
		d.mergeAt("jobs/m")
		d.trimJobs()
		if err := d.followIdleKeys(position); err != nil {
			bug.Errorf("FollowChanges: %v, expected 1 change", err)
		}
		_, err := d.db.GetValue(t.Context(), "jobs/n", ledger.AsOf(position))
		d.requireError(err, ledger.ErrHistoryUnavailable)
	})
}

// followIdleKeysOfImport is followIdleKeys in an imported export of d, which must accept position itself.
func (d *database) followIdleKeysOfImport(position ledger.Timestamp) error {
	var export bytes.Buffer
	ctx, store, imported := d.t.Context(), memstore.NewStore(), &database{t: d.t}
	_, err := admin.ExportRecords(ctx, d.db, &export, admin.ExportOptions{History: true})
	d.requireError(err, nil)
	d.requireError(d.followIdleKeys(position), nil)
	_, err = admin.ImportRecords(ctx, store, bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()})
	d.requireError(err, nil)
	imported.db, err = ledger.OpenDatabase(ctx, store)
	d.requireError(err, nil)
	defer func() { d.requireError(imported.db.Close(ctx), nil) }()
	return imported.followIdleKeys(position)
}

func TestImportKeepsFloorFromKeysOfOtherPartitions(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		bug := knownbug.ExpectFailure(t, "import-spreads-trimmed-floor")
		position := d.createIdleAndBusyPartitions()
		d.trimJobs()
		if err := d.followIdleKeysOfImport(position); err != nil {
			bug.Errorf("FollowChanges after the import: %v, expected 1 change", err)
		}
	})
}

func TestImportKeepsRecentCheckpointOfIdlePartition(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		position := d.createIdleAndBusyPartitions()
		d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{HistoryAge: time.Hour}), nil)
		position = d.followIdleKeysFor(position, 55*time.Minute)
		time.Sleep(45 * time.Minute)
		d.requireError(d.followIdleKeysOfImport(position), nil)
	})
}

// createHistoryInManyPrefixes returns 130 prefixes, each with an ended version.
func (d *database) createHistoryInManyPrefixes() (prefixes []string) {
	for index := range 130 {
		prefix := fmt.Sprintf("logs%03d/", index)
		prefixes = append(prefixes, prefix)
		d.putKey(prefix + "key")
		d.putKey(prefix + "key")
	}
	return prefixes
}

func (d *database) trimAndMerge(prefixes []string) {
	for _, prefix := range prefixes {
		d.requireError(d.db.DeclareRetention(prefix, ledger.Retention{HistoryAge: time.Hour}), nil)
	}
	d.requireError(d.db.ApplyRetention(d.t.Context()), nil)
	d.mergeAt("jobs/m")
}

func TestMergeKeepsFloorFromNeighborWithManyPolicies(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		position, prefixes := d.createIdleAndBusyPartitions(), d.createHistoryInManyPrefixes()
		time.Sleep(2 * time.Hour)
		d.trimAndMerge(append([]string{"jobs/"}, prefixes...))
		d.requireError(d.followIdleKeys(position), nil)
	})
}

func TestMergeWithManyPoliciesKeepsRecentCheckpoint(t *testing.T) {
	runInDatabase(t, func(_ *testing.T, d *database) {
		position, prefixes := d.createIdleAndBusyPartitions(), d.createHistoryInManyPrefixes()
		d.requireError(d.db.DeclareRetention("jobs/", ledger.Retention{HistoryAge: time.Hour}), nil)
		checkpoint := d.followIdleKeysFor(position, 2*time.Hour)
		d.trimAndMerge(prefixes)
		d.requireError(d.followIdleKeys(checkpoint), nil)
	})
}

// A floor that is narrower than its policy must not keep a key as its bound.
func TestRangeErasureLeavesNoTrimmedKeyInMergedHead(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.createIdleAndBusyPartitions()
		d.putKey("jobs/t/secret@test")
		d.putKey("jobs/t/secret@test")
		d.mergeAt("jobs/m")
		d.trimJobs()
		d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "jobs/t/"}, jobtest.WithNewID()), nil)
		d.requireSecretCount(0)
	})
}

// An export and an import remove a start key with an erased identifier, so no exported floor may have it as a bound.
func TestImportedFloorHasNoErasedStartKey(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const erasedKey = "jobs/secret@test"
		for _, key := range []string{"jobs/b", erasedKey, "jobs/t"} {
			d.putKey(key)
		}
		d.splitAt(erasedKey)
		d.putKey("jobs/t")
		d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Prefix: "jobs/s"}, jobtest.WithNewID()), nil)
		d.trimJobs()
		var export bytes.Buffer
		_, err := admin.ExportRecords(t.Context(), d.db, &export, admin.ExportOptions{History: true})
		d.requireError(err, nil)
		store := memstore.NewStore()
		_, err = admin.ImportRecords(t.Context(), store, bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()})
		d.requireError(err, nil)
		if report, err := remnants.SearchStore(t.Context(), store, secretPattern); err != nil || len(report.ObjectNames) > 0 {
			t.Errorf("secrets=%v err=%v, expected none in the imported database", report.ObjectNames, err)
		}
	})
}

// The copy has no partition at the source's start key, so its erasure would not find that in a floor.
func TestErasureInImportedDatabaseLeavesNoStartKeyOfSource(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		const erasedKey = "jobs/secret@test"
		for _, key := range []string{"jobs/b", erasedKey, "jobs/t"} {
			d.putKey(key)
		}
		d.splitAt(erasedKey)
		d.putKey("jobs/t")
		d.trimJobs()
		var export bytes.Buffer
		ctx, store := t.Context(), memstore.NewStore()
		d.requireError(getError(admin.ExportRecords(ctx, d.db, &export, admin.ExportOptions{History: true})), nil)
		d.requireError(getError(admin.ImportRecords(ctx, store, bytes.NewReader(export.Bytes()), admin.ImportOptions{JobID: jobtest.NewID()})), nil)
		imported, err := ledger.OpenDatabase(ctx, store)
		d.requireError(err, nil)
		d.requireError(imported.EraseRange(ctx, ledger.KeyRange{Prefix: "jobs/s"}, jobtest.WithNewID()), nil)
		d.requireError(imported.Close(ctx), nil)
		if report, err := remnants.SearchStore(ctx, store, secretPattern); err != nil || len(report.ObjectNames) > 0 {
			t.Errorf("secrets=%v err=%v, expected none in the imported database", report.ObjectNames, err)
		}
	})
}
