package storeio

import (
	"sync/atomic"

	"github.com/nuvola-fleet/ledger/internal/policy"
)

// hedgeBudget limits hedges to a share of the replies. When a process or the
// store is overloaded, every request is slow, and hedging them all would keep it so.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) addReply() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

func (b *hedgeBudget) isExhausted() bool {
	return b.debt.Load() >= policy.MaxHedgeBurst*policy.RepliesPerHedge
}

func (b *hedgeBudget) takeToken() bool {
	if b.isExhausted() {
		return false
	}
	b.debt.Add(policy.RepliesPerHedge)
	return true
}

// repeatBudget limits the third and later tries of operations. If a few of the store's
// servers fail, they get all hedges and retries, and a share of all replies is several
// times their normal load. So this budget is earned by the repeats that succeed.
type repeatBudget struct{ debt atomic.Int64 }

func (b *repeatBudget) addAnswer(wasRepeated bool) {
	refund := int64(1)
	if wasRepeated {
		refund = 2 * policy.RepeatCost
	}
	if debt := b.debt.Load(); debt > 0 {
		b.debt.Add(-min(debt, refund))
	}
}

func (b *repeatBudget) takeToken() bool {
	if b.debt.Load() >= policy.MaxRepeatBurst*policy.RepeatCost {
		return false
	}
	b.debt.Add(policy.RepeatCost)
	return true
}
