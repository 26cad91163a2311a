package policy

import "time"

// The measurements behind this file are in journal/put-copies.md.

const (
	// getPrice is that of a GET in PUTs.
	getPrice = 0.08
	// Fewer than minPollCount GETs seldom precede the PUT's reply. Most GETs download the head, which limits their count.
	minPollCount, maxPollCount = 3, 10
	// Beside polls, a third copy gains less than the same cost in polls, and a fourth next to nothing.
	maxPolledCopyCount, maxCopyCount = 3, 4
	// MaxSpeculationSize is that of the largest head whose PUT gets copies and polls. It exceeds that of a head with deep trees
	// at the threshold of a split, so a larger one has a backlog of flushes or a large intent. See journal/owner-work.md.
	MaxSpeculationSize = 512 << 10
	// maxTotalCopySize bounds the bytes of all copies of one PUT.
	maxTotalCopySize = 2 * MaxSpeculationSize
	// MinSpeculationShare is the share of its overlapping GETs below which a store-only instance has none, and sends no copy or poll either.
	MinSpeculationShare = 1.0 / 8
	// Polls pay while they precede the PUT's reply in MinPollWinShare of the swaps. Otherwise one swap in PollProbeInterval has them.
	MinPollWinShare, PollProbeInterval = 0.125, 16
)

// Speculation is the store requests of one swap.
type Speculation struct {
	// CopyCount concurrent PUTs have the same body and condition.
	CopyCount int
	// PollCount GETs follow, PollInterval apart.
	PollCount    int
	PollInterval time.Duration
}

// PlanSpeculation returns the fastest requests that cost at most budget PUTs, and at least one PUT. roundTrip is the median.
// bodySize is at most MaxSpeculationSize.
func PlanSpeculation(budget float64, bodySize int, mayPoll bool, roundTrip time.Duration) Speculation {
	copyLimit := maxTotalCopySize / max(bodySize, 1)
	if pollBudget := minPollCount * getPrice; mayPoll && budget >= 1+pollBudget {
		copyCount := min(max(min(int(budget-pollBudget), 2), int(budget-maxPollCount*getPrice)), maxPolledCopyCount, copyLimit)
		pollCount := min(max(int((budget-float64(copyCount))/getPrice), minPollCount), maxPollCount)
		// A later GET seldom returns before the PUT does.
		return Speculation{copyCount, pollCount, roundTrip * 3 / 5 / time.Duration(pollCount)}
	}
	return Speculation{CopyCount: min(max(int(budget), 1), maxCopyCount, copyLimit)}
}
