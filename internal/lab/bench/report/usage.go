package report

import (
	"cmp"
	"fmt"
	"slices"
)

// listedInstanceCount is the number of instances in Usage.BusiestInstances.
const listedInstanceCount = 12

// InstanceUsage is what one instance has used during a period.
type InstanceUsage struct {
	// Name is the peer address, or else the machine index and a serial number.
	Name       string  `json:"name"`
	CPUSeconds float64 `json:"cpu_s"`
	// CPUPercent is a share of one core. Only a Report has it.
	CPUPercent float64 `json:"cpu_percent"`
	PeakRSSMiB float64 `json:"peak_rss_mib"`
	// Counters are the library's.
	Counters map[string]float64 `json:"counters,omitempty"`
}

// MachineUsage is the CPU time of one machine during a period. The times are in clock ticks.
type MachineUsage struct {
	TotalTime, BusyTime, StolenTime float64 `json:"-"`
	// Only a Report has the remaining fields. StolenPercent is the time that the host withheld from a virtual machine.
	Name          string  `json:"name"`
	BusyPercent   float64 `json:"busy_percent"`
	StolenPercent float64 `json:"stolen_percent"`
}

// Usage shows whether some instances or machines have limited a period.
type Usage struct {
	BusiestInstances []InstanceUsage `json:"busiest_instances"`
	MedianInstance   InstanceUsage   `json:"median_instance"`
	LargestInstance  InstanceUsage   `json:"largest_instance"`
	// Machines are in descending order of stolen time.
	Machines []MachineUsage `json:"machines"`
}

func (p *Period) addUsage(other *Period) {
	for name, source := range other.Instances {
		usage := getOrCreate(&p.Instances, name)
		usage.CPUSeconds, usage.PeakRSSMiB = usage.CPUSeconds+source.CPUSeconds, max(usage.PeakRSSMiB, source.PeakRSSMiB)
		usage.Counters = addValues(usage.Counters, source.Counters)
	}
	for name, source := range other.Machines {
		usage := getOrCreate(&p.Machines, name)
		usage.TotalTime, usage.BusyTime, usage.StolenTime = usage.TotalTime+source.TotalTime, usage.BusyTime+source.BusyTime, usage.StolenTime+source.StolenTime
	}
}

func (p *Period) summarizeUsage(durationSeconds float64) (usage Usage) {
	var instances []InstanceUsage
	for name, instance := range p.Instances {
		instance.Name, instance.CPUPercent = name, computeRatio(100*instance.CPUSeconds, durationSeconds)
		instances = append(instances, *instance)
	}
	if len(instances) > 0 {
		slices.SortFunc(instances, func(a, b InstanceUsage) int {
			return cmp.Or(cmp.Compare(b.CPUSeconds, a.CPUSeconds), cmp.Compare(a.Name, b.Name))
		})
		usage.BusiestInstances, usage.MedianInstance = instances[:min(len(instances), listedInstanceCount)], instances[len(instances)/2]
		usage.LargestInstance = slices.MaxFunc(instances, func(a, b InstanceUsage) int { return cmp.Compare(a.PeakRSSMiB, b.PeakRSSMiB) })
	}
	for name, machine := range p.Machines {
		usage.Machines = append(usage.Machines, MachineUsage{
			Name: name, BusyPercent: computeRatio(100*machine.BusyTime, machine.TotalTime), StolenPercent: computeRatio(100*machine.StolenTime, machine.TotalTime),
		})
	}
	slices.SortFunc(usage.Machines, func(a, b MachineUsage) int {
		return cmp.Or(cmp.Compare(b.StolenPercent, a.StolenPercent), cmp.Compare(a.Name, b.Name))
	})
	return usage
}

func (u Usage) formatUsage() (text string) {
	if len(u.BusiestInstances) > 0 {
		busiest := u.BusiestInstances[0]
		text = fmt.Sprintf("CPU in %% of a core: busiest instance %.0f (%s), median %.0f\n", busiest.CPUPercent, busiest.Name, u.MedianInstance.CPUPercent)
	}
	if len(u.Machines) > 0 {
		text += fmt.Sprintf("Stolen time in %%: at most %.1f (machine %s), median %.1f\n", u.Machines[0].StolenPercent, u.Machines[0].Name, u.Machines[len(u.Machines)/2].StolenPercent)
	}
	return text
}
