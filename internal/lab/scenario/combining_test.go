package scenario_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
)

func matchOutboxPut(request scenario.Request) bool {
	return matchPut(request) && strings.Contains(request.Name, "/outboxes/")
}

func matchLease(request scenario.Request) bool { return strings.Contains(request.Name, "/leases/") }

// markHot makes instances that combine send their requests for key's head to the first group.
func (c *cluster) markHot(key string) {
	c.t.Helper()
	c.editHead(key, func(h *head.Head) {
		h.Load.Group, h.Load.MeanInterval, h.Load.UpdatedAt = 1, 1000, uint64(time.Now().UnixMicro())
	})
}

// electCombiner returns a new instance that has taken over the partition of a, and has read every outbox.
func (c *cluster) electCombiner() *instance {
	c.t.Helper()
	combiner := c.openInstance(withCombining)
	c.markHot("a")
	combiner.commitValues("a/election=1")
	requireEqual(c.t, "IsCombiner", combiner.GetStats().IsCombiner, true)
	return combiner
}

// runIncrements lets writers increment a for duration, while step runs after one
// second. It checks the sum, and returns the longest time that a commit took.
func runIncrements(c *cluster, writers []*instance, duration time.Duration, step func()) (longest time.Duration) {
	c.t.Helper()
	timer := time.AfterFunc(time.Second, step)
	defer timer.Stop()
	var mutex sync.Mutex
	startedAt := make([]time.Time, len(writers))
	commitCounts := runWriters(c, writers, duration, func(writerIndex, commitIndex int) closure {
		mutex.Lock()
		defer mutex.Unlock()
		if commitIndex > 0 {
			longest = max(longest, time.Since(startedAt[writerIndex]))
		}
		startedAt[writerIndex] = time.Now()
		return incrementValues("a")
	})
	c.requireValues(fmt.Sprintf("a=%d", sumCounts(commitCounts)))
	return longest
}

func TestKilledCombinerIsReplaced(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writers := c.openInstances(8, withCombining)
		combiner := c.electCombiner()
		if longest := runIncrements(c, writers, 4*time.Second, combiner.killProcess); longest > time.Second {
			c.t.Errorf("a commit took %v, expected at most 1s", longest)
		}
		combiner.requireEvent("combining:received")
		requireEqual(c.t, "hasSuccessor", slices.ContainsFunc(writers, func(i *instance) bool { return i.getCounter("combining:takeover") > 0 }), true)
	})
}

// Another sender gets the lease although it posts one round trip later. Without one, the commit does not wait for policy.LeaseTimeout.
func TestCombinerYieldsFreeLeaseOfAnotherGroupBriefly(t *testing.T) {
	for senderCount := range 2 {
		runScenario(t, threePartitions, func(c *cluster) {
			combiner, senders := c.electCombiner(), c.openInstances(senderCount, withCombining)
			c.markHot("b")
			c.editHead("b", func(h *head.Head) { h.Load.Group = 2 })
			combiner.requireValues("b=" + absent)
			for _, sender := range senders {
				sender.requireValues("b=" + absent)
				time.AfterFunc(scenario.RoundTrip, func() { sender.commitValues("b/other=1") })
			}
			combiner.requireCommitWithin(8+2*senderCount, incrementValues("b"))
			time.Sleep(time.Second)
			requireEqual(c.t, "takeoverCount", combiner.getCounter("combining:takeover"), uint64(2-senderCount))
		})
	}
}

func TestCombinerThatIsShortOfCPUHandsOver(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		limited := c.openInstance(withCombining, func(settings *config.Config) { settings.MaxSchedulingDelay = 0 })
		c.markHot("a")
		limited.commitValues("a/election=1")
		requireEqual(c.t, "IsCombiner at the start", limited.GetStats().IsCombiner, true)
		writers := append(c.openInstances(3, withCombining), limited)
		if longest := runIncrements(c, writers, 17*time.Second, func() {}); longest > time.Second {
			c.t.Errorf("a commit took %v, expected at most 1s", longest)
		}
		limited.requireEvent("combining:starved")
		requireEqual(c.t, "IsCombiner at the end", limited.GetStats().IsCombiner, false)
	})
}

// The combiner applies the Commit at once, and each poll for its result takes 1.5 s.
func TestSenderLearnsResultFromSlowPolls(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		const delay, maxDuration = 1500 * time.Millisecond, 4 * time.Second
		writer := c.openInstance(withCombining)
		c.electCombiner()
		writer.commitValues("a/warm-up=1")
		writer.DelayReplies(scenario.MatchAfter(matchOutboxPut, c.matchHead(scenario.MethodGet, "a")), delay)
		startedAt := time.Now()
		writer.commitTransaction(incrementValues("a"))
		if duration := time.Since(startedAt); duration > maxDuration {
			c.t.Errorf("the commit took %v, expected at most %v", duration, maxDuration)
		}
		c.requireHistory("a", "1")
	})
}

// The combiner's requests, or their replies, arrive two seconds late, after its successor has applied the same batch.
func TestFrozenCombinerAppliesNothingTwice(t *testing.T) {
	suspensions := map[string]func(*scenario.Connection, scenario.Matcher) *scenario.Rule{
		"requests": (*scenario.Connection).SuspendRequests, "replies": (*scenario.Connection).SuspendReplies,
	}
	for name, suspend := range suspensions {
		t.Run(name, func(t *testing.T) {
			runInBothPlacements(t, nil, func(c *cluster) {
				writers := c.openInstances(4, withCombining)
				combiner := c.electCombiner()
				runIncrements(c, writers, 5*time.Second, func() {
					rule := suspend(combiner.Connection, scenario.MatchAll)
					time.Sleep(2 * time.Second)
					rule.ReleaseRequests()
				})
				combiner.requireEvent("combining:received")
			})
		})
	}
}

// Every outbox body is stored again in a new slot, before and after the watermark has passed its requests.
func TestReplayedOutboxesApplyNothingTwice(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writers := c.openInstances(4, withCombining)
		c.electCombiner()
		commitCounts := runWriters(c, writers, 2*time.Second, func(int, int) closure { return incrementValues("a") })
		var posts []scenario.Request
		for _, writer := range writers {
			posts = append(posts, writer.GetRequests(matchOutboxPut)...)
		}
		for index, post := range posts {
			c.overwriteObject(fmt.Sprintf("%s-%d", post.Name, index), post.Body)
		}
		for range 2 {
			time.Sleep(10 * time.Second)
			if receivedCount := c.electCombiner().getCounter("combining:received"); receivedCount < uint64(len(posts)) || len(posts) == 0 {
				c.t.Fatalf("receivedCount=%d, expected at least the %d replayed posts", receivedCount, len(posts))
			}
			c.requireValues(fmt.Sprintf("a=%d", sumCounts(commitCounts)))
			c.compactDatabase()
		}
	})
}

// postWithoutCombiner starts run on an instance that declines the role. It returns when
// the request is in an outbox. The instance writes the head itself after the rule's release.
func (c *cluster) postWithoutCombiner(start func(*instance), options ...ledger.Option) *scenario.Rule {
	c.t.Helper()
	writer := c.openInstance(append(options, withCombining, ledger.WithoutCombinerRole())...)
	c.markHot("a")
	lease, post := writer.SuspendRequests(matchLease), writer.SuspendReplies(matchOutboxPut)
	start(writer)
	c.waitForMatch(post)
	post.ReleaseRequests()
	return lease
}

// The sender has seen the insert fail, and its copy in the outbox is read after the key is deleted.
func TestRejectedRequestDoesNotApplyFromOutboxLater(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=taken")
		var claim *call
		c.postWithoutCombiner(func(writer *instance) { claim = writer.startTransaction(insertValue("a", "rejected")) }).ReleaseRequests()
		requireErrorIs(c.t, getError(claim.waitForResult()), ledger.ErrKeyExists)
		c.operator.commitValues("a=" + absent)
		c.electCombiner().requireEvent("combining:received")
		c.requireHistory("a", "taken", absent)
	})
}

// The sender finds its posted prewrite blocked and sends it again. The first copy is read after that.
func TestBlockedPrewriteIsNotAppliedAgainFromOutbox(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		rival := c.openInstance(withDedicatedStatus)
		var increment *call
		var writer *instance
		prewritten, resume := make(chan struct{}), make(chan struct{})
		c.postWithoutCombiner(func(i *instance) {
			writer = i
			writer.beforeFlip <- func() {
				close(prewritten)
				<-resume
			}
			increment = writer.startTransaction(incrementValues("a"))
		}, withDedicatedStatus, withLongExpiry, withClockOffset(time.Second))
		blocker := rival.pauseBeforeFlip(incrementValues("a"))
		time.Sleep(3 * scenario.RoundTrip)
		blocker.resumeFlip().requireCommit()
		waitForChannel(c.t, "confirmed prewrite", prewritten)
		combiner := c.electCombiner()
		close(resume)
		increment.requireCommit()
		writer.requireEvent("intents:blocked")
		combiner.requireEvent("combining:received")
		time.Sleep(5 * time.Second)
		c.requireHistory("a", "1", "2")
	})
}

func TestInstancesThatDeclineRoleStillCommit(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writers := c.openInstances(4, withCombining, ledger.WithoutCombinerRole())
		c.markHot("a")
		runIncrements(c, writers, 3*time.Second, func() {})
		for _, writer := range writers {
			writer.requireEvent("combining:bypassed")
			leasePuts := writer.GetRequests(func(request scenario.Request) bool { return matchPut(request) && matchLease(request) })
			requireEqual(c.t, "leasePutCount", len(leasePuts), 0)
		}
	})
}

func TestCombinerWithoutMergeFunctionNeitherAppliesNorDropsMerge(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		withConcatenation := ledger.WithMergeFunction("concatenate", 2, func(value []byte, _ bool, operand []byte) ([]byte, error) {
			return append(value, operand...), nil
		})
		merge := func(tx *ledger.Tx) error {
			tx.MergeValue("a/merged", "concatenate", 2, []byte("x"))
			return nil
		}
		writers := append(c.openInstances(3, withCombining), c.openInstance(withCombining, withConcatenation))
		combiner := c.electCombiner()
		commitCounts := runWriters(c, writers, 5*time.Second, func(writerIndex, _ int) closure {
			return []closure{incrementValues("a"), incrementValues("a"), incrementValues("a"), merge}[writerIndex]
		})
		writers[3].requireEvent("combining:posted")
		combiner.requireEvent("combining:received")
		c.requireValues("a="+strconv.Itoa(sumCounts(commitCounts[:3])), "a/merged="+strings.Repeat("x", commitCounts[3]))
		requireErrorIs(c.t, getError(combiner.RunTransaction(c.t.Context(), merge)), ledger.ErrInvalidArgument)
	})
}

// Outboxes and leases hold nothing that their owners do not send again.
func TestDamagedOutboxesAndLeasesCostOnlyTime(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writers := c.openInstances(4, withCombining)
		c.electCombiner()
		damagedCount := make(chan int, 1)
		runIncrements(c, writers, 4*time.Second, func() {
			count := 0
			for name, body := range c.readAllObjects() {
				if strings.Contains(name, "/outboxes/") || strings.Contains(name, "/leases/") {
					count++
					c.overwriteObject(name, body[:len(body)/2])
				}
			}
			damagedCount <- count
		})
		if count := <-damagedCount; count < len(writers) {
			c.t.Fatalf("damagedCount=%d, expected at least %d", count, len(writers))
		}
	})
}

// An outbox keeps its last requests until its next use.
func TestErasureRemovesRequestsOfIdleOutbox(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		var commit *call
		c.postWithoutCombiner(func(writer *instance) { commit = writer.startTransaction(putValues("a=secret")) }).ReleaseRequests()
		commit.requireCommit()
		c.requireErasure(func() error { return c.operator.EraseKey(c.t.Context(), "a", jobtest.WithNewID()) })
	})
}

func TestIdleDatabaseSendsNoRequests(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		instances := append(c.openInstances(4, withCombining), c.electCombiner())
		runWriters(c, instances, 2*time.Second, func(writerIndex, commitIndex int) closure {
			return putValues(fmt.Sprintf("a%d=%01000d", writerIndex, commitIndex), fmt.Sprintf("b%d=x", writerIndex))
		})
		time.Sleep(10 * time.Second)
		for _, i := range instances {
			i.ClearRequests()
		}
		time.Sleep(time.Hour)
		for _, i := range instances {
			for _, request := range i.GetRequests(scenario.MatchAll) {
				c.t.Errorf("an idle instance sent %v %s with %d bytes", request.Method, request.Name, len(request.Body))
			}
			requireEqual(c.t, "IsCombiner", i.GetStats().IsCombiner, false)
		}
	})
}
