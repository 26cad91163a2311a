package peer

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// maxEntryCount bounds the counts that a message asks for.
const maxEntryCount = 1 << 20

func putExtent(e *codec.Encoder, extent *head.Extent) {
	e.PutRange(extent.Keys)
	e.PutUint(uint64(extent.Count))
	e.PutBool(extent.Reverse)
	e.PutBool(extent.HasHistory)
	head.PutAttempt(e, extent.Attempt)
	e.PutString(string(extent.BatchKeys))
	e.PutBool(extent.HasReadLocks)
}

func getExtent(d *codec.Decoder) head.Extent {
	return head.Extent{
		Keys: getKeys(d), Count: int(min(d.GetUint(), maxEntryCount)), Reverse: d.GetBool(), HasHistory: d.GetBool(), Attempt: head.GetAttempt(d),
		BatchKeys: head.KeyList(d.GetString()), HasReadLocks: d.GetBool(),
	}
}

func getKeys(d *codec.Decoder) keyrange.Range {
	keys := d.GetRange()
	if keys.IsEmpty() {
		d.RecordError("the key range is empty")
	}
	return keys
}

// encodeView appends the excerpt of view for extent, or all of view if extent is nil.
func (s *Service) encodeView(ctx context.Context, e *codec.Encoder, view *delivery.View, extent *head.Extent) error {
	e.PutInt(int64(time.Since(view.RequestedAt)))
	if e.PutBool(extent != nil); extent == nil {
		head.PutHead(e, view.Head)
		e.PutString(string(view.ETag))
		return nil
	}
	excerpt := view.MakeExcerpt(extent)
	head.PutHead(e, excerpt)
	e.PutRange(excerpt.Excerpt.IntentKeys)
	head.PutAttempt(e, extent.Attempt)
	e.PutBool(excerpt.Excerpt.HasAllStatuses)
	e.PutBool(s.turns.IsBusy(extent.Keys.Start))
	codec.PutList(e, s.host.HastenResolves(view, excerpt.Intents), head.PutStatus)
	for _, summary := range s.revisions.retainRevision(view).summaries {
		for _, number := range listNumbers(&summary) {
			e.PutUint(*number)
		}
	}
	scans, liveCount := listScans(view.Keys, extent)
	fragments := make([]*tree.Fragment, len(scans))
	err := background.RunParallel(ctx, len(scans), func(ctx context.Context, index int) (err error) {
		section := tree.SectionLive
		if index >= liveCount {
			section = tree.SectionHistory
		}
		fragments[index], err = s.readUpperLevels(ctx, view, section, scans[index])
		return err
	})
	if err == nil {
		codec.PutList(e, fragments[:liveCount], tree.PutFragment)
		codec.PutList(e, fragments[liveCount:], tree.PutFragment)
	}
	return err
}

// listScans returns the scans of extent in a head that owns ownedKeys. The first liveCount are of the live tree, and the rest of the history.
func listScans(ownedKeys keyrange.Range, extent *head.Extent) (scans []tree.ScanOptions, liveCount int) {
	first := tree.ScanOptions{Keys: extent.Keys.IntersectRange(ownedKeys), Reverse: extent.Reverse, ExpectedCount: extent.Count}
	if extent.Count == 0 || first.Keys.IsEmpty() {
		return nil, 0
	}
	scans = append(scans, first)
	for _, key := range extent.BatchKeys.DecodeKeys() {
		if key != first.Keys.Start && ownedKeys.ContainsKey(key) {
			scans = append(scans, tree.ScanOptions{Keys: keyrange.ForKey(key), ExpectedCount: 1})
		}
	}
	if liveCount = len(scans); extent.HasHistory {
		first.Keys = head.GetHistoryRange(first.Keys)
		scans = append(scans, first)
	}
	return scans, liveCount
}

func listNumbers(s *tree.Summary) [5]*uint64 {
	return [...]*uint64{&s.EntryCount, &s.ByteCount, &s.MaxRevision, &s.MinTimestamp, &s.MaxTimestamp}
}

// decodeView reads what encodeView wrote, which ends the reply to a call at sentAt. The view has no Sequence.
func (s *Service) decodeView(d *codec.Decoder, start string, sentAt time.Time) (*delivery.View, error) {
	view := &delivery.View{MemorySize: d.GetRemainingSize(), RequestedAt: sentAt.Add(-time.Duration(d.GetInt()))}
	isExcerpt := d.GetBool()
	view.Head = head.GetHead(d, start)
	var statuses []head.Status
	if isExcerpt {
		view.Excerpt = &head.Excerpt{IntentKeys: d.GetRange(), Attempt: head.GetAttempt(d), HasAllStatuses: d.GetBool()}
		view.HasTurns, statuses = d.GetBool(), codec.GetList(d, head.GetStatus)
		s.decodeRoots(d, view.Head)
	} else {
		view.ETag = objectstore.ETag(d.GetString())
	}
	if err := d.FinishDecoding(); err != nil {
		return nil, errors.Join(ErrNoOwner, err)
	}
	s.host.NoticeReply(view, statuses)
	return view, nil
}

func (s *Service) decodeRoots(d *codec.Decoder, excerpt *head.Head) {
	key := revisionKey{excerpt.Keys.Start, excerpt.Revision}
	var summaries [2]tree.Summary
	for index := range summaries {
		for _, number := range listNumbers(&summaries[index]) {
			*number = d.GetUint()
		}
	}
	for index, root := range [...]*tree.Root{&excerpt.LiveRoot, &excerpt.HistoryRoot} {
		*root = tree.NewRemoteRoot(summaries[index], &remoteTree{s, key, tree.Section(index), codec.GetList(d, s.getFragment)})
	}
}
