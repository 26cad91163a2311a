package scenario_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// orgKeys has one key in each of 30 partitions.
var orgKeys = formatKeys("org%02d", 30)

func makePairs(keys []string, value string) []string {
	pairs := make([]string, len(keys))
	for index, key := range keys {
		pairs[index] = key + "=" + value
	}
	return pairs
}

// requireWritableWithin2Seconds writes key and expects that to clear all abandoned intents.
func (c *cluster) requireWritableWithin2Seconds(key string) {
	c.t.Helper()
	writer := c.openInstance()
	startedAt := time.Now()
	_, err := writer.RunTransaction(c.t.Context(), putValues(key+"=next"))
	requireNoError(c.t, err)
	if duration := time.Since(startedAt); duration > 2*time.Second {
		c.t.Fatalf("the write of %q took %v, expected at most 2s", key, duration)
	}
}

func TestWriterDiesBeforeFlipWithIntentsOn30Keys(t *testing.T) {
	runInBothPlacements(t, orgKeys, func(c *cluster) {
		c.operator.commitValues(makePairs(orgKeys, "old")...)
		writer := c.openInstance()
		writer.pauseBeforeFlip(putValues(makePairs(orgKeys, "new")...))
		writer.killProcess()
		if intentCount := c.countIntents(); intentCount < len(orgKeys)-1 {
			c.t.Fatalf("intentCount=%d, expected at least %d", intentCount, len(orgKeys)-1)
		}
		before := c.operator.scanDatabase()
		c.requireWritableWithin2Seconds(orgKeys[7])
		time.Sleep(time.Second)
		requireEqual(c.t, "intentCount", c.countIntents(), 0)
		requireEqual(c.t, "scan", before, joinPairs(makePairs(orgKeys, "old")))
		c.requireHistory(orgKeys[7], "old", "next")
		c.requireValues(makePairs(orgKeys[8:], "old")...)
	})
}

func TestWriterDiesAfterFlipWithIntentsOn30Keys(t *testing.T) {
	runInBothPlacements(t, orgKeys, func(c *cluster) {
		c.operator.commitValues(makePairs(orgKeys, "old")...)
		c.commitWithoutResolving(putValues(makePairs(orgKeys, "new")...))
		requireEqual(c.t, "scan", c.operator.scanDatabase(), joinPairs(makePairs(orgKeys, "new")))
		c.requireWritableWithin2Seconds(orgKeys[7])
		// Any read of a head clears its expired intents, and those of the same attempt elsewhere.
		time.Sleep(10 * time.Second)
		c.requireValues(orgKeys[8] + "=new")
		time.Sleep(5 * time.Second)
		requireEqual(c.t, "intentCount", c.countIntents(), 0)
		c.requireHistory(orgKeys[7], "old", "new", "next")
		c.requireValues(makePairs(orgKeys[8:], "new")...)
	})
}

// startAmbiguousClaim claims the slug a. The first PUT of the flip gets no reply,
// and its resends and read-backs are suspended until the returned rule is released.
func startAmbiguousClaim(c *cluster, isApplied bool) (claim *call, flip, resends *scenario.Rule) {
	c.t.Helper()
	writer := c.openInstance()
	claim = writer.pauseBeforeFlip(joinClosures(insertValue("a", "writer"), incrementValues("a1", "b")))
	suspend := writer.SuspendRequests
	if isApplied {
		suspend = writer.SuspendReplies
	}
	flip = suspend(scenario.MatchFirst(matchPut))
	resends = writer.SuspendRequests(scenario.MatchAll)
	claim.resumeFlip()
	c.waitForMatch(flip)
	time.Sleep(4 * scenario.RoundTrip)
	return claim, flip, resends
}

// Other PUTs follow the flip, so the writer's resend gets a 412 and its read-back has another body.
func TestTimedOutFlipThen412WhereWriterWon(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		claim, _, resends := startAmbiguousClaim(c, true)
		_, err := c.operator.RunTransaction(c.t.Context(), insertValue("a", "rival"))
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		for _, view := range c.loadAllHeads() {
			c.rewriteHead(view)
		}
		resends.ReleaseRequests()
		claim.requireCommit()
		requireEqual(c.t, "runCount", claim.runCount, 1)
		c.requireHistory("a", "writer")
		c.requireHistory("b", "1")
	})
}

func TestTimedOutFlipThen412WhereWriterLost(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		claim, flip, resends := startAmbiguousClaim(c, false)
		c.operator.commitTransaction(insertValue("a", "rival"))
		flip.ReleaseRequests()
		resends.ReleaseRequests()
		_, err := claim.waitForResult()
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		c.requireHistory("a", "rival")
		c.requireValues("a1="+absent, "b="+absent)
	})
}

// The commit record has left the head and the intents are resolved when the writer reads back.
func TestCommittedStatusOutlivesWatermarkWhileOwnerIsInDoubt(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		claim, _, resends := startAmbiguousClaim(c, true)
		c.compactDatabase()
		resends.ReleaseRequests()
		claim.requireCommit()
		requireEqual(c.t, "runCount", claim.runCount, 1)
		c.requireHistory("b", "1")
	})
}

// startAbortedWriter pauses a writer that increments a1, a2 and b, and lets a rival
// abort it by incrementing b.
func startAbortedWriter(c *cluster) *call {
	c.t.Helper()
	paused := c.openInstance().pauseBeforeFlip(incrementValues("a1", "a2", "b"))
	rival := c.openInstance()
	rival.commitTransaction(incrementValues("b"))
	rival.requireEvent("intents:aborted")
	return paused
}

func requireSecondAttemptCommits(c *cluster, paused *call) {
	c.t.Helper()
	paused.resumeFlip().requireCommit()
	requireEqual(c.t, "runCount", paused.runCount, 2)
	c.requireHistory("a1", "1")
	c.requireHistory("b", "1", "2")
}

func TestPausedWriterResumesAfterAbort(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) { requireSecondAttemptCommits(c, startAbortedWriter(c)) })
}

func TestPausedWriterResumesAfterAbortRecordIsPruned(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		paused := startAbortedWriter(c)
		c.compactDatabase()
		for _, view := range c.loadAllHeads() {
			requireEqual(c.t, "statusCount", len(view.Statuses), 0)
		}
		requireSecondAttemptCommits(c, paused)
	})
}

// No abort is recorded: the watermark alone tells the rival that the attempt cannot commit.
func TestPausedWriterResumesAfterWatermarkPassed(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		paused := c.openInstance(withLongExpiry).pauseBeforeFlip(incrementValues("a1", "a2", "b"))
		c.advanceWatermarks()
		c.operator.commitTransaction(incrementValues("b"))
		requireEqual(c.t, "abortCount", c.operator.getCounter("intents:aborted"), 0)
		requireSecondAttemptCommits(c, paused)
	})
}

// The watermark passes a Prewrite whose sender has no reply. It is sent again only if it left no write.
func TestPrewriteBelowWatermarkIsAppliedOnce(t *testing.T) {
	for name, suspend := range map[string]func(*scenario.Connection, scenario.Matcher) *scenario.Rule{
		"not applied": (*scenario.Connection).SuspendRequests,
		"applied":     (*scenario.Connection).SuspendReplies,
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				writer := c.openInstance(withLongExpiry)
				matchPrewrite := c.matchHead(scenario.MethodPut, "b")
				readBacks := writer.SuspendRequests(scenario.MatchAfter(matchPrewrite, c.matchHead(scenario.MethodGet, "b")))
				prewrite := suspend(writer.Connection, matchPrewrite)
				increment := writer.startTransaction(incrementValues("a1", "a2", "b"))
				c.waitForMatch(prewrite)
				c.advanceWatermark(c.loadHead("b"))
				prewrite.StopMatching()
				readBacks.ReleaseRequests()
				increment.requireCommit()
				prewrite.ReleaseRequests()
				requireEqual(c.t, "runCount", increment.runCount, 1)
				c.requireHistory("a1", "1")
				c.requireHistory("b", "1")
			})
		})
	}
}

func TestHundredsOfInstancesClaimOneSlug(t *testing.T) {
	const instanceCount = 200
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		claims := make([]*call, instanceCount)
		for index, claimant := range c.openInstances(instanceCount, withCombining) {
			claims[index] = claimant.startTransaction(joinClosures(insertValue("a", fmt.Sprint(index)), putValues(fmt.Sprintf("b%d=owner", index))))
		}
		var owners []int
		for index, claim := range claims {
			if _, err := claim.waitForResult(); err == nil {
				owners = append(owners, index)
			} else {
				requireErrorIs(c.t, err, ledger.ErrKeyExists)
			}
		}
		requireEqual(c.t, "ownerCount", len(owners), 1)
		requireEqual(c.t, "state", c.operator.scanDatabase(), fmt.Sprintf("a=%d b%d=owner", owners[0], owners[0]))
	})
}

// Every kind of error reply says nothing about whether the PUT took effect.
func TestAmbiguousPutIsAppliedOnce(t *testing.T) {
	for _, reply := range []error{errors.New("HTTP 500"), objectstore.ErrConcurrentWrite, objectstore.ErrThrottled, objectstore.ErrPreconditionFailed} {
		t.Run(reply.Error(), func(t *testing.T) {
			runInBothPlacements(t, threePartitions, func(c *cluster) {
				writer := c.openInstance()
				writer.FailReplies(matchPut, reply)
				for range 3 {
					writer.commitTransaction(incrementValues("a", "b"))
				}
				c.requireHistory("a", "1", "2", "3")
				c.requireHistory("b", "1", "2", "3")
			})
		})
	}
}

func TestReplayedPutsChangeNothing(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		for _, value := range []string{"1", "2", "1"} {
			writer.commitValues("a="+value, "b="+value)
		}
		for _, request := range writer.GetRequests(matchPut) {
			requireErrorIs(c.t, writer.ReplayRequest(request), objectstore.ErrPreconditionFailed)
		}
		c.requireHistory("b", "1", "2", "1")
	})
}

// The split follows a PUT whose reply is lost. The sender must find its result in the new head.
func TestOutcomeOfAmbiguousPutSurvivesSplit(t *testing.T) {
	runInBothPlacements(t, nil, func(c *cluster) {
		writer := c.openInstance(withLongExpiry)
		put := writer.SuspendReplies(scenario.MatchFirst(c.matchHead(scenario.MethodPut, "b")))
		increment := writer.startTransaction(incrementValues("b"))
		c.waitForMatch(put)
		readBacks := writer.SuspendRequests(scenario.MatchAll)
		c.splitAt("b")
		readBacks.ReleaseRequests()
		increment.requireCommit()
		requireEqual(c.t, "runCount", increment.runCount, 1)
		c.requireHistory("b", "1")
	})
}

func TestCutOffWriterGetsRetryableError(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		writer := c.openInstance()
		prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		_, err := writer.RunTransaction(c.t.Context(), incrementValues("a1", "a2", "b"))
		requireErrorIs(c.t, err, ledger.ErrRetryable)
		writer.killProcess()
		prewrite.ReleaseRequests()
		requireEqual(c.t, "state", c.operator.scanDatabase(), "")
		c.requireWritableWithin2Seconds("b")
	})
}

// The Prewrite of b arrives below the watermark of a merged head, which has the attempt's intent on a.
func TestIntentOfAnotherPartDoesNotCompletePrewrite(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("b=0")
		writer := c.openInstance(withLongExpiry, withDedicatedStatus)
		prewrite := writer.SuspendRequests(c.matchHead(scenario.MethodPut, "b"))
		gets := writer.SuspendRequests(scenario.MatchAfter(matchPut, c.matchHead(scenario.MethodGet, "b")))
		commit := writer.startTransaction(putValues("a=1", "b=1"))
		c.waitForMatch(prewrite)
		c.mergeHead("b")
		c.advanceWatermark(c.loadHead("b"))
		prewrite.ReleaseRequests()
		gets.ReleaseRequests()
		commit.requireCommit()
		c.requireValues("a=1", "b=1")
	})
}
