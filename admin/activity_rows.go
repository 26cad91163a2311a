package admin

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/activity"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/engine"
)

// Activity is what the instances of a database have done in the last few seconds. It covers no scans, feeds or waits.
type Activity struct {
	// Findings has the probable causes of slow calls.
	Findings []Finding `json:"findings"`
	// Operations is by descending rate.
	Operations []OperationActivity `json:"operations"`
	// Instances has the silent and unfit ones first, and then those with the highest sum of CPU wait and median store latency.
	Instances []InstanceActivity `json:"instances"`
	// Partitions and Conflicts have first those for which calls wait longest in total.
	Partitions []PartitionActivity `json:"partitions"`
	Conflicts  []ConflictActivity  `json:"conflicts"`
}

// Latency summarizes calls, requests or waits.
type Latency struct {
	Rate float64 `json:"rate_per_s"`
	// FailureRate counts the calls that timed out or were refused, or the store requests without an answer.
	FailureRate     float64 `json:"failures_per_s"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	// Concurrency is the mean count of those in progress.
	Concurrency float64 `json:"concurrency"`
}

// OperationActivity describes the calls of one kind, such as "transaction".
type OperationActivity struct {
	Name  string  `json:"name"`
	Calls Latency `json:"calls"`
}

// An InstanceState says whether an instance works normally.
type InstanceState string

// States.
const (
	// StateOK is that of any other instance.
	StateOK InstanceState = "ok"
	// StateUnfit is a member that has given up its partitions and replicas, for lack of CPU time or of the store.
	StateUnfit InstanceState = "unfit"
	// StateSilent is a member without a recent report. It is idle, or cannot write to the store.
	StateSilent InstanceState = "silent"
)

// InstanceActivity describes one instance.
type InstanceActivity struct {
	// Name is the address of a member, and otherwise HOST/PID.
	Name  string        `json:"name"`
	State InstanceState `json:"state"`
	// Calls are those of its own application, and Store its requests to the store.
	Calls Latency `json:"calls"`
	Store Latency `json:"store"`
	// ServedRate counts the reads and writes that it serves as an owner or a replica. Replies has the waits of other instances for it.
	ServedRate float64 `json:"served_per_s"`
	Replies    Latency `json:"replies"`
	// CoreCount is the CPU use of the whole process. CPUWaitMilliseconds is how long a goroutine waits for a CPU.
	CoreCount           float64 `json:"cores"`
	CPUWaitMilliseconds float64 `json:"cpu_wait_ms"`
}

// PartitionActivity describes the waits of all calls for one partition.
type PartitionActivity struct {
	// ID is as in [KeyLocation]. Start is the first key, in readable form.
	ID     string  `json:"id"`
	Start  string  `json:"start"`
	Owner  string  `json:"owner"`
	Reads  Latency `json:"reads"`
	Writes Latency `json:"writes"`
}

// ConflictActivity describes the transactions whose last conflict was on one key.
type ConflictActivity struct {
	// Key is in readable form. For a conflict on a range, it is the start.
	Key         string `json:"key"`
	PartitionID string `json:"partition"`
	// Delay has the time that each has spent in lost attempts and in waits for other transactions.
	Delay Latency `json:"delay"`
}

// activitySources is the input of one Activity.
type activitySources struct {
	engine  *engine.Engine
	reports []*activity.Report
	owners  *ownerTable
	sum     activity.Calls
}

func (s *activitySources) summarizeActivity() Activity {
	for _, report := range s.reports {
		s.sum.AddCalls(&report.Calls)
	}
	a := Activity{Operations: s.listOperations(), Instances: s.listInstances(), Partitions: s.listPartitions(), Conflicts: s.listConflicts()}
	a.Findings = slices.Insert(listFindings(a), 0, s.listTenantFindings()...)
	return a
}

func roundFigure(value float64) float64 { return math.Round(100*value) / 100 }

func convertToMilliseconds(duration time.Duration) float64 {
	return roundFigure(1000 * duration.Seconds())
}

func summarizeEvents(events activity.Events) Latency {
	return Latency{
		Rate: roundFigure(events.GetRate()), FailureRate: roundFigure(events.FailureRate), Concurrency: roundFigure(events.Concurrency),
		P50Milliseconds: convertToMilliseconds(events.GetQuantile(0.5)), P99Milliseconds: convertToMilliseconds(events.GetQuantile(0.99)),
	}
}

// sortRows sorts by descending weight, and then by name. The result is not nil.
func sortRows[Row any](rows []Row, getOrder func(Row) (weight float64, name string)) []Row {
	slices.SortFunc(rows, func(first, second Row) int {
		firstWeight, firstName := getOrder(first)
		secondWeight, secondName := getOrder(second)
		return cmp.Or(cmp.Compare(secondWeight, firstWeight), cmp.Compare(firstName, secondName))
	})
	return append([]Row{}, rows...)
}

func (s *activitySources) listOperations() (rows []OperationActivity) {
	for name, events := range s.sum.Operations {
		rows = append(rows, OperationActivity{name, summarizeEvents(events)})
	}
	return sortRows(rows, func(row OperationActivity) (float64, string) { return row.Calls.Rate, row.Name })
}

func (s *activitySources) listInstances() (rows []InstanceActivity) {
	hasReported := map[mesh.MemberID]bool{}
	for _, report := range s.reports {
		var calls activity.Events
		for _, events := range report.Operations {
			calls.AddEvents(events)
		}
		row := InstanceActivity{
			Name: report.Name, State: StateOK, Calls: summarizeEvents(calls), Store: summarizeEvents(report.Store),
			ServedRate: roundFigure(float64(report.ServedCount) / report.Window.Seconds()), Replies: summarizeEvents(s.sum.Members[report.Name]),
			CoreCount: roundFigure(report.CPUTime.Seconds() / report.Window.Seconds()), CPUWaitMilliseconds: convertToMilliseconds(report.Lag),
		}
		if report.IsUnfit {
			row.State = StateUnfit
		}
		rows, hasReported[mesh.MemberID(report.MemberID)] = append(rows, row), true
	}
	for id, member := range s.owners.members {
		if !hasReported[id] {
			rows = append(rows, InstanceActivity{Name: member.Address, State: StateSilent, Replies: summarizeEvents(s.sum.Members[member.Address])})
		}
	}
	return sortRows(rows, func(row InstanceActivity) (float64, string) {
		if row.State != StateOK {
			return math.Inf(1), row.Name
		}
		return row.CPUWaitMilliseconds + row.Store.P50Milliseconds, row.Name
	})
}

func (s *activitySources) listPartitions() (rows []PartitionActivity) {
	isListed := map[string]bool{}
	for _, table := range []activity.Table{s.sum.Reads, s.sum.Writes} {
		for start := range table {
			if !isListed[start] {
				isListed[start], rows = true, append(rows, PartitionActivity{
					ID: engine.GetPartitionID(start), Start: s.engine.DescribeKey(start).String(), Owner: s.owners.findOwner(start).Address,
					Reads: summarizeEvents(s.sum.Reads[start]), Writes: summarizeEvents(s.sum.Writes[start]),
				})
			}
		}
	}
	return sortRows(rows, func(row PartitionActivity) (float64, string) {
		return row.Reads.Concurrency + row.Writes.Concurrency, row.ID
	})
}

func (s *activitySources) listConflicts() (rows []ConflictActivity) {
	for key, events := range s.sum.Conflicts {
		start := s.engine.GetResolver().Partitions.Directory.FindKnownStart(key)
		rows = append(rows, ConflictActivity{s.engine.DescribeKey(key).String(), engine.GetPartitionID(start), summarizeEvents(events)})
	}
	return sortRows(rows, func(row ConflictActivity) (float64, string) { return row.Delay.Concurrency, row.Key })
}
