package report

import (
	"reflect"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

func TestSlowestOperationsOfAllMachinesAreAttributed(t *testing.T) {
	merged := &Measurements{}
	for machineIndex := range 2 {
		recorder := NewRecorder(0, time.Minute)
		for index := range 1000 {
			step := telemetry.Step{Kind: telemetry.StepPrewrite, HeadStart: "slug/", Member: "fast", Duration: 100 * time.Millisecond}
			if index >= 500 {
				step.Kind, step.Duration = telemetry.StepReadNode, 50*time.Millisecond
			}
			if machineIndex == 1 && index < 20 {
				step = telemetry.Step{Kind: telemetry.StepCommit, HeadStart: "org/\x00", Member: "slow", Duration: time.Second}
			}
			recorder.RecordSample(Sample{Name: "publish", MachineIndex: machineIndex, Latency: step.Duration + 5*time.Millisecond, Steps: []telemetry.Step{step}})
		}
		recorder.RecordPhaseTotals(0, &Period{
			Instances: map[string]*InstanceUsage{[]string{"fast", "slow"}[machineIndex]: {
				CPUSeconds: float64(6 + 24*machineIndex), Machine: []string{"0", "1"}[machineIndex], Counters: map[string]float64{lagCounter: 120_000},
			}},
			Machines: map[string]*MachineUsage{[]string{"0", "1"}[machineIndex]: {TotalTime: 400, StolenTime: float64(100 * machineIndex)}},
		})
		merged.AddMeasurements(recorder.GetMeasurements())
	}
	result := SummarizeMeasurements(Settings{MachineCount: 2, DurationSeconds: 60}, merged, nil)
	expected := Attribution{20, []Cause{{"commit", 1000}, {"client", 5}}, []Cause{{`org/\x00`, 1000}}, []Cause{{"slow", 1000}}, []Cause{{"1", 1005}}}
	if slowest := result.Operations["publish"].Slowest; !reflect.DeepEqual(slowest, expected) {
		t.Errorf("slowest=%+v, expected %+v", slowest, expected)
	}
	// The tail of 10% ends inside the bucket of 105 ms, which it then includes.
	expected = Attribution{Count: 1000, ByStep: []Cause{{"read_node", 50}, {"client", 5}}}
	if typical := result.Operations["publish"].Typical; !reflect.DeepEqual(typical, expected) {
		t.Errorf("typical=%+v, expected %+v", typical, expected)
	}
	if busiest, machine := result.Usage.BusiestInstances[0], result.Usage.Machines[0]; busiest.Name != "slow" || busiest.CPUPercent != 50 || machine.StolenPercent != 25 {
		t.Errorf("busiest=%+v machine=%+v, expected slow at 50%% and 25%% stolen", busiest, machine)
	}
	if members := result.Usage.SlowestMembers; len(members) != 1 || members[0].Name != "slow" || members[0].LagMs != 2 || members[0].StolenPercent != 25 {
		t.Errorf("slowestMembers=%+v, expected slow with a lag of 2 ms and 25%% stolen", members)
	}
}
