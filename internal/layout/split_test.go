package layout

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestRacingWritersSplitNewRangeWithinSeconds(t *testing.T) {
	d := newDatabase(t, false)
	d.commitAtRate(300, 20*time.Second, d.drawKey)
	d.requireHeadCount(300, 6000/4)
}

func TestOwnersSplitToAboutThePredictedHeadCount(t *testing.T) {
	d := newDatabase(t, true)
	d.commitAtRate(600, 5*time.Second, d.drawKey)
	expectedCount := CountOwnedHeads(600, d.Settings)
	d.requireHeadCount(expectedCount*3/4, expectedCount*5/4)
}

func TestNewDatabaseSplitsBetweenKeyFamiliesAndKeepsOrgsWhole(t *testing.T) {
	runInBothModes(t, func(d *database) {
		d.commitAtRate(400, 12*time.Second, func() []string { return d.drawPublish(500) })
		d.requireHeadCount(20, 2000)
		d.requireWholeOrgs()
	})
}

func TestSplitsKeepEachEntityWhole(t *testing.T) {
	d := newDatabase(t, false)
	d.commitAtRate(300, 20*time.Second, func() []string {
		org := fmt.Sprintf("korg/%08x/", uint32(d.random.IntN(1+d.random.IntN(500)))*2654435761)
		return []string{org + "audit/" + d.drawID(), org + "config/" + d.drawID()}
	})
	if d.requireHeadCount(150, 500); d.dividedCount > 0 {
		t.Errorf("dividedCount=%d, expected 0", d.dividedCount)
	}
}

// The store lets few requests through.
func TestCongestedNewDatabaseSplitsAtLowRate(t *testing.T) {
	d := newDatabase(t, false)
	d.IsOverloaded = true
	for count := 0; count < 50 && len(d.heads) == 1; count++ {
		d.commitAtRate(20, 50*time.Millisecond, func() []string { return []string{"korg/" + d.drawID(), "kslug/" + d.drawID()} })
	}
	d.requireHeadCount(8, MaxPieceCount)
}

// Each transaction starts and ends at a random key, and all append to one log.
func TestOneBusyOrgStaysWhole(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		runInBothModes(t, func(d *database) {
			d.IsOverloaded = isOverloaded
			d.commitAtRate(400, 4*time.Second, func() []string { return d.drawPublish(1) })
			d.requireHeadCount(1, 1)
		})
	}
}

// The owner completes too few transactions for a gain at its normal capacity.
func TestOverloadedOwnerSplitsBetweenKeyFamiliesAtLowRate(t *testing.T) {
	for isOverloaded, expected := range map[bool][2]int{false: {1, 1}, true: {4, 32}} {
		d := newDatabase(t, true)
		d.IsOverloaded = isOverloaded
		d.commitAtRate(35, 10*time.Second, func() []string { return d.drawPublish(500) })
		d.requireHeadCount(expected[0], expected[1])
		d.requireWholeOrgs()
	}
}

func TestOwnerSplitsBetweenKeyFamiliesBeforeItIsOverloaded(t *testing.T) {
	d := newDatabase(t, true)
	d.commitAtRate(130, 5*time.Second, func() []string { return d.drawPublish(500) })
	d.requireHeadCount(4, 24)
	d.requireWholeOrgs()
}

func TestSplitSeparatesIndexesThatAreNotWritten(t *testing.T) {
	runInBothModes(t, func(d *database) {
		d.heads[0] = head.NewHead(keyrange.Range{Start: keyrange.TableNamespace})
		d.commitAtRate(300, 3*time.Second, func() []string { return []string{"tr" + d.drawID()} })
		if last := d.heads[len(d.heads)-1]; last.Keys.Start != head.IndexEntryPrefix {
			d.t.Errorf("the last head has keys=%q, expected only the indexes", last.Keys)
		}
	})
}

func TestOverloadOfTheFleetSplitsNoHeadBelowTheThreshold(t *testing.T) {
	d := newDatabase(t, true)
	d.IsOverloaded = true
	d.splitHead("k8")
	d.commitAtRate(60, 20*time.Second, d.drawKey)
	d.requireHeadCount(2, 2)
}

func TestConflictingTransactionsNeedHigherRateToBeDivided(t *testing.T) {
	for _, test := range []struct {
		rate               int
		hasReads, expected bool
	}{{8, false, false}, {30, false, true}, {30, true, false}, {300, true, true}} {
		d := newDatabase(t, false)
		if test.hasReads {
			d.getReadKey = func(key string) string { return key }
		}
		d.commitAtRate(test.rate, 900*time.Second/time.Duration(test.rate), func() []string { return []string{"ka" + d.drawID(), "kb" + d.drawID()} })
		if d.dividedCount > 0 != test.expected {
			t.Errorf("%+v: dividedCount=%d", test, d.dividedCount)
		}
	}
}

func TestInsertsStayWithTheParentThatTheyRead(t *testing.T) {
	d := newDatabase(t, false)
	d.getReadKey = func(string) string { return "korg/1/" }
	d.commitAtRate(10, time.Minute, func() []string { return []string{"korg/1/item/" + d.drawID()} })
	d.requireHeadCount(1, 1)
}

func TestAscendingKeysStopSplittingAtAnyReorderingDelay(t *testing.T) {
	for delay, maxCount := range map[time.Duration]int{300 * time.Millisecond: 1, 2 * time.Second: 20} {
		runInBothModes(t, func(d *database) {
			drawKey := func() []string {
				return []string{fmt.Sprintf("k%016x", d.WallTime+d.random.Uint64N(uint64(delay.Microseconds()))) + d.drawID()}
			}
			d.commitAtRate(120, 12*time.Second, drawKey)
			d.requireHeadCount(1, maxCount)
			count := len(d.heads)
			d.commitAtRate(120, 20*time.Second, drawKey)
			d.requireHeadCount(count, count)
		})
	}
}

// For the first 1.5 s, every fourth commit has a key from the first 0.4 s.
func TestLateCommitsOfAscendingKeysConfirmNoSplit(t *testing.T) {
	runInBothModes(t, func(d *database) {
		d.commitAtRate(400, 5*time.Second, func() []string {
			position := d.WallTime
			if position < 1_500_000 && d.random.IntN(4) == 0 {
				position = d.random.Uint64N(min(position, 400_000))
			}
			return []string{fmt.Sprintf("k%016x", position) + d.drawID()}
		})
		d.requireHeadCount(1, 1)
	})
}

func TestOnlyLastingLoadSplitsSteadyHead(t *testing.T) {
	d := newDatabase(t, true)
	d.commitAtRate(20, 45*time.Second, d.drawKey)
	d.commitAtRate(120, 25*time.Second, d.drawKey)
	d.requireHeadCount(1, 1)
	if peak := d.heads[0].Load.PeakDemand; peak > 60 {
		t.Errorf("PeakDemand=%d, expected that a burst does not raise it above the threshold", peak)
	}
	d.commitAtRate(120, 12*time.Second, d.drawKey)
	d.requireHeadCount(2, 5)
}

func TestAbortedAttemptsAreNoDemand(t *testing.T) {
	d := newDatabase(t, true)
	for range 100 {
		d.commitAtRate(20, 50*time.Millisecond, d.drawKey)
		for range 10 {
			h := d.heads[0]
			prewrite := d.newRequest(h, head.KindPrewrite, []string{"k"})
			prewrite.ID = d.random.Uint64()
			d.applyRequest(h, prewrite)
			d.applyRequest(h, &head.Request{Kind: head.KindResolve, RoutingKey: "k", Status: head.Status{Attempt: prewrite.Owner.Attempt, State: head.StateAborted}})
		}
	}
	d.requireHeadCount(1, 1)
}

func TestBurstsLeaveLargePartitions(t *testing.T) {
	d := newDatabase(t, false)
	const burstCount, entryCount = 5, 5 * 300
	for range burstCount {
		d.commitAtRate(600, 500*time.Millisecond, d.drawKey)
		d.advanceTime(10 * time.Minute)
	}
	d.requireHeadCount(1, entryCount/64)
}

func (d *database) addEntries(count int) {
	d.operation = head.OperationPut
	for index := range count {
		d.heads[0].Live = append(d.heads[0].Live, tree.Entry{Key: fmt.Sprintf("k%04d", index)})
	}
}

func TestUpdatesDoNotFragmentSmallRange(t *testing.T) {
	const entryCount = 1000
	d := newDatabase(t, false)
	d.addEntries(entryCount)
	d.commitAtRate(300, 20*time.Second, func() []string { return []string{fmt.Sprintf("k%04d", d.random.IntN(entryCount))} })
	d.requireHeadCount(4, entryCount/32)
}

func (d *database) addWideLock() {
	d.heads[0].Intents = []head.Intent{{Owner: head.Owner{Participants: make([]string, head.WideParticipantCount)}, Locks: []head.Lock{{Keys: keyrange.ForKey("k")}}}}
}

// Each transaction of an index build would write every piece.
func TestWideAttemptsThatInsertRandomKeysSplitNoHead(t *testing.T) {
	d := newDatabase(t, false)
	d.addWideLock()
	d.commitAtRate(4, 8*time.Second, func() (keys []string) {
		for range 64 {
			keys = append(keys, d.drawKey()...)
		}
		slices.Sort(keys)
		return keys
	})
	d.requireHeadCount(1, 1)
}

// A batch job rewrites ascending keys. Splits behind it would divide no load.
func TestHeadOfWideAttemptsSplitsBetweenTheirKeysUnlessThoseAscend(t *testing.T) {
	for isAscending, expected := range map[bool][2]int{false: {4, 32}, true: {1, 1}} {
		d, position := newDatabase(t, false), 0
		d.addEntries(200)
		d.addWideLock()
		d.getReadKey = func(key string) string { return key }
		d.commitAtRate(2, 8*time.Second, func() []string {
			if position += 2; isAscending {
				return []string{fmt.Sprintf("k%04d", position), fmt.Sprintf("k%04d", position+1)}
			}
			return []string{fmt.Sprintf("k%04d", d.random.IntN(100)), fmt.Sprintf("k%04d", 100+d.random.IntN(100))}
		})
		d.requireHeadCount(expected[0], expected[1])
	}
}

func TestHeadSplitsBehindLongPrefixes(t *testing.T) {
	for _, prefixSize := range []int{127, 128, 400, 2000} {
		for _, prefixCount := range []int{1, 2} {
			d := newDatabase(t, false)
			d.commitAtRate(300, 3*time.Second, func() []string {
				return []string{"k" + strings.Repeat(string(rune('a'+d.random.IntN(prefixCount))), prefixSize) + d.drawID()}
			})
			d.requireHeadCount(4, 900/4)
		}
	}
}

func TestLoneWriterSplitsOnlyForLastingFlushBacklog(t *testing.T) {
	for _, test := range []struct{ firstValueSize, valueSize, minCount, maxCount int }{{10, 10, 1, 1}, {4000, 10, 1, 1}, {1000, 1000, 4, 8}} {
		d := newDatabase(t, false)
		d.hasRaces, d.Settings.MaxHeadSize, d.value = false, 1<<20, strings.Repeat("v", test.firstValueSize)
		d.commitAtRate(300, 300*time.Millisecond, d.drawKey)
		d.value = strings.Repeat("v", test.valueSize)
		d.commitAtRate(300, 3*time.Second, d.drawKey)
		d.requireHeadCount(test.minCount, test.maxCount)
	}
}

func TestSplitAvoidsRangeThatIsListed(t *testing.T) {
	runInBothModes(t, func(d *database) {
		listed := keyrange.Range{Start: "k4", End: "kc"}
		d.Calls.AddRangeRead(listed, d.WallTime)
		d.commitAtRate(300, 3*time.Second, d.drawKey)
		d.requireHeadCount(2, 900)
		if h := d.heads[d.findHeadIndex(listed.Start)]; !h.Keys.ContainsRange(listed) {
			d.t.Errorf("keys=%q, expected one head for %q", h.Keys, listed)
		}
	})
}

func TestStatusObjectStaysWholeWhileItsTransactionsShareOneParticipant(t *testing.T) {
	for participantCount, expected := range map[int][2]int{1: {1, 1}, 4: {4, 900}} {
		d := newDatabase(t, false)
		for index := range 8 {
			d.advanceTime(time.Millisecond)
			prewrite := d.newRequest(d.heads[0], head.KindPrewrite, []string{fmt.Sprint("t", index%participantCount)})
			prewrite.Owner.PrimaryKey = "k1"
			d.Calls.AddWrite(prewrite, prewrite.RoutingKey, d.WallTime)
		}
		d.commitAtRate(300, 3*time.Second, d.drawKey)
		d.requireHeadCount(expected[0], expected[1])
	}
}

// A head that is flushed after every 5 transactions never buffers enough to show a gain.
func TestFlushedTransactionsStayInTheSample(t *testing.T) {
	d := newDatabase(t, true)
	d.operation = head.OperationPut
	for count := 0; count < 300 && len(d.heads) == 1; count++ {
		h := d.heads[0]
		d.RecordFlush(h)
		h.Live, h.LiveRoot = nil, tree.Root{{Summary: tree.Summary{EntryCount: 10_000, MaxRevision: h.Revision}, Keys: h.Keys}}
		d.Settings.FlushSize = 1
		d.commitAtRate(500, 10*time.Millisecond, func() []string { return d.drawPublish(500) })
	}
	d.requireHeadCount(8, MaxPieceCount)
}

func TestReadSplitAvoidsKeysThatAreBeingWritten(t *testing.T) {
	d := newDatabase(t, false)
	d.commitAtRate(1, time.Second, func() []string { return []string{"korg/1", "korg/9"} })
	d.advanceTime(20 * time.Second) // The store refuses writes too.
	var indexKeys, orgKeys []string
	for range ReadSampleCount {
		indexKeys, orgKeys = append(indexKeys, "kindex/"+d.drawID()), append(orgKeys, "korg/5"+d.drawID())
	}
	requireSeparators := func(description string, keys []string, isExpected bool) {
		t.Helper()
		separators := d.PlanReadSplit(d.heads[0], keys)
		if isExpected && len(separators) < 3 || slices.ContainsFunc(separators, func(separator string) bool { return !isExpected || separator[:4] != keys[len(keys)-1][:4] }) {
			t.Errorf("%s: separators=%q, expected a split among the reads=%t", description, separators, isExpected)
		}
	}
	requireSeparators("index", slices.Concat(orgKeys[:8], indexKeys), true)
	requireSeparators("written keys", orgKeys, false)
	requireSeparators("one key", slices.Repeat([]string{"kindex/hot"}, ReadSampleCount), false)
	requireSeparators("scan", slices.Sorted(slices.Values(indexKeys)), false)
	h := d.heads[0]
	h.Live, h.LiveRoot = h.Live[:1], tree.Root{{Summary: tree.Summary{MaxRevision: h.Revision}}}
	requireSeparators("written keys after a flush", orgKeys, false)
	d.advanceTime(maxWriteStall)
	requireSeparators("after the writes", orgKeys, true)
	d.HasOwners = true
	requireSeparators("peer mode", indexKeys, false)
}

func TestOverloadedOwnerSpendsCreditOfSaturatedHeadWithinSeconds(t *testing.T) {
	for isOverloaded, maxCount := range map[bool]int{false: 1, true: MaxPieceCount} {
		d := newDatabase(t, true)
		d.commitAtRate(20, time.Minute, d.drawKey)
		d.IsOverloaded = isOverloaded
		d.commitAtRate(200, 10*time.Second, d.drawKey)
		d.requireHeadCount(min(maxCount, 2), maxCount)
	}
}
