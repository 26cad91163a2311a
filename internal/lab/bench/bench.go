// Package bench runs the workloads of docs/benchmarks/workloads.md and checks every answer.
//
// A driver on each machine acts as the clients and the load balancer. It sends
// operations to instances, which are child processes that use the public API.
// Drivers on several machines share nothing but the store.
package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
)

// Reporter receives the progress of a run, from several goroutines.
type Reporter interface {
	ReportStep(description string)
	// ReportProgress describes one second on this machine, shortly after its end.
	ReportProgress(point report.TimelinePoint, violationCount int)
}

// RunBenchmark runs a workload with instance processes, which it starts by
// executing the current binary. A violation is in the report, not an error.
func RunBenchmark(ctx context.Context, options Options, reporter Reporter) (_ *report.Report, err error) {
	selected, err := selectWorkload(&options)
	if err != nil {
		return nil, err
	}
	registerOperations()
	opened, closePlatform, err := openPlatform(ctx, &options, reporter)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closePlatform()) }()
	return runWorkload(ctx, &options, selected, opened, reporter)
}

func runWorkload(ctx context.Context, options *Options, w workload, p platform, reporter Reporter) (_ *report.Report, err error) {
	options.RunID = cmp.Or(options.RunID, rand.Text()[:8])
	shape := w.getShape(options)
	d := &driver{
		options: options, platform: p, reporter: reporter, recorder: report.NewRecorder(options.getBoundaries()...),
		machines:      options.getAllMachines(),
		popularity:    dataset.NewZipf(shape.dataset.OrgCount, options.Zipf),
		instanceCount: cmp.Or(options.InstanceCount, max(shape.instanceCount, 2*options.MachineCount)),
	}
	d.store = &meteredStore{inner: p.store, prefix: "bench/data/" + d.getDatasetName() + "/"}
	if err := d.setProfile(ctx, storecluster.ProfileNone); err != nil {
		return nil, err
	}
	defer func() {
		if err := d.setProfile(context.WithoutCancel(ctx), storecluster.Profile(options.Profile)); err != nil {
			d.reportStep("Cannot restore the store's profile: %v", err)
		}
	}()
	loadCtx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	if err := d.prepareDatabase(loadCtx, shape.dataset); err != nil {
		return nil, err
	}
	if d.db, err = ledger.OpenDatabase(ctx, d.store, ledger.WithoutCreate(), ledger.WithoutCombinerRole(), configureChecker); err != nil {
		return nil, err
	}
	defer closeDatabase(ctx, d.db)
	if err := d.prepareWorkload(loadCtx, w); err != nil {
		return nil, fmt.Errorf("prepare the workload: %w", err)
	}
	if err := d.runLoad(ctx, w); err != nil {
		return nil, err
	}
	if err := d.runFinalCheck(ctx, w); ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		// The measurements are still of use, and the other machines wait for them.
		d.recorder.RecordCheckError(fmt.Sprintf("machine %d: %v", options.MachineIndex, err))
	}
	d.reportStep("Merging the results")
	d.sendResult(ctx, topicChecked)
	return d.collectReport(ctx)
}

// prepareWorkload returns when all machines are prepared and the store's profile is on.
func (d *driver) prepareWorkload(ctx context.Context, w workload) error {
	if err := w.prepareData(ctx, d); err != nil {
		return err
	}
	if err := d.waitForMachines(ctx, "prepared"); err != nil {
		return err
	}
	if err := d.setProfile(ctx, storecluster.Profile(d.options.Profile)); err != nil {
		return err
	}
	return d.waitForMachines(ctx, "profile")
}

// runLoad starts the instances, runs the warm-up and the window, and stops them.
func (d *driver) runLoad(ctx context.Context, w workload) error {
	d.pool = &pool{recorder: d.recorder, startInstance: d.startInstance, getFirstKey: func() string {
		return dataset.GetPointerKey(mathrand.IntN(max(1, d.data.OrgCount)), 0)
	}}
	defer d.pool.stopSlots()
	slotCount := d.getMachineShare(d.instanceCount)
	if d.pool.initialCount = slotCount; d.options.Phases.hasGrowth() {
		d.pool.initialCount = max(slotCount/10, 2)
	}
	d.reportStep("Starting %d instances", d.pool.initialCount)
	if err := d.pool.startSlots(ctx, slotCount, d.platform.startConcurrency); err != nil {
		return err
	}
	d.reportStep("Started this machine's instances%s", d.pool.describeStarts())
	startTime, err := d.agreeOnStartTime(ctx)
	if err != nil {
		return err
	}
	// This form has a monotonic reading, which a step of the machine's clock does not affect.
	d.startTime = time.Now().Add(time.Until(startTime))
	d.endTime = d.startTime.Add(d.options.WarmUp + d.options.getWindowDuration())
	d.reportStep("Running %s from %s (Unix time %d): %s of warm-up, then up to %s measured",
		d.options.Workload, d.startTime.Format(time.TimeOnly), d.startTime.Unix(), d.options.WarmUp, d.options.getWindowDuration())
	sleepFor(ctx, time.Until(d.startTime))
	d.load, d.cancelLoad = context.WithCancel(ctx)
	defer d.cancelLoad()
	d.faultSpans = d.planFaultSpans()
	w.startLoad(ctx, d)
	d.startFaults(ctx)
	d.startMonitors(ctx)
	d.tasks.Wait()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	d.options.Duration = cmp.Or(d.shortenedDuration, d.options.Duration)
	if recordFigures := w.getShape(d.options).recordFigures; recordFigures != nil {
		recordFigures(d.recorder)
	}
	d.sendResult(ctx, topicMeasured)
	// Until then, an instance may be the combiner of another machine's operations.
	exchangeValues(ctx, d, "finished", func(int) bool { return true })
	return nil
}

func (d *driver) startInstance(ctx context.Context, clockOffset time.Duration) (instance, error) {
	settings := InstanceSettings{Prefix: d.store.prefix, Dataset: d.data.Parameters, Overrides: d.options.getOverrides(), ClockOffset: clockOffset}
	if d.options.UsesPeers && !d.isNextInstanceStoreOnly() {
		settings.PeerHost = d.options.PeerHost
	}
	return d.platform.startInstance(ctx, settings)
}

// setProfile does nothing except on machine 0, with the store stand-in.
func (d *driver) setProfile(ctx context.Context, profile storecluster.Profile) error {
	if d.platform.control == nil || d.options.MachineIndex != 0 {
		return nil
	}
	return d.platform.control.SetProfile(ctx, profile)
}

func (d *driver) reportStep(format string, arguments ...any) {
	d.reporter.ReportStep(fmt.Sprintf(format, arguments...))
}

// closeDatabase closes db, also if ctx has ended.
func closeDatabase(ctx context.Context, db *ledger.DB) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_ = db.Close(ctx) // Other instances finish what the timeout interrupts.
}
