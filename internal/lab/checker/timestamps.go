package checker

import (
	"cmp"
	"slices"
)

// checkTimestampOrder checks that a commit has a higher timestamp than every commit that
// was acknowledged, under the same clock, before its call began. A replay and a resolved
// token are acknowledgements too.
func (c *checker) checkTimestampOrder() {
	var acknowledgements []*Operation
	for _, operation := range c.operations {
		response := &operation.Response
		if response.Status != StatusOK || response.Commit.Timestamp == 0 || response.ClockID == 0 {
			continue
		}
		acknowledgements = append(acknowledgements, operation)
		if response.WallTime != 0 && response.Commit.Timestamp > response.WallTime {
			c.addViolation(RuleTimestampOrder, listOperations(operation), "timestamp %d was acknowledged at the earlier wall time %d",
				response.Commit.Timestamp, response.WallTime)
		}
	}
	slices.SortFunc(acknowledgements, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	commits := slices.SortedFunc(slices.Values(c.commits), func(a, b *commitRecord) int { return cmp.Compare(a.operation.Start, b.operation.Start) })
	highestByClock := map[int]*Operation{}
	for _, commit := range commits {
		for ; len(acknowledgements) > 0 && acknowledgements[0].End < commit.operation.Start; acknowledgements = acknowledgements[1:] {
			response := &acknowledgements[0].Response
			if highest := highestByClock[response.ClockID]; highest == nil || highest.Response.Commit.Timestamp < response.Commit.Timestamp {
				highestByClock[response.ClockID] = acknowledgements[0]
			}
		}
		// The real writer of an inferred commit may have another clock.
		highest := highestByClock[commit.operation.Response.ClockID]
		if highest != nil && !commit.isInferred && commit.Timestamp <= highest.Response.Commit.Timestamp {
			c.addViolation(RuleTimestampOrder, listOperations(highest, commit.operation),
				"the commit at timestamp %d began after the one at timestamp %d was acknowledged", commit.Timestamp, highest.Response.Commit.Timestamp)
		}
	}
}

func (c *checker) checkSnapshotHandles() {
	for _, operation := range c.operations {
		if operation.Request.Kind == KindOpenSnapshot && operation.Response.Status == StatusOK {
			c.checkPresentTimestamp(operation, c.keys, operation.Response.SnapshotTimestamp, RuleSnapshot)
			c.checkTimestampInstant(operation, operation.Response.SnapshotTimestamp)
		}
	}
}

// checkPresentTimestamp checks that timestamp is at or above every commit to keys that was known when operation began.
func (c *checker) checkPresentTimestamp(operation *Operation, keys []string, timestamp uint64, rule Rule) {
	for _, key := range keys {
		for _, v := range c.versions[key][findVersion(c.versions[key], timestamp)+1:] {
			if v.writer.knownTime < operation.Start {
				c.addViolation(rule, listOperations(operation, v.writer.operation), "timestamp %d is below %+v, which was known to be committed", timestamp, v.Entry)
			}
		}
	}
}
