package scenario_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
)

// overwriteTentativeAppend stores what an earlier release could: a committed append that is
// still an intent, and later versions of its key with values. It returns the key and the append's status.
func (c *cluster) overwriteTentativeAppend(values ...string) (string, head.Status) {
	commit := writeStates["intent"](c, appendOne)
	key, intents := commit.GetAppendKey("c/log", 0), slices.Clone(c.loadHead("c").Intents)
	c.editHead("c", func(h *head.Head) { h.Intents = nil })
	for _, value := range values {
		c.openInstance().commitValues(key + "=" + value)
	}
	c.editHead("c", func(h *head.Head) { h.Intents = intents })
	return key, head.Status{Attempt: intents[0].Attempt, State: head.StateCommitted, Timestamp: uint64(commit.Timestamp)}
}

func TestLateResolutionStaysBelowLaterVersions(t *testing.T) {
	for _, values := range [][]string{{"2"}, {absent}, {"2", "3"}, {absent, "3"}, {"2", absent}} {
		for _, isFlushed := range []bool{false, true} {
			t.Run(fmt.Sprintf("values=%v isFlushed=%v", values, isFlushed), func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					key, status := c.overwriteTentativeAppend(values...)
					if isFlushed {
						c.flushHead("c")
					}
					resolve := &head.Request{Kind: head.KindResolve, RoutingKey: makeInternalKey(key), Status: status}
					requireNoError(c.t, getError(c.openInstance().getResolver().Partitions.SubmitRequest(c.t.Context(), c.loadHead("c"), resolve)))
					for range 2 {
						c.requireValues(key + "=" + values[len(values)-1])
						c.requireHistory(key, append([]string{"1"}, values...)...)
						requireEqual(c.t, "state after the append", c.operator.scanDatabase(ledger.AsOf(ledger.Timestamp(status.Timestamp))), key+"=1")
						c.requireIntact()
						c.flushHead("c")
					}
				})
			})
		}
	}
}

// It follows docs/runbook/lost-append-write.md.
func TestOperatorRepairsAppendThatReplacedLaterVersion(t *testing.T) {
	for _, lost := range []string{"2", absent} {
		for _, isFlushed := range []bool{false, true} {
			t.Run(fmt.Sprintf("lost=%s isFlushed=%v", lost, isFlushed), func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					key, status := c.overwriteTentativeAppend(lost)
					c.editHead("c", func(h *head.Head) { // The resolution of an earlier release.
						later := h.Live[0]
						later.EndTimestamp = status.Timestamp
						h.Live, h.Intents = h.Intents[0].GetEntries(h.Keys, status.Timestamp), nil
						h.Live[0].Revision, h.History = h.Revision, append(h.History, head.MakeHistoryEntry(later))
						head.SortEntries(h.History)
					})
					if isFlushed {
						c.flushHead("c")
					}
					report, err := admin.VerifyDatabase(c.t.Context(), c.store, admin.VerifyOptions{})
					if err != nil || !strings.Contains(fmt.Sprint(report.Faults), key) {
						c.t.Fatalf("faults=%v err=%v, expected a fault that names key %q", report.Faults, err, key)
					}
					c.requireValues(key + "=1")
					c.requireHistory(key, "1", lost)

					c.operator.commitValues(key + "/note=kept")
					requireNoError(c.t, c.operator.EraseRange(c.t.Context(), ledger.KeyRange{Start: key, End: key + "\x01"}, jobtest.WithNewID()))
					if lost != absent {
						c.operator.commitValues(key + "=" + lost)
					}
					c.requireValues(key+"="+lost, key+"/note=kept")
					c.requireIntact()
				})
			})
		}
	}
}

func TestReadPrefersLaterVersionToIntentOfAppend(t *testing.T) {
	for _, values := range [][]string{{"2"}, {absent}, {absent, "3"}} {
		for _, isFlushed := range []bool{false, true} {
			t.Run(fmt.Sprintf("values=%v isFlushed=%v", values, isFlushed), func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					key, status := c.overwriteTentativeAppend(values...)
					if isFlushed {
						c.flushHead("c")
					}
					c.requireValues(key + "=" + values[len(values)-1])
					value, err := formatValue(c.openInstance().GetValue(c.t.Context(), key, ledger.AsOf(ledger.Timestamp(status.Timestamp))))
					requireNoError(c.t, err)
					requireEqual(c.t, "value after the append", value, "1")
				})
			})
		}
	}
}
