package bench

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// runMachineDrivers calls run for each of machineCount machines, except lostIndex. It returns the count of objects that they have written.
func runMachineDrivers(t *testing.T, machineCount, lostIndex int, run func(context.Context, *driver)) (putCount int64) {
	synctest.Test(t, func(t *testing.T) {
		store := &meteredStore{inner: memstore.NewStore()}
		var group sync.WaitGroup
		for index := range machineCount {
			options := &Options{MachineIndex: index, MachineCount: machineCount, RunID: "run", MachineTimeout: 2 * time.Second}
			if d := (&driver{options: options, platform: platform{store: store}, reporter: silentReporter{}, machines: options.getAllMachines()}); index != lostIndex {
				group.Go(func() { run(t.Context(), d) })
			}
		}
		group.Wait()
		putCount = store.getCounts().PutCount
	})
	return putCount
}

func TestExchangeDeliversEachValueOnceWithFewObjects(t *testing.T) {
	for machineCount, maxPutCount := range map[int]int64{3: 3 * 2, maxDirectMachineCount + 3: 19 * 8, 49: 49 * 12} {
		putCount := runMachineDrivers(t, machineCount, -1, func(ctx context.Context, d *driver) {
			var expected []int
			for sender := range machineCount {
				expected = append(expected, 1000*sender+d.options.MachineIndex)
			}
			values := exchangeValues(ctx, d, "topic", func(receiver int) int { return 1000*d.options.MachineIndex + receiver })
			if slices.Sort(values); !slices.Equal(values, expected) || len(d.machines) != machineCount {
				t.Errorf("machine %d: values=%v machines=%v, expected %v and all machines", d.options.MachineIndex, values, d.machines, expected)
			}
		})
		if putCount > maxPutCount {
			t.Errorf("machineCount=%d: putCount=%d, expected at most %d", machineCount, putCount, maxPutCount)
		}
	}
}

func TestAllMachinesOfGridContinueWithoutLostOne(t *testing.T) {
	const machineCount = maxDirectMachineCount + 3
	for _, lostIndex := range []int{0, 7, machineCount - 1} {
		runMachineDrivers(t, machineCount, lostIndex, func(ctx context.Context, d *driver) {
			_, isComplete := d.exchangeAttempts(ctx, "first", nil, nil)
			startedAt := time.Now()
			exchangeValues(ctx, d, "second", func(int) bool { return true })
			if isComplete || len(d.machines) != machineCount-1 || slices.Contains(d.machines, lostIndex) || time.Since(startedAt) > 3*d.options.MachineTimeout {
				t.Errorf("lostIndex=%d: machine %d has isComplete=%t machines=%v after %v", lostIndex, d.options.MachineIndex, isComplete, d.machines, time.Since(startedAt))
			}
		})
	}
}

func TestFleetOnGridOfMachinesChecksEveryTransaction(t *testing.T) {
	t.Parallel()
	options := newTestOptions("fleet")
	options.MachineCount, options.RunID, options.InstanceCount, options.ReadFactor = maxDirectMachineCount+1, "run", 2*(maxDirectMachineCount+1), 0.1
	checkNoViolations(t, runVirtual(t, options, silentReporter{}, nil))
}
