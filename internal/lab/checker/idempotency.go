package checker

import (
	"slices"
)

// idempotencyID is equal for the calls that repeat each other.
type idempotencyID struct{ prefix, key string }

func (r *Request) getIdempotencyID() idempotencyID {
	return idempotencyID{r.IdempotencyPrefix, r.IdempotencyKey}
}

// checkRepetitions checks each call with an idempotency key against the commit of that key:
// request digests are compared, and a failure is final for the calls that preceded it.
func (c *checker) checkRepetitions() {
	for _, operation := range c.operations {
		request, response := &operation.Request, &operation.Response
		commit := c.idempotentCommits[request.getIdempotencyID()]
		isReused := commit != nil && commit.operation.Start < operation.End &&
			request.Digest != "" && commit.operation.Request.Digest != "" && request.Digest != commit.operation.Request.Digest
		switch {
		case response.Status == StatusKeyReused && !isReused:
			c.addViolation(RuleExactlyOnce, listOperations(operation), "no commit has idempotency key %q and another digest", request.IdempotencyKey)
		case response.Commit.IsReplay && isReused:
			c.addViolation(RuleExactlyOnce, listOperations(operation, commit.operation), "digest %q replayed a commit with digest %q",
				request.Digest, commit.operation.Request.Digest)
		case request.IdempotencyKey != "" && response.Status.isFailure():
			c.report.Counters[CounterFinalFailure]++
			if commit != nil && precedesCall(commit.operation, operation) {
				c.addViolation(RuleExactlyOnce, listOperations(commit.operation, operation),
					"a call with idempotency key %q committed, but its repetition has status %s", request.IdempotencyKey, response.Status)
			}
		}
	}
}

// isFailure reports whether s is a failed condition or the application's error.
func (s Status) isFailure() bool {
	return slices.Contains([]Status{StatusConditionFailed, StatusDuplicate, StatusClosureError}, s)
}

func (o *Operation) isFinalFailure() bool {
	return o.Request.IsFailureFinal && o.Response.Status.isFailure()
}

// mayHaveUsedUpKey includes the calls that may have stored a final failure without reporting it.
func (o *Operation) mayHaveUsedUpKey() bool {
	return o.isFinalFailure() || o.Request.IsFailureFinal && (o.Response.Status == StatusRefused || o.Response.Status == StatusLost)
}

// checkFinalFailures checks each response which implies that its idempotency key is used up.
func (c *checker) checkFinalFailures() {
	callsByID := map[idempotencyID][]*Operation{}
	for _, operation := range c.operations {
		if id := operation.Request.getIdempotencyID(); id.key != "" {
			callsByID[id] = append(callsByID[id], operation)
		}
	}
	for _, operation := range c.operations {
		if operation.isFinalFailure() || operation.Response.Status == StatusEarlierCallFailed {
			c.checkUsedUpKey(operation, callsByID[operation.Request.getIdempotencyID()])
		}
	}
}

// checkUsedUpKey checks the calls with the idempotency key of operation: none commits,
// one has used up the key, and none that begins after operation reports a failure of its own.
func (c *checker) checkUsedUpKey(operation *Operation, calls []*Operation) {
	key, hasCause := operation.Request.IdempotencyKey, operation.isFinalFailure()
	if commit := c.idempotentCommits[operation.Request.getIdempotencyID()]; commit != nil {
		c.addViolation(RuleExactlyOnce, listOperations(operation, commit.operation), "idempotency key %q has both a final failure and a commit", key)
	}
	for _, other := range calls {
		if other == operation {
			continue
		}
		hasCause = hasCause || other.Start <= operation.End && other.mayHaveUsedUpKey()
		if other.isFinalFailure() && operation.isFinalFailure() || other.Response.Status.isFailure() && operation.End < other.Start {
			c.addViolation(RuleExactlyOnce, listOperations(operation, other), "idempotency key %q is used up, but another call has status %s", key, other.Response.Status)
		}
	}
	if !hasCause {
		c.addViolation(RuleExactlyOnce, listOperations(operation), "no earlier call can have used up idempotency key %q", key)
	}
}

// precedesCall reports whether first had ended when second began. If its start is known, it need only have begun.
func precedesCall(first, second *Operation) bool {
	return first.End < second.Start || first.Response.StartDelay != 0 && first.Start+first.Response.StartDelay < second.Start
}
