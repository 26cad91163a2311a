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
		case request.IdempotencyKey != "" && slices.Contains([]Status{StatusConditionFailed, StatusDuplicate, StatusClosureError}, response.Status):
			c.report.Counters[CounterFinalFailure]++
			if commit != nil && precedesCall(commit.operation, operation) {
				c.addViolation(RuleExactlyOnce, listOperations(commit.operation, operation),
					"a call with idempotency key %q committed, but its repetition has status %s", request.IdempotencyKey, response.Status)
			}
		}
	}
}

// precedesCall reports whether first had ended when second began. If its start is known, it need only have begun.
func precedesCall(first, second *Operation) bool {
	return first.End < second.Start || first.Response.StartDelay != 0 && first.Start+first.Response.StartDelay < second.Start
}
