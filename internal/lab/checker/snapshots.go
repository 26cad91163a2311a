package checker

import (
	"fmt"
	"slices"
	"strings"
)

// checkSnapshots checks the reads that have a timestamp, and returns the
// transactions that must be strictly serializable.
func (c *checker) checkSnapshots(transactions []*transaction) []*transaction {
	var strict []*transaction
	for _, t := range transactions {
		request, response := &t.operation.Request, &t.operation.Response
		if request.AsOf != 0 {
			c.checkReadsAtTimestamp(t, request.AsOf, RuleSnapshot)
			continue
		}
		if t.commit != nil {
			// Timestamp order is a serial order, or snapshots would not be serializable.
			c.checkReadsAtTimestamp(t, t.commit.Timestamp-1, RuleSerializability)
		}
		if !c.applyRealTimeBounds(t) {
			continue
		}
		// A wide listing does not say whether it used a timestamp, so either guarantee is valid.
		if response.IsWideListing && c.hasCommonTimestamp(t) {
			c.report.Counters[CounterWideListing]++
			c.checkListingInstant(t)
		} else {
			strict = append(strict, t)
		}
	}
	return strict
}

// checkReadsAtTimestamp checks that t read the newest versions at or below
// timestamp. It narrows each observation to the run of consecutive candidates
// around that version: a write that leaves a result unchanged is no conflict.
func (c *checker) checkReadsAtTimestamp(t *transaction, timestamp uint64, rule Rule) {
	for index, o := range t.observations {
		versions := c.versions[o.key]
		expected := findVersion(versions, timestamp)
		if position := slices.Index(o.candidates, expected); position >= 0 {
			var run []int
			for other, candidate := range o.candidates {
				if candidate-expected == other-position {
					run = append(run, candidate)
				}
			}
			t.observations[index].candidates = run
			continue
		}
		c.addViolation(rule, listOperations(o.operation), "read %s, but the version at timestamp %d is %+v",
			c.formatObservation(o), timestamp, versions[expected].Entry)
	}
}

// applyRealTimeBounds drops the candidates that were known to be replaced before
// t began, or whose writer began after the read ended. It reports whether every
// observation keeps one.
func (c *checker) applyRealTimeBounds(t *transaction) bool {
	for index, o := range t.observations {
		versions := c.versions[o.key]
		oldest := len(versions) - 1
		for oldest > 0 && versions[oldest].writer.knownTime >= t.start {
			oldest--
		}
		candidates := slices.DeleteFunc(slices.Clone(o.candidates), func(candidate int) bool {
			return candidate < oldest || candidate > 0 && versions[candidate].writer.operation.Start > o.operation.End
		})
		if len(candidates) > 0 {
			t.observations[index].candidates = candidates
			for next := candidates[len(candidates)-1] + 1; slices.Contains(o.candidates, next); next++ {
				t.observations[index].equivalents = append(t.observations[index].equivalents, next)
			}
			continue
		}
		if o.candidates[0] < oldest {
			c.addViolation(RuleAtomicity, listOperations(o.operation, versions[oldest].writer.operation),
				"stale read of %s: %+v was known to be committed before", c.formatObservation(o), versions[oldest].Entry)
		} else {
			c.addViolation(RuleSnapshot, listOperations(o.operation), "read %s before its writer began", c.formatObservation(o))
		}
		return false
	}
	return true
}

// hasCommonTimestamp reports whether some timestamp satisfies all observations.
func (c *checker) hasCommonTimestamp(t *transaction) bool {
	var timestamp uint64
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		for _, o := range t.observations {
			versions := c.versions[o.key]
			current := findVersion(versions, timestamp)
			if slices.Contains(o.equivalents, current) {
				continue
			}
			position, isCandidate := slices.BinarySearch(o.candidates, current)
			if position == len(o.candidates) {
				return false
			}
			if !isCandidate {
				timestamp, hasAdvanced = versions[o.candidates[position]].Timestamp, true
			}
		}
	}
	return true
}

// formatObservation lists the timestamp interval of each candidate.
func (c *checker) formatObservation(o observation) string {
	versions := c.versions[o.key]
	var intervals []string
	for _, candidate := range o.candidates {
		end := "end"
		if candidate+1 < len(versions) {
			end = fmt.Sprint(versions[candidate+1].Timestamp)
		}
		intervals = append(intervals, fmt.Sprintf("[%d,%s)", versions[candidate].Timestamp, end))
	}
	return fmt.Sprintf("%q@%s", o.key, strings.Join(intervals, ""))
}
