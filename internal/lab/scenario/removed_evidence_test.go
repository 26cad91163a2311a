package scenario_test

import (
	"io"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func TestReadContinuesAfterErasureOfCommitRecord(t *testing.T) {
	for name, readKey := range map[string]func(*instance) (string, error){
		"get": func(i *instance) (string, error) { return formatValue(i.GetValue(i.t.Context(), "b/key")) },
		"scan": func(i *instance) (string, error) {
			entries, err := collectEntries(i.ScanEntries(i.t.Context(), ledger.Query{Prefix: "b/"}))
			return formatEntries(entries), err
		},
		"export": func(i *instance) (string, error) {
			var export strings.Builder
			_, err := admin.ExportRecords(i.t.Context(), i.DB, &export, admin.ExportOptions{Prefix: "b/"})
			return export.String(), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				c.commitWithoutResolving(putValues("a/first=1", "a/second=1", "b/key=committed"))
				requireEqual(c.t, "intents beside b/key", len(c.loadHead("b/key").Intents), 1)
				reader, result := c.openInstance(), make(chan string, 1)
				lookups := reader.SuspendRequests(scenario.MatchAfter(c.matchHead(scenario.MethodGet, "b/key"), c.matchHead(scenario.MethodGet, "a/first")))
				go func() {
					output, err := readKey(reader)
					if err != nil {
						c.t.Error(err)
					}
					result <- output
				}()
				c.waitForMatch(lookups)
				requireNoError(c.t, c.operator.EraseRange(c.t.Context(), ledger.KeyRange{Prefix: "a/"}, jobtest.WithNewID()))
				lookups.ReleaseRequests()
				requireEqual(c.t, "the output has the value", strings.Contains(<-result, "committed"), true)
			})
		})
	}
}

func TestTruncatedValueIsCorruptAfterErasureOfAnotherKey(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		ctx := c.t.Context()
		c.operator.commitValues("large=" + strings.Repeat("v", 8<<10))
		c.operator.commitValues("other=1")
		requireNoError(c.t, c.operator.EraseKey(ctx, "other", jobtest.WithNewID()))
		c.truncateLargeValues()
		reader := c.openInstance()
		_, err := admin.BackUpDatabase(ctx, reader.DB, memstore.NewStore(), admin.BackupOptions{})
		requireErrorIs(c.t, err, ledger.ErrCorrupt)
		_, err = admin.ExportRecords(ctx, reader.DB, io.Discard, admin.ExportOptions{History: true})
		requireErrorIs(c.t, err, ledger.ErrCorrupt)
		_, err = reader.GetValue(ctx, "large")
		requireErrorIs(c.t, err, ledger.ErrCorrupt)
		_, err = collectEntries(reader.ScanHistory(ctx, "large", ledger.HistoryQuery{}))
		requireErrorIs(c.t, err, ledger.ErrCorrupt)
	})
}
