package scenario_test

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// requireCommitWithin commits run in at most roundTripCount round trips to the store, and a few to peers.
func (i *instance) requireCommitWithin(roundTripCount int, run closure) {
	i.t.Helper()
	startedAt := time.Now()
	i.startTransaction(run).requireCommit()
	if duration, limit := time.Since(startedAt), time.Duration(roundTripCount)*scenario.RoundTrip+5*time.Millisecond; duration > limit {
		i.t.Fatalf("the commit took %v, expected at most %v", duration, limit)
	}
}

func (c *cluster) requireVersionCount(key string, expectedCount int) {
	c.t.Helper()
	entries, err := collectEntries(c.openInstance().ScanHistory(c.t.Context(), key, ledger.HistoryQuery{}))
	requireNoError(c.t, err)
	requireEqual(c.t, "versions of "+key, len(entries), expectedCount)
}

func TestOwnersCommitTwoPartitionsInTwoRoundTrips(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		for _, m := range f.members {
			m.commitValues("a=0", "b=0") // It loads the directory.
			time.Sleep(5 * time.Second)
			m.requireCommitWithin(2, putValues("a=1", "b=1"))
		}
	})
}

func TestDuplicateOfRejectedRequestIsNotApplied(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(3).selectRoles("a")
		caller.commitValues("a=1")
		_, err := caller.startTransaction(insertValue("a", "rejected")).waitForResult()
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		caller.commitValues("a=" + absent)
		caller.repeatCalls()
		c.requireHistory("a", "1", absent)
	})
}

func TestCallerRecordsRejectionOfRequestThatItHasForwarded(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		caller.commitValues("a=1")
		late := caller.suspendCalls("rejected")
		_, err := caller.startTransaction(insertValue("a", "rejected")).waitForResult()
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		owner.commitValues("a=" + absent)
		late.releaseCalls()
		time.Sleep(time.Second)
		c.requireHistory("a", "1", absent)
	})
}

func TestDuplicateCallsApplyOnce(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(3).selectRoles("a", "b")
		caller.commitTransaction(incrementValues("a", "b"))
		caller.repeatCalls()
		caller.startReading("a", "b")
		c.compactDatabase()
		caller.repeatCalls()
		c.requireVersionCount("a", 1)
		c.requireVersionCount("b", 1)
	})
}

func TestCommitAppliesOnceIfOwnerDies(t *testing.T) {
	for _, isApplied := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			owner, caller := c.openFleet(3).selectRoles("a")
			suspend := owner.SuspendRequests
			if isApplied {
				suspend = owner.SuspendReplies
			}
			put := suspend(c.matchHead(scenario.MethodPut, "a"))
			started := caller.startTransaction(incrementValues("a"))
			c.waitForMatch(put)
			owner.killMember()
			if roundTripCount := measureRoundTrips(func() { started.requireCommit() }); roundTripCount > 3 {
				c.t.Errorf("isApplied=%t: the commit took %d more round trips, expected a GET, a PUT and some calls", isApplied, roundTripCount)
			}
			put.ReleaseRequests()
			c.requireVersionCount("a", 1)
		})
	}
}

func TestTwoOwnersLoseNoWrite(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		const roundCount = 5
		f := c.openFleet(2)
		f.members[0].SetCut(true, true)
		for range roundCount {
			for _, started := range startOnEach([]*instance{f.members[0].instance, f.members[1].instance}, incrementValues("a", "b")) {
				started.requireCommit()
			}
		}
		for _, m := range f.members {
			requireEqual(c.t, "owner", f.findOwner(m, "a"), m)
		}
		c.requireVersionCount("a", 2*roundCount)
		c.requireVersionCount("b", 2*roundCount)
	})
}

// An earlier revision, which lacks the intent, shows the Resolve as done.
func TestRequestIsNotSettledByRevisionBeforeThatOfItsCaller(t *testing.T) {
	for _, isOwnerReachable := range []bool{true, false} {
		runScenario(t, threePartitions, func(c *cluster) {
			owner, caller := c.openFleet(2).selectRoles("a")
			key, resolver := makeInternalKey("a"), caller.getResolver()
			owner.loadView(key)
			// A partial view evicts an earlier revision from the cache, so that revision has to arrive after it.
			staleReply, laterGets := caller.suspendFirstReply(c.matchHead(scenario.MethodGet, "a"))
			loadErrors := make(chan error, 1)
			go func() {
				loadErrors <- getError(resolver.Partitions.LoadHead(c.t.Context(), key, resolver.Partitions.RequireFresh()))
			}()
			c.waitForMatch(staleReply)
			c.commitWithoutResolving(putValues("a=1"), withDedicatedStatus, withLongExpiry)
			view := c.loadHead("a")
			if !isOwnerReachable {
				var err error
				view, err = resolver.Partitions.LoadExtent(c.t.Context(), head.Extent{Keys: keyrange.ForKey(key)}, resolver.Partitions.RequireFresh())
				requireNoError(c.t, err)
			}
			staleReply.ReleaseRequests()
			requireNoError(c.t, <-loadErrors)
			if !isOwnerReachable {
				owner.killMember()
				time.Sleep(joinTime)
			}
			requireEqual(c.t, "isCachedHeadStale", resolver.Partitions.FindCachedHead(c.t.Context(), key).Revision < view.Revision, true)
			requireEqual(c.t, "intentCount", c.countIntents(), 1)
			laterGets.ReleaseRequests()
			requireNoError(c.t, resolver.ClearIntent(c.t.Context(), view, &view.Intents[0].Owner))
			requireEqual(c.t, "intentCount", c.countIntents(), 0)
		})
	}
}

func TestDeferredResolveTakesNoPutOfItsOwn(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3, withDedicatedStatus).selectRoles("a")
		caller.commitValues("a1=1")
		for range 20 {
			time.Sleep(time.Second)
			caller.requireValues("a2=" + absent)
		}
		caller.commitValues("a2=1")
		requireEqual(c.t, "PUTs", len(owner.GetRequests(c.matchHead(scenario.MethodPut, "a"))), 2)
		requireEqual(c.t, "intentCount", c.countIntents(), 1)
	})
}

func TestDeferredIntentIsResolved(t *testing.T) {
	for name, trigger := range map[string]func(owner, caller *member){
		"after MaxResolveDelay": func(*member, *member) { time.Sleep(2 * config.NewConfig().MaxResolveDelay) },
		"after a read":          func(_, caller *member) { caller.requireValues("a=1") },
		"by Close":              func(owner, _ *member) { requireNoError(owner.t, owner.Close(owner.t.Context())) },
		"after its owner died": func(owner, caller *member) {
			owner.killMember()
			time.Sleep(10 * time.Second)
			caller.requireValues("a=1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				owner, caller := c.openFleet(3, withDedicatedStatus).selectRoles("a")
				caller.commitValues("a=1")
				requireEqual(c.t, "intentCount", c.countIntents(), 1)
				trigger(owner, caller)
				time.Sleep(2 * time.Second)
				requireEqual(c.t, "intentCount", c.countIntents(), 0)
				c.requireHistory("a", "1")
			})
		})
	}
}

// The Resolve has to load the head, which the cache does not keep.
func TestOwnerResolvesBlockerOfItsOwnRequest(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, _ := c.openFleet(2, func(settings *config.Config) { settings.CacheSize = 64 }).selectRoles("a")
		c.commitWithoutResolving(putValues("a=1"), withDedicatedStatus, withLongExpiry)
		owner.commitValues("a=2")
		c.requireHistory("a", "1", "2")
	})
}

// A GET and a PUT take two round trips. While the owner defers the Resolve, the intent's status lookup is a third.
func TestStoreOnlyWriterDoesNotWaitForAbortedAttemptOfPeer(t *testing.T) {
	for delay, roundTripCount := range map[time.Duration]int{2 * scenario.RoundTrip: 3, 2 * config.NewConfig().MaxResolveDelay: 2} {
		runScenario(t, threePartitions, func(c *cluster) {
			_, caller := c.openFleet(3, withDedicatedStatus).selectRoles("a", "b")
			c.operator.commitValues("b=1")
			c.flushHead("b")
			_, err := caller.startTransaction(joinClosures(putValues("a=aborted"), insertValue("b", "2"))).waitForResult()
			requireErrorIs(c.t, err, ledger.ErrKeyExists)
			time.Sleep(delay)
			c.operator.requireCommitWithin(roundTripCount, putValues("a=1"))
		})
	}
}

func TestCallerMergesIfOwnerLacksMergeFunction(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		caller.getResolver().Settings.MergeFunctions[config.MergeID{Name: "concatenate", Version: 1}] = func(current []byte, _ bool, operand []byte) ([]byte, error) {
			return slices.Concat(current, operand), nil
		}
		for range 2 {
			caller.commitTransaction(func(tx *ledger.Tx) error {
				tx.MergeValue("a", "concatenate", 1, []byte("x"))
				return nil
			})
		}
		owner.requireEvent("owner:request")
		c.requireHistory("a", "x", "xx")
	})
}

func TestWriterFinishesMergeOfWhichItHasOnlyAPartialView(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.operator.commitValues("a=1", "b1=1")
		f := c.openFleet(3)
		_, caller := f.selectRoles("b")
		merger, view := c.openInstance(), c.loadHead("b")
		absorb := merger.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		go func() { _ = merger.getResolver().Partitions.Maintenance.MergeHead(c.t.Context(), view) }() // It ends with the test.
		c.waitForMatch(absorb)
		// The caller is left without an owner after that one has refused the request.
		refusal := caller.suspendCallReplies("written")
		write := caller.startTransaction(putValues("b2=written"))
		waitForChannel(c.t, "reply", refusal.matched)
		caller.getMesh().Resign()
		for _, m := range f.members {
			if m != caller {
				m.killMember()
			}
		}
		refusal.releaseCalls()
		_, err := write.waitForResult()
		requireErrorIs(c.t, err, nil)
		caller.requireEvent("maintenance:merge")
		requireEqual(c.t, "entries", c.openInstance().scanDatabase(), "a=1 b1=1 b2=written")
		c.requireIntact()
	})
}

// The member that relays the caller's requests writes nothing itself, so its cached head becomes outdated.
func TestRelayedWriterNoticesSplit(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(4)
		owner, _ := f.selectRoles("a")
		for _, caller := range slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return m == owner }) {
			f.network.SetLinkCut(caller.Node, owner.Node, true)
			caller.commitValues("a1=1", "a9=1")
			if relay := f.findOwner(caller, "a"); relay != caller {
				relay.requireEvent("owner:relayed")
				c.splitAt("a5")
				c.advanceWatermarks()
				caller.requireCommitWithin(20, putValues("a1=2", "a9=2", "b=2"))
				return
			}
			f.network.HealFaults()
			time.Sleep(joinTime)
		}
		c.t.Fatal("no caller has a relay")
	})
}

// The splitter dies before it creates the new head. The directory then lacks that head, and the caches of the owner and the caller lack the split.
func TestPlanReplacesOutdatedHeads(t *testing.T) {
	for name, read := range map[string]closure{
		"after a refused Prewrite": joinClosures(),
		"beside a range from the store": func(tx *ledger.Tx) error {
			_, err := tx.GetRange(ledger.Query{Prefix: "a"})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInBothPlacements(t, threePartitions, func(c *cluster) {
				owner, caller := c.openFleet(3).selectRoles("a")
				owner.loadView(makeInternalKey("a"))
				splitter, view := c.openInstance(), caller.loadView(makeInternalKey("a"))
				split := splitter.SuspendReplies(scenario.MatchAfter(c.matchHead(scenario.MethodPut, "a"), scenario.MatchAll))
				go func() {
					_ = splitter.getResolver().Partitions.Maintenance.SplitHead(c.t.Context(), view, []string{makeInternalKey("a5")})
				}() // It ends with the test.
				c.waitForMatch(split)
				caller.requireCommitWithin(20, joinClosures(read, putValues("a1=2", "a9=2")))
			})
		})
	}
}

func TestRetryCommitsOverRefusalThatOwnerHasNotSeen(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		f.members[0].commitTransaction(putValues("a=1"), ledger.WithIdempotencyKey("first"))
		_, err := c.operator.RunTransaction(c.t.Context(), insertValue("a", "2"), ledger.WithIdempotencyKey("second"), ledger.WithReusableKey())
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		time.Sleep(time.Second)
		f.members[0].commitTransaction(putValues("a=2"), ledger.WithIdempotencyKey("second"))
	})
}

func TestInstanceThatCannotWriteToStoreCannotWriteThroughPeer(t *testing.T) {
	for name, isRejected := range map[string]scenario.Matcher{
		"read-only":  matchPut,
		"unverified": func(request scenario.Request) bool { return matchPut(request) && request.Name == "probe" },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				f, restricted := c.openFleet(3), scenario.NewConnection(c.store)
				f.members[0].commitValues("a=1")
				restricted.FailRequests(isRejected, objectstore.ErrRejected)
				c.store = restricted
				reader := f.openMember()
				time.Sleep(joinTime)
				_, err := reader.RunTransaction(c.t.Context(), putValues("a=2"))
				requireErrorIs(c.t, err, objectstore.ErrRejected)
				reader.requireValues("a=1")
				for _, m := range f.members {
					if reply, err := reader.SendRequest(c.t.Context(), m.GetEndpoint(), nil); err == nil {
						c.t.Fatalf("reply=%q, expected that a member refuses the connection", reply)
					}
				}
			})
		})
	}
}

func TestCallerCommitsIfOwnerHasLostWriteAccess(t *testing.T) {
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		owner.FailRequests(matchPut, objectstore.ErrRejected)
		for _, pair := range []string{"a=1", "a=2", "a=3"} {
			caller.requireCommitWithin(10, putValues(pair, "b=1"))
		}
		c.requireHistory("a", "1", "2", "3")
	})
}
