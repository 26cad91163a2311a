package cache

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// computeBudget returns the bytes that caches of maxSize may have in a process with a memory limit, which
// needs otherSize bytes besides them and its garbage. Near that limit the collector would run all the time.
func computeBudget(maxSize, limit, otherSize int64) int64 {
	// Each cached byte needs about one more for the garbage between two collections.
	const footprintRatio = 2
	// A smaller cache would cost more in requests than it saves in collections.
	const maxShrinkRatio = 4
	return min(max((limit-otherSize)/footprintRatio, maxSize/maxShrinkRatio), maxSize)
}

// FollowMemoryLimit calls setBudget after each garbage collection until ctx ends, if the process has a memory limit now.
// getSize returns the bytes in the caches, whose full budget is maxSize.
func FollowMemoryLimit(ctx context.Context, maxSize int, getSize func() int, setBudget func(size int)) {
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		return
	}
	// A cleanup runs outside any testing/synctest bubble, so it must not use ctx.
	var isStopped atomic.Bool
	context.AfterFunc(ctx, func() { isStopped.Store(true) })
	repeatAfterCollections(func() bool {
		setBudget(int(computeBudget(int64(maxSize), debug.SetMemoryLimit(-1), measureRetainedSize()-int64(getSize()))))
		return !isStopped.Load()
	})
}

// measureRetainedSize returns the memory that a collection does not free: the live heap, fragmentation, stacks and the runtime's metadata.
func measureRetainedSize() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	size := samples[0].Value.Uint64() + samples[1].Value.Uint64()
	for _, sample := range samples[2:] {
		size -= sample.Value.Uint64()
	}
	return int64(size)
}

// repeatAfterCollections calls run after each garbage collection, until it returns false.
func repeatAfterCollections(run func() bool) {
	// An object with a pointer shares its block with no other.
	runtime.AddCleanup(new(*int), func(run func() bool) {
		if run() {
			repeatAfterCollections(run)
		}
	}, run)
}
