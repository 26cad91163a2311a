package scenario_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// requireExpiryAtMaxAge requires a=1, which was written after startedAt, to last for a minute.
func (c *cluster) requireExpiryAtMaxAge(startedAt time.Time, expiryDelay time.Duration) {
	c.t.Helper()
	expirer := c.openClockedInstance(2, clockOffsets{uncertainty: time.Millisecond})
	time.Sleep(time.Until(startedAt.Add(time.Minute - 300*time.Millisecond)))
	requireNoError(c.t, expirer.DeclareRetention("a", ledger.Retention{MaxAge: time.Minute}))
	for _, expected := range []string{"a=1", "a=" + absent} {
		requireNoError(c.t, expirer.ApplyRetention(c.t.Context()))
		expirer.requireValues(expected)
		time.Sleep(expiryDelay)
	}
}

func TestClockStepDuringClosureExpiresNothingEarly(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		requireNoError(c.t, c.operator.Close(c.t.Context()))
		time.Sleep(time.Hour)
		writer, startedAt := c.openClockedInstance(1, clockOffsets{uncertainty: time.Second}), time.Now()
		writer.commitTransaction(func(tx *ledger.Tx) error {
			writer.stepWallClock(-2900 * time.Millisecond)
			return putValues("a=1")(tx)
		})
		requireNoError(c.t, writer.Close(c.t.Context()))
		c.requireExpiryAtMaxAge(startedAt, 20*time.Second)
	})
}

// repliedTimeStore knows the time only after a reply, as the adapters do.
type repliedTimeStore struct {
	objectstore.Store
	hasReplied atomic.Bool
}

func (s *repliedTimeStore) GetObject(ctx context.Context, name string, eTag objectstore.ETag) (objectstore.Object, error) {
	defer s.hasReplied.Store(true)
	return s.Store.GetObject(ctx, name, eTag)
}

func (s *repliedTimeStore) GetTimeBounds() (bounds objectstore.TimeBounds, isKnown bool) {
	bounds, _ = timeReportingStore{}.GetTimeBounds()
	return bounds, s.hasReplied.Load()
}

func TestSlowClockOfLoadExpiresNothingEarly(t *testing.T) {
	const lag = 2 * time.Hour
	slowClock := []ledger.Option{func(settings *config.Config) { settings.GetWallTime = func() time.Time { return time.Now().Add(-lag) } }}
	for name, load := range map[string]func(*testing.T, *repliedTimeStore){
		"import": func(t *testing.T, store *repliedTimeStore) {
			options := admin.ImportOptions{JobID: jobtest.NewID(), DatabaseOptions: slowClock}
			requireNoError(t, getError(admin.ImportRecords(t.Context(), store, strings.NewReader(`{"key":"a","value":"1"}`), options)))
		},
		"plan": func(t *testing.T, store *repliedTimeStore) {
			plan, err := admin.NewLoadPlan(nil, 0)
			requireNoError(t, err)
			for index := range plan.GetPartitionCount() {
				var records []admin.Record
				if index == 0 {
					records = []admin.Record{{Key: "a", Versions: []admin.Version{{Value: []byte("1")}}}}
				}
				requireNoError(t, plan.LoadPartition(t.Context(), store, index, slices.Values(records), slowClock...))
			}
			requireNoError(t, plan.CreateDatabase(t.Context(), store, slowClock...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *cluster) {
				store, startedAt := memstore.NewStore(), time.Now()
				load(c.t, &repliedTimeStore{Store: store})
				newCluster(c.t, store).requireExpiryAtMaxAge(startedAt, 20*time.Minute)
			})
		})
	}
}

func TestGetTimestampEndsAtOperationTimeoutInStoreOutage(t *testing.T) {
	runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
		f.requireExactCommit(f.addMachines(0, 0))
		joiner := f.openMember(3, clockOffsets{wall: offset})
		outage, startedAt := joiner.SuspendRequests(func(scenario.Request) bool { return true }), time.Now()
		timestamp := joiner.GetTimestamp()
		requireAtMost(f.t, "seconds in GetTimestamp", int(time.Since(startedAt)/time.Second), 30)
		outage.ReleaseRequests()
		requireEqual(f.t, "a later commit is above the timestamp", joiner.commitValues("k99=1").Timestamp > timestamp, true)
		f.requireOrderFor(time.Second)
	})
}

// The store's time corrects a clock that is far ahead. One that is behind by half of the operation timeout is the known bug.
func TestGetTimestampKeepsOrderInStoreOutage(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "get-timestamp-blocks-in-outage")
	runWithClockedFleet(t, func(f *clockedFleet, offset time.Duration) {
		if err := checkTimestampOrderInOutage(f, offset); err != nil && offset <= -15*time.Second {
			expectation.Errorf("%v", err)
		} else if err != nil {
			f.t.Error(err)
		}
	})
}

// checkTimestampOrderInOutage compares GetTimestamp of a new member that cannot reach the store with another member's commits before and after it.
func checkTimestampOrderInOutage(f *clockedFleet, offset time.Duration) error {
	writer := f.addMachines(0, 0)
	joiner := f.openMember(3, clockOffsets{wall: offset})
	defer joiner.SuspendRequests(func(scenario.Request) bool { return true }).ReleaseRequests()
	earlier := writer.commitValues("k01=1").Timestamp
	timestamp := joiner.GetTimestamp()
	if later := writer.commitValues("k02=1").Timestamp; timestamp < earlier || timestamp >= later {
		return fmt.Errorf("offset=%v: timestamp=%d, expected one in [%d, %d)", offset, timestamp, earlier, later)
	}
	return nil
}

func TestReaderLearnsOfFinalization(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		f := c.openFleet(3, ledger.WithReadLeases(time.Second))
		c.finalizeUpgrade()
		for range 300 {
			f.members[0].requireValues("a=" + absent)
			time.Sleep(50 * time.Millisecond)
		}
		requireEqual(c.t, "a read has used a lease", f.sumCounters("read_lease:used") > 0, true)
	}, withFormat2)
}
