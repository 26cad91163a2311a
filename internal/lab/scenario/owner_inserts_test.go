package scenario_test

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
)

// runWithReplicatedLeaves runs script on a partition whose leaves surround the absent key "a-10x", and are not read by its owner.
func runWithReplicatedLeaves(t *testing.T, script func(c *cluster, f *fleet)) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.openInstance().commitValues(makePairs(formatKeys("a-%02d", 20), string(make([]byte, 300)))...)
		c.flushHead("a-10")
		f := c.openReplicaFleet().fleet
		for _, m := range f.members {
			m.commitValues("a=0", "b=0") // It loads the directory.
		}
		time.Sleep(5 * time.Second)
		script(c, f)
	})
}

func TestAbsenceCheckOfCommitOverlapsPrewrite(t *testing.T) {
	runWithReplicatedLeaves(t, func(c *cluster, f *fleet) {
		_, caller := f.selectRoles("a", "b")
		caller.requireCommitWithin(2, joinClosures(insertValue("a-10x", "new"), putValues("a=1", "b=1")))
		c.requireValues("a-10x=new")
	})
}

func TestAbsenceCheckWithoutPrewriteUsesCacheOfReplica(t *testing.T) {
	runWithReplicatedLeaves(t, func(c *cluster, f *fleet) {
		_, caller := f.selectRoles("a", "b")
		caller.requireValues("a-10x=" + absent) // The replica caches the leaf.
		missCount := f.sumCounters("cache.lookups:node_miss")
		caller.commitTransaction(insertValue("a-10x", "new"))
		requireEqual(c.t, "node fetches", f.sumCounters("cache.lookups:node_miss")-missCount, 0)
	})
}

// runWithUncachedLeaves runs script on a partition without replicas whose tree has "a-10", and is as large as CacheSize.
func runWithUncachedLeaves(t *testing.T, script func(c *cluster, owner, caller *member)) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.openInstance().commitValues(makePairs(formatKeys("a-%02d", 400), string(make([]byte, 300)))...)
		c.flushHead("a-10")
		treeSize := int(c.loadHead("a").GetTreeSize())
		owner, caller := c.openFleet(2, func(settings *config.Config) { settings.CacheSize = treeSize }).selectRoles("a")
		caller.commitValues("a=0")
		script(c, owner, caller)
	})
}

func TestInsertWithoutReplicasSendsNoRead(t *testing.T) {
	runWithUncachedLeaves(t, func(c *cluster, owner, caller *member) {
		readCount := owner.getCounter("owner:read")
		caller.commitTransaction(insertValue("a-10x", "new"))
		requireEqual(c.t, "reads at the owner", owner.getCounter("owner:read")-readCount, 0)
		c.requireValues("a-10x=new")
	})
}

func TestOwnerSearchesForPrewrittenInsertDuringItsPut(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		c.openInstance().commitValues(makePairs(formatKeys("a-%02d", 20), string(make([]byte, 300)))...)
		c.flushHead("a-10")
		f := c.openFleet(3)
		_, caller := f.selectRoles("a", "b")
		caller.commitValues("b=0")
		caller.commitValues("a=0")
		time.Sleep(time.Second) // The plan then asks both owners.
		readCount := f.sumCounters("owner:read")
		caller.requireCommitWithin(2, joinClosures(insertValue("a-10x", "new"), putValues("b1=1", "b2=1")))
		requireEqual(c.t, "reads at the owners", f.sumCounters("owner:read")-readCount, 2)
		requireEqual(c.t, "node fetches", f.sumCounters("cache.lookups:node_miss"), 1)
		caller.requireFailure(ledger.ErrKeyExists, joinClosures(insertValue("a-10", "second"), putValues("b1=2", "b2=2")))
	})
}

func TestNodeGetOfInsertDelaysNoOtherCommit(t *testing.T) {
	runWithUncachedLeaves(t, func(c *cluster, owner, caller *member) {
		nodeGet := owner.SuspendRequests(matchObjectGet)
		insert := caller.startTransaction(insertValue("a-10", "second"))
		<-nodeGet.GetMatched()
		caller.requireCommitWithin(2, putValues("a=1"))
		nodeGet.ReleaseRequests()
		_, err := insert.waitForResult()
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
	})
}

func TestOwnerRejectsInsertOfKeyInTree(t *testing.T) {
	runWithReplicatedLeaves(t, func(c *cluster, f *fleet) {
		_, caller := f.selectRoles("a", "b")
		_, err := caller.startTransaction(joinClosures(insertValue("a-10x", "new"), insertValue("a-10", "second"), putValues("b=1"))).waitForResult()
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
	})
}

func TestOwnerRejectsInsertOfKeyFlushedAfterAbsenceCheck(t *testing.T) {
	runWithReplicatedLeaves(t, func(c *cluster, f *fleet) {
		owner, caller := f.selectRoles("a", "b")
		paused := caller.pauseBeforeFlip(joinClosures(insertValue("a-10x", "second"), putValues("a=1", "b=1")))
		owner.commitTransaction(insertValue("a-10x", "first"))
		c.flushHead("a-10x")
		paused.resumeFlip()
		_, err := paused.waitForResult()
		requireErrorIs(c.t, err, ledger.ErrKeyExists)
		c.requireHistory("a-10x", "first")
	})
}

// The absence check accepts the replica's recent revision, which precedes the first insert.
func TestInsertFindsValueThatReplicaHasNotSeen(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		runInBothPlacements(t, threePartitions, func(c *cluster) {
			f := c.openReplicaFleet()
			f.caller.commitValues("a0=0", "b=0")
			f.caller.requireValues("a1=" + absent)
			c.openInstance(func(settings *config.Config) { settings.DedicatedStatus = false }).commitTransaction(func(tx *ledger.Tx) error {
				f.caller.requireValues("a0=0")
				return insertValue("a1", "first")(tx)
			})
			if isFlushed {
				c.flushHead("a1")
			}
			_, err := f.caller.startTransaction(joinClosures(insertValue("a1", "second"), putValues("b=1"))).waitForResult()
			requireErrorIs(c.t, err, ledger.ErrKeyExists)
		})
	}
}
