package report

// The methods in this file cover the seconds from start to end-1 of the timeline.

func (m *Measurements) getSeconds(start, end int) []Second {
	return m.Timeline[min(start, len(m.Timeline)):min(end, len(m.Timeline))]
}

// GetQuantiles summarizes the latencies of the operation name.
func (m *Measurements) GetQuantiles(name string, start, end int) Quantiles {
	var sum Latencies
	for _, second := range m.getSeconds(start, end) {
		if latencies := second.Operations[name]; latencies != nil {
			sum.addLatencies(latencies)
		}
	}
	return sum.getQuantiles()
}

// ListOutcomes returns the Count and the FailureCount of the operation name in each second.
func (m *Measurements) ListOutcomes(name string, start, end int) []Outcomes {
	outcomes := make([]Outcomes, end-start)
	for index, second := range m.getSeconds(start, end) {
		if latencies := second.Operations[name]; latencies != nil {
			outcomes[index] = Outcomes{Count: latencies.getSuccessCount() + latencies.FailureCount, FailureCount: latencies.FailureCount}
		}
	}
	return outcomes
}

// GetRequestRate returns the mean requests per second that the instances sent to the store.
func (m *Measurements) GetRequestRate(start, end int) (rate float64) {
	for _, second := range m.getSeconds(start, end) {
		rate += (second.Values[SumInstanceGets] + second.Values[SumInstancePuts] + second.Values[SumInstanceLists]) / float64(end-start)
	}
	return rate
}
