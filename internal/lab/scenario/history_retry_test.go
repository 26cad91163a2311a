package scenario_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// erasedVersionCount fills several small leaves, and less than one batch of external values.
const erasedVersionCount = 24

// scanHistoryDuringErasure writes erasedVersionCount versions of value and pauses a scan of query after its first
// leaves. It erases the key, commits newValues and resumes the scan. It returns each entry's value or removal.
func (c *cluster) scanHistoryDuringErasure(query ledger.HistoryQuery, value string, newValues []string) ([]string, error) {
	for range erasedVersionCount {
		c.operator.commitValues("a/1=" + value)
	}
	c.flushHead("a/1")
	probe := c.openInstance()
	_, err := collectEntries(probe.ScanHistory(c.t.Context(), "a/1", ledger.HistoryQuery{Reverse: query.Reverse, Limit: 1}))
	requireNoError(c.t, err)
	firstRequests := probe.GetRequests(matchObjectGet)

	reader, result := c.openInstance(), make(chan error, 1)
	laterLeaves := reader.SuspendRequests(func(request scenario.Request) bool {
		return matchObjectGet(request) && !slices.ContainsFunc(firstRequests, func(first scenario.Request) bool { return first.Name == request.Name })
	})
	var versions []string
	go func() {
		entries, err := collectEntries(reader.ScanHistory(c.t.Context(), "a/1", query))
		for _, entry := range entries {
			versions = append(versions, string(entry.Value)+string(entry.Removal))
		}
		result <- err
	}()
	c.waitForMatch(laterLeaves)
	requireNoError(c.t, c.erasePrefix("a/"))
	for _, newValue := range newValues {
		c.operator.commitValues("a/1=" + newValue)
	}
	laterLeaves.ReleaseRequests()
	err = waitForChannel(c.t, "scan", result)
	return versions, err
}

// Versions with external values are buffered, so the scan has read some and yielded none.
func TestHistoryScanRestartsIfOnlyBufferedVersionsWereErased(t *testing.T) {
	newValues := formatKeys("new%d", erasedVersionCount-1)
	for _, query := range []ledger.HistoryQuery{{}, {Reverse: true}, {Limit: len(newValues)}} {
		t.Run(fmt.Sprintf("reverse=%t,limit=%d", query.Reverse, query.Limit), func(t *testing.T) {
			expected := append([]string{"gap"}, newValues...)
			if query.Reverse {
				slices.Reverse(expected)
			}
			if query.Limit > 0 {
				expected = expected[:query.Limit]
			}
			runScenario(t, nil, func(c *cluster) {
				versions, err := c.scanHistoryDuringErasure(query, largeSecret, newValues)
				requireNoError(c.t, err)
				requireEqual(c.t, "history", strings.Join(versions, ","), strings.Join(expected, ","))
			}, withSmallNodes)
		})
	}
}

func TestHistoryScanFailsIfYieldedVersionWasErased(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		versions, err := c.scanHistoryDuringErasure(ledger.HistoryQuery{}, "inline", []string{"new"})
		requireErrorIs(c.t, err, ledger.ErrHistoryUnavailable)
		requireEqual(c.t, "distinct values", strings.Join(slices.Compact(versions), ","), "inline")
	}, withSmallNodes)
}

// exportDuringTrim writes versionCount versions of one key, and trims them while an export with history waits for a late leaf.
func (c *cluster) exportDuringTrim(versionCount int, hasFixedTimestamp bool) (string, error) {
	pairs := formatKeys("a/1=v%d", versionCount)
	pairs[versionCount*5/6] = "a/1=secret"
	var timestamp uint64
	for _, pair := range pairs {
		timestamp = uint64(c.operator.commitValues(pair).Timestamp)
	}
	c.flushHead("a/1")
	c.waitForReclaim()
	exporter, result, leafName := c.openInstance(), make(chan error, 1), c.searchStore().ObjectNames["secret"]
	laterLeaf := exporter.SuspendRequests(func(request scenario.Request) bool { return request.Name == leafName })
	var output strings.Builder
	options := admin.ExportOptions{History: true}
	if hasFixedTimestamp {
		options.AsOf = ledger.Timestamp(timestamp)
	}
	go func() {
		result <- getError(admin.ExportRecords(c.t.Context(), exporter.DB, &output, options))
	}()
	c.waitForMatch(laterLeaf)
	keys := keyrange.ForPrefix(makeInternalKey("a/"))
	purge := head.Purge{Ranges: keyrange.Set{keys}, Scope: keys, Removal: head.RemovalTrimmed, MaxTimestamp: timestamp, MaxEndTimestamp: timestamp}
	requireNoError(c.t, removal.NewRemover(engine.UnwrapHandle(c.operator.DB)).TrimVersions(c.t.Context(), purge))
	c.waitForReclaim()
	laterLeaf.ReleaseRequests()
	err := waitForChannel(c.t, "export", result)
	return output.String(), err
}

// A gap entry marks only the start of a history, so an export must not omit versions in its middle. With AsOf, no later pass can replace them.
func TestExportFailsIfRetentionRemovesItsNextVersions(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		requireErrorIs(c.t, getError(c.exportDuringTrim(400, true)), ledger.ErrHistoryUnavailable)
	}, withSmallNodes)
}

func TestExportReplacesKeyIfRetentionRemovesItsNextVersions(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		output, err := c.exportDuringTrim(400, false)
		requireNoError(c.t, err)
		requireEqual(c.t, "passCount", strings.Count(output, "ledger_export_end"), 2)
		restored := c.restoreExport(output, true)
		requireEqual(c.t, "restored versions", strings.Count(restored.exportRecords(true), `"key":"a/1"`), 1)
		restored.requireValues("a/1=v399")
	}, withSmallNodes)
}

// The export has written none of a short history, so it reads that again.
func TestExportRestartsKeyWhoseVersionsWereTrimmed(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		output, err := c.exportDuringTrim(erasedVersionCount, false)
		requireNoError(c.t, err)
		requireEqual(c.t, "exported versions", strings.Count(output, `"key":"a/1"`), 1)
	}, withSmallNodes)
}
