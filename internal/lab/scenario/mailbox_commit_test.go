package scenario_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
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

// Each Commit needs another leaf. In the writer's queue, all would load and keep theirs at once.
func TestOwnerBoundsNodeLoadsForCommitsFromMailbox(t *testing.T) {
	const commitCount, keysPerCommit, maxLoadCount = 60, 5, 32
	value := strings.Repeat("v", 1000)
	runScenario(t, threePartitions, func(c *cluster) {
		keys := formatKeys("a/%03d", (commitCount+2)*keysPerCommit) // The last leaves stay uncached.
		c.operator.commitValues(makePairs(keys, value)...)
		c.flushHead("a")
		f := c.openCutFleet()
		f.stopLoops()
		owner := f.findOwner(f.owner, "a")
		owner.ClearRequests()
		suspended := owner.SuspendRequests(matchNodeGet)
		var calls []*call
		for index := range commitCount {
			calls = append(calls, f.caller.startTransaction(insertValue(keys[index*keysPerCommit], "new")))
		}
		f.waitForMatch(suspended)
		time.Sleep(time.Second)
		names := map[string]struct{}{}
		for _, request := range owner.GetRequests(matchNodeGet) {
			names[request.Name] = struct{}{}
		}
		requireEqual(c.t, "nodes with a running GET", len(names), maxLoadCount)
		suspended.ReleaseRequests()
		for _, running := range calls {
			_, err := running.waitForResult()
			requireErrorIs(c.t, err, ledger.ErrKeyExists)
		}

		time.Sleep(2 * time.Second) // The published call time falls.
		suspended = owner.SuspendRequests(matchNodeGet)
		requireErrorIs(c.t, f.caller.commitWithTimeout(5*time.Second, insertValue(keys[len(keys)-1], "new")), ledger.ErrRetryable)
		f.waitForMatch(suspended)
		suspended.ReleaseRequests()
	}, withCombining, withFixedLayout, func(settings *config.Config) {
		settings.CacheSize, settings.LeafSize, settings.MaxRootFanout = commitCount*len(value), 4096, 256
	})
}

// The owner would otherwise search for all Commits of the first seconds, which have the backlog of the cut too.
func TestCallersSearchOnceMailboxOfBusyHeadOpens(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := &cutFleet{fleet: c.openFleet(4)}
		f.owner, f.caller = f.selectRoles("a", "b")
		stopLoops := c.startClosedLoops([]*member{f.caller}, 30, putValues("a/key=1"))
		time.Sleep(3 * time.Second)
		f.isolateMembers()
		mailboxes, start := f.caller.getResolver().Partitions.Writers.Outboxes.Mailboxes, f.loadHead("a").Keys.Start
		// A commit that precedes the opening does not use the mailbox. The timeout ends before the owner has measured a rate there.
		for deadline := time.Now().Add(1500 * time.Millisecond); !mailboxes.IsKnownOpen(start) && time.Now().Before(deadline); time.Sleep(scenario.RoundTrip) {
			_, _ = mailboxes.LoadView(c.t.Context(), start, policy.SlotPollInterval) // The loop condition checks the result.
		}
		requireEqual(c.t, "RequestsSearches", mailboxes.RequestsSearches(start), true)
		f.caller.commitValues("a/other=1")
		stopLoops()
	}, withCombining, func(settings *config.Config) { settings.TargetDemand, settings.MergeDelay = 2000, 0 })
}

// The reply of the parent names the new head, whose mailbox has a view of it. The caller's directory lacks that head.
func TestCommitFollowsSplitThroughMailboxesWithoutRead(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		separator := ""
		for index := 0; separator == ""; index++ { // The caller must not own the new head.
			candidate := fmt.Sprint("a/m", index)
			if owner, _ := f.owner.getMesh().FindOwner(peer.HashHead(makeInternalKey(candidate))); owner == f.owner.getMesh().GetSelf() {
				separator = candidate
			} else if index > 1000 {
				f.t.Fatal("no separator hashes to the owner")
			}
		}
		paused := f.caller.pauseBeforeFlip(putValues("a/z=1"))
		f.splitInOwner(f.owner, separator)
		stopLoops := f.startClosedLoops([]*member{f.owner}, 2, incrementValues("a/y"))
		for deadline := time.Now().Add(5 * time.Second); !f.owner.getResolver().Partitions.Writers.Outboxes.Mailboxes.IsServing(makeInternalKey(separator)); time.Sleep(scenario.RoundTrip) {
			if time.Now().After(deadline) {
				f.t.Fatal("the mailbox of the new head is still closed after 5 s")
			}
		}
		time.Sleep(4 * scenario.RoundTrip)
		callCount := f.caller.getCounter("owner:mailbox_call")
		paused.resumeFlip().requireCommit()
		requireEqual(f.t, "runCount", paused.runCount, 1)
		requireEqual(f.t, "calls", f.caller.getCounter("owner:mailbox_call")-callCount, 2)
		f.requireNoDownloadByCaller()
		stopLoops()
		f.requireHistory("a/z", "1")
	})
}
