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
