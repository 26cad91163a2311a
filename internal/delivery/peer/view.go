package peer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// viewEncoder reads extents in the revisions that this instance serves, and encodes them.
type viewEncoder struct {
	*Endpoint
	sliceMaps *SliceMaps
	misses    recentMisses
}

// maxEntryCount bounds the counts that a message asks for.
const maxEntryCount = 1 << 20

// ErrViewTooLarge means that the caller has to load the head from the store, where all its reads share one GET.
var ErrViewTooLarge = fmt.Errorf("%w: the partial view has more than %d bytes of large intents", ErrNoOwner, policy.MaxSentIntentSize)

// isViewTooLarge reports whether the reply to a read of extent in h ends before its view.
func isViewTooLarge(h *head.Contents, extent *head.Extent) bool {
	return h.GetLargeIntentSize(extent) > policy.MaxSentIntentSize
}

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

// encodeView appends the partial view of a head that this instance owns, or all of view if extent is nil.
func (v *viewEncoder) encodeView(ctx context.Context, e *codec.Encoder, view *delivery.View, extent *head.Extent) error {
	if extent != nil {
		return v.encodeOwnedView(ctx, e, v.revisions.retainStoredView(view), extent)
	}
	e.PutInt(int64(time.Since(view.RequestedAt)))
	e.PutBool(false)
	head.PutHead(e, view.Head)
	e.PutString(string(view.ETag))
	return nil
}

func (v *viewEncoder) encodeOwnedView(ctx context.Context, e *codec.Encoder, view *servedView, extent *head.Extent) error {
	if v.leavesNodesToCaller(ctx, &view.Contents, extent) {
		return v.encodePartialView(ctx, e, view, extent, fragmentLimits{isCacheOnly: true, loadsPopularNodes: true})
	}
	hasReplicas := extent.Count > 0 && v.sliceMaps.canCallerUseReplicas(ctx, view.Keys.Start)
	return v.encodePartialView(ctx, e, view, extent, fragmentLimits{isCacheOnly: hasReplicas})
}

func (v *viewEncoder) encodePartialView(ctx context.Context, e *codec.Encoder, view *servedView, extent *head.Extent, limits fragmentLimits) error {
	fragments, err := v.readFragments(ctx, view.servedRevision, extent, limits)
	if err == nil {
		err = v.Overload.ReserveReply(ctx, fragments.getSize())
	}
	if err != nil {
		return err
	}
	v.encodeViewHeader(e, view, extent)
	putFragments(e, fragments)
	return nil
}

// encodeViewHeader appends the part of a partial view that precedes its fragments.
func (v *viewEncoder) encodeViewHeader(e *codec.Encoder, view *servedView, extent *head.Extent) {
	if view.leasedKeys != nil {
		v.Leases.PutReading(e)
	}
	e.PutInt(int64(time.Since(view.requestedAt)))
	e.PutBool(true)
	part := view.MakePartialView(extent)
	if view.leasedKeys != nil {
		part.IntentKeys = part.IntentKeys.IntersectRange(*view.leasedKeys)
	}
	head.PutPartialView(e, part)
	e.PutBool(v.turns.HasRecentConflict(extent.Keys.Start))
	codec.PutList(e, v.listFinalStatuses(view, part.Intents), head.PutStatus)
	head.PutSummaries(e, view.Summaries)
}

// listFinalStatuses returns the statuses in the owner's deferred Resolves of intents.
func (v *viewEncoder) listFinalStatuses(view *servedView, intents []head.Intent) (statuses []head.Status) {
	if view.stored != nil {
		return v.writers.FlushDeferredResolves(view.stored, intents)
	}
	for index := range intents {
		if found := slices.IndexFunc(view.finalStatuses, func(status head.Status) bool { return status.Attempt == intents[index].Attempt }); found >= 0 {
			statuses = append(statuses, view.finalStatuses[found])
		}
	}
	return statuses
}

// viewFragments is the first entries of an extent in both trees.
type viewFragments struct{ live, history []*tree.Fragment }

func (f viewFragments) getSize() int {
	return getFragmentsSize(f.live...) + getFragmentsSize(f.history...)
}

func putFragments(e *codec.Encoder, fragments viewFragments) {
	codec.PutList(e, fragments.live, tree.PutFragment)
	codec.PutList(e, fragments.history, tree.PutFragment)
}

func (v *viewEncoder) readFragments(ctx context.Context, served *servedRevision, extent *head.Extent, limits fragmentLimits) (viewFragments, error) {
	scans, liveCount := listScans(served.Keys, extent)
	fragments := make([]*tree.Fragment, len(scans))
	readScan := func(ctx context.Context, source tree.Source, index int) (err error) {
		section := tree.SectionLive
		if index >= liveCount {
			section = tree.SectionHistory
		}
		fragments[index], err = v.readFragment(ctx, source, served, section, scans[index], limits)
		return err
	}
	// Point reads in cached nodes need no goroutine. The caller runs the last scan in any case.
	cachedCount, nodes := 0, v.getNodes(limits.bounds)
	for cachedCount < len(scans)-1 && scans[cachedCount].IsPointRead() && readScan(ctx, tree.CachedSource{Source: nodes}, cachedCount) == nil {
		cachedCount++
	}
	err := background.RunParallel(ctx, len(scans)-cachedCount, func(ctx context.Context, index int) error { return readScan(ctx, nodes, cachedCount+index) })
	isOmitted := func(f *tree.Fragment) bool { return f == nil }
	return viewFragments{slices.DeleteFunc(fragments[:liveCount], isOmitted), slices.DeleteFunc(fragments[liveCount:], isOmitted)}, err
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

// decodeView reads what encodeView wrote, which ends the reply to a call at sentAt. The view has no Sequence.
func (c *Client) decodeView(d *codec.Decoder, start string, sentAt time.Time) (*delivery.View, error) {
	return c.decodeSourcedView(d, start, sentAt, replica{})
}

// decodeSourcedView is decodeView for the reply of source.
func (c *Client) decodeSourcedView(d *codec.Decoder, start string, sentAt time.Time, source replica) (*delivery.View, error) {
	if d.GetRemainingSize() == 0 {
		return nil, ErrViewTooLarge
	}
	view := &delivery.View{MemorySize: d.GetRemainingSize(), RequestedAt: sentAt.Add(-time.Duration(d.GetInt()))}
	var statuses []head.Status
	if d.GetBool() {
		view.Partial = head.GetPartialView(d, start)
		view.Contents = &view.Partial.Contents
		view.HasTurns, statuses = d.GetBool(), codec.GetList(d, head.GetStatus)
		if c.decodeRoots(d, view.Partial, source); d.GetRemainingSize() > 0 {
			view.Partial.OtherIntentKeys = codec.GetList(d, getKeys)
		}
	} else {
		view.Head = head.GetHead(d, start)
		view.Contents, view.ETag = &view.Head.Contents, objectstore.ETag(d.GetString())
	}
	if err := d.FinishDecoding(); err != nil {
		return nil, errors.Join(ErrNoOwner, err)
	}
	c.sliceMaps.recordLinks(start, view.Links)
	c.host.NoticeReply(view, statuses)
	return view, nil
}

func (c *Client) decodeRoots(d *codec.Decoder, part *head.PartialView, source replica) {
	summaries := head.GetSummaries(d)
	for index, root := range [...]*tree.Root{&part.LiveRoot, &part.HistoryRoot} {
		remote := &remoteTree{c, fragmentQuery{start: part.Keys.Start, revision: part.Revision, section: tree.Section(index)}, source, codec.GetList(d, tree.GetFragment)}
		for _, f := range remote.cached {
			remote.linkSubtrees(f)
		}
		*root = tree.NewRemoteRoot(summaries[index], remote)
	}
}
