package cache

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
)

func TestBudgetFollowsMemoryThatLimitLeaves(t *testing.T) {
	for _, test := range []struct{ limit, otherSize, expected int64 }{
		{200, 20, 48}, {200, 140, 30}, {200, 190, 12}, {200, 300, 12}, {4000, 3500, 48},
	} {
		if budget := computeBudget(48, test.limit, test.otherSize); budget != test.expected {
			t.Errorf("%+v: budget=%d", test, budget)
		}
	}
}

func TestBudgetShrinksAndRecoversWithLiveHeap(t *testing.T) {
	const limit, maxSize, maxCollectionCount = 256 << 20, 48 << 20, 10_000
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	var budget atomic.Int64
	FollowMemoryLimit(t.Context(), maxSize, func() int { return 0 }, func(size int) { budget.Store(int64(size)) })
	collectUntil := func(expected int64) {
		t.Helper()
		for count := 0; budget.Load() != expected; count++ {
			if runtime.GC(); count == maxCollectionCount {
				t.Fatalf("budget=%d, expected %d", budget.Load(), expected)
			}
		}
	}
	collectUntil(maxSize)
	ballast := make([]byte, 235<<20)
	collectUntil(maxSize / 4)
	runtime.KeepAlive(ballast)
	collectUntil(maxSize)
}
