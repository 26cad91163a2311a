package overload

import (
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestStoreIsOverloadedOnlyWhileItsLatencyKeepsGrowing(t *testing.T) {
	for name, test := range map[string]struct {
		milliseconds []int
		isExpected   bool
	}{
		"queueing":      {[]int{50, 300, 500}, true},
		"still queued":  {[]int{50, 300, 500, 300}, true},
		"recovered":     {[]int{50, 300, 500, 50}, false},
		"slowed":        {[]int{50, 900, 1100, 800}, false},
		"distant store": {[]int{300, 600, 1100}, false},
		"local store":   {[]int{1, 20, 100}, false},
	} {
		var load storeLoad
		for _, latency := range test.milliseconds {
			load.addLatency(time.Duration(latency)*time.Millisecond, time.Duration(latency)*time.Millisecond, false)
		}
		if (load.getPressure() >= 1) != test.isExpected {
			t.Errorf("%s: pressure=%g, expected an overload: %t", name, load.getPressure(), test.isExpected)
		}
	}
}

func TestOnlyFrequentRefusalsAreAnOverload(t *testing.T) {
	const requestCount = 10_000
	for refusedShare, isExpected := range map[float64]bool{0.03: false, 0.6: true} {
		synctest.Test(t, func(t *testing.T) {
			s, random := NewState(Environment{MaxLag: time.Second, AddJitter: addNoJitter}), rand.New(rand.NewPCG(1, 2))
			var counts [3]int
			for range requestCount {
				isRefused := random.Float64() < refusedShare
				if s.RecordStoreAnswer(isRefused); isRefused {
					s.Objects.RecordRefusal("head", time.Now())
				} else {
					s.Objects.RecordReply("head", LargeReplySize, func() bool { return false })
				}
				hasToken := !isRefused || s.TakeToken(PriorityRead, 0)
				if !isRefused || hasToken && random.Float64() >= refusedShare {
					s.RecordAnswer(isRefused)
				}
				for index, isLimited := range []bool{s.IsOverloaded(), s.Objects.GetInterval("head") > 0, !s.HasToken(PriorityRead, 1)} {
					if isLimited == isExpected {
						counts[index]++
					}
				}
				time.Sleep(10 * time.Millisecond)
			}
			if slices.Min(counts[:]) < requestCount*95/100 {
				t.Errorf("refusedShare=%g: the store, the object and the budget had isLimited=%t in %v of %d requests, expected 95%%", refusedShare, isExpected, counts, requestCount)
			}
		})
	}
}
