package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	// slowestShare of the operations are attributed in full. Each machine keeps the heads and members of its slowest tailShare.
	slowestShare, tailShare = 0.01, 0.1
	// bucketsPerDoubling is the number of latency buckets from a latency to its double.
	bucketsPerDoubling = 12
	listedCauseCount   = 8
	maxHeadLabelLength = 40
	// stepClient is the time outside the instance's last try: the pipe, the driver and earlier tries.
	stepClient = "client"
)

// StepTimes sums the critical paths of operations.
type StepTimes struct {
	OperationCount                      int64
	ByStep, ByHead, ByMember, ByMachine map[string]time.Duration
}

// StepProfile holds the StepTimes of one operation name, by latency bucket.
type StepProfile map[int]*StepTimes

func (p *StepProfile) getBucket(bucket int) *StepTimes {
	if *p == nil {
		*p = StepProfile{}
	}
	if (*p)[bucket] == nil {
		(*p)[bucket] = new(StepTimes).addTimes(&StepTimes{})
	}
	return (*p)[bucket]
}

func (p *StepProfile) addSample(sample *Sample) {
	bucket := int(bucketsPerDoubling * math.Log2(float64(max(sample.Latency, 1))))
	if sample.ErrorClass != "" {
		bucket = math.MaxInt32
	}
	times, clientTime := p.getBucket(bucket), sample.Latency
	times.OperationCount++
	times.ByMachine[strconv.Itoa(sample.MachineIndex)] += sample.Latency
	for _, step := range sample.Steps {
		clientTime -= step.Duration
		times.ByStep[string(step.Kind)] += step.Duration
		times.ByHead[step.HeadStart] += step.Duration
		times.ByMember[step.Member] += step.Duration
	}
	times.ByStep[stepClient] += max(clientTime, 0)
}

func (p *StepProfile) addProfile(other StepProfile) {
	for bucket, times := range other {
		p.getBucket(bucket).addTimes(times)
	}
}

func (t *StepTimes) addTimes(other *StepTimes) *StepTimes {
	t.OperationCount += other.OperationCount
	t.ByStep, t.ByHead = addValues(t.ByStep, other.ByStep), addValues(t.ByHead, other.ByHead)
	t.ByMember, t.ByMachine = addValues(t.ByMember, other.ByMember), addValues(t.ByMachine, other.ByMachine)
	return t
}

// selectSlowest returns the fewest of the slowest buckets that hold share of all operations.
func (t *OperationTotals) selectSlowest(share float64) StepProfile {
	selected, missingCount := StepProfile{}, share*float64(t.Latencies.getSuccessCount()+t.Latencies.FailureCount)
	for _, bucket := range slices.Backward(slices.Sorted(maps.Keys(t.Steps))) {
		if missingCount > 0 {
			selected[bucket], missingCount = t.Steps[bucket], missingCount-float64(t.Steps[bucket].OperationCount)
		}
	}
	return selected
}

// splitSteps returns the slowest tailShare of the operations, and the others without their heads, members and machines.
func (t *OperationTotals) splitSteps() (tail, typical StepProfile) {
	tail, typical = t.selectSlowest(tailShare), StepProfile{}
	for bucket, times := range t.Steps {
		if tail[bucket] == nil {
			typical[bucket] = &StepTimes{OperationCount: times.OperationCount, ByStep: times.ByStep}
		}
	}
	return tail, typical
}

// Cause is the mean time that an operation has spent in one step, head or member.
type Cause struct {
	Name         string  `json:"name"`
	Milliseconds float64 `json:"ms"`
}

// Attribution says where some operations of one name have spent their time. Each list has the largest causes.
type Attribution struct {
	Count    int64   `json:"count"`
	ByStep   []Cause `json:"by_step"`
	ByHead   []Cause `json:"by_head,omitempty"`
	ByMember []Cause `json:"by_member,omitempty"`
	// ByMachine divides the time by the machine at which the operations arrived.
	ByMachine []Cause `json:"by_machine,omitempty"`
}

func (p *StepProfile) summarizeCauses() Attribution {
	var sum StepTimes
	for _, times := range *p {
		sum.addTimes(times)
	}
	listCauses := func(times map[string]time.Duration) (causes []Cause) {
		for name, total := range times {
			if name != "" {
				label := strings.Trim(strconv.QuoteToASCII(name[:min(len(name), maxHeadLabelLength)]), `"`)
				causes = append(causes, Cause{label, computeRatio(total.Seconds()*1000, float64(sum.OperationCount))})
			}
		}
		slices.SortFunc(causes, func(a, b Cause) int {
			return cmp.Or(cmp.Compare(b.Milliseconds, a.Milliseconds), cmp.Compare(a.Name, b.Name))
		})
		return causes[:min(len(causes), listedCauseCount)]
	}
	return Attribution{sum.OperationCount, listCauses(sum.ByStep), listCauses(sum.ByHead), listCauses(sum.ByMember), listCauses(sum.ByMachine)}
}

func (f *Figures) formatAttributions() string {
	const printedCount = 3
	formatCauses := func(causes []Cause, count int) string {
		var texts []string
		for _, cause := range causes[:min(len(causes), count)] {
			texts = append(texts, fmt.Sprintf("%s=%.0f", cause.Name, cause.Milliseconds))
		}
		return cmp.Or(strings.Join(texts, " "), "none")
	}
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(f.Operations)) {
		slowest := f.Operations[name].Slowest
		fmt.Fprintf(&text, "Slowest 1%% of %s, mean ms: %s\n  heads: %s\n  members: %s\n", name,
			formatCauses(slowest.ByStep, listedCauseCount), formatCauses(slowest.ByHead, printedCount), formatCauses(slowest.ByMember, printedCount))
	}
	return text.String()
}
