package bench

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/internal/layout"
	"github.com/nuvola-fleet/ledger/table"
)

// workload is the load and the checks of one benchmark. A value serves one run.
type workload interface {
	getShape(options *Options) workloadShape
	// prepareData runs on each machine after the load, before the instances start.
	prepareData(ctx context.Context, d *driver) error
	// startLoad starts the clients as tasks of d.
	startLoad(ctx context.Context, d *driver)
	// inspectGroup adds to found what the database holds of one group's attempts.
	inspectGroup(ctx context.Context, d *driver, group int, attempts []*attempt, found *findings) error
}

// workloadShape is what a workload needs and what it is measured against.
type workloadShape struct {
	dataset       dataset.Parameters
	instanceCount int
	// mainOperations appear in the progress. A run in which one never succeeds fails.
	mainOperations []string
	targets        []report.Target
	// verifyIndexes is set if the workload writes a table.
	verifyIndexes func(context.Context, *ledger.DB) (table.VerifyReport, error)
	// description is set if the seed determines the application.
	description string
	// recordFigures, if set, runs after the last operation has ended.
	recordFigures func(*report.Recorder)
}

func newWorkloads() map[string]workload {
	return map[string]workload{
		"fleet":             &fleetWorkload{},
		"publish-checked":   &fleetWorkload{publishRead: readPointer},
		"shared-read":       &fleetWorkload{publishRead: readGlobalRecord},
		"watch":             &watchWorkload{fleetWorkload{omitsPolls: true}},
		"giant-tenant":      &giantTenantWorkload{},
		"bulk-tenant":       &bulkTenantWorkload{},
		"time-index":        &timeIndexWorkload{fleetWorkload{insertsRelease: true}},
		"heartbeat":         &heartbeatWorkload{},
		"abandoned":         &abandonedWorkload{},
		"hot-counter":       &hotCounterWorkload{},
		"hot-closure":       &hotClosureWorkload{},
		"large-transaction": &largeTransactionWorkload{},
		"hot-index-table":   &hotIndexWorkload{},
		"hot-index":         &hotIndexWorkload{isRaw: true},
		"generated":         &generatedWorkload{},
		"churn":             &churnWorkload{},
		"listing":           &listingWorkload{},
		"poll-only":         &readCostWorkload{},
		"bare-get":          &readCostWorkload{isBare: true},
	}
}

// GetWorkloadNames returns the valid values of Options.Workload.
func GetWorkloadNames() []string { return slices.Sorted(maps.Keys(newWorkloads())) }

// GetMainOperations returns the names of the operations that describe the
// progress of a run, or an ErrInvalidOptions.
func GetMainOperations(options *Options) ([]string, error) {
	selected, err := selectWorkload(options)
	if err != nil {
		return nil, err
	}
	return selected.getShape(options).mainOperations, nil
}

// selectWorkload validates options and returns their workload.
func selectWorkload(options *Options) (workload, error) {
	selected := newWorkloads()[options.Workload]
	if selected == nil {
		return nil, newOptionsError("unknown workload %q, expected one of %s", options.Workload, strings.Join(GetWorkloadNames(), ", "))
	}
	if options.InstanceCount != 0 && options.InstanceCount < 2*options.MachineCount {
		return nil, newOptionsError("--instances must be at least 2 per machine")
	}
	if !isInRange(float64(options.RandomPhaseCount), 0, 1000) {
		return nil, newOptionsError("--random-phases must be from 0 to 1000")
	}
	if err := options.addRandomPhases(); err != nil {
		return nil, err
	}
	if _, isGenerated := selected.(*generatedWorkload); isGenerated {
		if err := configureGenerated(options); err != nil {
			return nil, err
		}
	}
	return selected, options.validateFields()
}

// getOrgDataset returns the dataset with orgs, slugs and the index. Without
// --records it has recordsPerOrg records per org, or the minimum if that is 0.
func getOrgDataset(o *Options, recordsPerOrg int) dataset.Parameters {
	orgCount := o.scaleCount(fullOrgCount)
	parameters := dataset.Parameters{
		Seed: o.Seed, OrgCount: orgCount, IsEmpty: o.IsEmpty, UsesTables: o.API == apiTable, OrgPartitionCount: o.OrgPartitionCount,
		RecordCount:        max(cmp.Or(o.RecordCount, recordsPerOrg*orgCount), dataset.SteadyOrgRecordCount*orgCount),
		SlugPartitionCount: cmp.Or(o.SlugPartitionCount, o.scaleCount(int(slugPartitionsPerPublish*fullPublishRate*o.getLoadShare()))),
	}
	if o.UsesPeers && o.OrgPartitionCount >= 0 { // Each publish sends one request to an org and one to a slug.
		headCount := layout.CountOwnedHeads(fullPublishRate*o.Scale*o.getLoadShare(), o.getSettings())
		parameters.HasOwners, parameters.OrgPartitionCount, parameters.SlugPartitionCount = true, cmp.Or(o.OrgPartitionCount, headCount), cmp.Or(o.SlugPartitionCount, headCount)
	}
	if 0 < o.TopOrgCount && o.TopOrgCount < orgCount {
		parameters = parameters.SelectTopOrgs(o.TopOrgCount)
	}
	if o.getStatusPlacement() == statusDedicated {
		parameters.StatusPartitionCount = parameters.SlugPartitionCount
	}
	return parameters
}

// withoutPreparation is embedded by workloads that need only the loaded dataset.
type withoutPreparation struct{}

func (withoutPreparation) prepareData(context.Context, *driver) error { return nil }

func newMemoryTarget() report.Target {
	return report.NewMaximumTarget("instance_peak_rss_mib", 256, func(r *report.Report) float64 { return r.PeakRSSMiB })
}
