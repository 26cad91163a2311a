package report

import "testing"

func TestFindRecoveryRequiresEveryLaterIntervalToBeAnswered(t *testing.T) {
	for expected, failureCounts := range map[int][]int64{0: {0, 0, 0, 1}, 1: {9, 0, 0, 1}, 3: {9, 0, 2, 0}, 4: {0, 0, 0, 3}} {
		var seconds []Outcomes
		for _, count := range failureCounts {
			seconds = append(seconds, Outcomes{Count: 500, FailureCount: count})
		}
		if actual := FindRecovery(seconds); actual != expected {
			t.Errorf("failureCounts=%v: recovery=%d, expected %d", failureCounts, actual, expected)
		}
	}
}

func TestMonthlyBillIncludesReadsAndPeerBytes(t *testing.T) {
	var r Report
	r.summarizePeriod(&Period{Sums: map[string]float64{
		sumCommits: 100, sumReads: 1000, SumStorePuts: 200, SumStoreGets: 1000, sumReadGets: 500, SumPeerBytes: 3.3e6,
	}}, nil)
	// A commit has 2 PUTs, 5 GETs and 3 kB, and a read 0.5 GETs and 3 kB.
	if r.USDPerMillionCommits != 12.039 || r.USDPerMillionReads != 0.239 || r.USDPerMonth != 236790 {
		t.Errorf("commits=$%g reads=$%g month=$%g, expected 12.039, 0.239 and 236790", r.USDPerMillionCommits, r.USDPerMillionReads, r.USDPerMonth)
	}
}
