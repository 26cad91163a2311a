package policy

import "time"

// minGroupCommitCount arrivals at random times have a mean in the first third of an interval with a probability of 1%.
const minGroupCommitCount = 16

// GetGroupCommitDelay returns how long an owner that has answered Commits waits for the next ones. In the interval since its
// previous answers, arrivalCount have arrived, with totalOffset from its start. Early arrivals were caused by those answers.
func GetGroupCommitDelay(arrivalCount int, totalOffset, interval, slowRoundTrip time.Duration) time.Duration {
	if arrivalCount < minGroupCommitCount {
		return 0
	}
	if delay := 3 * totalOffset / time.Duration(arrivalCount); delay < interval {
		return min(max(delay, slowRoundTrip/12), slowRoundTrip/3)
	}
	return 0
}
