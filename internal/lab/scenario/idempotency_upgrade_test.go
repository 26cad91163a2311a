package scenario_test

import (
	"encoding/json"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// legacyFixture was written by version 0.1, and must not be regenerated. It has partitions
// from b, b/m and c, the put b/plan=gold, and one addCharge per record of requireLegacyReplays.
type legacyFixture struct {
	Objects map[string][]byte `json:"objects"`
	Export  string            `json:"export"`
}

func runOnLegacyDatabase(t *testing.T, script func(c *cluster, export string), options ...ledger.Option) {
	content, err := os.ReadFile("testdata/idempotency-v1.json")
	requireNoError(t, err)
	var fixture legacyFixture
	requireNoError(t, json.Unmarshal(content, &fixture))
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(24 * time.Hour) // Past the virtual time at which the fixture was written.
		c := newClusterFrom(t, fixture.Objects)
		c.options = options
		c.operator = c.openInstance()
		script(c, fixture.Export)
	})
}

// runOnUpgradedDatabase finalizes the upgrade first.
func runOnUpgradedDatabase(t *testing.T, script func(c *cluster, export string), options ...ledger.Option) {
	runOnLegacyDatabase(t, func(c *cluster, export string) {
		requireNoError(c.t, admin.FinalizeUpgrade(c.t.Context(), c.operator.DB))
		script(c, export)
	}, options...)
}

func (c *cluster) declareLegacyPrefixes(prefixes ...string) {
	c.t.Helper()
	for _, prefix := range prefixes {
		requireNoError(c.t, admin.DeclareLegacyIdempotencyPrefix(c.t.Context(), c.operator.DB, prefix))
	}
}

// requireLegacyReplays repeats the calls of legacyFixture. Each key is its call's result, and says how the record is stored.
func (c *cluster) requireLegacyReplays(hasTables bool) {
	c.t.Helper()
	c.declareLegacyPrefixes("a/", "b/", "c")
	for _, run := range []closure{addCharge("again"), declineCharge, joinClosures(deleteKeysWithPrefix(""), addCharge("again"))} {
		for _, pair := range [][2]string{{"c/", "intent"}, {"a/", "buffered"}, {"b/", "flushed"}, {"b/", "imported"}, {"", "unprefixed"}} {
			c.operator.requireReplay(pair[1], run, withRecord(pair[0], pair[1], ledger.WithRequestDigest(nil))...)
		}
		if hasTables {
			c.operator.requireReplay("parent", run, ledger.WithIdempotencyKey("parent"), idempotencyGroup.WithIdempotencyParent("acme"))
		}
	}
	c.requireValues("a/charges=6")
}

func TestLegacyIdempotencyRecordsReplay(t *testing.T) {
	for _, options := range [][]ledger.Option{nil, {withDedicatedStatus}} {
		runOnUpgradedDatabase(t, func(c *cluster, _ string) {
			c.requireLegacyReplays(true)
			c.ageDatabase()
			c.requireLegacyReplays(true)
			c.splitAt("b/f") // Between the two keys of a record.
			c.requireLegacyReplays(true)
			c.requireIntact()
		}, options...)
	}
}

func TestLegacyPutIsNoIdempotencyRecord(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, _ string) {
		c.operator.requireUnusedKey(withRecord("b/", "plan")...)
		c.requireHistory("b/plan", "gold")
	})
}

// restoreExport imports export into an empty store, or by transactions into an existing database.
func (c *cluster) restoreExport(export string, isBulkLoad bool) *cluster {
	c.t.Helper()
	store := memstore.NewStore()
	if !isBulkLoad {
		newCluster(c.t, store)
	}
	report, err := admin.ImportRecords(c.t.Context(), store, strings.NewReader(export), admin.ImportOptions{JobID: jobtest.NewID(), SkipTables: !isBulkLoad})
	requireNoError(c.t, err)
	requireEqual(c.t, "IsBulkLoad", report.IsBulkLoad, isBulkLoad)
	return newCluster(c.t, store)
}

func (c *cluster) exportRecords(hasHistory bool) string {
	c.t.Helper()
	var export strings.Builder
	_, err := admin.ExportRecords(c.t.Context(), c.operator.DB, &export, admin.ExportOptions{History: hasHistory})
	requireNoError(c.t, err)
	return export.String()
}

func TestIdempotencyRecordsOfBothFormatsSurviveExportAndImport(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, legacyExport string) {
		longest := withRecord("b/", strings.Repeat("k", ledger.MaxKeySize-len("b/")))
		c.operator.commitTransaction(insertValue("b/inserted", "1"), longest...)
		for _, isBulkLoad := range []bool{true, false} {
			c.restoreExport(legacyExport, isBulkLoad).requireLegacyReplays(isBulkLoad)
			for _, hasHistory := range []bool{false, true} {
				restored := c.restoreExport(c.exportRecords(hasHistory), isBulkLoad)
				restored.requireLegacyReplays(isBulkLoad)
				restored.operator.requireReplay("", addCharge("again"), longest...)
				restored.operator.requireUnusedKey(withRecord("b/", "plan")...)
				restored.operator.requireUnusedKey(withRecord("b/", "inserted")...)
			}
		}
	})
}

func TestImportedRefusalDoesNotReplaceIdempotencyRecord(t *testing.T) {
	for _, prefix := range []string{"", "b/"} {
		runScenario(t, nil, func(c *cluster) {
			options := withReusableRecord(prefix, "key")
			c.operator.requireFailure(errDeclined, declineCharge, options...)
			export := c.exportRecords(false)
			c.operator.requireUnusedKey(options...)
			_, err := admin.ImportRecords(c.t.Context(), c.store, strings.NewReader(export), admin.ImportOptions{JobID: jobtest.NewID(), Overwrite: true})
			requireNoError(c.t, err)
			c.operator.requireReplay("first", addCharge("again"), options...)
		})
	}
}

func TestLegacyIdempotencyRecordsReplayAfterRangeDeletion(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, export string) {
		for index, database := range []*cluster{c, c.restoreExport(export, true), c.restoreExport(export, false)} {
			hasTables := index < 2
			database.operator.commitTransaction(joinClosures(deleteRange("a/b", "a/c"), deleteRange("b", "d")))
			if database != c { // In a version 1 export, the line of b/plan has the same form as that of the record b/flushed.
				database.operator.requireFailure(ledger.ErrIdempotencyKeyReused, addCharge("first"), withRecord("b/", "plan")...)
				database.requireValues("a/charges=6")
			}
			database.requireLegacyReplays(hasTables)
			database.ageDatabase()
			database.requireLegacyReplays(hasTables)
			if database == c {
				database.operator.requireUnusedKey(withRecord("b/", "plan")...)
			}
		}
	})
}

func (c *cluster) countStoredResults(key string) (count int) {
	c.t.Helper()
	for version, err := range c.operator.ScanHistory(c.t.Context(), key, ledger.HistoryQuery{}) {
		if requireNoError(c.t, err); len(version.Value) > 0 {
			count++
		}
	}
	return count
}

func TestRetentionDestroysLegacyResultAndKeepsCallCommitted(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, _ string) {
		expirer := c.openClockedInstance(1, clockOffsets{})
		requireNoError(c.t, expirer.DeclareRetention("b/f", ledger.Retention{MaxAge: time.Minute}))
		time.Sleep(time.Minute)
		requireEqual(c.t, "stored results", c.countStoredResults("b/flushed"), 0)
		c.declareLegacyPrefixes("b/")
		c.operator.requireReplay("", addCharge("again"), withRecord("b/", "flushed")...)
		c.requireValues("a/charges=6", "b/flushed="+absent)
		c.requireIntact()
	})
}

func TestErasureCoversLegacyIdempotencyRecordOnly(t *testing.T) {
	runOnUpgradedDatabase(t, func(c *cluster, _ string) {
		c.operator.commitTransaction(deleteRange("a/b", "a/c"))
		for _, pair := range [][2]string{{"a/", "buffered"}, {"b/", "flushed"}, {"b/", "imported"}} {
			requireNoError(c.t, c.operator.EraseIdempotencyRecord(c.t.Context(), append(withRecord(pair[0], pair[1]), jobtest.WithNewID())...))
			requireEqual(c.t, "stored results", c.countStoredResults(pair[0]+pair[1]), 0)
			c.operator.requireUnusedKey(withRecord(pair[0], pair[1])...)
		}
		requireNoError(c.t, c.operator.EraseIdempotencyRecord(c.t.Context(), append(withRecord("b/", "plan"), jobtest.WithNewID())...))
		c.requireValues("b/plan=gold")
	})
}
