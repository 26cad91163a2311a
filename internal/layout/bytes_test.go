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
