package txn

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// Without an owner, no process sees the whole queue for a key. A call's ticket is the time at which it joined, and
// the ID of its attempt carries that ticket into the version that it writes. A reader of the version so learns how long the
// winner has waited, and sends no PUT until it has waited almost as long. Only the oldest calls race, and the queue costs no write.

const (
	// ticketMarker is the first byte of an ID with a ticket. The next three have the ticket in milliseconds, modulo ticketModulus.
	ticketMarker  = 0xa7
	ticketModulus = 1 << 24
)

// setTicket stores the call's ticket in id. The time for its prewrites is no wait, so it does not count.
func (c *call) setTicket(id *tree.TransactionID) {
	age := time.Since(c.startedAt)
	if c.queue.hasPrewrites {
		age -= max(time.Duration(c.lastPrewriteDuration.Load()), c.store.GetDelay(policy.PrewriteDuration))
	}
	ticket := c.partitions.GetMaxWallMicros()/1000 - uint64(age.Milliseconds())
	binary.BigEndian.PutUint32(id[:], ticketMarker*ticketModulus+uint32(ticket%ticketModulus))
}

// getWinnerQueueTime returns for how long the writer of version has waited, or 0.
func getWinnerQueueTime(version *tree.Entry) time.Duration {
	ticket := uint64(binary.BigEndian.Uint32(version.Transaction[:]))
	queueTime := time.Duration((version.Timestamp/1000-ticket)%ticketModulus) * time.Millisecond
	if version.Transaction[0] != ticketMarker || queueTime > policy.MaxQueueTime {
		return 0
	}
	return queueTime
}

// deferToOlderCalls reports whether t has rewritten a key that older calls are racing for. The next attempt then waits for them.
// A run that follows another of this instance shares the PUT of that, and so need not wait.
func (c *call) deferToOlderCalls(ctx context.Context, t *Transaction) bool {
	q := &c.queue
	if c.partitions.Peers != nil || q.lossCount > 0 || t.hasIntents || t.turn.hasPrediction() || t.readCount > policy.MaxTurnKeyCount {
		return false
	}
	for index := range t.readEntries {
		version := &t.readEntries[index]
		if len(t.writes[version.Key]) == 0 || !c.isRecentRewrite(version) {
			continue
		}
		keys, _ := c.partitions.SelectKeysInHead(ctx, version.Key, t.ListWrittenKeys()) // The plan meets the same error.
		q.hasPrewrites = len(keys) < len(t.writes)
		idleTime := time.Duration(c.partitions.GetMaxWallMicros()-version.Timestamp) * time.Microsecond
		wait := policy.GetTicketWait(time.Since(c.startedAt), getWinnerQueueTime(version), idleTime, getRemainingTime(ctx)-2*c.getContendedCommitTime(ctx), c.store.GetSlowRoundTrip())
		if wait > 0 {
			q.key, q.backoffEnd = version.Key, time.Now().Add(wait)
			return true
		}
	}
	return false
}
