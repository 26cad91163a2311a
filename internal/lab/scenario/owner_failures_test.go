package scenario_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// cutLinks loses the messages between the members of first and those of second.
func (f *fleet) cutLinks(first, second []*member) {
	for _, from := range first {
		for _, to := range second {
			f.network.SetLinkCut(from.Node, to.Node, true)
			f.network.SetLinkCut(to.Node, from.Node, true)
		}
	}
}

// countHeadReaders returns how many members have sent a GET of key's head.
func (f *fleet) countHeadReaders(key string) (readerCount int) {
	for _, m := range f.members {
		readerCount += min(len(m.GetRequests(f.matchHead(scenario.MethodGet, key))), 1)
	}
	return readerCount
}

func TestOnlyOneMemberReadsHeadAfterFailure(t *testing.T) {
	// Each fault returns the members that then read.
	for name, injectFault := range map[string]func(f *fleet) []*member{
		"five owners in turn are killed": func(f *fleet) []*member {
			survivors := slices.Clone(f.members)
			for range 5 {
				owner := f.findOwner(survivors[0], "a")
				owner.killMember()
				survivors = slices.DeleteFunc(survivors, func(m *member) bool { return m == owner })
				survivors[0].requireValues("a1=1")
			}
			return survivors
		},
		"one caller cannot reach the owner": func(f *fleet) []*member {
			ranked := f.rankMembers("a")
			f.cutLinks(ranked[:1], ranked[4:5])
			return ranked
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				f := c.openFleet(10)
				c.operator.commitValues("a1=1", "a2=1")
				readers := injectFault(f)
				for _, m := range f.members {
					m.ClearRequests()
				}
				for _, m := range readers {
					requireEqual(c.t, "values", m.readInOrder("a1", "a2", func() {}), [2]string{"1", "1"})
				}
				requireEqual(c.t, "readerCount", f.countHeadReaders("a"), 1)
			})
		})
	}
}

func TestReadThatFailsValidationUsesOnlyPartialViews(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		_, caller := c.openFleet(4).selectRoles("a", "b")
		c.operator.commitValues("a=1", "b=1")
		requireEqual(c.t, "values", caller.readInOrder("a", "b", func() { c.operator.commitValues("a=2", "b=2") }), [2]string{"2", "2"})
		caller.requireEvent("retries:second_pass")
		for _, key := range []string{"a", "b"} {
			requireEqual(c.t, "count of head GETs", len(caller.GetRequests(c.matchHead(scenario.MethodGet, key))), 0)
		}
	})
}

func TestOwnerResignsOnlyIfWholeStoreIsSilent(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		ranked := c.openFleet(4).rankMembers("a")
		owner, caller := ranked[0], ranked[3]
		c.operator.commitValues("a=1")
		slowHead := owner.DelayReplies(c.matchHead(scenario.MethodGet, "a"), 2*time.Second)
		caller.requireValues("a=1")
		requireEqual(c.t, "resignations", owner.getCounter("peer.health:resigned"), 0)

		slowHead.StopMatching()
		owner.SuspendRequests(scenario.MatchAll)
		caller.requireValues("a=1")
		requireEqual(c.t, "resignations", owner.getCounter("peer.health:resigned"), 1)
		requireEqual(c.t, "count of head GETs", len(caller.GetRequests(c.matchHead(scenario.MethodGet, "a"))), 0)
	})
}

func TestBothSidesOfPeerPartitionCommitToBusyHead(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(8)
		c.operator.commitValues("a=0")
		stopLoops := c.startClosedLoops(f.members, 3, incrementValues("a"))
		time.Sleep(2 * time.Second)
		f.cutLinks(f.members[:4], f.members[4:])
		time.Sleep(8 * time.Second)
		f.network.HealFaults()
		time.Sleep(4 * time.Second)
		commitCount, maxLatency := stopLoops()
		c.requireCounter("a", commitCount, 1000)
		requireAtMost(c.t, "maxLatency", maxLatency, 2500*time.Millisecond)
	}, withCombining)
}

func TestFormerOwnerLeavesItsQueueToNewOwner(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		ranked := c.openFleet(4).rankMembers("a")
		c.operator.commitValues("a=0")
		stopLoops := c.startClosedLoops(ranked[1:], 3, incrementValues("a"))
		time.Sleep(2 * time.Second)
		ranked[0].ClearRequests()
		requireNoError(c.t, ranked[0].getResolver().Store.Close(c.t.Context())) // As after a handover that has failed.
		time.Sleep(time.Second)
		commitCount, _ := stopLoops()
		c.requireCounter("a", commitCount, 100)
		requireEqual(c.t, "posted requests", ranked[0].getCounter("combining:posted"), 0)
		if putCount := len(ranked[0].GetRequests(c.matchHead(scenario.MethodPut, "a"))); putCount > 1 {
			c.t.Errorf("putCount=%d, expected at most 1", putCount)
		}
	}, withCombining)
}

func TestJoiningInstanceReadsFewHeadsFromStore(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(1)
		c.operator.commitValues("a=1")
		joiner := &instance{Connection: scenario.NewConnection(c.store), t: c.t}
		joining := joiner.SuspendRequests(func(request scenario.Request) bool {
			return matchPut(request) && strings.Contains(request.Name, "/members/")
		})
		ctx, cancel := context.WithTimeout(c.t.Context(), 10*scenario.RoundTrip) // It ends the wait for the fleet's time.
		defer cancel()
		var err error
		joiner.DB, err = ledger.OpenDatabase(ctx, joiner.Connection, func(settings *config.Config) { settings.Peers = f.network.AddNode() })
		requireNoError(c.t, err)
		defer func() { requireNoError(c.t, joiner.Close(c.t.Context())) }()
		var results []<-chan string
		for range 100 {
			results = append(results, joiner.startReading("a"))
			time.Sleep(20 * time.Millisecond)
		}
		requireEqual(c.t, "calls that used the store", joiner.getCounter("owner:bypassed"), policy.MaxUnjoinedCallCount)
		joining.ReleaseRequests()
		for _, result := range results {
			requireEqual(c.t, "result", <-result, "a=1")
		}
	})
}
