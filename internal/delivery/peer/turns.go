package peer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/turn"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

const (
	methodReleaseTurn mesh.Method = iota + 17
	methodAcquireTurn
	methodAnnounceWrites
)

// ServeTurns offers turns to the closures of all members. It must precede Start.
func (s *Service) ServeTurns(turns *turn.Table) {
	s.turns = turns
	s.handleHeadMethod(methodAcquireTurn, "peer.acquire_turn", s.Owner.serveTurn)
	s.handleHeadMethod(methodAnnounceWrites, "peer.announce_writes", s.Owner.serveAnnouncement)
	s.handleHeadMethod(methodReleaseTurn, "peer.release_turn", func(_ context.Context, d *codec.Decoder, e *codec.Encoder) error {
		_, _ = d.GetString(), d.GetString()
		turns.ReleaseTurn(head.GetTransactionID(d))
		e.PutBool(true)
		return d.FinishDecoding()
	})
}

// AcquireTurn asks the owner of the head that starts at start for a turn, or returns ErrNoOwner.
func (c *Client) AcquireTurn(ctx context.Context, start string, request turn.Request) (grant turn.Grant, err error) {
	var e codec.Encoder
	e.PutString(start)
	codec.PutList(&e, request.RewrittenKeys, (*codec.Encoder).PutString)
	codec.PutList(&e, request.ReadKeys, (*codec.Encoder).PutString)
	e.PutBool(request.HasLost)
	e.PutBool(request.NeedsTimestamps)
	e.PutBool(request.OutlastsCommit)
	if putTurnTerms(&e, &request); len(request.Ranges) > 0 { // Only format 4 has them.
		codec.PutList(&e, request.Ranges, func(e *codec.Encoder, extent head.Extent) { putExtent(e, &extent) })
	}
	sentAt := time.Now()
	d, err := c.CallOwner(ctx, HashHead(start), methodAcquireTurn, e.Bytes)
	if err != nil {
		return grant, err
	}
	if !d.GetBool() {
		// An owner with too many waiters answers at once, and the caller waits here instead.
		backoff := min(request.WaitTimeout, c.Settings.AddJitter(policy.MaxTurnWait/2)) - time.Since(sentAt)
		return grant, cmp.Or(d.FinishDecoding(), background.SleepFor(ctx, backoff))
	}
	grant.Versions = codec.GetList(d, getVersion)
	grant.View, err = c.decodeView(d, start, sentAt)
	return grant, err
}

func (o *Owner) serveTurn(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start := d.GetString()
	request := turn.Request{
		RewrittenKeys: codec.GetList(d, (*codec.Decoder).GetString), ReadKeys: codec.GetList(d, (*codec.Decoder).GetString),
		HasLost: d.GetBool(), NeedsTimestamps: d.GetBool(), OutlastsCommit: d.GetBool(),
	}
	if keyCount := len(request.RewrittenKeys) + len(request.ReadKeys); keyCount == 0 || keyCount > policy.MaxRequestedKeyCount {
		d.RecordError("the count of a turn's keys is out of range")
	}
	defer o.turnWaiterCount.Add(-1)
	if !overload.MayWaitForTurn(int(o.turnWaiterCount.Add(1)), o.turns.CountWaiters(&request)) {
		e.PutBool(false)
		return nil
	}
	grant, err := o.grantTurn(ctx, d, start, &request)
	if e.PutBool(grant.View != nil); grant.View == nil {
		return err
	}
	codec.PutList(e, grant.Versions, putVersion)
	if len(request.Ranges) > 0 {
		return o.encoder.encodeView(ctx, e, grant.View, &request.Ranges[0])
	}
	return o.encoder.encodeView(ctx, e, grant.View, &head.Extent{Keys: keyrange.ForKey(request.GetFirstKey())})
}

// putTurnTerms appends the last fields of a request.
func putTurnTerms(e *codec.Encoder, request *turn.Request) {
	head.PutTransactionID(e, request.Transaction)
	e.PutUint(request.Priority)
	e.PutInt(int64(request.WaitTimeout))
	e.PutInt(int64(request.TurnTimeout))
	e.PutBool(request.ReadsStored)
}

// grantTurn completes request with what putTurnTerms wrote, and waits for the turn.
func (o *Owner) grantTurn(ctx context.Context, d *codec.Decoder, start string, request *turn.Request) (turn.Grant, error) {
	request.Transaction, request.Priority = head.GetTransactionID(d), d.GetUint()
	request.WaitTimeout, request.TurnTimeout = min(time.Duration(d.GetInt()), policy.MaxTurnWait), o.getTurnDuration(d)
	if request.ReadsStored = d.GetBool(); d.GetRemainingSize() > 0 {
		request.Ranges = codec.GetList(d, getExtent)
	}
	if len(request.Ranges) > len(request.RewrittenKeys) || slices.ContainsFunc(request.Ranges, func(extent head.Extent) bool {
		return extent.Count > policy.MaxTurnRangeCount || !slices.Contains(request.RewrittenKeys, extent.Keys.Start)
	}) {
		d.RecordError("a range of a turn is too large, or its start is not a rewritten key")
	}
	if err := d.FinishDecoding(); err != nil {
		return turn.Grant{}, err
	}
	return o.turns.AcquireTurn(ctx, *request, func() (*delivery.View, error) {
		view, err := o.host.LoadStoredView(ctx, start, delivery.Freshness{})
		if err != nil || !view.IsActive() || !view.Keys.ContainsKey(request.GetFirstKey()) {
			return nil, errors.Join(ErrNoOwner, err)
		}
		return view, nil
	})
}

func (o *Owner) getTurnDuration(d *codec.Decoder) time.Duration {
	return min(max(time.Duration(d.GetInt()), 0), o.store.GetDelay(policy.MaxExclusiveDuration))
}

func putVersion(e *codec.Encoder, version turn.Version) {
	e.PutBool(version.IsPredicted)
	e.PutBool(version.IsUnknown)
	tree.PutEntries(e, []tree.Entry{version.Entry})
}

func getVersion(d *codec.Decoder) turn.Version {
	version := turn.Version{IsPredicted: d.GetBool(), IsUnknown: d.GetBool()}
	if entries := tree.GetEntries(d); len(entries) > 0 {
		version.Entry = entries[0]
	}
	return version
}

// AnnounceWrites is turn.Table.AnnounceWrites at the owner of the head that starts at start.
func (c *Client) AnnounceWrites(ctx context.Context, start string, announcement turn.Announcement) (isAccepted bool, err error) {
	var e codec.Encoder
	e.PutString(start)
	head.PutRequest(&e, announcement.Commit)
	e.PutInt(int64(announcement.Delay))
	d, err := c.CallOwner(ctx, HashHead(start), methodAnnounceWrites, e.Bytes)
	if err != nil {
		return false, err
	}
	return d.GetBool(), d.FinishDecoding()
}

func (o *Owner) serveAnnouncement(ctx context.Context, d *codec.Decoder, e *codec.Encoder) error {
	start, announcement := d.GetString(), turn.Announcement{Commit: head.GetRequest(d), Delay: o.getTurnDuration(d)}
	if err := d.FinishDecoding(); err != nil {
		return err
	}
	view, err := o.host.LoadStoredView(ctx, start, delivery.Freshness{})
	if err == nil {
		e.PutBool(o.turns.AnnounceWrites(announcement, view))
	}
	return err
}

// ReleaseTurn ends a turn in the background. If the call is lost, the turn times out.
func (c *Client) ReleaseTurn(start string, transaction tree.TransactionID) {
	var e codec.Encoder
	e.PutString(start)
	e.PutString("") // Version 0.4 compatibility: its owner skips a second string.
	head.PutTransactionID(&e, transaction)
	c.Tasks.StartTask(c.store.GetDelay(policy.MaxExclusiveDuration), func(ctx context.Context) { _, _ = c.CallOwner(ctx, HashHead(start), methodReleaseTurn, e.Bytes) })
}
