package checker

import "sort"

// checkInstant checks that some instant during the call of reader follows
// the start of each commit in included, and precedes the time at which any in excluded was known.
func (c *checker) checkInstant(reader *Operation, included, excluded []*commitRecord) {
	first, knownTime := reader, reader.End
	for _, commit := range excluded {
		if commit.knownTime < knownTime {
			first, knownTime = commit.operation, commit.knownTime
		}
	}
	for _, commit := range included {
		if commit.operation.Start > knownTime {
			c.addViolation(RuleSnapshot, listOperations(reader, first, commit.operation),
				"no instant has the snapshot's state: it precedes %v, and has the commit at timestamp %d, which began at %v", knownTime, commit.Timestamp, commit.operation.Start)
			return
		}
	}
}

// checkTimestampInstant is checkInstant for the snapshot of all commits at or below timestamp.
func (c *checker) checkTimestampInstant(reader *Operation, timestamp uint64) {
	count := sort.Search(len(c.commits), func(index int) bool { return c.commits[index].Timestamp > timestamp })
	c.checkInstant(reader, c.commits[:count], c.commits[count:])
}

// checkListingInstant is checkInstant for the commits that all candidates of t's observations include, or exclude.
func (c *checker) checkListingInstant(t *transaction) {
	var included, excluded []*commitRecord
	for _, o := range t.observations {
		versions := c.versions[o.key]
		if first := o.candidates[0]; first > 0 {
			included = append(included, versions[first].writer)
		}
		if next := o.candidates[len(o.candidates)-1] + 1; next < len(versions) {
			excluded = append(excluded, versions[next].writer)
		}
	}
	c.checkInstant(t.operation, included, excluded)
}
