package workload

import (
	"strconv"

	"github.com/nuvola-fleet/ledger/internal/lab/checker"
)

// addIdempotencyKey makes request the first call with a new key.
func (g *generator) addIdempotencyKey(request *checker.Request) {
	r := g.random
	request.IdempotencyKey = "request-" + strconv.Itoa(g.requestID)
	request.IsFailureFinal = g.requestID%2 == 0
	// Range reads pass the records under the last two prefixes, and the partition of the hottest register has the last.
	request.IdempotencyPrefix = DrawElement(r, "", g.name+"a/", g.name+"z/", g.prefix+"b/", g.registers[0]+"/")
	request.Digest = DrawElement(r, "", "first")
	// The value of this write identifies the request that committed.
	request.Steps = append(request.Steps, checker.Step{Action: DrawElement(r, checker.ActionPut, checker.ActionInsert), Key: g.drawKey(g.registers)})
	if request.IdempotencyPrefix != "" && r.DrawBool(0.25) {
		// This ordinary key has nothing to do with the record.
		request.Steps = append(request.Steps, checker.Step{
			Action: DrawElement(r, checker.ActionPut, checker.ActionDelete), Key: request.IdempotencyPrefix + request.IdempotencyKey,
		})
	}
	g.idempotentRequests = append(g.idempotentRequests, *request)
}

// generateRepetition returns an earlier request with an idempotency key, which may still be running, or a variant of it.
func (g *generator) generateRepetition() checker.Request {
	r := g.random
	request := DrawElement(r, g.idempotentRequests[max(0, len(g.idempotentRequests)-DrawElement(r, 1, 3, 100)):]...)
	prefix, key := request.IdempotencyPrefix, request.IdempotencyKey
	switch variant := r.IntN(10); {
	case variant < 3:
		request.ClosureExit = checker.ExitError
	case variant < 5:
		request.Digest = DrawElement(r, "", "second", "second")
	case variant == 5 && prefix != "": // Another key with the same concatenation.
		request.IdempotencyPrefix, request.IdempotencyKey = prefix+key[:1], key[1:]
	case variant == 6 && prefix != "":
		step := checker.Step{Action: DrawElement(r, checker.ActionPut, checker.ActionInsert, checker.ActionDelete), Key: prefix + key}
		return checker.Request{Kind: checker.KindTransaction, Steps: []checker.Step{step}}
	case variant == 7:
		request.IsFailureFinal = !request.IsFailureFinal
	}
	return request
}
