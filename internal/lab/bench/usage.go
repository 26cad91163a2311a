package bench

import (
	"fmt"
	"os"
	"strconv"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

// readMachineUsage returns the machine's CPU times since its start. They are 0 without /proc.
func readMachineUsage() report.MachineUsage {
	content, _ := os.ReadFile("/proc/stat")
	var user, nice, system, idle, ioWait, interrupts, softInterrupts, stolen float64
	_, _ = fmt.Sscanf(string(content), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &ioWait, &interrupts, &softInterrupts, &stolen)
	busy := user + nice + system + interrupts + softInterrupts
	return report.MachineUsage{TotalTime: busy + idle + ioWait + stolen, BusyTime: busy, StolenTime: stolen}
}

// measurePeriod returns what a machine and its instances have done from earlier to s.
func (s snapshot) measurePeriod(earlier snapshot, machineIndex int) *report.Period {
	period := &report.Period{PeakRSSBytes: s.peakRSSBytes, Instances: map[string]*report.InstanceUsage{}}
	period.Sums, period.Counters = s.subtractSnapshot(earlier)
	period.Machines = map[string]*report.MachineUsage{strconv.Itoa(machineIndex): {
		TotalTime: s.machine.TotalTime - earlier.machine.TotalTime, BusyTime: s.machine.BusyTime - earlier.machine.BusyTime,
		StolenTime: s.machine.StolenTime - earlier.machine.StolenTime,
	}}
	for index, status := range s.statuses {
		previous := &instanceStatus{}
		if index < len(earlier.statuses) {
			previous = earlier.statuses[index]
		}
		if status == previous {
			continue // The instance has exited before the period.
		}
		period.Moves = append(period.Moves, status.Moves[min(len(previous.Moves), len(status.Moves)):]...)
		usage := &report.InstanceUsage{Machine: strconv.Itoa(machineIndex), CPUSeconds: status.CPUSeconds - previous.CPUSeconds, PeakRSSMiB: float64(status.PeakRSSBytes >> 20), Counters: map[string]float64{}}
		for name, count := range status.Counters {
			if count > previous.Counters[name] {
				usage.Counters[name] = float64(count - previous.Counters[name])
			}
		}
		name := status.PeerAddress
		if name == "" {
			name = fmt.Sprintf("%d/%d", machineIndex, index)
		}
		period.Instances[name] = usage
	}
	return period
}
