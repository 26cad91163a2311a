package workload

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	mergeFunctionName    = "checksum"
	mergeFunctionVersion = 1
)

// hasMergeFunction is false for every third instance, as during a rollout.
func hasMergeFunction(instanceIndex int) bool { return instanceIndex%3 != 2 }

// GetInstanceOptions returns the settings of one instance. The seed selects
// thresholds for all instances, mostly so small that flushes, splits, pruning and
// reclamation run constantly; roles and status placement differ by instance.
func GetInstanceOptions(seed uint64, instanceIndex int) []ledger.Option {
	return []ledger.Option{func(c *config.Config) {
		shared, own := NewRandom(seed, streamThresholds), NewRandom(seed, streamInstance+uint64(instanceIndex))
		drawThresholds(shared, c)
		c.DedicatedStatus = own.DrawBool(DrawElement(shared, 0, 0, 0.5, 1))
		c.DeclineCombinerRole = own.DrawBool(DrawElement(shared, 0, 0, 0.3, 0.7))
		c.MaxErasureFloorCount = DrawElement(shared, 1, 2, c.MaxErasureFloorCount)
		c.MaxDenseCutHeadCount = DrawElement(shared, 0, 2, c.MaxDenseCutHeadCount, c.MaxDenseCutHeadCount)
		if hasMergeFunction(instanceIndex) {
			c.MergeFunctions[config.MergeID{Name: mergeFunctionName, Version: mergeFunctionVersion}] = checker.MergeValues
		}
	}}
}

// CreateDatabase creates an empty database with partitions that start at boundaries.
func CreateDatabase(ctx context.Context, store objectstore.Store, seed uint64, boundaries []string) error {
	plan, err := admin.NewLoadPlan(boundaries, min(1+len(boundaries)/3, 16))
	if err != nil {
		return err
	}
	binary.BigEndian.PutUint64(plan.DatabaseID[:], seed)
	options := GetInstanceOptions(seed, 0)
	err = background.RunParallel(ctx, plan.GetPartitionCount(), func(ctx context.Context, index int) error {
		return plan.LoadPartition(ctx, store, index, slices.Values([]admin.Record{}), options...)
	})
	if err != nil {
		return err
	}
	return plan.CreateDatabase(ctx, store, options...)
}

// Streams of NewRandom in this package. Callers use numbers below streamThresholds.
const (
	streamThresholds = 1<<32 + iota
	streamDriver
	streamInstance
)

// drawThresholds replaces each default, which is the last choice, at random.
func drawThresholds(r Random, c *config.Config) {
	const millisecond = time.Millisecond
	c.CacheSize = DrawElement(r, 4<<10, 64<<10, c.CacheSize, c.CacheSize)
	c.IntentExpiry = DrawElement(r, 50*millisecond, 300*millisecond, 3*time.Second, c.IntentExpiry)
	c.ResultRetention = DrawElement(r, millisecond, millisecond, 200*millisecond, c.ResultRetention)
	c.RetainedRevisionCount = DrawElement(r, 2, 3, 5, c.RetainedRevisionCount)
	c.ReclaimDelay = DrawElement(r, millisecond, millisecond, 200*millisecond, c.ReclaimDelay)

	c.MaxInlineValueSize = DrawElement(r, 24, 24, c.MaxInlineValueSize)
	c.FlushSize = DrawElement(r, 64, 128, 256, 1024, c.FlushSize)
	c.ResidentSize = min(c.FlushSize/2, DrawElement(r, 0, 0, 64, c.ResidentSize))
	c.MaxHeadSize = DrawElement(r, c.FlushSize+8<<10, c.MaxHeadSize, c.MaxHeadSize)
	if r.DrawBool(0.8) {
		c.LeafSize, c.NodeBufferSize = DrawElement(r, 64, 256, 1024), DrawElement(r, 32, 128, 512)
		c.MaxFanout, c.MaxRootFanout = r.DrawInt(2, 6), r.DrawInt(2, 4)
	}
	c.DirectoryPageSize = DrawElement(r, 2, 4, c.DirectoryPageSize)
	if r.DrawBool(0.7) {
		c.SplitRate = 0.001
		c.SplitRequestCount, c.SplitEntryCount = DrawElement[uint64](r, 2, 4, 8, 16), DrawElement[uint64](r, 1, 2, 4)
	}
	c.SplitWindow = DrawElement(r, 0, 0, 50*millisecond, c.SplitWindow)
	c.CombineRate = DrawElement(r, 0, 0.1, 1, c.CombineRate, c.CombineRate)
	c.GroupRate = DrawElement(r, 1, c.GroupRate)
	c.EarlyCommit = r.DrawBool(0.85)
	c.MaxOutboxAge = DrawElement(r, 100*millisecond, time.Hour, c.MaxOutboxAge)
	c.DuplicateDelay = DrawElement(r, 0, 20*millisecond, c.DuplicateDelay)
	c.SwapPollInterval = DrawElement(r, 0, 20*millisecond, c.SwapPollInterval)
	c.StoresBarriersAtOnce = r.DrawBool(0.3)
	c.MergeDelay = DrawElement(r, millisecond, 100*millisecond, c.MergeDelay)
	c.RepairPartitionCount = DrawElement(r, 1, 2, c.RepairPartitionCount, c.RepairPartitionCount)
	if c.MinReplicaReadRate = DrawElement(r, 0.01, 0.01, 1, c.MinReplicaReadRate); c.MinReplicaReadRate <= 1 {
		c.SlicePlanInterval = 150 * millisecond
	}
	c.MaxResolveDelay = DrawElement(r, 100*millisecond, 2*time.Second, c.MaxResolveDelay)
	c.CompactionLeafCount = DrawElement(r, 1, 1, c.CompactionLeafCount)
	c.WritesPerPut = c.DuplicateDelay.Seconds() // 0 disables copies, and the other values give most PUTs some.
	c.TargetDemand = DrawElement(r, 0.01, 0.01, 0.3, 8, c.TargetDemand)
	c.LayoutWindow = DrawElement(r, 300*millisecond, time.Second, c.LayoutWindow)
	c.CoarseLeafCount = DrawElement(r, 0, 1, c.CoarseLeafCount)
}
