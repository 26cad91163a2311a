package audit

import (
	"slices"
	"sort"

	"github.com/nuvola-fleet/ledger"
)

// ambiguousRead is an absent key or a failed condition, which name no version.
type ambiguousRead struct {
	node *node
	// candidates has the ascending indexes of the versions that it can have seen.
	candidates []int
}

// logNodes orders readers among the appends of a log, which have no order among themselves:
// prefixes[i] follows the first i appends, and suffixes[i] precedes all others.
type logNodes struct{ prefixes, suffixes []*node }

// checkSerialOrder requires one order of all commits and reads that explains every result and agrees with real time.
func (c *checker) checkSerialOrder() {
	for _, committed := range c.commitsByID {
		committed.node = c.graph.addCall(committed.call, committed.call.StartTime, committed.acknowledgeTime)
	}
	for key, versions := range c.histories {
		for index := range versions {
			addEdge(c.getWriter(key, index-1), c.getWriter(key, index))
		}
	}
	for prefix, versions := range c.Logs {
		nodes := logNodes{c.graph.addChain(len(versions) + 1), c.graph.addChain(len(versions) + 1)}
		for index, version := range versions {
			addEdge(c.commitsByID[version.Transaction].node, nodes.prefixes[index+1])
			addEdge(nodes.suffixes[index], c.commitsByID[version.Transaction].node)
		}
		c.logNodes[prefix] = nodes
	}
	for _, call := range c.Calls {
		response := &call.Response
		if committed := c.commitsByCall[call]; committed != nil {
			if response.Tag != "" { // A killed process does not report its reads.
				c.addReads(committed.node)
			}
		} else if response.Status == statusOK && !response.IsReplay || isFinalFailure(response.Status) {
			c.addReads(c.graph.addCall(call, call.StartTime-call.Request.MaxStaleness, call.EndTime))
		}
	}
	c.graph.addRealTimeEdges()
	for isNarrowed := true; isNarrowed; {
		order, cycle := c.graph.sortNodes()
		if cycle != nil {
			c.addViolation(ruleSerialOrder, "each of these calls must precede the next, and the last the first: %v", cycle)
			return
		}
		isNarrowed, c.Counts["ambiguous_reads"] = false, 0
		for key := range c.ambiguousReads {
			isNarrowed = c.narrowCandidates(key, order) || isNarrowed
		}
	}
}

// getWriter returns the node that wrote a version of key, or nil if index is outside the history.
func (c *checker) getWriter(key string, index int) *node {
	if index < 0 || index >= len(c.histories[key]) {
		return nil
	}
	return c.commitsByID[c.histories[key][index].Transaction].node
}

// findVersion returns the index of the last of versions at or below timestamp, or -1.
func findVersion(versions []Version, timestamp ledger.Timestamp) int {
	return sort.Search(len(versions), func(index int) bool { return versions[index].Timestamp > timestamp }) - 1
}

func (c *checker) addReads(reader *node) {
	request, response := &reader.call.Request, &reader.call.Response
	for index, version := range response.Values {
		c.addValueRead(reader, request.Keys[index], version)
	}
	switch {
	case request.Kind == kindHistory:
		c.addHistoryRead(reader)
	case request.Prefix == "":
	case getFamily(request.Prefix) == familyLog:
		c.addLogRead(reader)
	default:
		keys, rest := listKeys(request.Prefix), response.Listing
		if request.Reverse {
			slices.Reverse(keys)
		}
		for _, key := range keys {
			var version Version
			if len(rest) > 0 && rest[0].Key == key {
				version, rest = rest[0], rest[1:]
			}
			c.addValueRead(reader, key, version)
		}
		if len(rest) > 0 {
			c.addViolation(ruleSnapshot, "%v listed the key %q, which is unknown or out of order", reader.call, rest[0].Key)
		}
	}
	if key := response.FailedKey; response.Status == statusConditionFailed {
		c.addAmbiguousRead(reader, key, func(version Version) bool {
			return slices.ContainsFunc(request.Writes, func(write Write) bool {
				return write.Key == key && write.isRefusedBy(version) || write.Email == key && version.Exists && version.Key != write.Key
			})
		})
	}
}

func (c *checker) addValueRead(reader *node, key string, actual Version) {
	c.Counts["checked_values"]++
	asOf := reader.call.Request.AsOf
	requireVersion := func(rule Rule, timestamp ledger.Timestamp) int {
		index := findVersion(c.histories[key], timestamp)
		if expected := c.getVersion(key, index); actual != expected && (actual.Exists || expected.Exists) {
			c.addViolation(rule, "%v read %s as %+v, expected %+v at timestamp %d", reader.call, key, actual, expected, timestamp)
		}
		return index
	}
	if committed := c.commitsByCall[reader.call]; committed != nil {
		requireVersion(ruleTimestampOrder, committed.timestamp-1)
	}
	switch {
	case asOf != 0:
		requireVersion(ruleSnapshot, asOf)
	case actual.Exists:
		index := requireVersion(ruleSnapshot, actual.Timestamp)
		c.addReadEdges(reader, key, index, index)
	default:
		c.addAmbiguousRead(reader, key, func(version Version) bool { return !version.Exists })
	}
}

// addReadEdges records that reader saw a version of key with an index in [firstIndex, lastIndex].
func (c *checker) addReadEdges(reader *node, key string, firstIndex, lastIndex int) {
	addEdge(c.getWriter(key, firstIndex), reader)
	addEdge(reader, c.getWriter(key, lastIndex+1))
}

// addHistoryRead requires the newest versions of one instant, newest first.
func (c *checker) addHistoryRead(reader *node) {
	key, actual, index := reader.call.Request.Keys[0], reader.call.Response.Listing, -1
	if len(actual) > 0 {
		index = findVersion(c.histories[key], actual[0].Timestamp)
	}
	expected := slices.Clone(c.histories[key][max(0, index+1-reader.call.Request.Limit) : index+1])
	if slices.Reverse(expected); !slices.Equal(actual, expected) {
		c.addViolation(ruleHistory, "%v returned %v, expected %v", reader.call, actual, expected)
	}
	c.addReadEdges(reader, key, index, index)
}

// addLogRead requires the appends that follow Request.After in the final log, without a gap.
func (c *checker) addLogRead(reader *node) {
	request, actual := &reader.call.Request, reader.call.Response.Listing
	log, nodes := c.Logs[request.Prefix], c.logNodes[request.Prefix]
	start := sort.Search(len(log), func(index int) bool { return log[index].Key > request.After })
	end := min(start+len(actual), len(log))
	if request.AsOf != 0 {
		end = max(start, findVersion(log, request.AsOf)+1)
	}
	if !slices.Equal(actual, log[start:end]) {
		c.addViolation(ruleAppendOrder, "%v returned %v, expected %v", reader.call, actual, log[start:end])
		return
	}
	if request.AsOf != 0 {
		return
	}
	addEdge(nodes.prefixes[end], reader)
	if committed := c.commitsByCall[reader.call]; committed != nil {
		// The suffix must not contain the reader's own append.
		for ownIndex, hasAppended := committed.indexes[request.Prefix]; hasAppended && end <= ownIndex; end++ {
			addEdge(reader, c.commitsByID[log[end].Transaction].node)
		}
	}
	addEdge(reader, nodes.suffixes[end])
}

func (c *checker) addAmbiguousRead(reader *node, key string, isMatch func(Version) bool) {
	read := &ambiguousRead{node: reader}
	for index := -1; index < len(c.histories[key]) && c.getWriter(key, index) != reader; index++ {
		if isMatch(c.getVersion(key, index)) {
			read.candidates = append(read.candidates, index)
		}
	}
	if len(read.candidates) == 0 {
		c.addViolation(ruleSnapshot, "no version of %q explains the result of %v", key, reader.call)
		return
	}
	c.addReadEdges(reader, key, read.candidates[0], read.candidates[len(read.candidates)-1])
	c.ambiguousReads[key] = append(c.ambiguousReads[key], read)
}

// narrowCandidates removes each candidate that was overwritten before its read of key, or written
// after it, by any path in the graph. It adds the edges that follow, and reports whether there were any.
func (c *checker) narrowCandidates(key string, order []*node) (isNarrowed bool) {
	writtenIndexes, first, last := map[*node]int{}, len(order), 0
	for index := range c.histories[key] {
		writer := c.getWriter(key, index)
		writtenIndexes[writer], first, last = index, min(first, writer.position), max(last, writer.position)
	}
	for _, read := range c.ambiguousReads[key] {
		first, last = min(first, read.node.position), max(last, read.node.position)
	}
	propagateBounds(order[first:last+1], writtenIndexes)
	for _, read := range c.ambiguousReads[key] {
		previousCount, reader := len(read.candidates), read.node
		read.candidates = slices.DeleteFunc(read.candidates, func(index int) bool { return index < reader.maxPreceding || index >= reader.minFollowing })
		switch count := len(read.candidates); count {
		case previousCount:
			if count > 1 {
				c.Counts["ambiguous_reads"]++
			}
		case 0:
			c.addViolation(ruleSerialOrder, "%v follows version %d of %s, and no version that it can have seen explains its result", reader.call, reader.maxPreceding, key)
		default:
			c.addReadEdges(reader, key, read.candidates[0], read.candidates[count-1])
			isNarrowed = true
		}
	}
	return isNarrowed
}
