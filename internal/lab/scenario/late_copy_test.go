package scenario_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// incrementBesideRangeDeletion returns a closure that reads an absent key, and then increments a/counter and writes a large value.
// During its first run, a range deletion of the absent key commits and stays an intent.
func (c *cluster) incrementBesideRangeDeletion() closure {
	deleteAbsentKey := runOnFirstRun(func() { c.commitWithoutResolving(deleteRange("a/x", "a/y"), withDedicatedStatus, withLongExpiry) })
	return joinClosures(func(tx *ledger.Tx) error {
		_, err := readValue(tx, "a/x1")
		deleteAbsentKey()
		return err
	}, incrementValues("a/counter"), putValues("a/large="+largeValue))
}

// requireSingleIncrement checks the result of incrementBesideRangeDeletion after deliverCopy. Compaction has made the read valid again by then.
func (c *cluster) requireSingleIncrement(deliverCopy func()) {
	c.t.Helper()
	time.Sleep(10 * scenario.RoundTrip)
	requireEqual(c.t, "rangeDeletionCount", len(c.loadHead("a").RangeDeletions), 0)
	deliverCopy()
	time.Sleep(time.Second)
	c.requireHistory("a/counter", "1")
	c.requireHistory("a/large", largeValue)
}

func withLongResultRetention(settings *config.Config) { settings.ResultRetention = time.Hour }

func TestCommitBehindRangeDeletionDoesNotApplyFromOutboxLater(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		var increment *call
		c.postWithoutCombiner(func(writer *instance) { increment = writer.startTransaction(c.incrementBesideRangeDeletion()) }).ReleaseRequests()
		increment.requireCommit()
		c.requireSingleIncrement(func() { c.electCombiner().requireEvent("combining:received") })
	}, withLongResultRetention)
}

func TestCommitBehindRangeDeletionDoesNotApplyAtOwnerLater(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		f := c.openFleet(2)
		owner, caller := f.selectRoles("a")
		caller.beforeFlip <- func() { owner.requireValues("a/counter=" + absent) } // The owner loads the intent.
		caller.commitTransaction(c.incrementBesideRangeDeletion())
		c.requireSingleIncrement(caller.repeatCalls)
	}, withLongResultRetention)
}

// The writer finds no combiner, and writes the head itself while the PUT of its outbox is in flight. The store applies
// the first PUT and rejects the second. No reply for the head arrives within the timeout of a round.
func TestRejectedOutboxKeepsUnansweredHeadPutInDoubt(t *testing.T) {
	checkRejectedOutbox(t, func(writer *instance, matchFlip, _ scenario.Matcher) []*scenario.Rule {
		return []*scenario.Rule{writer.SuspendRequests(matchFlip)}
	})
}

// The same, but the PUT of the head applies before the timeout, and the GETs after it get no reply either.
func TestRejectedOutboxKeepsAppliedHeadPut(t *testing.T) {
	checkRejectedOutbox(t, func(writer *instance, matchFlip, matchReadBack scenario.Matcher) []*scenario.Rule {
		readBacks := writer.SuspendRequests(scenario.MatchAfter(matchFlip, matchReadBack))
		return []*scenario.Rule{writer.SuspendReplies(matchFlip), readBacks}
	})
}

// The first rule of suspendFlip must match the PUT of the head.
func checkRejectedOutbox(t *testing.T, suspendFlip func(writer *instance, matchFlip, matchReadBack scenario.Matcher) []*scenario.Rule) {
	t.Helper()
	runScenario(t, threePartitions, func(c *cluster) {
		writer := c.openInstance(withCombining, ledger.WithoutCombinerRole(), func(settings *config.Config) { settings.EarlyCommit = false })
		c.markHot("a")
		rules := suspendFlip(writer, c.matchHead(scenario.MethodPut, "a"), c.matchHead(scenario.MethodGet, "a"))
		slots := writer.SuspendRequests(func(request scenario.Request) bool {
			return matchGet(request) && strings.Contains(request.Name, "/outboxes/")
		})
		rejections := writer.FailRequests(matchOutboxPut, objectstore.ErrRejected)
		increment := writer.startTransaction(joinClosures(incrementValues("a"), putValues("b=1")))
		c.waitForMatch(rules[0])
		slots.ReleaseRequests()
		c.waitForMatch(rejections)
		time.Sleep(policy.RoundTimeout + time.Second)
		for _, rule := range rules {
			rule.ReleaseRequests()
		}
		if _, err := increment.waitForResult(); err != nil && !errors.Is(err, ledger.ErrUnknownOutcome) {
			c.t.Errorf("err=%v, expected nil or an unknown outcome", err)
		}
		time.Sleep(time.Second)
		c.requireValues("a=1", "b=1")
	})
}
