package bench

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// machineResult is what one machine has measured, and all that a report needs besides.
type machineResult struct {
	Options      Options
	Settings     report.Settings
	Measurements *report.Measurements
}

// encodeResult returns this machine's machineResult so far, compressed.
func (d *driver) encodeResult() ([]byte, error) {
	o := d.options
	result := machineResult{Options: *o, Measurements: d.recorder.GetMeasurements(), Settings: report.Settings{
		Workload: o.Workload, Scale: o.Scale, LoadFactor: o.LoadFactor, ReadFactor: o.ReadFactor, Zipf: o.Zipf, Seed: o.Seed,
		MachineCount: o.MachineCount, InstanceCount: d.instanceCount, OrgCount: d.data.OrgCount, RecordCount: d.data.GetRecordCount(),
		StatusPlacement: o.getStatusPlacement(), Profile: o.Profile, Overrides: o.Overrides,
		StartTime: d.startTime, WarmUpSeconds: o.WarmUp.Seconds(), DurationSeconds: o.getWindowDuration().Seconds(),
	}}
	if d.platform.control == nil {
		result.Settings.Profile = "external"
	}
	var encoded bytes.Buffer
	compressor := gzip.NewWriter(&encoded)
	err := errors.Join(gob.NewEncoder(compressor).Encode(result), compressor.Close())
	return encoded.Bytes(), err
}

func decodeResult(encoded []byte) (result machineResult, _ error) {
	decompressor, err := gzip.NewReader(bytes.NewReader(encoded))
	if err != nil {
		return result, err
	}
	if err := gob.NewDecoder(decompressor).Decode(&result); err != nil {
		return result, err
	}
	if result.Measurements == nil || len(result.Measurements.Phases) != len(result.Options.getPhases()) {
		return result, errors.New("the measurements do not match the phases")
	}
	_, err = io.Copy(io.Discard, decompressor) // The checksum follows the data.
	return result, err
}

// saveResult replaces this machine's file in Options.ResultDirectory, if that is
// set. A failure does not stop the run.
func (d *driver) saveResult() {
	if d.options.ResultDirectory == "" {
		return
	}
	d.saveMutex.Lock()
	defer d.saveMutex.Unlock()
	encoded, err := d.encodeResult()
	path := filepath.Join(d.options.ResultDirectory, fmt.Sprintf("%s-%d.result", d.options.RunID, d.options.MachineIndex))
	if err == nil {
		err = errors.Join(os.MkdirAll(d.options.ResultDirectory, 0o755), os.WriteFile(path+".tmp", encoded, 0o644))
	}
	if err == nil {
		err = os.Rename(path+".tmp", path)
	}
	if err != nil {
		d.reportStep("Cannot write --result-directory: %v", err)
	}
}

// sendResult saves this machine's result and publishes it as topic.
func (d *driver) sendResult(ctx context.Context, topic string) {
	d.saveResult()
	ctx, cancel := context.WithTimeout(ctx, d.options.MachineTimeout)
	defer cancel()
	encoded, err := d.encodeResult()
	if err == nil {
		err = sendMessage(ctx, d, topic, encoded)
	}
	if err != nil {
		d.reportStep("Cannot send the result: %v", err)
	}
}

// A machine publishes its result before and after its final check.
const topicMeasured, topicChecked = "measured", "checked"

// collectReport returns the report of all machines that deliver a result. The
// first machine merges them. If it fails to, each machine does so itself.
func (d *driver) collectReport(ctx context.Context) (*report.Report, error) {
	deadline := getLaterTime(d.checkDeadline, time.Now()).Add(d.options.MachineTimeout)
	if merger := d.machines[0]; merger != d.options.MachineIndex {
		waitCtx, cancel := context.WithDeadline(ctx, deadline.Add(d.options.MachineTimeout))
		defer cancel()
		if encoded, err := receiveMessage[[]byte](waitCtx, d, "report", merger); err == nil {
			result := &report.Report{}
			return result, json.Unmarshal(encoded, result)
		}
	}
	waitCtx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	encodedResults := receiveMessages[[]byte](waitCtx, d, topicChecked, d.machines)
	ctx, cancel = context.WithTimeout(ctx, d.options.MachineTimeout)
	defer cancel()
	var err error
	if encodedResults[d.options.MachineIndex], err = d.encodeResult(); err != nil {
		return nil, err
	}
	results := make([]machineResult, d.options.MachineCount)
	var decoders sync.WaitGroup
	for sender := range results {
		decoders.Go(func() {
			encoded := encodedResults[sender]
			for _, topic := range []string{topicChecked, topicMeasured} {
				if encoded == nil {
					encoded, _ = readMessage[[]byte](ctx, d, topic, sender) // The report shows that a machine is missing.
				}
			}
			if result, err := decodeResult(encoded); err == nil {
				results[sender] = result
			}
		})
	}
	decoders.Wait()
	results = slices.DeleteFunc(results, func(result machineResult) bool { return result.Measurements == nil })
	merged, err := mergeResults(results)
	if err != nil {
		return nil, err
	}
	// gob would turn a pointer to 0 into nil.
	encoded, err := json.Marshal(merged)
	if err == nil {
		_ = sendMessage(ctx, d, "report", encoded) // Without it, the others merge the results themselves.
	}
	return merged, err
}

// MergeResultFiles returns the report of the files that the machines of one run
// wrote to their Options.ResultDirectory.
func MergeResultFiles(paths []string) (*report.Report, error) {
	results := make([]machineResult, len(paths))
	for index, path := range paths {
		encoded, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if results[index], err = decodeResult(encoded); err != nil {
			return nil, fmt.Errorf("%s is not the output of bench --result-directory: %w", path, err)
		}
	}
	return mergeResults(results)
}

// mergeResults summarizes one or more results.
func mergeResults(results []machineResult) (*report.Report, error) {
	options, merged, isMerged := results[0].Options, &report.Measurements{}, map[int]bool{}
	for _, result := range results {
		switch other := result.Options; {
		case other.RunID != options.RunID:
			return nil, fmt.Errorf("the results belong to the runs %q and %q", options.RunID, other.RunID)
		case isMerged[other.MachineIndex]:
			return nil, fmt.Errorf("two results belong to machine %d", other.MachineIndex)
		}
		isMerged[result.Options.MachineIndex] = true
		merged.AddMeasurements(result.Measurements)
	}
	w, err := selectWorkload(&options)
	if err != nil {
		return nil, err
	}
	shape, boundaries := w.getShape(&options), options.getBoundaries()
	if merged.HasRanks() {
		shape.targets = append(shape.targets, options.getRecoveryTargets()...)
	}
	summary := report.SummarizeMeasurements(results[0].Settings, merged, shape.targets)
	summary.Application = shape.description
	for index, phase := range options.Phases {
		phaseOptions := options
		phaseOptions.Phases = Phases{phase}
		targets := slices.Concat(w.getShape(&phaseOptions).targets, phase.getFaultTargets())
		if options.LoadFactor*phase.LoadFactor > 1 {
			targets = append(targets, report.NewUnknownOutcomeTarget(maxUnknownOutcomeShare))
		}
		summary.AddPhase(report.PhaseSettings{
			Name: phase.Name, StartSeconds: boundaries[index].Seconds(), DurationSeconds: phase.Duration.Seconds(),
			LoadFactor: options.LoadFactor * phase.LoadFactor, KillPercentPerMinute: phase.KillPercentPerMinute,
			ClockSkewSeconds: phase.ClockSkew.Seconds(), HasRestart: phase.HasRestart, HasNodeLoss: phase.HasNodeLoss,
		}, &merged.Phases[index], targets)
	}
	for _, name := range shape.mainOperations {
		if summary.Operations[name].SuccessRatio == 0 {
			summary.AddViolation("no " + name + " succeeded in the window, so the checks prove nothing")
		}
	}
	return summary, nil
}
