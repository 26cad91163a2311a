package layout

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// newOwnedDatabase returns a database with a byte target of 120 KiB/s.
func newOwnedDatabase(t *testing.T) *database {
	d := newDatabase(t, true)
	d.heads[0].Load.OwnerScore = 1
	return d
}

func (d *database) requireNoMerge() {
	d.t.Helper()
	for index := 1; index < len(d.heads); index++ {
		if reason := d.DecideMerge(d.heads[index-1], d.heads[index]); reason != NoMerge {
			d.t.Errorf("start=%q: reason=%d, expected NoMerge", d.heads[index].Keys.Start, reason)
		}
	}
}

// Every transaction writes the last key of the database, so no layout lowers the highest rate of requests.
func TestBytesSplitDatabaseWhoseTransactionsAllWriteOneLog(t *testing.T) {
	for valueSize, expected := range map[int][2]int{10: {1, 1}, 1000: {4, 12}} {
		d := newOwnedDatabase(t)
		d.value = strings.Repeat("v", valueSize)
		d.commitAtRate(120, 8*time.Second, func() []string {
			return append(d.drawPublish(500)[:3], fmt.Sprintf("ktime/%016x", d.WallTime))
		})
		d.requireHeadCount(expected[0], expected[1])
		d.requireWholeOrgs()
		d.requireNoMerge()
	}
}

// The head has earned all its credit, and the bulk writer adds only 2 requests per second to its 20.
func TestBulkWriterSplitsSteadyHeadWithinSeconds(t *testing.T) {
	const bulkPrefix, smallCountPerBulk, keyCount = "korg/80000000/", 10, 60
	for _, isAscending := range []bool{false, true} {
		d := newOwnedDatabase(t)
		drawSmall := func() []string { return d.drawPublish(500)[:1] }
		d.commitAtRate(20, 45*time.Second, drawSmall)
		for range 14 {
			d.value = ""
			d.commitAtRate(2*smallCountPerBulk, 500*time.Millisecond, drawSmall)
			d.value = strings.Repeat("v", 3900)
			d.commitAtRate(1000, time.Millisecond, func() (keys []string) {
				for range keyCount {
					if keys = append(keys, bulkPrefix+d.drawID()); isAscending {
						keys[len(keys)-1] = fmt.Sprintf("%s%016x%s", bulkPrefix, d.WallTime, d.drawID())
					}
				}
				slices.Sort(keys)
				return keys
			})
		}
		d.requireHeadCount(3, 10)
		d.requireNoMerge()
		// Random keys are divided until each head takes about the byte target. Ascending ones cannot be, so the other orgs leave their head.
		insideCount := len(slices.DeleteFunc(slices.Clone(d.heads), func(h *head.Head) bool { return !strings.HasPrefix(h.Keys.Start, bulkPrefix) }))
		if !isAscending && insideCount < 3 {
			t.Errorf("insideCount=%d, expected at least 3 start keys below %q", insideCount, bulkPrefix)
		}
		if last := d.heads[d.findHeadIndex(fmt.Sprintf("%s%016x", bulkPrefix, d.WallTime))]; isAscending && (last.Keys.Start < "korg/8" || last.Keys.End > "korg/9") {
			t.Errorf("the ascending keys are in %q, expected few other orgs there", last.Keys)
		}
	}
}

// The flushes let only 117 KB/s through, which is below the byte target and the threshold.
func TestHeadThatRefusesLargeWritesSplitsBelowTheThreshold(t *testing.T) {
	for isFull, expected := range map[bool][2]int{false: {1, 1}, true: {3, 12}} {
		d := newOwnedDatabase(t)
		d.value = strings.Repeat("v", 3900)
		d.Settings.SplitRequestCount, d.heads[0].Load.IsCoarse = 8, true
		for count := 0; count < 8 && len(d.heads) == 1; count++ {
			if d.advanceTime(time.Second); isFull {
				d.Settings.MaxHeadSize = 1
				d.RecordRevision(d.heads[0])
				d.Settings.MaxHeadSize = 1 << 30
			}
			d.commitAtRate(1000, time.Millisecond, func() (keys []string) {
				for range 30 {
					keys = append(keys, "korg/1/"+d.drawID())
				}
				slices.Sort(keys)
				return keys
			})
		}
		d.requireHeadCount(expected[0], expected[1])
	}
}

func TestSampleKeepsLargeTransactionBehindManySmallOnes(t *testing.T) {
	for valueSize, expectedCount := range map[int]int{10: maxSampleCount, 100 << 10: 501} {
		d := newOwnedDatabase(t)
		d.value = strings.Repeat("v", valueSize)
		d.commitAtRate(1000, time.Millisecond, d.drawKey)
		d.value, d.Settings.TargetDemand = "", 10_000
		d.commitAtRate(1000, 500*time.Millisecond, d.drawKey)
		if count := len(sampleTransactions(d.heads[0])); count != expectedCount {
			t.Errorf("valueSize=%d: count=%d, expected %d", valueSize, count, expectedCount)
		}
	}
}
