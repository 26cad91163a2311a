package scenario_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// leaveInDoubt returns the token of a call that ended while its flip was in flight,
// and the rule that suspends the flip or its reply. The instance sends nothing more.
func (c *cluster) leaveInDoubt(isApplied bool, run closure, options ...ledger.TransactionOption) (string, *scenario.Rule) {
	c.t.Helper()
	writer := c.openInstance(withLongExpiry)
	paused := writer.pauseBeforeFlip(run, options...)
	suspend := writer.SuspendRequests
	if isApplied {
		suspend = writer.SuspendReplies
	}
	flip := suspend(scenario.MatchFirst(matchPut))
	writer.killProcess()
	paused.resumeFlip()
	c.waitForMatch(flip)
	return paused.cancelForToken(), flip
}

// ageDatabase runs everything that could lose an old outcome: pruning, flushes,
// splits of the status objects, garbage collection and a month of time.
func (c *cluster) ageDatabase() {
	c.t.Helper()
	c.compactDatabase()
	for _, view := range c.loadAllHeads() {
		if view.Keys.Start != "" {
			c.splitAtInternalKey(view.Keys.Start + "\x00")
		}
	}
	c.operator.commitValues("a9=later", "b9=later")
	c.compactDatabase()
	c.collectGarbage()
	time.Sleep(30 * 24 * time.Hour)
}

func (i *instance) resolveToken(token string) (ledger.Commit, bool) {
	i.t.Helper()
	commit, isCommitted, err := i.ResolveToken(i.t.Context(), token)
	requireNoError(i.t, err)
	return commit, isCommitted
}

func TestTokenOfCommittedTransactionResolvesMuchLater(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		token, _ := c.leaveInDoubt(true, incrementValues("a1", "b1"))
		c.ageDatabase()
		commit, isCommitted := c.openInstance().resolveToken(token)
		requireEqual(c.t, "isCommitted", isCommitted, true)
		entry, err := c.operator.GetEntry(c.t.Context(), "b1")
		requireNoError(c.t, err)
		requireEqual(c.t, "Timestamp", commit.Timestamp, entry.Timestamp)
		requireEqual(c.t, "TransactionID", commit.TransactionID, entry.TransactionID)
		c.requireValues("a1=1", "b1=1")
	})
}

func TestTokenOfLostFlipResolvesMuchLater(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		token, flip := c.leaveInDoubt(false, incrementValues("a1", "b1"))
		c.ageDatabase()
		_, isCommitted := c.openInstance().resolveToken(token)
		requireEqual(c.t, "isCommitted", isCommitted, false)
		flip.ReleaseRequests()
		c.requireValues("a1="+absent, "b1="+absent)
	})
}

// The status object is unchanged when the token is resolved, so the flip could still land.
func TestResolvedTokenKeepsLateFlipFromCommitting(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		token, flip := c.leaveInDoubt(false, incrementValues("a", "b"))
		_, isCommitted := c.openInstance().resolveToken(token)
		requireEqual(c.t, "isCommitted", isCommitted, false)
		flip.ReleaseRequests()
		c.requireValues("a="+absent, "b="+absent)
	})
}

func TestTokenOfAnotherDatabaseIsRefused(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		token, _ := c.leaveInDoubt(true, incrementValues("a"))
		other := &cluster{t: c.t, store: memstore.NewStore(), instanceCount: 1000}
		_, _, err := other.openInstance().ResolveToken(c.t.Context(), token)
		requireErrorIs(c.t, err, ledger.ErrInvalidArgument)
		for _, damaged := range []string{"", "token", token[:len(token)-1], token + "A", strings.ToUpper(token)} {
			_, _, err = c.operator.ResolveToken(c.t.Context(), damaged)
			requireErrorIs(c.t, err, ledger.ErrInvalidArgument)
		}
	})
}

// alterToken returns token with the fields that alter sets, and a valid checksum.
func alterToken(t *testing.T, token string, alter func(*head.Attempt)) string {
	t.Helper()
	d, err := codec.OpenText(codec.KindToken, token)
	requireNoError(t, err)
	var databaseID [8]byte
	d.GetFixed(databaseID[:])
	attempt := head.GetAttempt(d)
	alter(&attempt)
	e := codec.Encoder{Bytes: databaseID[:]}
	head.PutAttempt(&e, attempt)
	return codec.SealText(codec.KindToken, e.Bytes)
}

// A token with a wrong field names another attempt. Aborting that one must not
// affect the committed transaction that has the same ID.
func TestAlteredTokenCannotAbortCommittedTransaction(t *testing.T) {
	for _, key := range []string{"a1", "b"} {
		t.Run(key, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				token, _ := c.leaveInDoubt(true, incrementValues("a1", "a2", "b"))
				c.advanceWatermarks()
				resolver := c.openInstance()
				_, isCommitted := resolver.resolveToken(alterToken(c.t, token, func(attempt *head.Attempt) {
					attempt.PrimaryKey, attempt.BaseRevision = makeInternalKey(key), c.loadHead(key).Revision
				}))
				requireEqual(c.t, "isCommitted", isCommitted, false)
				resolver.requireValues("a1=1", "b=1")
				c.requireValues("a1=1", "b=1")
			})
		})
	}
}

// Its abort record would stay in the head until the watermark reached that revision.
func TestTokenOfFutureRevisionIsRefused(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		token, _ := c.leaveInDoubt(false, incrementValues("a"))
		_, _, err := c.operator.ResolveToken(c.t.Context(), alterToken(c.t, token, func(attempt *head.Attempt) { attempt.BaseRevision += 1 << 20 }))
		requireErrorIs(c.t, err, ledger.ErrInvalidArgument)
		requireEqual(c.t, "statusCount", len(c.loadHead("a").Statuses), 0)
	})
}

func publishSlug(result string) closure {
	return joinClosures(insertValue("a1", result), incrementValues("b1"), func(tx *ledger.Tx) error {
		tx.SetResult([]byte(result))
		return nil
	})
}

func TestIdempotentRetryReturnsFirstResultMuchLater(t *testing.T) {
	for name, prefix := range map[string]string{"own namespace": "", "prefix": "b/requests/"} {
		t.Run(name, func(t *testing.T) {
			runInBothPlacements(t, threePartitions, func(c *cluster) {
				options := []ledger.TransactionOption{ledger.WithIdempotencyKey("request"), ledger.WithIdempotencyPrefix(prefix)}
				token, _ := c.leaveInDoubt(true, publishSlug("first"), options...)
				first, _ := c.operator.resolveToken(token)
				retries := []closure{publishSlug("second"), incrementValues("b1"), func(*ledger.Tx) error { return errors.New("the slug is taken") }}
				for range 2 {
					for _, retry := range retries {
						replay := c.openInstance().commitTransaction(retry, options...)
						requireEqual(c.t, "IsReplay", replay.IsReplay, true)
						requireEqual(c.t, "Result", string(replay.Result), "first")
						requireEqual(c.t, "Timestamp", replay.Timestamp, first.Timestamp)
						requireEqual(c.t, "TransactionID", replay.TransactionID, first.TransactionID)
					}
					c.compactDatabase()
				}
				c.ageDatabase()
				requireEqual(c.t, "IsReplay", c.openInstance().commitTransaction(retries[0], options...).IsReplay, true)
				c.requireHistory("b1", "1")
			})
		})
	}
}

func TestIdempotentRetryRacesWithLateFlip(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		option := ledger.WithIdempotencyKey("request")
		_, flip := c.leaveInDoubt(false, publishSlug("first"), option)
		// The earlier clock gives the retry priority over the first call's intents.
		retry := c.openInstance(withClockOffset(-time.Minute)).commitTransaction(publishSlug("second"), option)
		flip.ReleaseRequests()
		requireEqual(c.t, "IsReplay", retry.IsReplay, false)
		c.requireHistory("a1", "second")
		c.requireHistory("b1", "1")
	})
}

func TestConcurrentCallsWithOneIdempotencyKeyCommitOnce(t *testing.T) {
	const instanceCount = 8
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		replayCount, ids := 0, map[ledger.TransactionID]bool{}
		for _, started := range startOnEach(c.openInstances(instanceCount), publishSlug("result"), ledger.WithIdempotencyKey("request")) {
			commit := started.requireCommit()
			if ids[commit.TransactionID] = true; commit.IsReplay {
				replayCount++
			}
		}
		requireEqual(c.t, "replayCount", replayCount, instanceCount-1)
		requireEqual(c.t, "idCount", len(ids), 1)
		c.requireHistory("b1", "1")
	})
}

func TestFailedCallDoesNotUseIdempotencyKey(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		option := ledger.WithIdempotencyKey("request")
		c.operator.commitValues("a1=taken")
		_, err := c.operator.RunTransaction(c.t.Context(), publishSlug("first"), option, ledger.WithReusableKey())
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		requireEqual(c.t, "IsReplay", c.operator.commitTransaction(incrementValues("b1"), option).IsReplay, false)
		c.requireHistory("b1", "1")
	})
}
