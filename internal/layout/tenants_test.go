package layout

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// The head has earned all its credit. The other orgs have 5% of the transactions, so no plan gains by its cost.
func TestSaturatingTenantGetsItsOwnHeadWithinSeconds(t *testing.T) {
	const prefix = "korg/80000000/"
	d := newOwnedDatabase(t)
	drawSmall := func() []string { return d.drawPublish(500)[:1] }
	d.commitAtRate(20, 45*time.Second, drawSmall)
	d.commitAtRate(400, 5*time.Second, func() []string {
		if d.random.IntN(20) == 0 {
			return drawSmall()
		}
		return []string{fmt.Sprintf("%slog/@%016x", prefix, d.WallTime)}
	})
	if keys := d.heads[d.findHeadIndex(prefix)].Keys; keys != keyrange.ForPrefix(prefix) {
		t.Errorf("keys=%q, expected only those with the prefix %q", keys, prefix)
	}
	d.requireHeadCount(3, 3)
	d.requireNoMerge()
}

// The tenant alone is above the threshold of a split, and its transactions have keys all over its range.
func TestSplitKeepsBusyTenantWhole(t *testing.T) {
	const prefix = "korg/80000000/"
	d := newOwnedDatabase(t)
	d.commitAtRate(80, 10*time.Second, func() []string {
		if d.random.IntN(10) == 0 {
			return d.drawPublish(500)[:3]
		}
		return []string{prefix + "i/" + d.drawID(), fmt.Sprintf("%slog/@%016x", prefix, d.WallTime), prefix + "r/" + d.drawID()}
	})
	if keys := d.heads[d.findHeadIndex(prefix)].Keys; keys != keyrange.ForPrefix(prefix) {
		t.Errorf("keys=%q, expected exactly those with the prefix %q", keys, prefix)
	}
}

func TestSmallPiecesOfBusyHeadMergeOnlyAfterMinutes(t *testing.T) {
	d := newOwnedDatabase(t)
	d.commitAtRate(55, 45*time.Second, d.drawKey)
	d.splitHead("k4", "k8", "kc")
	d.commitAtRate(55, time.Minute, d.drawKey)
	d.requireNoMerge()
	d.commitAtRate(55, 3*time.Minute, d.drawKey)
	if reason := d.DecideMerge(d.heads[0], d.heads[1]); reason != MergeForCost {
		t.Errorf("reason=%d after 4 minutes, expected MergeForCost", reason)
	}
}

func TestOwnedHeadWithLargeBuffersSplitsSooner(t *testing.T) {
	for isLarge, expectedMinCount := range map[bool]int{false: 1, true: 2} {
		d := newOwnedDatabase(t)
		d.commitAtRate(20, 45*time.Second, d.drawKey)
		if isLarge {
			d.Settings.MaxHeadSize = 1 << 19
		}
		d.commitAtRate(75, 22*time.Second, d.drawKey)
		d.requireHeadCount(expectedMinCount, 3*expectedMinCount-2)
	}
}

func TestTenantIsIsolatedOnlyIfItStillWritesAtConfirmation(t *testing.T) {
	const prefix = "korg/80000000/"
	d := newOwnedDatabase(t)
	d.commitAtRate(20, 45*time.Second, func() []string { return d.drawPublish(500)[:1] })
	d.commitAtRate(400, time.Second/4, func() []string { return []string{prefix + "r/" + d.drawID()} })
	d.commitAtRate(20, time.Second/2, func() []string { return d.drawPublish(500)[:1] })
	h := d.heads[0]
	transactions := d.listTransactions(h)
	h.Load.Separators, h.Load.Credit = []string{prefix}, time.Second
	for freshCount, isSplitExpected := range map[int]bool{1: false, len(transactions): true} {
		var next head.Window
		d.decideSplit(&next, splitter{Conditions: &d.Conditions, head: h, transactions: transactions, fresh: transactions[:freshCount], rate: 400})
		if isSplit := len(next.Separators) > 0; isSplit != isSplitExpected {
			t.Errorf("freshCount=%d: separators=%q, expected isSplit=%t", freshCount, next.Separators, isSplitExpected)
		}
	}
}
