package scenario_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

func matchObjectGet(request scenario.Request) bool {
	return matchGet(request) && strings.Contains(request.Name, "/objects/")
}

func TestSweepReadsNoCommittedValue(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance()
		for index := range 3 * storeio.EpochSize / 2 {
			writer.commitValues(fmt.Sprintf("a%04d=%s", index, largeValue))
		}
		requireEqual(c.t, "sweptRevision", c.loadHead("a").SweptRevision, storeio.EpochSize)
		requireEqual(c.t, "getCount", len(writer.GetRequests(matchObjectGet)), 0)
	}, withSmallHeads)
}

// The sweep of the epoch outlasts each writer, and many flushes.
func TestLongSweepContinuesInLaterProcessesAndReadsEachObjectOnce(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		const orphanCount = 1500
		view, objects := c.loadHead("a"), c.operator.getResolver().Partitions.Objects
		requireNoError(c.t, background.RunParallel(c.t.Context(), orphanCount, func(ctx context.Context, index int) error {
			return getError(objects.PutValue(ctx, objects.NewID(view, uint64(index%storeio.EpochSize)), view, &head.Write{Key: makeInternalKey("a"), Value: "orphan"}))
		}))
		for view.LowWatermark < storeio.EpochSize {
			view = c.rewriteHead(view)
		}
		getCount := 0
		for sweptRevision := uint64(0); sweptRevision < storeio.EpochSize; sweptRevision = view.SweptRevision {
			writer := c.openInstance()
			for startedAt := time.Now(); time.Since(startedAt) < 10*time.Second; {
				writer.commitValues("b=" + mediumValue)
			}
			writer.killProcess()
			getCount += len(writer.GetRequests(matchObjectGet))
			if view = c.loadHead("a"); view.SweptRevision == sweptRevision {
				c.t.Fatalf("sweptRevision=%d, expected progress", sweptRevision)
			}
		}
		if getCount < orphanCount || getCount > orphanCount*11/10 {
			c.t.Fatalf("getCount=%d, expected about %d", getCount, orphanCount)
		}
	}, withSmallHeads)
}
