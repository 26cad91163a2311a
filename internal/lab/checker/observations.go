package checker

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// observation says that a key was at one of the candidates, which are ascending
// indexes into its versions. There are several if, for example, the key was absent
// and has been deleted more than once.
type observation struct {
	key        string
	candidates []int
	// operation is the call that made the observation.
	operation *Operation
	// equivalents lists the versions that directly follow a candidate and give the
	// same result, but were written after the read. They may lie below its timestamp.
	equivalents []int
}

// transaction is a call, or all pages of one cursor, that must appear atomic.
type transaction struct {
	operation    *Operation
	start        time.Duration
	observations []observation
	// commit is nil for a transaction without effect.
	commit *commitRecord
	// successor is a commit that the transaction observed not to have happened.
	successor *commitRecord
}

func (t *transaction) getEnd() time.Duration {
	if t.commit != nil {
		return t.commit.knownTime
	}
	return t.operation.End
}

// buildTransactions returns the commits and the calls that returned data.
func (c *checker) buildTransactions() []*transaction {
	var transactions []*transaction
	for _, commit := range c.commits {
		t := &transaction{operation: commit.operation, start: commit.operation.Start, commit: commit}
		response := &commit.operation.Response
		if response.Status != StatusLost && !commit.isInferred && response.RunIndex == commit.runIndex {
			c.observeSteps(t)
		}
		transactions = append(transactions, t)
	}
	listings := map[int]listingPosition{}
	for _, operation := range c.operations {
		request, response := &operation.Request, &operation.Response
		hasReads := response.Status == StatusOK || response.Status == StatusClosureError || response.Status == StatusConditionFailed
		if !hasReads || !request.Kind.returnsData() || response.Commit.Timestamp != 0 || request.IsFinal {
			continue
		}
		t := &transaction{operation: operation, start: operation.Start - request.MaxStaleness, successor: c.idempotentCommits[request.getIdempotencyID()]}
		switch {
		case response.Status == StatusConditionFailed:
			c.observeFailedCondition(t)
		case request.Kind == KindScanHistory:
			c.observeHistory(t)
		case request.Kind == KindListPage:
			c.observePage(t, listings)
		default:
			c.observeSteps(t)
		}
		if request.Kind != KindListPage || request.ParentID == 0 {
			transactions = append(transactions, t)
		}
	}
	// A version that a client has read was committed by then.
	for _, t := range transactions {
		for _, o := range t.observations {
			if writer := c.versions[o.key][o.candidates[0]].writer; writer != nil && o.operation.Response.Status.IsAnswer() {
				writer.knownTime = min(writer.knownTime, max(o.operation.End, writer.operation.Start))
			}
		}
	}
	return transactions
}

// observeSteps adds the reads of the last run of a closure, or of a single read.
func (c *checker) observeSteps(t *transaction) {
	request, response := &t.operation.Request, &t.operation.Response
	for stepIndex := range request.Steps {
		step := &request.Steps[stepIndex]
		if !step.IsActive(response.RunIndex) {
			continue
		}
		switch step.Action {
		case ActionGet:
			entries := response.Reads[stepIndex]
			if !slices.EqualFunc(entries, step.Keys, func(entry Entry, key string) bool { return entry.Key == key }) {
				c.addViolation(RuleSnapshot, listOperations(t.operation), "the read of keys %q returned %+v", step.Keys, entries)
				continue
			}
			for _, entry := range entries {
				c.observeEntry(t, t.operation, stepIndex, entry)
			}
		case ActionGetRange:
			entries := response.Reads[stepIndex]
			c.observeRange(t, t.operation, stepIndex, step.Query, step.Query.Limit == 0 || len(entries) < step.Query.Limit)
		default:
		}
	}
}

// observeRange adds the returned entries, and that no other key was listed before
// the last of them or, if isComplete, anywhere. It returns the last sort key.
func (c *checker) observeRange(t *transaction, operation *Operation, stepIndex int, query Query, isComplete bool) (lastSortKey string) {
	entries := operation.Response.Reads[stepIndex]
	earlierSteps := operation.Request.Steps[:stepIndex]
	if query.Index != "" && t.commit == nil && slices.ContainsFunc(earlierSteps, func(step Step) bool { return step.Action == ActionInsert }) {
		return "" // The condition of the insert may be false, which leaves the result unspecified.
	}
	// Until it commits, a transaction can give several records one unique value.
	mayRepeat := query.Index.IsUnique() && slices.ContainsFunc(earlierSteps, func(step Step) bool { return step.Action.IsWrite() })
	isReturned := make(map[string]bool, len(entries))
	for index, entry := range entries {
		sortKey := query.getSortKey(entry.Key, entry.getContent())
		isInOrder := index == 0 || query.isBefore(lastSortKey, sortKey) || mayRepeat && sortKey == lastSortKey
		if sortKey == "" || !isInOrder || isReturned[entry.Key] || query.Limit > 0 && index >= query.Limit {
			c.addViolation(RuleSnapshot, listOperations(operation), "entry %d of query %+v is %+v", index, query, entry)
			return lastSortKey
		}
		c.observeEntry(t, operation, stepIndex, entry)
		lastSortKey, isReturned[entry.Key] = sortKey, true
	}
	c.checkAppendOrder(operation, query, entries)
	isUnlisted := func(key string, state content) bool {
		sortKey := query.getSortKey(key, state)
		return sortKey == "" || !isComplete && (lastSortKey == "" || !query.isBefore(sortKey, lastSortKey))
	}
	for _, key := range c.selectKeys(query) {
		if !isReturned[key] && !c.observeContent(t, operation, stepIndex, key, func(state content) bool { return isUnlisted(key, state) }) {
			c.addViolation(RuleSnapshot, listOperations(operation), "step %d lacks the transaction's own write to key %q", stepIndex, key)
		}
	}
	return lastSortKey
}

// observeEntry adds the versions for which the step would have returned entry.
func (c *checker) observeEntry(t *transaction, operation *Operation, stepIndex int, entry Entry) {
	steps, runIndex := operation.Request.Steps, operation.Response.RunIndex
	hasOwnWrite := slices.ContainsFunc(steps[:stepIndex], func(step Step) bool { return step.writesKey(entry.Key, runIndex) })
	var isObserved bool
	if hasOwnWrite || steps[stepIndex].IsValueOnly || !entry.Exists {
		isObserved = c.observeContent(t, operation, stepIndex, entry.Key, func(state content) bool { return state == entry.getContent() })
	} else {
		isObserved = c.observeKey(t, operation, entry.Key, func(v *version) bool { return v.Entry == entry })
	}
	if !isObserved {
		c.addViolation(RuleSnapshot, listOperations(operation), "step %d read %+v, which was never committed", stepIndex, entry)
	}
}

// observeContent adds the versions that match after the transaction's writes before stepIndex.
func (c *checker) observeContent(t *transaction, operation *Operation, stepIndex int, key string, isMatch func(content) bool) bool {
	return c.observeKey(t, operation, key, func(v *version) bool {
		state, failedStep := applyWrites(&operation.Request, operation.Response.RunIndex, stepIndex, key, v.getContent())
		// The result of a read is unspecified after a write whose condition is false.
		return failedStep != nil || isMatch(state)
	})
}

// observeKey adds the versions that match, and reports whether there is one.
func (c *checker) observeKey(t *transaction, operation *Operation, key string, isMatch func(*version) bool) bool {
	var candidates []int
	versions := c.versions[key]
	for index := range versions {
		if isMatch(&versions[index]) {
			candidates = append(candidates, index)
		}
	}
	if len(candidates) > 0 && len(candidates) < len(versions) {
		t.observations = append(t.observations, observation{key: key, candidates: candidates, operation: operation})
	}
	return len(candidates) > 0
}

// observeFailedCondition adds the versions for which the reported condition is false.
func (c *checker) observeFailedCondition(t *transaction) {
	request, response := &t.operation.Request, &t.operation.Response
	isObserved := c.observeKey(t, t.operation, response.ConditionKey, func(v *version) bool {
		_, failedStep := applyWrites(request, response.RunIndex, len(request.Steps), response.ConditionKey, v.getContent())
		return failedStep != nil
	})
	if !isObserved {
		c.addViolation(RuleSerializability, listOperations(t.operation), "the condition on key %q holds for every version, but failed: %s",
			response.ConditionKey, response.Error)
	}
}

// listingPosition is where the cursor of a page continues.
type listingPosition struct {
	transaction *transaction
	after       string
}

// observePage adds a page to the transaction of its listing's first page.
func (c *checker) observePage(t *transaction, listings map[int]listingPosition) {
	operation := t.operation
	query := operation.Request.Steps[0].Query
	if parent, isContinued := listings[operation.Request.ParentID]; isContinued {
		t, query.After = parent.transaction, parent.after
		c.report.Counters[CounterContinuedPage]++
	}
	lastSortKey := c.observeRange(t, operation, 0, query, operation.Response.Continuation == "")
	listings[operation.Request.ID] = listingPosition{t, cmp.Or(lastSortKey, query.After)}
}

// observeHistory adds the versions that were the newest if a history is as returned.
func (c *checker) observeHistory(t *transaction) {
	request, entries := &t.operation.Request, t.operation.Response.Reads[0]
	step := &request.Steps[0]
	versions := c.versions[step.Key]
	if versions == nil { // No request wrote the key, and entries is empty.
		return
	}
	isObserved := c.observeKey(t, t.operation, step.Key, func(newest *version) bool {
		selected := versions[1 : findVersion(versions, newest.Timestamp)+1]
		if after := request.AfterTimestamp; after != 0 && step.Query.Reverse {
			selected = selected[:min(len(selected), findVersion(versions, after-1))]
		} else if after != 0 {
			selected = selected[min(len(selected), findVersion(versions, after)):]
		}
		if len(entries) != min(len(selected), cmp.Or(step.Query.Limit, len(selected))) {
			return false
		}
		for index, entry := range entries {
			if step.Query.Reverse {
				index = len(selected) - 1 - index
			}
			if entry != selected[index].Entry {
				return false
			}
		}
		return true
	})
	if !isObserved {
		c.addViolation(RuleHistory, listOperations(t.operation), "history %+v of key %q is not the requested part of its final history",
			entries, step.Key)
	}
}

// findVersion returns the index of the newest version at or below timestamp.
func findVersion(versions []version, timestamp uint64) int {
	index, isFound := slices.BinarySearchFunc(versions, timestamp, func(v version, timestamp uint64) int {
		return cmp.Compare(v.Timestamp, timestamp)
	})
	if isFound {
		return index
	}
	return index - 1
}

// checkAppendOrder checks that a consumer that continues after the last entry of
// this page of a log misses no append, not even one that commits later.
func (c *checker) checkAppendOrder(operation *Operation, query Query, entries []Entry) {
	if query.Reverse || query.Table != "" || len(entries) == 0 {
		return
	}
	query.End = entries[len(entries)-1].Key
	for _, key := range c.selectKeys(query) {
		versions := c.versions[key]
		if len(versions) < 2 || slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Key == key }) {
			continue
		}
		writer := versions[1].writer.operation
		if slices.ContainsFunc(writer.Request.Steps, func(step Step) bool {
			return step.Action == ActionAppend && strings.HasPrefix(key, step.Key) && strings.HasPrefix(query.End, step.Key)
		}) {
			c.addViolation(RuleAppendOrder, listOperations(operation, writer), "the page ends at %q and lacks the append %q", query.End, key)
		}
	}
}
