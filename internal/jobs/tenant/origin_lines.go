package tenant

import (
	"cmp"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/txn"
)

// Version 0.3 exports a stored origin as an idempotency record of its own. An origin applies only if its record's
// transaction writes it, so the parser holds each idempotency record back until no line of its origin can follow.

// visitRecord passes on the held records that precede record, and then holds it or passes it on too.
func (p *ParentParser) visitRecord(record ParentRecord, isIdempotencyRecord bool) error {
	if isIdempotencyRecord && isOriginKey(p.parent, record.Key) {
		return p.joinOrigin(record)
	}
	if err := p.releaseRecords(record.Key); err != nil {
		return err
	}
	if !isIdempotencyRecord && len(p.heldRecords) == 0 {
		return p.visit(record)
	}
	p.heldRecords = append(p.heldRecords, record)
	return p.budget.ReserveMemory(getHeldSize(&record))
}

func getHeldSize(record *ParentRecord) int {
	return itemMemorySize + len(record.Key) + len(record.Value)
}

// joinOrigin gives the origin in line to its record. It drops one whose record has been removed.
func (p *ParentParser) joinOrigin(line ParentRecord) error {
	origin, err := txn.SelectOrigin(&line.Entry, &line.Entry)
	if err != nil {
		return newInputError("the idempotency key ends with the reserved suffix %q", txn.OriginSuffix)
	}
	key := strings.TrimSuffix(line.Key, txn.OriginSuffix)
	if index, isFound := slices.BinarySearchFunc(p.heldRecords, key, func(held ParentRecord, key string) int { return cmp.Compare(held.Key, key) }); isFound {
		p.heldRecords[index].origin, p.maxEventTimestamp = origin, max(p.maxEventTimestamp, origin.Timestamp)
	}
	return nil
}

// releaseRecords passes on the held records whose origin's key is below nextKey, or all of them if that is "".
func (p *ParentParser) releaseRecords(nextKey string) error {
	for ; len(p.heldRecords) > 0 && (nextKey == "" || p.heldRecords[0].Key+txn.OriginSuffix < nextKey); p.heldRecords = p.heldRecords[1:] {
		p.budget.ReleaseMemory(getHeldSize(&p.heldRecords[0]))
		if err := p.visit(p.heldRecords[0]); err != nil {
			return err
		}
	}
	return nil
}
