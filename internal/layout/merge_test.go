package layout

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

func (d *database) requireMergeReason(expected MergeReason) {
	d.t.Helper()
	for index := 1; index < len(d.heads); index++ {
		if reason := d.DecideMerge(d.heads[index-1], d.heads[index]); reason != expected {
			d.t.Fatalf("start=%q: reason=%d, expected %d", d.heads[index].Keys.Start, reason, expected)
		}
	}
}

func TestBoundaryThroughEveryTransactionIsRemoved(t *testing.T) {
	runInBothModes(t, func(d *database) {
		d.splitHead("kb")
		d.commitAtRate(50, time.Second, func() []string { return []string{"ka" + d.drawID(), "kb" + d.drawID()} })
		d.requireMergeReason(MergeForLatency)
	})
}

func TestBoundaryIsRemovedOnceMostOperationsAreRangeReadsAcrossIt(t *testing.T) {
	runInBothModes(t, func(d *database) {
		d.splitHead("k8")
		d.commitAtRate(60, time.Second, d.drawKey)
		d.requireMergeReason(NoMerge)
		for range minEvidenceCount {
			d.Calls.AddRangeRead(keyrange.Range{Start: "k7", End: "k9"}, d.WallTime)
		}
		d.requireMergeReason(MergeForLatency)
	})
}

func TestNoSplitOfConstantLoadCountsAsLoss(t *testing.T) {
	runInBothModes(t, func(d *database) {
		d.commitAtRate(400, 8*time.Second, func() []string { return d.drawPublish(500) })
		d.requireHeadCount(20, 2000)
		d.requireMergeReason(NoMerge)
	})
}

func TestOwnedHeadsMergeMinutesAfterTheirLoadHasFallen(t *testing.T) {
	d := newDatabase(t, true)
	d.splitHead("k8")
	d.commitAtRate(10, 20*time.Second, d.drawKey)
	d.requireMergeReason(NoMerge) // The load may still be rising.
	d.commitAtRate(80, 20*time.Second, d.drawKey)
	d.commitAtRate(10, time.Minute, d.drawKey)
	d.requireMergeReason(NoMerge)
	d.commitAtRate(10, 2*time.Minute, d.drawKey)
	d.requireMergeReason(MergeForCost)
	d.HasOwners = false
	d.requireMergeReason(NoMerge)
}

func TestBusyHeadDoesNotMergeWithIdleOne(t *testing.T) {
	d := newDatabase(t, true)
	d.splitHead("k0")
	d.commitAtRate(25, 40*time.Second, d.drawKey)
	d.requireMergeReason(NoMerge)
}

// The first windows of a head are short.
func TestNewHeadsUnderSteadyLoadNeverMerge(t *testing.T) {
	d := newDatabase(t, true)
	d.splitHead("k8")
	for range 60 {
		d.commitAtRate(int(1.3*d.Settings.TargetDemand), time.Second, d.drawKey)
		d.requireMergeReason(NoMerge)
	}
}

// A third of the transactions write both heads. Each in the lower head rewrites a key that it has read.
func TestRewritesJoinOwnedHeadsOnlyIfTheirKeysAreContended(t *testing.T) {
	for _, test := range []struct {
		hasOwners, isContended bool
		expected               MergeReason
	}{{true, false, NoMerge}, {true, true, MergeForLatency}, {false, false, MergeForLatency}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			d, count := newDatabase(t, test.hasOwners), 0
			d.operation, d.hasRaces, d.getReadKey = head.OperationPut, false, func(key string) string { return key }
			d.splitHead("kb")
			d.commitAtRate(30, 8*time.Second, func() []string {
				keys := []string{"ka0" + d.drawID(), "ka1" + d.drawID(), "kb" + d.drawID()}
				if count++; test.isContended {
					keys[0] = "ka0"
				}
				return [][]string{keys, keys[:2], keys[2:]}[count%3]
			})
			d.requireHeadCount(2, 2)
			d.requireMergeReason(test.expected)
		})
	}
}

// An idle time earns all credit, and leaves no peak. The merged head would split again a minute later.
func TestHeadsDoNotMergeWhileLoadRisesAfterIdleTime(t *testing.T) {
	const stepCount, stepDuration = 200, 100 * time.Millisecond
	d := newDatabase(t, true)
	d.Settings.TargetDemand = config.NewConfig().TargetDemand
	d.splitHead("k8")
	d.commitAtRate(10, time.Second, d.drawKey)
	d.advanceTime(5 * time.Minute)
	for step := 1; step <= stepCount; step++ {
		d.commitAtRate(10*max(int(2*pieceRatio*d.Settings.TargetDemand)*step/stepCount/10, 1), stepDuration, d.drawKey)
		// The first check of a boundary follows an owner's first write by half its mean interval or more.
		if time.Duration(step)*stepDuration >= policy.MergeWindowCount*d.Settings.LayoutWindow/2 {
			d.requireMergeReason(NoMerge)
		}
	}
}
