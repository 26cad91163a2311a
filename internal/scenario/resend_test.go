package scenario_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/scenario"
)

func TestAuditResend(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		for _, step := range []string{"none", "split-before-write", "split-after-write", "abort"} {
			t.Run(map[bool]string{true: "applied/", false: "late/"}[isApplied]+step, func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					writer := c.openInstance(withLongExpiry)
					if step == "abort" {
						writer = c.openInstance()
					}
					matchPrewrite := c.matchHead(scenario.MethodPut, "b")
					readBacks := writer.HoldRequests(scenario.MatchAfter(matchPrewrite, c.matchHead(scenario.MethodGet, "b")))
					hold := writer.HoldRequests
					if isApplied {
						hold = writer.HoldReplies
					}
					prewrite := hold(matchPrewrite)
					call := writer.startTransaction(joinClosures(incrementValues("a1", "a2"), func(tx *ledger.Tx) error {
						if _, err := readValue(tx, "b"); err != nil {
							return err
						}
						tx.AddValue("bm", 1)
						return nil
					}))
					c.waitForMatch(prewrite)
					expected := []string{"1"}
					switch step {
					case "split-before-write":
						c.splitAt("bc")
					case "split-after-write":
						c.splitAt("bx")
					case "abort":
						c.openInstance().commitTransaction(incrementValues("bm"))
						expected = append(expected, "2")
					}
					c.advanceWatermark(c.loadHead("b"))
					prewrite.StopMatching()
					readBacks.ReleaseRequests()
					call.requireCommit()
					prewrite.ReleaseRequests()
					t.Log("runCount", call.runCount)
					c.requireHistory("a1", "1")
					c.requireHistory("bm", expected...)
				})
			})
		}
	}
}
