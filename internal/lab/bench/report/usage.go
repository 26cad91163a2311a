package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// listedInstanceCount is the number of instances in Usage.BusiestInstances.
const listedInstanceCount = 12

// The library's counters of a member's lag, and of the writes that it has served as an owner.
const lagCounter, ownerRequestCounter = "peer.time:lag", "owner:request"

// InstanceUsage is what one instance has used during a period.
type InstanceUsage struct {
	// Name is the peer address, or else the machine index and a serial number.
	Name       string  `json:"name"`
	CPUSeconds float64 `json:"cpu_s"`
	// CPUPercent is a share of one core. Only a Report has it.
	CPUPercent float64 `json:"cpu_percent"`
	PeakRSSMiB float64 `json:"peak_rss_mib"`
	// Machine is a MachineUsage.Name. Only a Report has its StolenPercent, and LagMs, the mean wait of a worker for a CPU.
	Machine       string  `json:"machine"`
	StolenPercent float64 `json:"stolen_percent"`
	LagMs         float64 `json:"lag_ms"`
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

// Move is the move of a head or of a busy replica, as the coordinator has logged it.
type Move struct {
	Time             time.Time `json:"time"`
	Kind             string    `json:"kind"`
	Unit             string    `json:"unit"`
	Load             float64   `json:"load"`
	Reason           string    `json:"reason"`
	Source           string    `json:"source"`
	SourceLagMs      float64   `json:"source_lag_ms"`
	Destination      string    `json:"destination"`
	DestinationLagMs float64   `json:"destination_lag_ms"`
}

// Usage shows whether some instances or machines have limited a period.
type Usage struct {
	BusiestInstances []InstanceUsage `json:"busiest_instances"`
	MedianInstance   InstanceUsage   `json:"median_instance"`
	LargestInstance  InstanceUsage   `json:"largest_instance"`
	// SlowestMembers has those in Attribution.ByMember of the slowest publishes, and then of the slowest polls.
	SlowestMembers []InstanceUsage `json:"slowest_members,omitempty"`
	// Owners has the instances that have served a write per second, without their counters, in descending order of lag.
	Owners []InstanceUsage `json:"owners,omitempty"`
	Moves  []Move          `json:"moves,omitempty"`
	// Machines are in descending order of stolen time.
	Machines []MachineUsage `json:"machines"`
}

func (p *Period) addUsage(other *Period) {
	for name, source := range other.Instances {
		usage := getOrCreate(&p.Instances, name)
		usage.CPUSeconds, usage.PeakRSSMiB = usage.CPUSeconds+source.CPUSeconds, max(usage.PeakRSSMiB, source.PeakRSSMiB)
		usage.Machine = source.Machine
		usage.Counters = addValues(usage.Counters, source.Counters)
	}
	p.Moves = append(p.Moves, other.Moves...)
	for name, source := range other.Machines {
		usage := getOrCreate(&p.Machines, name)
		usage.TotalTime, usage.BusyTime, usage.StolenTime = usage.TotalTime+source.TotalTime, usage.BusyTime+source.BusyTime, usage.StolenTime+source.StolenTime
	}
}

func (p *Period) summarizeUsage(durationSeconds float64, operations map[string]Operation) (usage Usage) {
	var instances []InstanceUsage
	for name, instance := range p.Instances {
		instance.Name, instance.CPUPercent = name, computeRatio(100*instance.CPUSeconds, durationSeconds)
		instance.LagMs = computeRatio(instance.Counters[lagCounter]/1000, durationSeconds)
		if machine := p.Machines[instance.Machine]; machine != nil {
			instance.StolenPercent = computeRatio(100*machine.StolenTime, machine.TotalTime)
		}
		if instances = append(instances, *instance); instance.Counters[ownerRequestCounter] >= durationSeconds {
			owner := *instance
			owner.Counters = nil
			usage.Owners = append(usage.Owners, owner)
		}
	}
	slices.SortFunc(usage.Owners, func(a, b InstanceUsage) int {
		return cmp.Or(cmp.Compare(b.LagMs, a.LagMs), cmp.Compare(a.Name, b.Name))
	})
	for _, cause := range slices.Concat(operations["publish"].Slowest.ByMember, operations["poll"].Slowest.ByMember) {
		isListed := slices.ContainsFunc(usage.SlowestMembers, func(listed InstanceUsage) bool { return listed.Name == cause.Name })
		if instance := p.Instances[cause.Name]; instance != nil && !isListed {
			usage.SlowestMembers = append(usage.SlowestMembers, *instance)
		}
	}
	usage.Moves = slices.SortedStableFunc(slices.Values(p.Moves), func(a, b Move) int { return a.Time.Compare(b.Time) })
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
	const printedMemberCount = 3
	if len(u.BusiestInstances) > 0 {
		busiest := u.BusiestInstances[0]
		text = fmt.Sprintf("CPU in %% of a core: busiest instance %.0f (%s), median %.0f\n", busiest.CPUPercent, busiest.Name, u.MedianInstance.CPUPercent)
	}
	if len(u.Machines) > 0 {
		text += fmt.Sprintf("Stolen time in %%: at most %.1f (machine %s), median %.1f\n", u.Machines[0].StolenPercent, u.Machines[0].Name, u.Machines[len(u.Machines)/2].StolenPercent)
	}
	for _, member := range u.SlowestMembers[:min(len(u.SlowestMembers), printedMemberCount)] {
		text += fmt.Sprintf("Slow member %s: lag %.1f ms, %.0f%% of a core, %.0f%% stolen", member.Name, member.LagMs, member.CPUPercent, member.StolenPercent)
		for _, move := range u.Moves {
			if move.Source == member.Name {
				text += fmt.Sprintf("; lost a %s at %s (%s)", move.Kind, move.Time.Format(time.TimeOnly), move.Reason)
			} else if move.Destination == member.Name {
				text += fmt.Sprintf("; gained a %s at %s (%s)", move.Kind, move.Time.Format(time.TimeOnly), move.Reason)
			}
		}
		text += "\n"
	}
	return text
}
