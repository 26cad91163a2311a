package report

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// FormatOperations returns the latency table and the bill.
func (f *Figures) FormatOperations() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "operation\trate/s\tsuccess\tp50 ms\tp99 ms\tp99.9 ms\tmax ms\tGETs\tround trips\tretries\t")
	for _, name := range slices.Sorted(maps.Keys(f.Operations)) {
		o := f.Operations[name]
		fmt.Fprintf(table, "%s\t%.1f\t%.3f%%\t%s\t%s\t%s\t%s\t%.2f\t%.2f\t%d\t\n", name, o.RatePerS, 100*o.SuccessRatio,
			formatLatency(o.P50), formatLatency(o.P99), formatLatency(o.P999), formatLatency(o.Max),
			o.GetsPerOperation, o.RoundTripsPerOperation, o.RetryCount)
	}
	table.Flush()
	fmt.Fprintf(&text, "\nBill: $%.2f per million commits (%.2f PUTs, %.2f LISTs, %.2f GETs each), $%.2f per million reads\n",
		f.USDPerMillionCommits, f.RequestsPerCommit.Put, f.RequestsPerCommit.List, f.RequestsPerCommit.Get, f.USDPerMillionReads)
	return text.String()
}

// FormatViolations returns the number of violations and their samples.
func (r *Report) FormatViolations() string {
	text := strings.Join(append([]string{fmt.Sprintf("Violations: %d", r.Violations)}, r.ViolationSamples...), "\n  ") + "\n"
	if !r.IsCheckComplete {
		text += "Failed: " + r.CheckError + "\n"
	}
	return text
}

// FormatText returns the whole report except its timeline.
func (r *Report) FormatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: %d instances, %d orgs, %d records, %s status, profile %s, %g s after a warm-up of %g s\n\n",
		r.Workload, r.InstanceCount, r.OrgCount, r.RecordCount, r.StatusPlacement, r.Profile, r.DurationSeconds, r.WarmUpSeconds)
	if r.Application != "" {
		fmt.Fprintf(&text, "Application: %s\n\n", r.Application)
	}
	text.WriteString(r.formatFigures())
	for _, key := range slices.Sorted(maps.Keys(r.ErrorSamples)) {
		name, class, _ := strings.Cut(key, "/")
		fmt.Fprintf(&text, "Error %s, %d in the window: %q\n", key, r.Operations[name].Errors[class], r.ErrorSamples[key])
	}
	for _, phase := range r.Phases {
		fmt.Fprintf(&text, "\nPhase %q: %g s from second %g, load factor %g, %d of %d machines\n\n%s",
			phase.Name, phase.DurationSeconds, phase.StartSeconds, phase.LoadFactor, phase.MeasuredMachineCount, r.MachineCount, phase.formatFigures())
		if worst := phase.WorstSecond; worst != nil {
			fmt.Fprintf(&text, "The worst second of %s is second %d: %d answered, %d failed, p99 %s ms\n",
				phase.Recoveries[0].Operation, worst.Second, worst.RatePerS, worst.ErrorCount, formatLatency(worst.P99))
		}
		for _, recovery := range phase.Recoveries {
			verdict := "not at the end of the phase"
			if recovery.Seconds != nil {
				verdict = fmt.Sprintf("after %d s", *recovery.Seconds)
			}
			fmt.Fprintf(&text, "The %s p99 of each second is within %g ms: %s\n", recovery.Operation, recovery.Limit, verdict)
		}
	}
	return text.String() + "\n" + r.FormatViolations()
}

func (f *Figures) formatFigures() string {
	var text strings.Builder
	text.WriteString(f.FormatOperations())
	fmt.Fprintf(&text, "At these prices, the full load costs $%.0f per month\n", f.USDPerMonth)
	fmt.Fprintf(&text, "Instances: peak RSS %.0f MiB, %.0f µs of CPU per operation, first read p50 %.0f ms, max %.0f ms\n",
		f.PeakRSSMiB, f.CPUMicroseconds, f.FirstRead.P50, f.FirstRead.Max)
	fmt.Fprintf(&text, "Generator lag: p50 %.1f ms, p99 %.1f ms, max %.1f ms\n", f.GeneratorLag.P50, f.GeneratorLag.P99, f.GeneratorLag.Max)
	text.WriteString(f.Usage.formatUsage() + f.formatAttributions())
	fmt.Fprintf(&text, "Totals: %s\nCounters: %s\n", formatValues(f.Totals), formatValues(f.Counters))
	text.WriteString(f.formatRanks() + "\n")
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	for _, target := range f.Targets {
		relation, verdict := "<=", "MISSED"
		if target.IsMinimum {
			relation = ">="
		}
		if target.IsMet {
			verdict = "met"
		}
		fmt.Fprintf(table, "%s\t%.6g\t%s %g\t%s\n", target.Name, target.Value, relation, target.Limit, verdict)
	}
	table.Flush()
	return text.String()
}

// FormatProgress returns one line about the named operations of a second.
func (p TimelinePoint) FormatProgress(names []string) string {
	columns := []string{fmt.Sprintf("%4d s", p.Second+1)}
	for _, name := range names {
		o := p.Operations[name]
		columns = append(columns, fmt.Sprintf("%s %4d/s, p50 %3s ms, p99 %3s ms, %d failed",
			name, o.RatePerS, formatLatency(o.P50), formatLatency(o.P99), o.ErrorCount))
	}
	return strings.Join(columns, " | ")
}

func formatLatency(milliseconds float64) string {
	if milliseconds >= InfiniteMilliseconds {
		return "inf"
	}
	return strconv.FormatFloat(milliseconds, 'f', 0, 64)
}

func formatValues(values map[string]float64) string {
	var pairs []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, name+"="+strconv.FormatFloat(roundValue(values[name]), 'f', -1, 64))
	}
	return strings.Join(pairs, " ")
}
