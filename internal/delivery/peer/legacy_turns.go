package peer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// In the second release a turn has one key and lasts until its Commit. A predicted version has no timestamp, and a
// chained read names it by its transaction alone. That suffices, because a member's attempt sends one set of writes.

func (s *Service) acquireLegacyTurn(ctx context.Context, start string, request turn.Request) (grant turn.Grant, err error) {
	var e codec.Encoder
	e.PutString(start)
	e.PutString(request.GetFirstKey())
	request.ReadsStored = request.ReadsStored || request.NeedsTimestamps || len(request.RewrittenKeys) > 1
	putTurnTerms(&e, &request)
	sentAt := time.Now()
	d, err := s.CallOwner(ctx, HashHead(start), methodAcquireLegacyTurn, e.Bytes)
	if err != nil {
		return grant, err
	}
	if isGranted, _ := d.GetBool(), d.GetBool(); !isGranted {
		return grant, d.FinishDecoding()
	}
	for _, key := range append([]string{request.GetFirstKey()}, request.RewrittenKeys...) {
		grant.Versions = append(grant.Versions, turn.Version{Entry: tree.Entry{Key: key}, IsUnknown: true})
	}
	for _, entry := range tree.GetEntries(d) { // It replaces the unknown version.
		grant.Versions = append(grant.Versions, turn.Version{Entry: entry})
	}
	grant.NeedsCommit = true
	grant.View, err = s.decodeView(d, start, sentAt)
	return grant, err
}

func (s *Service) serveLegacyTurn(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start, key := d.GetString(), d.GetString()
	grant, err := s.grantTurn(ctx, d, start, turn.Request{RewrittenKeys: []string{key}})
	e.PutBool(grant.View != nil)
	if e.PutBool(s.turns.HasRecentConflict(key)); grant.View == nil {
		return err
	}
	var entries []tree.Entry
	if len(grant.Versions) > 0 && !grant.Versions[0].IsUnknown {
		entries = append(entries, grant.Versions[0].Entry)
	}
	tree.PutEntries(e, entries)
	return s.encodeView(ctx, e, grant.View, &head.Extent{Keys: keyrange.ForKey(key)})
}
