package slicing

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

var headKeys = keyrange.Range{Start: "k", End: "l"}

type testHead struct {
	t        *testing.T
	planner  Planner
	current  Map
	lastUnit uint64
	random   *rand.Rand
}

func newTestHead(t *testing.T) *testHead { return &testHead{t: t, random: rand.New(rand.NewPCG(1, 1))} }

func (h *testHead) newUnit() uint64 {
	h.lastUnit++
	return h.lastUnit
}

func (h *testHead) drawKey() string {
	return fmt.Sprintf("k%03d/record/%03d", h.random.IntN(200), h.random.IntN(1000))
}

// runPlans plans once per second, and returns the count of replicas.
func (h *testHead) runPlans(planCount, rate int, limits Limits, drawKey func() string) (replicaCount int) {
	for range planCount {
		for range rate {
			h.planner.RecordLoad(Load{Key: drawKey(), ReadCount: 1})
		}
		var e codec.Encoder
		PutMap(&e, h.current.ReplaceSlices(h.planner.PlanSlices(h.current.Slices, headKeys, time.Second, limits, h.newUnit), 0, h.newUnit))
		d := codec.TakeBytes(e.Bytes)
		if h.current = GetMap(d); d.FinishDecoding() != nil || len(h.current.Slices) > 0 && h.current.GetKeys() != headKeys {
			h.t.Fatalf("slices=%v err=%v, expected to cover %q", h.current.Slices, d.FinishDecoding(), headKeys)
		}
	}
	for _, slice := range h.current.Slices {
		replicaCount += len(slice.Units)
	}
	return replicaCount
}

func TestReplicaCountFollowsReadsCacheAndFleet(t *testing.T) {
	for name, test := range map[string]struct {
		rate          int
		limits        Limits
		expectedCount int
	}{
		"light load":            {50, Limits{MinRate: 40, MemberCount: 100, CacheCount: 1000}, 0},
		"one member":            {5000, Limits{MinRate: 40, MemberCount: 1, CacheCount: 1000}, 0},
		"small tree":            {1280, Limits{MinRate: 40, MemberCount: 100}, 4},
		"tree of ten caches":    {1280, Limits{MinRate: 40, MemberCount: 100, CacheCount: 10}, 10},
		"share of a busy fleet": {1280, Limits{MinRate: 40, MemberRate: 150, MemberCount: 100, CacheCount: 1000}, 6},
	} {
		h := newTestHead(t)
		if count := h.runPlans(1, test.rate, test.limits, h.drawKey); count != test.expectedCount {
			t.Errorf("%s: replicaCount=%d, expected %d", name, count, test.expectedCount)
		}
		if hasValidator := h.current.Validator != 0; hasValidator != (test.expectedCount > 0) {
			t.Errorf("%s: hasValidator=%t with %d replicas", name, hasValidator, test.expectedCount)
		}
		for _, slice := range h.current.Slices {
			if strings.Contains(slice.Keys.End, "/") {
				t.Errorf("%s: the bound %q divides an entity", name, slice.Keys.End)
			}
		}
	}
}

func TestHotKeyGetsSeveralReplicas(t *testing.T) {
	h := newTestHead(t)
	if count := h.runPlans(3, 3200, Limits{MinRate: 40, MemberCount: 100}, func() string { return "key" }); count != 10 || len(h.current.Slices) != 1 {
		t.Errorf("slices=%v, expected one with 10 replicas", h.current.Slices)
	}
}

func TestSlicesOutlastOverloadAndOutage(t *testing.T) {
	h := newTestHead(t)
	runLoad := func(planCount int, factor float64) int {
		return h.runPlans(planCount, int(1200*factor), Limits{MinRate: 40, MemberRate: 170 * factor, MemberCount: 600, CacheCount: 1000}, h.drawKey)
	}
	runLoad(10, 1)
	version := h.current.Version
	for _, factor := range []float64{1, 4, 1, 0.01, 1} {
		if runLoad(12, factor); h.current.Version != version {
			t.Fatalf("the slices have changed at %v times the load", factor)
		}
	}
	if count := runLoad(600, 0.01); count != 0 {
		t.Errorf("replicaCount=%d after 10 minutes of light load, expected 0", count)
	}
}

func TestFindSliceReturnsThatOfFirstKeyInScanOrder(t *testing.T) {
	m := Map{Slices: FitSlices([]Slice{{keyrange.Range{Start: "k\x00b", End: "z"}, []uint64{7}}}, headKeys, newTestHead(t).newUnit)}
	for _, test := range []struct {
		keys         keyrange.Range
		isReverse    bool
		expectedUnit uint64
	}{
		{keyrange.ForKey("k\x00a"), false, 1}, {keyrange.ForKey("k\x00b"), false, 7}, {keyrange.Range{End: "k\x00b"}, true, 1}, {headKeys, true, 7},
		{keyrange.ForKey("l"), false, 0}, {keyrange.ForKey("j"), false, 0}, {keyrange.Range{Start: "k"}, true, 0},
	} {
		for section, keys := range []keyrange.Range{test.keys, head.GetHistoryRange(test.keys)} {
			var unit uint64
			if slice := m.FindSlice(tree.Section(section), keys, test.isReverse); slice != nil {
				unit = slice.Units[0]
			}
			if unit != test.expectedUnit {
				t.Errorf("section=%d keys=%q isReverse=%t: unit=%d, expected %d", section, keys, test.isReverse, unit, test.expectedUnit)
			}
		}
	}
}

func TestNotificationsAddReplicasAndNoCuts(t *testing.T) {
	h := newTestHead(t)
	for range 3100 {
		h.planner.RecordLoad(Load{Key: h.drawKey(), NotificationCount: 1})
	}
	if count := h.runPlans(1, 100, Limits{MinRate: 40, MemberCount: 100}, h.drawKey); count != 10 || len(h.current.Slices) != 1 {
		t.Errorf("slices=%v, expected one with 10 replicas", h.current.Slices)
	}
}

func TestFewServedReadsRemoveNoReplicaInOverloadOrAtNewOwner(t *testing.T) {
	limits, h := Limits{MinRate: 40, MemberRate: 150, MemberCount: 100, CacheCount: 1000}, newTestHead(t)
	expectedCount := h.runPlans(1, 1280, limits, h.drawKey)
	overloaded := limits
	overloaded.MemberRate, overloaded.IsOverloaded = 4*limits.MemberRate, true
	if count := h.runPlans(10, 300, overloaded, h.drawKey); count != expectedCount {
		t.Errorf("replicaCount=%d in an overload, expected %d", count, expectedCount)
	}
	h.planner = Planner{}
	if count := h.runPlans(10, 100, limits, h.drawKey); count != expectedCount {
		t.Errorf("replicaCount=%d at a new owner, expected %d", count, expectedCount)
	}
}

func TestMovingLoadLeavesNoSlicesBehind(t *testing.T) {
	const expectedCount = 4
	h, limits := newTestHead(t), Limits{MinRate: 40, MemberCount: 100}
	for second := range 100 {
		drawKey := func() string { return fmt.Sprintf("k%06d", 1000*second+h.random.IntN(4000)) }
		if count := h.runPlans(1, 1280, limits, drawKey); count > 3*expectedCount {
			t.Fatalf("replicaCount=%d after %d s, expected at most three times the %d of a stationary load", count, second, expectedCount)
		}
	}
}
