package storeio

import "sync/atomic"

// hedgeBudget limits hedges to a share of the replies. When a process or the
// store is overloaded, every request is slow, and hedging them all would keep it so.
type hedgeBudget struct{ debt atomic.Int64 }

const (
	repliesPerHedge = 16
	maxHedgeBurst   = 16
)

func (b *hedgeBudget) addReply() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

func (b *hedgeBudget) isExhausted() bool { return b.debt.Load() >= maxHedgeBurst*repliesPerHedge }

func (b *hedgeBudget) takeToken() bool {
	if b.isExhausted() {
		return false
	}
	b.debt.Add(repliesPerHedge)
	return true
}

// repeatBudget limits the third and later tries of operations. If a few of the store's
// servers fail, they get all hedges and retries, and a share of all replies is several
// times their normal load. So this budget is earned by the repeats that succeed.
type repeatBudget struct{ debt atomic.Int64 }

const (
	// A repeat costs repeatCost, and an answer after one refunds twice that. The budget
	// therefore lasts while half of the repeats succeed. Any other answer refunds 1.
	repeatCost     = 256
	maxRepeatBurst = 16
)

func (b *repeatBudget) addAnswer(wasRepeated bool) {
	refund := int64(1)
	if wasRepeated {
		refund = 2 * repeatCost
	}
	if debt := b.debt.Load(); debt > 0 {
		b.debt.Add(-min(debt, refund))
	}
}

func (b *repeatBudget) takeToken() bool {
	if b.debt.Load() >= maxRepeatBurst*repeatCost {
		return false
	}
	b.debt.Add(repeatCost)
	return true
}
