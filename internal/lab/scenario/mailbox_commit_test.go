package scenario_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func matchNodeGet(request scenario.Request) bool {
	return matchGet(request) && strings.Contains(request.Name, "/objects/")
}

// The reply to the first Commit has the status, so the next call is the Commit of the second attempt.
func TestLateCommitThroughMailboxNeedsNoCallForItsStatus(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		paused := f.caller.pauseBeforeFlip(putValues("a/late=1"))
		time.Sleep(7 * time.Second)
		callCount := f.caller.getCounter("owner:mailbox_call")
		paused.resumeFlip().requireCommit()
		requireEqual(f.t, "runCount", paused.runCount, 2)
		requireEqual(f.t, "calls", f.caller.getCounter("owner:mailbox_call")-callCount, 2)
		f.requireNoDownloadByCaller()
		f.requireHistory("a/late", "1")
	})
}

// The Commit waits for a node in the owner's queue.
func TestOwnerAbortsCommitFromMailboxBeforeItsDeadline(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		f.stopLoops()
		suspended := f.findOwner(f.owner, "a").SuspendRequests(matchNodeGet)
		requireErrorIs(f.t, f.caller.commitWithTimeout(5*time.Second, joinClosures(insertValue("a/flushed", "2"), putValues("a/other=1"))), ledger.ErrRetryable)
		f.waitForMatch(suspended)
		suspended.ReleaseRequests()
		time.Sleep(time.Second)
		f.requireValues("a/flushed=1", "a/other="+absent)
	})
}

func TestIsolatedCallerLoadsNodesThatItsOwnerLacks(t *testing.T) {
	const keyCount = 120
	value := strings.Repeat("v", 1000)
	runScenario(t, threePartitions, func(c *cluster) {
		for _, prefix := range []string{"a", "b"} {
			c.operator.commitValues(makePairs(formatKeys(prefix+"/%03d", keyCount), value)...)
			c.flushHead(prefix)
		}
		f := c.openCutFleet()
		var burst []*call // The owners ask for searches from 120 requests per second on.
		for index := range 700 {
			burst = append(burst, f.caller.startTransaction(putValues(fmt.Sprintf("a/burst/%d=1", index))), f.caller.startTransaction(putValues(fmt.Sprintf("b/burst/%d=1", index))))
		}
		for _, running := range burst {
			running.requireCommit()
		}
		f.stopLoops()
		time.Sleep(3 * time.Second)
		for _, m := range f.members {
			m.ClearRequests()
		}
		insertBoth := func(first, second string) closure {
			return joinClosures(insertValue(first, "new"), insertValue(second, "new"))
		}
		for index := 10; index < keyCount-10; index += 20 {
			f.caller.commitTransaction(insertBoth(fmt.Sprintf("a/%03dx", index), fmt.Sprintf("b/%03dx", index)))
		}
		for _, m := range f.members {
			requireEqual(c.t, "has loaded nodes", len(m.GetRequests(matchNodeGet)) > 0, m == f.caller)
		}
		f.caller.requireFailure(ledger.ErrKeyExists, insertBoth("a/020", "b/020x"))
		f.caller.requireFailure(ledger.ErrKeyExists, insertBoth("a/040x", "b/040"))
		f.caller.commitTransaction(func(tx *ledger.Tx) error {
			found, err := readValue(tx, "b/060")
			requireEqual(c.t, "value", found, value)
			return err
		})
		f.requireValues("a/010x=new", "b/010x=new", "a/020="+value, "b/020x="+absent, "a/040x="+absent, "b/040="+value)
	}, withCombining, withFixedLayout, func(settings *config.Config) {
		settings.CacheSize, settings.LeafSize, settings.NodeBufferSize, settings.MaxFanout, settings.MaxRootFanout = keyCount*len(value), 4096, 4096, 4, 2
	})
}
