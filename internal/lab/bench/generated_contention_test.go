// These tests take about a minute of CPU time, and ten times that under the race detector.

//go:build !race

package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// runApplication runs the application of seed alone, with the store latency, instances and timeout of generated.
// It returns steps with their counts. An answer counts in the step of its arrival. With endsAtFailure, the last step ends once one of its calls has failed.
func runApplication(t *testing.T, seed uint64, endsAtFailure bool, steps ...loadStep) []loadStep {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := &driver{options: NewOptions(), data: &dataset.Dataset{Parameters: dataset.Parameters{Seed: seed, OrgCount: 1}}, epochTime: time.Now()}
		app, w := drawApplication(seed), &generatedWorkload{}
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{MinLatency: app.minLatency, MaxLatency: app.maxLatency}, seed)
		defer store.Close()
		var err error
		if d.db, err = ledger.OpenDatabase(t.Context(), store); err != nil {
			t.Fatal(err)
		}
		defer closeDatabase(t.Context(), d.db)
		if err := w.createRecords(t.Context(), d); err != nil {
			t.Fatal(err)
		}
		servers := make([]*server, app.instanceCount)
		for index := range servers {
			if servers[index], err = openServer(t.Context(), store, d.data, InstanceSettings{}, processHost{}); err != nil {
				t.Fatal(err)
			}
			defer closeDatabase(t.Context(), servers[index].db)
		}
		var calls sync.WaitGroup
		var mutex sync.Mutex
		var hasEnded atomic.Bool
		random, startTime := rand.New(rand.NewPCG(seed, 0)), time.Now()
		for index := range steps {
			step := &steps[index]
			for _, planned := range app.drawArrivals(*step, random) {
				if hasEnded.Load() {
					break
				}
				time.Sleep(time.Duration(planned.offset*float64(time.Second)) - time.Since(startTime))
				o, _ := w.drawOperation(d, arrival{time: time.Now(), random: random}, planned.kindIndex)
				s := servers[random.IntN(len(servers))]
				calls.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), app.getTimeout())
					defer cancel()
					err := o.executeOperation(ctx, s, &Response{})
					mutex.Lock()
					defer mutex.Unlock()
					if step.arrivalCounts[o.KindIndex]++; err == nil {
						step.answerCounts[o.KindIndex]++
					} else if !errors.Is(err, ledger.ErrRetryable) && !errors.Is(err, ledger.ErrUnknownOutcome) {
						t.Error(err)
					} else if endsAtFailure && index == len(steps)-1 {
						hasEnded.Store(true)
					}
				})
			}
		}
		calls.Wait()
		time.Sleep(maxHandleLifetime + 2*closeTimeout) // Handles that operations opened close in the background.
	})
	return steps
}

// In seed 1012, two kinds rewrite 30 or 51 of 83 records. The rates are those of its ramp's overload
// and recovery. After that recovery, timeouts come in bursts some hundred calls apart, so the last step has up to 3,500.
func TestContendedApplicationAnswersEveryCallAfterOverload(t *testing.T) {
	const overloadEnd, recoveryEnd = 30, 30 + maxRecoverySeconds
	recovered := runApplication(t, 1012, true, loadStep{end: overloadEnd, rate: 7.2}, loadStep{start: overloadEnd, end: recoveryEnd, rate: 0.9},
		loadStep{start: recoveryEnd, end: 4000, rate: 0.9})[2]
	bug := knownbug.ExpectFailure(t, "contended-kinds")
	if recovered.answerCounts != recovered.arrivalCounts {
		bug.Errorf("answers by kind %v, expected all arrivals %v", recovered.answerCounts, recovered.arrivalCounts)
	}
}

// In seed 1013, one kind rewrites records of two tables that other kinds contend for. At the ramp's
// twice the capacity, its share is close to minAnsweredShare. This rate is four times the capacity.
func TestContendedApplicationStarvesNoKind(t *testing.T) {
	const twoTableKind = 2
	overload := runApplication(t, 1013, false, loadStep{end: 10, rate: 16}, loadStep{start: 10, end: 130, rate: 16})[1]
	bug := knownbug.ExpectFailure(t, "contended-kinds")
	t.Logf("arrivals by kind %v, answers %v", overload.arrivalCounts, overload.answerCounts)
	getShare := func(kindIndex int) float64 {
		return float64(overload.answerCounts[kindIndex]) / float64(overload.arrivalCounts[kindIndex])
	}
	if share := getShare(twoTableKind); share < minAnsweredShare {
		bug.Errorf("the kind with two tables has a share of %.3f answered, expected at least %g", share, minAnsweredShare)
	}
	if share := min(getShare(0), getShare(1)); share < minAnsweredShare {
		t.Errorf("a kind of the first table has a share of %.3f answered, expected at least %g", share, minAnsweredShare)
	}
}
