package scenario_test

import (
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

// The Prewrite reads b and adds to bm. While its sender has no reply, the head splits or
// a rival aborts the attempt, and then the watermark passes.
func TestPrewriteBelowWatermarkIsAppliedOnceAfterSplitOrAbort(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		for _, step := range []string{"none", "split-before-write", "split-after-write", "abort"} {
			t.Run(map[bool]string{true: "applied/", false: "late/"}[isApplied]+step, func(t *testing.T) {
				runScenario(t, threePartitions, func(c *cluster) {
					writer := c.openInstance(withLongExpiry)
					if step == "abort" {
						writer = c.openInstance()
					}
					matchPrewrite := c.matchHead(scenario.MethodPut, "b")
					readBacks := writer.SuspendRequests(scenario.MatchAfter(matchPrewrite, c.matchHead(scenario.MethodGet, "b")))
					suspend := writer.SuspendRequests
					if isApplied {
						suspend = writer.SuspendReplies
					}
					prewrite := suspend(matchPrewrite)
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
					c.requireHistory("a1", "1")
					c.requireHistory("bm", expected...)
				})
			})
		}
	}
}
