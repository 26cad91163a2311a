package checker

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

// commitRecord is a transaction that the final histories contain.
type commitRecord struct {
	Commit
	// writes lists its versions, in key order.
	writes []versionReference

	operation *Operation
	runIndex  int
	// isInferred means that only the effect links the commit to operation, so an
	// equivalent request may be the real writer.
	isInferred bool
	// knownTime is when a client first learned of the commit.
	knownTime time.Duration
}

// versionReference is an element of checker.versions.
type versionReference struct {
	key   string
	index int
}

// attributeCommits finds the writer of every version, and checks each outcome
// that a client received. It reports whether all versions have a writer.
func (c *checker) attributeCommits() bool {
	c.groupVersions()
	for _, commit := range c.commits {
		for _, write := range commit.writes {
			requestID, runIndex, isValid := parseValue(c.versions[write.key][write.index].Value)
			if operation := c.operationsByID[requestID]; isValid && operation != nil && commit.operation == nil {
				c.assignWriter(commit, operation, runIndex)
			}
		}
	}
	abortedBy := map[int]*Operation{}
	for _, operation := range c.operations {
		switch kind := operation.Request.Kind; {
		case operation.Response.Status != StatusOK:
		case kind == KindTransaction:
			c.checkAcknowledgement(operation, operation)
		case kind == KindResolveToken && operation.Response.Commit.Timestamp == 0:
			abortedBy[operation.Request.ParentID] = operation
		case kind == KindResolveToken:
			c.checkAcknowledgement(operation, c.operationsByID[operation.Request.ParentID])
		}
	}
	isComplete := true
	for _, commit := range c.commits {
		if commit.operation == nil && !c.inferWriter(commit, abortedBy) {
			write := commit.writes[0]
			c.addViolation(RuleExactlyOnce, nil, "no request with an open outcome explains version %+v after %+v",
				c.versions[write.key][write.index].Entry, c.versions[write.key][write.index-1].Entry)
			isComplete = false
			continue
		}
		c.checkCommit(commit, abortedBy[commit.operation.Request.ID])
	}
	return isComplete
}

func (c *checker) groupVersions() {
	for _, key := range c.keys {
		versions := c.versions[key]
		for index := 1; index < len(versions); index++ {
			entry := versions[index].Entry
			commit := c.commitsByID[entry.TransactionID]
			if commit == nil {
				commit = &commitRecord{
					Commit:    Commit{Timestamp: entry.Timestamp, TransactionID: entry.TransactionID},
					knownTime: math.MaxInt64,
				}
				c.commitsByID[entry.TransactionID] = commit
				c.commits = append(c.commits, commit)
			} else if commit.Timestamp != entry.Timestamp {
				c.addViolation(RuleExactlyOnce, nil, "transaction %s has versions at timestamps %d and %d (key %q)",
					entry.TransactionID, commit.Timestamp, entry.Timestamp, key)
			}
			commit.writes = append(commit.writes, versionReference{key, index})
			versions[index].writer = commit
		}
	}
	slices.SortStableFunc(c.commits, func(a, b *commitRecord) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
}

func (c *checker) assignWriter(commit *commitRecord, operation *Operation, runIndex int) {
	commit.operation, commit.runIndex = operation, runIndex
	if other := c.commitsByRequest[operation.Request.ID]; other != nil {
		c.addViolation(RuleExactlyOnce, listOperations(operation), "the request committed twice, at timestamps %d and %d",
			other.Timestamp, commit.Timestamp)
		return
	}
	c.commitsByRequest[operation.Request.ID] = commit
	if key := operation.Request.getIdempotencyID(); key.key != "" {
		if other := c.idempotentCommits[key]; other != nil {
			c.addViolation(RuleExactlyOnce, listOperations(other.operation, operation), "idempotency key %q committed twice", key)
		}
		c.idempotentCommits[key] = commit
	}
}

// checkAcknowledgement checks the commit that reporter received for writer.
func (c *checker) checkAcknowledgement(reporter, writer *Operation) {
	received, request := reporter.Response.Commit, &writer.Request
	if received.Timestamp == 0 {
		if hasWrites(request, writer.Response.RunIndex) {
			c.addViolation(RuleAtomicity, listOperations(writer), "a transaction with writes succeeded without a commit timestamp")
		}
		return
	}
	commit := c.commitsByID[received.TransactionID]
	if commit == nil || commit.Timestamp != received.Timestamp {
		c.addViolation(RuleAtomicity, listOperations(reporter), "acknowledged commit %+v is not in the final histories", received)
		return
	}
	commit.knownTime = min(commit.knownTime, reporter.End)
	if commit.operation == nil && !received.IsReplay {
		c.assignWriter(commit, writer, writer.Response.RunIndex)
	}
	switch {
	case !received.IsReplay && commit.operation != writer:
		c.addViolation(RuleExactlyOnce, listOperations(reporter, commit.operation), "the response names the commit of another request")
	case received.IsReplay && (commit != c.idempotentCommits[request.getIdempotencyID()] || commit.operation == writer):
		c.addViolation(RuleExactlyOnce, listOperations(reporter), "replayed commit %+v is not from another request with idempotency key %q",
			received, request.IdempotencyKey)
	case request.IdempotencyKey != "" && reporter == writer && received.Result != FormatResult(commit.operation.Request.ID):
		c.addViolation(RuleExactlyOnce, listOperations(reporter, commit.operation), "the result is %q, expected %q",
			received.Result, FormatResult(commit.operation.Request.ID))
	case received.IsReplay:
		c.report.Counters[CounterReplay]++
		if commit.operation.Start > reporter.End {
			c.addViolation(RuleExactlyOnce, listOperations(reporter, commit.operation), "the replay ended before its commit began")
		}
	}
}

func hasWrites(request *Request, runIndex int) bool {
	return slices.ContainsFunc(request.Steps, func(step Step) bool { return step.Action.IsWrite() && step.IsActive(runIndex) })
}

// inferWriter attributes a commit of only deletes and adds, whose values name no
// writer, to the earliest request with an open outcome and the same effect.
func (c *checker) inferWriter(commit *commitRecord, abortedBy map[int]*Operation) bool {
	var earliest *Operation
	var earliestRunIndex int
	for _, operation := range c.operations {
		request, status := &operation.Request, operation.Response.Status
		isOpen := request.Kind == KindTransaction && request.ClosureExit == ExitNil && (status == StatusLost || status == StatusUnknown)
		if !isOpen || c.commitsByRequest[request.ID] != nil || abortedBy[request.ID] != nil ||
			earliest != nil && earliest.Start <= operation.Start {
			continue
		}
		for runIndex := range 2 { // All runs after the first have the same steps.
			if _, mismatch := c.compareEffect(commit, request, runIndex); mismatch == "" {
				earliest, earliestRunIndex = operation, runIndex
			}
		}
	}
	if earliest != nil {
		commit.isInferred = true
		c.assignWriter(commit, earliest, earliestRunIndex)
	}
	return earliest != nil
}

// checkCommit checks that the request was allowed to commit, and did so entirely.
func (c *checker) checkCommit(commit *commitRecord, abortReporter *Operation) {
	operation := commit.operation
	response := &operation.Response
	if response.Status != StatusOK {
		c.report.Counters[CounterUnacknowledgedCommit]++
	}
	switch {
	case abortReporter != nil:
		c.addViolation(RuleAtomicity, listOperations(operation, abortReporter), "the token resolved to aborted, but the transaction committed")
	case response.Status != StatusOK && response.Status != StatusUnknown && response.Status != StatusLost || operation.Request.ClosureExit != ExitNil:
		c.addViolation(RuleAtomicity, listOperations(operation), "the transaction committed at timestamp %d, but has status %s: %s",
			commit.Timestamp, response.Status, response.Error)
	case response.Status != StatusLost && !commit.isInferred && commit.runIndex != response.RunIndex:
		c.addViolation(RuleAtomicity, listOperations(operation), "run %d of the closure committed, but run %d was the last",
			commit.runIndex, response.RunIndex)
	}
	if rule, mismatch := c.compareEffect(commit, &operation.Request, commit.runIndex); mismatch != "" {
		c.addViolation(rule, listOperations(operation), "commit at timestamp %d: %s", commit.Timestamp, mismatch)
	}
}

// compareEffect replays one run of request on the versions that precede commit.
// It describes the first difference from the versions of commit, if there is one.
func (c *checker) compareEffect(commit *commitRecord, request *Request, runIndex int) (Rule, string) {
	writtenKeys := map[string]bool{}
	appendCount := 0
	for stepIndex := range request.Steps {
		step := &request.Steps[stepIndex]
		if !step.Action.IsWrite() || !step.IsActive(runIndex) {
			continue
		}
		key := step.Key
		if step.Action == ActionAppend {
			key = FormatAppendKey(step.Key, commit.Commit, appendCount)
			appendCount++
		}
		writtenKeys[key] = true
		writeIndex := slices.IndexFunc(commit.writes, func(write versionReference) bool { return write.key == key })
		if writeIndex < 0 {
			return RuleAtomicity, fmt.Sprintf("the %s of key %q is missing from its history", step.Action, key)
		}
		index := commit.writes[writeIndex].index
		previous, actual := c.versions[key][index-1].Entry, c.versions[key][index].Entry
		expected, failedStep := applyWrites(request, runIndex, len(request.Steps), key, previous.getContent())
		if step.Action == ActionAppend {
			expected = content{true, FormatValue(request.ID, runIndex, stepIndex, step.Suffix)}
		}
		switch {
		case failedStep != nil && failedStep.Action == ActionInsert:
			return RuleUniqueness, fmt.Sprintf("an insert replaced %+v", previous)
		case failedStep != nil:
			return RuleSerializability, fmt.Sprintf("the condition of the %s is false for %+v", failedStep.Action, previous)
		case expected != actual.getContent():
			return RuleAtomicity, fmt.Sprintf("version %+v follows %+v, expected %+v", actual, previous, expected)
		}
	}
	if len(commit.writes) != len(writtenKeys) {
		return RuleExactlyOnce, fmt.Sprintf("it has the versions %v, expected one for each of %d keys", commit.writes, len(writtenKeys))
	}
	return "", ""
}

// checkAppendTimestamps checks that an append sorts after every append to its
// prefix that was known to be committed when its call began.
func (c *checker) checkAppendTimestamps() {
	// latest has, per prefix, the commit whose call began last among those that sort earlier.
	latest := map[string]*commitRecord{}
	commits := slices.SortedFunc(slices.Values(c.commits), func(a, b *commitRecord) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.TransactionID, b.TransactionID))
	})
	for _, commit := range commits {
		for _, step := range commit.operation.Request.Steps {
			if step.Action != ActionAppend || !step.IsActive(commit.runIndex) {
				continue
			}
			switch earlier := latest[step.Key]; {
			case earlier == nil || earlier.operation.Start < commit.operation.Start:
				latest[step.Key] = commit
			case commit.knownTime < earlier.operation.Start:
				c.addViolation(RuleAppendOrder, listOperations(earlier.operation, commit.operation),
					"the append to %q at timestamp %d began after the one at timestamp %d had committed", step.Key, earlier.Timestamp, commit.Timestamp)
			}
		}
	}
}
