package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	loadConcurrency = 64
	// loadedTimeMargin keeps loaded timestamps below those of skewed clocks.
	loadedTimeMargin = 24 * time.Hour
)

// setup is what machine 0 decides for all machines.
type setup struct {
	Epoch   uint64
	Dataset dataset.Parameters
	// IsLoaded means that an earlier run has loaded the dataset.
	IsLoaded bool
	// Plan is the JSON form of an admin.LoadPlan, if there are records to load.
	Plan []byte
}

func (d *driver) getDatasetName() string { return cmp.Or(d.options.DatasetName, d.options.RunID) }

// getManifestName returns the object that describes a completely loaded dataset.
func (d *driver) getManifestName() string { return "bench/manifests/" + d.getDatasetName() }

// prepareDatabase loads this machine's share of the dataset unless it exists,
// and returns when the database is complete.
func (d *driver) prepareDatabase(ctx context.Context, parameters dataset.Parameters) error {
	var decided setup
	var err error
	if d.options.MachineIndex == 0 {
		if decided, err = d.decideSetup(ctx, parameters); err == nil {
			err = sendMessage(ctx, d, "setup", decided)
		}
	} else {
		decided, err = receiveMessage[setup](ctx, d, "setup", 0)
	}
	if err != nil {
		return err
	}
	d.epoch, d.epochTime, d.data = decided.Epoch, time.Now(), dataset.NewDataset(decided.Dataset)
	if decided.IsLoaded {
		return nil
	}
	if err := d.loadDatabase(ctx, decided.Plan); err != nil {
		return fmt.Errorf("load the dataset: %w", err)
	}
	if d.options.MachineIndex == 0 {
		manifest, err := json.Marshal(decided.Dataset)
		if err != nil {
			return err
		}
		if err := createObject(ctx, d.platform.store, d.getManifestName(), manifest); err != nil {
			return err
		}
	}
	return d.waitForMachines(ctx, "created")
}

func (d *driver) decideSetup(ctx context.Context, parameters dataset.Parameters) (setup, error) {
	parameters.EndTime = uint64(time.Now().Add(-loadedTimeMargin - d.options.getMaxClockSkew()).UnixMicro())
	decided := setup{Epoch: uint64(time.Now().UnixMicro()), Dataset: parameters}
	manifest, err := readObject(ctx, d.platform.store, d.getManifestName())
	if err == nil {
		decided.IsLoaded, decided.Dataset = true, dataset.Parameters{}
		if err := json.Unmarshal(manifest, &decided.Dataset); err != nil {
			return setup{}, fmt.Errorf("decode %s: %w", d.getManifestName(), err)
		}
		return decided, d.checkDatasetReuse(decided.Dataset, parameters)
	}
	if !errors.Is(err, objectstore.ErrNotFound) {
		return setup{}, err
	}
	if parameters.IsEmpty {
		return decided, nil
	}
	var boundaries []string
	for _, partition := range dataset.NewDataset(parameters).GetPartitions()[1:] {
		boundaries = append(boundaries, partition.Start)
	}
	plan, err := admin.NewLoadPlan(boundaries, parameters.StatusPartitionCount)
	if err == nil {
		decided.Plan, err = json.Marshal(plan)
	}
	return decided, err
}

// checkDatasetReuse returns an error unless loaded can stand in for requested.
func (d *driver) checkDatasetReuse(loaded, requested dataset.Parameters) error {
	if loaded.OrgCount != requested.OrgCount || loaded.IsEmpty != requested.IsEmpty || loaded.UsesTables != requested.UsesTables ||
		(loaded.EventCount == 0) != (requested.EventCount == 0) || loaded.StatusPartitionCount < requested.StatusPartitionCount ||
		d.options.RecordCount > 0 && loaded.RecordCount+loaded.EventCount != requested.RecordCount+requested.EventCount {
		return newOptionsError("dataset %q was loaded with %+v, but this run needs %+v", d.getDatasetName(), loaded, requested)
	}
	return nil
}

func (d *driver) loadDatabase(ctx context.Context, encodedPlan []byte) error {
	if d.data.IsEmpty {
		if d.options.MachineIndex != 0 {
			return nil
		}
		db, err := ledger.OpenDatabase(ctx, d.store)
		if err != nil {
			return err
		}
		return db.Close(ctx)
	}
	plan := &admin.LoadPlan{}
	if err := json.Unmarshal(encodedPlan, plan); err != nil {
		return err
	}
	if d.data.UsesTables {
		return d.loadTables(ctx, plan.DatabaseID, d.configureLoader)
	}
	partitions := d.data.GetPartitions()
	return d.loadPartitions(ctx, len(partitions), func(ctx context.Context, index int) error {
		return plan.LoadPartition(ctx, d.store, index, partitions[index].Records, d.configureLoader)
	}, func() error { return plan.CreateDatabase(ctx, d.store) })
}

// configureLoader gives large partitions the tree shape of peer mode, if the run uses that. A loader sends no message.
func (d *driver) configureLoader(settings *config.Config) {
	if d.options.UsesPeers {
		settings.Peers = faultyTransport{}
	}
}

// loadPartitions calls loadPartition for this machine's share of the indexes. Machine 0 then calls createDatabase.
func (d *driver) loadPartitions(ctx context.Context, count int, loadPartition func(ctx context.Context, index int) error, createDatabase func() error) error {
	d.reportStep("Loading %d records into %d partitions", d.data.GetRecordCount(), count)
	err := runInParallel(ctx, d.getMachineShare(count), loadConcurrency, func(ctx context.Context, position int) error {
		return loadPartition(ctx, position*d.options.MachineCount+d.options.MachineIndex)
	})
	if err == nil {
		d.reportStep("Loaded this machine's partitions")
		err = d.waitForMachines(ctx, "loaded")
	}
	if err != nil || d.options.MachineIndex != 0 {
		return err
	}
	d.reportStep("Creating the database")
	return createDatabase()
}

// getMachineShare returns how many of the indexes 0..count-1 equal this
// machine's index modulo the number of machines.
func (d *driver) getMachineShare(count int) int {
	return (count - d.options.MachineIndex + d.options.MachineCount - 1) / d.options.MachineCount
}
