package layout

import (
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

const (
	maxCallAge = time.Minute
	// minSharingCount commits must have the same participant before that counts as shared.
	minSharingCount = 3
)

// CallSample is an instance's latest range reads and writes. It has what a head does not show. Instances
// are interchangeable, so the proportions in one of them estimate those of the fleet. It is safe for concurrent use.
type CallSample struct {
	mutex     sync.Mutex
	calls     [maxSampleCount]sampledCall
	nextIndex int
}

type sampledCall struct {
	keys     keyrange.Range
	wallTime uint64
	// The other fields are set for a write.
	isWrite  bool
	attempt  head.Attempt
	headHash uint64
}

// AddRangeRead records a read that has passed over keys.
func (s *CallSample) AddRangeRead(keys keyrange.Range, wallTime uint64) {
	s.addCall(sampledCall{keys: keyrange.Range{Start: strings.Clone(keys.Start), End: strings.Clone(keys.End)}, wallTime: wallTime})
}

// AddWrite records request, which goes to the head at start, if it has writes.
func (s *CallSample) AddWrite(request *head.Request, start string, wallTime uint64) {
	if len(request.Writes) > 0 {
		s.addCall(sampledCall{request.Span, wallTime, true, request.Owner.Attempt, xxhash.Sum64String(start)})
	}
}

func (s *CallSample) addCall(call sampledCall) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls[s.nextIndex], s.nextIndex = call, (s.nextIndex+1)%len(s.calls)
}

func (c *Conditions) listCalls() (calls []sampledCall) {
	c.Calls.mutex.Lock()
	defer c.Calls.mutex.Unlock()
	for _, call := range c.Calls.calls {
		if call.wallTime != 0 && c.getTimeSince(call.wallTime) <= maxCallAge {
			calls = append(calls, call)
		}
	}
	return calls
}

// listRangeReads returns the range reads that overlap keys, whose heads take writeRate requests per second.
func (c *Conditions) listRangeReads(keys keyrange.Range, writeRate float64) (reads []RangeRead) {
	writeCount := 0
	for _, call := range c.listCalls() {
		switch {
		case !call.keys.OverlapsRange(keys):
		case call.isWrite:
			writeCount++
		default:
			reads = append(reads, RangeRead{Keys: call.keys})
		}
	}
	for index := range reads {
		reads[index].Rate = writeRate / float64(max(writeCount, 1))
	}
	return reads
}

// hasSharedParticipant reports whether nearly all transactions that have their status in keys write one other head too.
func (c *Conditions) hasSharedParticipant(keys keyrange.Range) bool {
	type transactionSet map[tree.TransactionID]struct{}
	all, byHead := transactionSet{}, map[uint64]transactionSet{}
	maxCount := 0
	for _, call := range c.listCalls() {
		if !call.isWrite || !keys.ContainsKey(call.attempt.PrimaryKey) {
			continue
		}
		if all[call.attempt.ID] = (struct{}{}); !call.keys.OverlapsRange(keys) {
			if byHead[call.headHash] == nil {
				byHead[call.headHash] = transactionSet{}
			}
			byHead[call.headHash][call.attempt.ID] = struct{}{}
			maxCount = max(maxCount, len(byHead[call.headHash]))
		}
	}
	return maxCount >= minSharingCount && 4*maxCount > 3*len(all)
}
