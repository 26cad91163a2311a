package scenario_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const smallFlushSize = 2 << 10

var mediumValue = strings.Repeat("v", 500)

func withSmallHeads(settings *config.Config) {
	settings.FlushSize, settings.MaxHeadSize = smallFlushSize, 8*smallFlushSize
}

// A new process serves the first claim. One that seemed long-lived, as a thawed function does, serves the next.
func TestProcessesThatEndAfterOneCommitKeepHeadSmall(t *testing.T) {
	for isNew, maxSize := range map[bool]int{true: smallFlushSize, false: 2 * smallFlushSize} {
		runScenario(t, nil, func(c *cluster) {
			openProcess := c.openInstance
			if isNew {
				openProcess = c.openShortLivedInstance
			}
			for index := range 40 {
				process := openProcess()
				process.commitValues(fmt.Sprintf("a%d=%s", index, mediumValue))
				process.killProcess()
				if size := c.loadHead("a").GetWriteSize(); size > maxSize {
					c.t.Fatalf("isNew=%v: the head has %d bytes after process %d, expected at most %d", isNew, size, index, maxSize)
				}
				time.Sleep(time.Second)
			}
		}, withSmallHeads)
	}
}

func TestShortLivedProcessFlushesFullHeadThatDeadProcessClaimed(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.fillHeadWithoutFlushing()
		c.openShortLivedInstance().commitValues("b=1")
		c.requireValues("a0="+mediumValue, "b=1")
	}, withSmallHeads)
}

func TestWriteWaitsForSlowFlushOfFullHead(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.fillHeadWithoutFlushing()
		write := c.openInstance().startTransaction(putValues("b=1"))
		time.Sleep(3 * time.Duration(policy.OverloadTimeout))
		c.flushHead("a")
		write.requireCommit()
	}, withSmallHeads)
}

// fillHeadWithoutFlushing leaves the only head full, with the claim of a dead process.
func (c *cluster) fillHeadWithoutFlushing() {
	for index := 0; c.loadHead("a").GetWriteSize() <= 8*smallFlushSize; index++ {
		writer := c.openInstance()
		writer.SuspendRequests(matchObjectPut)
		writer.commitValues(fmt.Sprintf("a%d=%s", index, mediumValue))
		writer.killProcess()
		time.Sleep(time.Second)
	}
	if claimCount := c.loadHead("a").Load.ClaimCount; claimCount < 4 {
		c.t.Fatalf("claimCount=%d, expected a claim with a long timeout", claimCount)
	}
}

func TestShortLivedProcessesResolveTheIntentsOfEarlierOnes(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		for index := range 5 * policy.MinExpiredIntentCount {
			c.commitWithoutResolving(putValues(fmt.Sprintf("a%d=1", index), fmt.Sprintf("b%d=1", index)), withLongExpiry)
		}
		time.Sleep(3 * time.Hour)
		process := c.openShortLivedInstance()
		process.commitValues("a=1", "b=1")
		process.killProcess()
		process.requireEvent("intents:looked_up")
		if intentCount := c.countIntents(); intentCount > 1 {
			c.t.Fatalf("intentCount=%d, expected at most that of the last process", intentCount)
		}
	})
}

func TestShortLivedProcessesDoNotBecomeCombiners(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		processes := make([]*instance, 8)
		for index := range processes {
			processes[index] = c.openShortLivedInstance(withCombining)
		}
		for _, call := range startOnEach(processes, putValues("a=1")) {
			call.requireCommit()
		}
		for _, process := range processes {
			requireEqual(c.t, "takeoverCount", process.getCounter("combining:takeover"), 0)
		}
	})
}
