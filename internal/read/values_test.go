package read

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
)

// Large values precede and follow small ones, and each is read twice.
func TestPartsCoverItemsWithinBudget(t *testing.T) {
	const maxSize, maxPartCount = 4 << 20, 60
	large := strings.Repeat("x", maxValueSize)
	items := make([]int, 1040)
	for index := range items {
		items[index] = index
	}
	synctest.Test(t, func(t *testing.T) {
		var visited []int
		var pendingCount atomic.Int64
		partCount := 0
		err := RunInParts(items, maxSize, func(part []int, budget *ValueBudget) error {
			var size atomic.Int64
			loadCounts := make([]atomic.Int64, len(part))
			err := background.RunParallel(t.Context(), 2*len(part), func(_ context.Context, index int) error {
				item := part[index/2]
				value, err := budget.getValue(strconv.Itoa(item), func() (string, error) {
					defer pendingCount.Add(-1)
					if count := pendingCount.Add(1); count > maxOvercommitRatio*maxSize/maxValueSize {
						t.Errorf("pendingCount=%d, expected at most %d", count, maxOvercommitRatio*maxSize/maxValueSize)
					}
					if loadCounts[index/2].Add(1) > 1 && budget != nil {
						t.Errorf("item %d is loaded twice", item)
					}
					if time.Sleep(time.Millisecond); item < 20 || item >= 1020 {
						return large, nil
					}
					return large[:5000], nil
				})
				size.Add(int64(len(value)))
				return err
			})
			if size.Load()/2 > maxSize+maxValueSize {
				t.Errorf("a part has received %d bytes, expected at most %d", size.Load()/2, maxSize+maxValueSize)
			}
			if partCount++; err == nil {
				visited = append(visited, part...)
			}
			return err
		})
		if t.Logf("partCount=%d", partCount); err != nil || !slices.Equal(visited, items) || partCount > maxPartCount {
			t.Errorf("err=%v visitedCount=%d partCount=%d, expected nil, %d in order and at most %d", err, len(visited), partCount, len(items), maxPartCount)
		}
	})
}
