package scenario_test

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// startGroupLoad keeps the first group busy through the head of b, until the result is called.
func (c *cluster) startGroupLoad(duration time.Duration) (wait func()) {
	c.markHot("b")
	writers := c.openInstances(6, withCombining)
	var group sync.WaitGroup
	group.Go(func() { runWriters(c, writers, duration, func(int, int) closure { return incrementValues("b") }) })
	return group.Wait
}

// The combiner applies the Commit at once, but the sender's polls take 3 s.
func TestSlowPollsCauseNoRepost(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		writer := c.openInstance(withCombining)
		c.electCombiner()
		writer.commitValues("a/warm-up=1")
		postedCount := writer.getCounter("combining:posted")
		writer.DelayReplies(scenario.MatchAfter(matchOutboxPut, c.matchHead(scenario.MethodGet, "a")), 3*time.Second)
		writer.commitTransaction(incrementValues("a"))
		requireEqual(c.t, "postedCount", writer.getCounter("combining:posted")-postedCount, 1)
	})
}

// For 3 s the store refuses every PUT of a head, and every other GET.
func TestSendersLeaveCongestedHeadToItsCombiner(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		const overloadDuration, maxRecovery = 3 * time.Second, 5 * scenario.RoundTrip
		writer := c.openInstance(withCombining)
		headGet, headPut := c.matchHead(scenario.MethodGet, "a"), c.matchHead(scenario.MethodPut, "a")
		combiner := c.electCombiner()
		defer c.startGroupLoad(2 * overloadDuration)()
		c.markHot("a")
		getCount := 0
		writer.FailRequests(func(request scenario.Request) bool {
			if headGet(request) {
				getCount++
			}
			return headGet(request) && getCount%2 == 0
		}, objectstore.ErrThrottled)
		refusals := combiner.FailRequests(headPut, objectstore.ErrThrottled)
		commit := writer.startTransaction(putValues("a=1"))
		time.Sleep(overloadDuration)
		refusals.StopMatching()
		time.Sleep(maxRecovery)
		c.operator.requireValues("a=1")
		commit.requireCommit()
		requireEqual(c.t, "senderPutCount", len(writer.GetRequests(headPut)), 0)
	})
}

// The store refuses six PUTs of a combined head, and loses the next. Every sender waits for that PUT, whoever made its requests.
func TestCombinerRepeatsLostPutSoonAfterRefusals(t *testing.T) {
	for _, hasOwnRequest := range []bool{false, true} {
		runScenario(t, threePartitions, func(c *cluster) {
			writer, combiner, headPut := c.openInstance(withCombining), c.electCombiner(), c.matchHead(scenario.MethodPut, "a")
			if hasOwnRequest {
				writer = combiner
			}
			writer.commitValues("a=1")
			c.markHot("a")
			for range 6 {
				combiner.FailRequests(scenario.MatchFirst(headPut), objectstore.ErrThrottled)
			}
			lostPut := combiner.SuspendRequests(scenario.MatchFirst(headPut))
			commit := writer.startTransaction(putValues("a=2"))
			<-lostPut.GetMatched()
			time.Sleep((policy.OverdueHedgeDelayCount + 3) * scenario.RoundTrip)
			c.operator.requireValues("a=2")
			commit.requireCommit()
		})
	}
}

// runPoissonIncrements sends commitCount increments of one key to 5 instances. It returns
// their median latency, the store's requests and the count of requests that combiners received.
func runPoissonIncrements(t *testing.T, profile faultstore.Profile, rate float64, commitCount int) (median time.Duration, counts faultstore.Counts, combinedCount uint64) {
	synctest.Test(t, func(t *testing.T) {
		store, random := faultstore.NewStore(memstore.NewStore(), profile, 1), rand.New(rand.NewPCG(1, 1))
		defer store.Close()
		databases := make([]*ledger.DB, 5)
		for index := range databases {
			var err error
			databases[index], err = ledger.OpenDatabase(t.Context(), store)
			requireNoError(t, err)
		}
		latencies := make([]time.Duration, commitCount)
		var commits sync.WaitGroup
		for index := range latencies {
			time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
			db, startedAt := databases[random.IntN(len(databases))], time.Now()
			commits.Go(func() {
				if _, err := db.RunTransaction(t.Context(), incrementValues("a")); err != nil {
					t.Error(err)
				}
				latencies[index] = time.Since(startedAt)
			})
		}
		commits.Wait()
		for _, db := range databases {
			combinedCount += db.GetStats().Counters["ledger.combining:received"]
			requireNoError(t, db.Close(t.Context()))
		}
		slices.Sort(latencies)
		median, counts = latencies[commitCount/2], store.GetCounts()
	})
	return median, counts, combinedCount
}

func TestQuietHeadDoesNotPayForCombiner(t *testing.T) {
	const rate, commitCount, maxPrice = 5, 2000, 22
	_, counts, _ := runPoissonIncrements(t, faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}, rate, commitCount)
	price := (5*float64(counts.PutCount+counts.ListCount) + 0.4*float64(counts.GetCount)) / commitCount
	if t.Logf("price=%.1f", price); price > maxPrice {
		t.Errorf("counts=%+v: a million commits cost $%.1f, expected at most $%d", counts, price, maxPrice)
	}
}

func TestCombinedCommitTakesFewRoundTripsOnFastStore(t *testing.T) {
	const rate, commitCount, maxLatency = 500, 1500, 5 * time.Millisecond
	median, _, combinedCount := runPoissonIncrements(t, faultstore.Profile{MinLatency: time.Millisecond, MaxLatency: maxLatency}, rate, commitCount)
	if t.Logf("median=%v", median); median > 5*maxLatency || combinedCount < commitCount/2 {
		t.Errorf("median=%v combinedCount=%d, expected at most %v and at least %d", median, combinedCount, 5*maxLatency, commitCount/2)
	}
}
