package scenario_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/delivery/mailbox"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func matchMailboxSlot(request scenario.Request) bool { return strings.HasSuffix(request.Name, "/slot") }

func matchHeadOrNode(request scenario.Request) bool {
	return strings.Contains(request.Name, "/heads/") || strings.Contains(request.Name, "/objects/")
}

// cutFleet has no peer traffic. The owners of the heads of "a" and "b" keep writing them until stopLoops, and caller owns neither.
type cutFleet struct {
	*fleet
	owner, caller *member
	stopLoops     func()
}

// runCutScenario runs script once the mailboxes are open. The key "b/taken" is in a tree.
func runCutScenario(t *testing.T, script func(f *cutFleet), options ...ledger.Option) {
	t.Helper()
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a/flushed=1", "b/taken=1")
		c.flushHead("a")
		c.flushHead("b")
		f := c.openCutFleet()
		script(f)
		f.stopLoops()
	}, append(options, withCombining, withFixedLayout)...)
}

// openCutFleet returns once the mailboxes are open.
func (c *cluster) openCutFleet() *cutFleet {
	f := &cutFleet{fleet: c.openFleet(4)}
	f.owner, f.caller = f.selectRoles("a", "b")
	stopFirst := c.startClosedLoops([]*member{f.owner}, 2, incrementValues("a"))
	stopSecond := c.startClosedLoops([]*member{f.findOwner(f.caller, "b")}, 2, incrementValues("b"))
	f.stopLoops = func() {
		stopFirst()
		stopSecond()
	}
	f.caller.commitValues("a/warm=1", "b/warm=1")
	time.Sleep(time.Second)
	f.isolateMembers()
	time.Sleep(time.Second)
	f.caller.ClearRequests()
	return f
}

func (f *cutFleet) isolateMembers() {
	f.setCut(true)
	for slices.ContainsFunc(f.members, func(m *member) bool { return !m.getMesh().IsIsolated() }) {
		time.Sleep(scenario.RoundTrip)
	}
}

func (f *cutFleet) setCut(isCut bool) {
	for _, m := range f.members {
		m.SetCut(isCut, isCut)
	}
}

func (f *cutFleet) requireNoDownloadByCaller() {
	f.t.Helper()
	for _, request := range f.caller.GetRequests(matchHeadOrNode) {
		f.t.Errorf("the caller sent %s %s, expected no request for a head or a node", request.Method, request.Name)
	}
}

func TestIsolatedCallerCommitsWithoutHeadsOrNodes(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		publish := func(slug string) closure {
			return joinClosures(insertValue(slug, "1"), insertValue("a/config/"+slug, "1"), addCharge(slug))
		}
		f.caller.commitTransaction(publish("b/new"), withRecord("a/requests/", "first")...)
		time.Sleep(time.Second)
		requireEqual(f.t, "PUTs of the Prewrite, the Commit and the Resolve", len(f.caller.GetRequests(matchPut)), 3)
		requireEqual(f.t, "intentCount", f.countIntents(), 0)

		f.caller.requireReplay("b/new", publish("b/new"), withRecord("a/requests/", "first")...)
		f.caller.requireFailure(ledger.ErrKeyExists, publish("b/taken"), withReusableRecord("a/requests/", "second")...)
		f.caller.commitTransaction(publish("b/other"), withReusableRecord("a/requests/", "second")...)
		f.caller.requireFailure(ledger.ErrKeyExists, insertValue("a/flushed", "2"))
		f.caller.commitTransaction(rewriteCounters("b/taken"))
		f.requireNoDownloadByCaller()
		f.requireValues("a/charges=2", "a/config/b/taken="+absent, "b/taken=2", "b/new=1", "b/other=1")
	})
}

// The partial view in the reply object precedes the last commit. The caller knows of replicas, which have no mailbox.
func TestReadThroughMailboxIsStrong(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		f.stopLoops()
		keys := f.loadHead("a").Keys
		f.caller.getResolver().Partitions.Peers.SliceMaps.StoreSliceMap(keys.Start, slicing.Map{Version: 1, Slices: []slicing.Slice{{Keys: keys, Units: []uint64{1, 2}}}})
		f.caller.commitValues("a/value=old")
		f.owner.commitValues("a/value=new")
		f.caller.commitTransaction(func(tx *ledger.Tx) error {
			value, err := readValue(tx, "a/value")
			requireEqual(f.t, "value", value, "new")
			return err
		})
		f.requireNoDownloadByCaller()
	})
}

func TestCommitThroughMailboxAppliesOnceIfItsOwnerDies(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		f.stopLoops()
		applied := f.owner.SuspendReplies(f.matchHead(scenario.MethodPut, "a"))
		running := f.caller.startTransaction(incrementValues("a/count"))
		f.waitForMatch(applied)
		f.owner.killMember()
		running.requireCommit()
		f.caller.requireEvent("owner:mailbox_call")
		f.requireHistory("a/count", "1")
	})
}

func TestCommitWithoutTimeForMailboxIsNotInDoubt(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		ctx, cancel := context.WithTimeout(f.t.Context(), 5*scenario.RoundTrip)
		defer cancel()
		_, err := f.caller.RunTransaction(ctx, putValues("a/late=1"))
		requireErrorIs(f.t, err, ledger.ErrRetryable)
		requireEqual(f.t, "PUTs", len(f.caller.GetRequests(matchPut)), 0)
	})
}

func TestMailboxesCloseAfterCutAndErasureEmptiesThem(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		f.caller.commitValues("a/erased=secret")
		f.caller.requireEvent("owner:mailbox_call")
		f.setCut(false)
		time.Sleep(10 * time.Second)
		f.owner.ClearRequests()
		time.Sleep(2 * time.Second)
		requireEqual(f.t, "requests for slots", len(f.owner.GetRequests(matchMailboxSlot)), 0)
		f.stopLoops()
		f.requireErasure(func() error { return f.erasePrefix("a/erased") })
	})
	// A later call may replace the secret in its slot, so this fleet makes none.
	runCutScenario(t, func(f *cutFleet) {
		f.caller.commitValues("a/erased=secret")
		f.caller.requireEvent("owner:mailbox_call")
		f.stopLoops()
		f.setCut(false)
		time.Sleep(10 * time.Second)
		f.requireErasure(func() error { return f.erasePrefix("a/erased") })
	})
}

// The eraser would lose every race for a reply object.
func TestSlowErasureEndsWhileMailboxesAreOpen(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		f.caller.commitValues("c/erased=secret", "a/1=1", "a/2=1")
		stopLoops := f.startClosedLoops([]*member{f.caller}, 4, incrementValues("a"))
		f.operator.DelayReplies(matchGet, time.Second)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
		defer cancel()
		f.requireErasure(func() error {
			return f.operator.EraseRange(ctx, ledger.KeyRange{Prefix: "c/erased"}, jobtest.WithNewID())
		})
		stopLoops()
	})
}

// The Commit is too large for the mailbox, so it goes through the store. The Resolve of its blocker has to go with it.
func TestBlockedRequestBesideMailboxTakesItsResolveAlong(t *testing.T) {
	runCutScenario(t, func(f *cutFleet) {
		f.caller.commitValues("b/mailbox=1")
		writer := f.openInstance(withLongExpiry)
		blocker := writer.pauseBeforeFlip(putValues("b/blocked=1", "c/first=1", "c/second=1"))
		matchStatusPut := f.matchHead(scenario.MethodPut, "c")
		writer.SuspendRequests(func(request scenario.Request) bool { return matchPut(request) && !matchStatusPut(request) })
		blocker.resumeFlip().requireCommit()
		assignments := []string{"b/blocked=2"}
		for index := range mailbox.MaxMessageSize/2000 + 1 {
			assignments = append(assignments, fmt.Sprintf("b/large/%d=%s", index, strings.Repeat("x", 2000)))
		}
		f.caller.commitValues(assignments...)
		f.requireValues("b/blocked=2", "c/first=1")
	})
}
