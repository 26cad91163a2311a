package policy

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestSelectGroupDrawsAmongLowestGroupsWithRoom(t *testing.T) {
	const capacity = 80
	for name, test := range map[string]struct {
		rates    GroupRates
		first    uint64
		headRate float64
		expected []uint64
	}{
		"no group":               {nil, 1, 500, []uint64{1}},
		"light load":             {GroupRates{1: 40}, 1, 10, []uint64{1}},
		"head beyond capacity":   {GroupRates{1: 10}, 1, 500, []uint64{2}},
		"heavy load":             {GroupRates{1: 80, 2: 9000, 3: 20, 4: 80, 6: 80}, 1, 10, []uint64{3, 5, 7}},
		"head that moves upward": {GroupRates{3: 130}, 4, 10, []uint64{4}},
	} {
		selected := map[uint64]bool{}
		for random := range uint64(100) {
			selected[test.rates.SelectGroup(test.first, test.headRate, capacity, random)] = true
		}
		if groups := slices.Sorted(maps.Keys(selected)); !slices.Equal(groups, test.expected) {
			t.Errorf("%s: groups=%v, expected %v", name, groups, test.expected)
		}
	}
}

func TestLateResultGetsFewPolls(t *testing.T) {
	const wait, maxPollCount = 5 * time.Second, 30
	pollCount := 0
	for elapsed := time.Duration(FirstPollDelay); elapsed < wait; elapsed += GetResultPollInterval(elapsed, ReferenceRoundTrip) {
		pollCount++
	}
	if pollCount > maxPollCount {
		t.Errorf("pollCount=%d in %v, expected at most %d", pollCount, wait, maxPollCount)
	}
}
