package admin

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/placement"
)

const (
	// minFindingLag is the wait for a CPU from which a call is noticeably slower.
	minFindingLag = 20 * time.Millisecond
	// A key or a partition is a bottleneck if minWaiterCount transactions wait for it on average. One slow transaction is no queue.
	minWaiterCount = 2
	// A store link is faulty if more than maxFailureShare of its requests fail, and minFailureRate per second.
	maxFailureShare, minFailureRate = 0.1, 1
	// A partition is busy if its median write takes maxWriteRoundTrips times as long as the median store request.
	maxWriteRoundTrips = 6
)

// A Finding is a measurement in an [Activity] that is far from normal.
type Finding struct {
	Cause ledger.DelayCause `json:"cause"`
	// Subject is the Key of a conflict, a tenant, the Name of an instance or the ID of a partition. It is empty if most instances are affected.
	Subject string `json:"subject"`
	Text    string `json:"text"`
}

func convertToDuration(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond)).Round(time.Millisecond)
}

func listFindings(a Activity) []Finding {
	findings := []Finding{}
	addFinding := func(cause ledger.DelayCause, subject, format string, arguments ...any) {
		findings = append(findings, Finding{cause, subject, fmt.Sprintf(format, arguments...)})
	}
	for _, row := range a.Conflicts {
		if row.Delay.Concurrency >= minWaiterCount {
			addFinding(ledger.CauseContention, row.Key, "%.1f transactions per second conflict on %s, and lose %v each", row.Delay.Rate, row.Key, convertToDuration(row.Delay.P50Milliseconds))
		}
	}
	usualLatency := getMedianDuration(a.Instances, func(row InstanceActivity) float64 { return row.Store.P50Milliseconds })
	usualLag := getMedianDuration(a.Instances, func(row InstanceActivity) float64 { return row.CPUWaitMilliseconds })
	if usualLatency > placement.GetMaxStoreDelay(0, usualLag) {
		addFinding(ledger.CauseSlowStore, "", "the store requests of most instances take %v or more", usualLatency)
	}
	firstInstanceIndex := len(findings)
	for _, row := range a.Instances {
		// A process that waits for a CPU also receives the replies of the store late.
		switch lag, latency := convertToDuration(row.CPUWaitMilliseconds), convertToDuration(row.Store.P50Milliseconds); {
		case row.State == StateSilent && row.Replies.Rate > 0:
			addFinding(ledger.CauseSlowMember, row.Name, "%s receives calls and does not report: it has ended, is paused, cannot write to the store or has a wrong clock", row.Name)
		case latency > placement.GetMaxStoreDelay(usualLatency, lag):
			addFinding(ledger.CauseSlowStore, row.Name, "the store requests of %s take %v, and those of most instances %v", row.Name, latency, usualLatency)
		case placement.IsDeniedCPU(lag, 0, minFindingLag, row.CoreCount):
			addFinding(ledger.CauseOverloadedInstance, row.Name, "%s waits %v for a CPU but uses only %.2f cores: a CPU limit or another process throttles it", row.Name, lag, row.CoreCount)
		case lag >= minFindingLag:
			addFinding(ledger.CauseOverloadedInstance, row.Name, "%s waits %v for a CPU and uses %.2f cores", row.Name, lag, row.CoreCount)
		case row.Store.FailureRate > max(maxFailureShare*row.Store.Rate, minFailureRate):
			addFinding(ledger.CauseSlowStore, row.Name, "%.0f%% of the store requests of %s fail", 100*row.Store.FailureRate/row.Store.Rate, row.Name)
		}
	}
	hasSlowInstance := len(findings) > firstInstanceIndex
	for _, row := range a.Partitions {
		if hasSlowInstance && row.Owner == "" {
			continue // That instance may be the partition's combiner.
		}
		latency := convertToDuration(row.Writes.P50Milliseconds)
		if row.Writes.Concurrency >= minWaiterCount && latency > max(maxWriteRoundTrips*usualLatency, placement.GetMaxStoreDelay(0, usualLag)) {
			addFinding(ledger.CauseBusyPartition, row.ID, "the %.1f writes per second to partition %s take %v, and a store request %v", row.Writes.Rate, row.ID, latency, usualLatency)
		}
	}
	return findings
}

// getMedianDuration returns the lower median over the instances that have reported, so that of two, the slower one stands out.
func getMedianDuration(instances []InstanceActivity, getMilliseconds func(InstanceActivity) float64) time.Duration {
	var values []float64
	for _, row := range instances {
		if row.State != StateSilent {
			values = append(values, getMilliseconds(row))
		}
	}
	if slices.Sort(values); len(values) == 0 {
		return 0
	}
	return convertToDuration(values[(len(values)-1)/2])
}

// listTenantFindings returns a Finding for each tenant whose writes were refused, the most frequent first.
func (s *activitySources) listTenantFindings() (findings []Finding) {
	refusals := s.sum.Refusals
	for _, prefix := range sortRows(slices.Collect(maps.Keys(refusals)), func(prefix string) (float64, string) { return refusals[prefix].GetRate(), prefix }) {
		tenant := s.engine.DescribeKey(prefix).String()
		findings = append(findings, Finding{ledger.CauseBusyTenant, tenant,
			fmt.Sprintf("%.1f writes per second to %s are refused, because they exceed its share of a partition", refusals[prefix].GetRate(), tenant)})
	}
	return findings
}
