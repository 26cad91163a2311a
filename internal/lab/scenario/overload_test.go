package scenario_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/overload"
)

// refuseCalls fills the member's room for calls up to priority, until release is called.
func (m *member) refuseCalls(priority overload.Priority) (release func()) {
	state, count := m.getResolver().Overload, 0
	for state.ReserveHandler(priority, 0) {
		count++
	}
	return func() {
		for range count {
			state.ReleaseHandler(0)
		}
	}
}

func TestRefusedCallsAreRetryableAndDoNotUseTheStore(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		owner, caller := c.openFleet(3).selectRoles("a")
		caller.commitValues("a=1")
		release, requestCount := owner.refuseCalls(overload.PriorityRunningCommit), len(caller.GetRequests(c.matchHead(scenario.MethodGet, "a")))
		ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
		defer cancel()
		_, commitErr := caller.RunTransaction(ctx, incrementValues("a"))
		_, readErr := caller.GetValue(ctx, "a")
		if !errors.Is(commitErr, ledger.ErrRetryable) || !errors.Is(readErr, ledger.ErrRetryable) || ctx.Err() != nil {
			c.t.Errorf("commitErr=%v readErr=%v ctx.Err()=%v, expected ErrRetryable before the deadline", commitErr, readErr, ctx.Err())
		}
		requireEqual(c.t, "GETs of the head by the caller", len(caller.GetRequests(c.matchHead(scenario.MethodGet, "a"))), requestCount)
		release()
		time.Sleep(5 * time.Second)
		c.requireValues("a=1")
	})
}

// The owner refuses the first copies of a Commit, and has room again when their duplicates arrive.
func TestRefusedCommitWithAnotherCopyIsNotRetryable(t *testing.T) {
	for refusedPriority, expectedErr := range map[overload.Priority]error{overload.PriorityRunningCommit: nil, overload.PriorityInDoubt: ledger.ErrUnknownOutcome} {
		runScenario(t, threePartitions, func(c *cluster) {
			f := c.openFleet(3)
			owner, caller := f.selectRoles("a")
			caller.commitValues("a=1")
			f.network.SetConditions(memnet.Conditions{DuplicateRatio: 1, DuplicateDelay: 10 * time.Second})
			release := owner.refuseCalls(refusedPriority)
			ctx, cancel := context.WithTimeout(c.t.Context(), 2*time.Second)
			defer cancel()
			_, err := caller.RunTransaction(ctx, incrementValues("a"))
			release()
			f.network.SetConditions(memnet.Conditions{})
			time.Sleep(11 * time.Second)
			if requireErrorIs(c.t, err, expectedErr); err == nil {
				c.requireValues("a=2")
			}
		})
	}
}

// The first owner receives the call, and its reply is lost. Any substitute refuses the call.
func TestCallThatAnOwnerHasReceivedIsNeverReportedAsRefused(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		caller := f.openMember(ledger.WithoutPeerWork())
		time.Sleep(joinTime)
		caller.commitValues("a=1")
		start, owner := c.loadHead("a").Keys.Start, f.findOwner(caller, "a")
		for _, m := range f.members {
			if m != owner {
				defer m.refuseCalls(overload.PriorityInDoubt)()
			}
		}
		owner.SetCut(false, true)
		ctx, cancel := context.WithTimeout(overload.WithPriority(c.t.Context(), overload.PriorityRunningCommit), 2*time.Second)
		defer cancel()
		var e codec.Encoder
		e.PutString(start)
		_, err := caller.getResolver().Partitions.Peers.CallOwner(ctx, peer.HashHead(start), peer.MethodFinishMerge, e.Bytes)
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, transport.ErrRefused) {
			c.t.Errorf("err=%v, expected DeadlineExceeded without ErrRefused", err)
		}
	})
}

func TestCommitInDoubtIsNotRetryableWhenItsOwnerRefusesEverything(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(4)
		ranked := f.rankMembers("a")
		ranked[3].commitValues("a=1")
		defer ranked[1].refuseCalls(overload.PriorityInDoubt)()
		ranked[0].SetCut(false, true)
		ctx, cancel := context.WithTimeout(c.t.Context(), time.Second)
		defer cancel()
		if _, err := ranked[3].RunTransaction(ctx, incrementValues("a")); errors.Is(err, ledger.ErrRetryable) {
			c.t.Errorf("err=%v, although the first owner has received the Commit", err)
		}
		c.requireValues("a=2")
	})
}

// Each renewal of the lease takes longer than its timeout, as the combiner waits for its CPU.
func TestLateCombinerKeepsItsLease(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		combiner := c.openInstance(withCombining, func(settings *config.Config) {
			settings.MaxSchedulingDelay = time.Second
			settings.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
				return background.MeasureSchedulingDelay(ctx, interval) + 100*time.Millisecond
			}
		})
		writers := c.openInstances(3, withCombining, func(settings *config.Config) { settings.MaxSchedulingDelay = time.Second })
		c.markHot("a")
		combiner.commitValues("a/election=1")
		time.Sleep(500 * time.Millisecond)
		combiner.DelayReplies(func(request scenario.Request) bool { return strings.Contains(request.Name, "/leases/") }, 600*time.Millisecond)
		runIncrements(c, writers, 3*time.Second, func() {})
		for _, writer := range writers {
			requireEqual(c.t, "takeovers", writer.getCounter("combining:takeover"), 0)
		}
		combiner.requireEvent("combining:received")
	})
}

// The owner's PUTs get no reply, so every Commit that it accepts ends in doubt.
func TestCommitBehindBacklogIsRefusedBeforeItIsInDoubt(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		f := c.openFleet(3)
		ranked := f.rankMembers("a")
		ranked[1].commitValues("a=0")
		puts := ranked[0].SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		var backlog sync.WaitGroup
		for index := range 20 {
			backlog.Go(func() { ranked[1].commitValues(fmt.Sprint("a/", index, "=1")) })
		}
		time.Sleep(400 * time.Millisecond)
		ctx, cancel := context.WithTimeout(c.t.Context(), 400*time.Millisecond)
		defer cancel()
		if _, err := ranked[2].RunTransaction(ctx, incrementValues("a")); !errors.Is(err, ledger.ErrRetryable) {
			c.t.Errorf("err=%v, expected ErrRetryable", err)
		}
		puts.ReleaseRequests()
		backlog.Wait()
		c.requireValues("a=0")
	})
}
