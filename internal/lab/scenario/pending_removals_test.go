package scenario_test

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func matchTreeObject(request scenario.Request) bool {
	return strings.Contains(request.Name, "/objects/")
}

// deleteWithoutCompaction commits a range deletion on an instance that never completes its compaction.
func (c *cluster) deleteWithoutCompaction(start, end string) {
	deleter := c.openInstance()
	deleter.SuspendRequests(matchTreeObject)
	deleter.commitTransaction(deleteRange(start, end))
}

func TestCompactionStoresTombstoneOfKeyThatWasWrittenAgain(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a1=old", "a2=old")
		c.compactDatabase()
		rewriter := c.openInstance()
		rewriting := rewriter.SuspendRequests(matchTreeObject)
		c.deleteWithoutCompaction("a", "b")
		rewriter.commitValues("a1=new")
		requireEqual(c.t, "pending deletions", len(c.loadHead("a1").RangeDeletions), 1)
		rewriting.ReleaseRequests()
		time.Sleep(time.Minute)
		rewriter.commitValues("c=1") // A write takes over the maintenance that the deleter has claimed.
		time.Sleep(time.Minute)
		requireEqual(c.t, "pending deletions", len(c.loadHead("a1").RangeDeletions), 0)
		c.requireHistory("a1", "old", absent, "new")
	})
}

func TestMergeKeepsRangeDeletionOfUpperHead(t *testing.T) {
	runScenario(t, []string{"m"}, func(c *cluster) {
		c.operator.commitValues("a=kept", "n1=deleted", "n2=deleted")
		c.compactDatabase()
		c.deleteWithoutCompaction("n", "o")
		requireEqual(c.t, "pending deletions", len(c.loadHead("n1").RangeDeletions), 1)
		c.mergeHead("n1")
		requireEqual(c.t, "scan", c.openInstance().scanDatabase(), "a=kept")
	})
}

func TestRetentionKeepsValueThatWasRenewedDuringPass(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a/1=old", "a/2=old")
		time.Sleep(2 * time.Hour)
		// This commit advances the clock of the head, so the first PUT of the pass is the deletion.
		c.operator.commitValues("a/3=new")
		expirer := c.openDatedInstance(0)
		deletion := expirer.SuspendRequests(c.matchHead(scenario.MethodPut, "a/1"))
		requireNoError(c.t, expirer.DeclareRetention("a/", ledger.Retention{MaxAge: time.Hour}))
		result := make(chan error, 1)
		go func() { result <- expirer.ApplyRetention(c.t.Context()) }()
		c.waitForMatch(deletion)
		c.operator.commitValues("a/1=renewed")
		deletion.ReleaseRequests()
		requireNoError(c.t, <-result)
		requireEqual(c.t, "scan", c.operator.scanDatabase(), "a/1=renewed a/3=new")
	})
}
