package overload

import "sync/atomic"

const (
	// tokenCost ordinary answers earn one token.
	tokenCost = 16
	// maxTokenCount is the burst of extra requests at the highest priority.
	maxTokenCount = 64
)

// Budget bounds an instance's extra requests: retries, hedges and relays, to the store and to peers.
//
// Each takes a token. One that produces the answer earns two, so the budget lasts while half of them are useful, as
// with sporadic failures. In an overload few are, and they fall to one per tokenCost answers. The zero value is full.
type Budget struct{ debt atomic.Int64 }

// RecordAnswer counts an answered operation. isFromExtraRequest means that a request with a token has produced the answer.
func (b *Budget) RecordAnswer(isFromExtraRequest bool) {
	refund := int64(1)
	if isFromExtraRequest {
		refund = 2 * tokenCost
	}
	if debt := b.debt.Load(); debt > 0 {
		b.debt.Add(-min(debt, refund))
	}
}

// HasToken reports whether an operation that has sent extraCount extra requests may send another. Only its
// first may use the whole share of its priority, so that operations that keep failing leave tokens for the others.
func (b *Budget) HasToken(priority Priority, extraCount int) bool {
	return float64(b.debt.Load()) < maxTokenCount*tokenCost*priority.getShare()/float64(1+min(extraCount, 1))
}

// TakeToken is HasToken that spends the token.
func (b *Budget) TakeToken(priority Priority, extraCount int) bool {
	if !b.HasToken(priority, extraCount) {
		return false
	}
	b.debt.Add(tokenCost)
	return true
}
