package peer

import (
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func putScanOptions(e *codec.Encoder, options tree.ScanOptions) {
	e.PutRange(options.Keys)
	e.PutBool(options.Reverse)
	e.PutUint(uint64(options.ExpectedCount))
	e.PutUint(options.Window.MinTimestamp)
	e.PutUint(options.Window.EndTimestamp)
	e.PutUint(options.Window.MinRevision)
}

func getScanOptions(d *codec.Decoder) tree.ScanOptions {
	return tree.ScanOptions{
		Keys: getKeys(d), Reverse: d.GetBool(), ExpectedCount: int(min(d.GetUint(), maxEntryCount)),
		Window: tree.Window{MinTimestamp: d.GetUint(), EndTimestamp: d.GetUint(), MinRevision: d.GetUint()},
	}
}

// fragmentQuery continues a read in the revision of a partial view.
type fragmentQuery struct {
	start    string
	revision uint64
	section  tree.Section
	options  tree.ScanOptions
}

func encodeFragmentQuery(query *fragmentQuery) []byte {
	e := codec.Encoder{Bytes: make([]byte, 0, 256)}
	e.PutString(query.start)
	e.PutUint(query.revision)
	e.PutByte(byte(query.section))
	putScanOptions(&e, query.options)
	return e.Bytes
}

func getFragmentQuery(d *codec.Decoder) fragmentQuery {
	query := fragmentQuery{d.GetString(), d.GetUint(), tree.Section(d.GetByte()), getScanOptions(d)}
	if query.revision == 0 {
		d.RecordError("the revision is 0")
	}
	return query
}

// fragmentLimits says what a member reads for a reply.
type fragmentLimits struct {
	// bounds has the keys to read. The revision must have their buffered entries.
	bounds keyrange.Range
	// isCacheOnly is for the owner of a head that has replicas. It reads only single keys, and only in cached nodes.
	isCacheOnly bool
	// loadsPopularNodes exempts the nodes from isCacheOnly that recentMisses selects.
	loadsPopularNodes bool
}

// readFragment returns the beginning of a scan of served, or nil if limits excludes that.
func (v *viewEncoder) readFragment(ctx context.Context, source tree.Source, served *servedRevision, section tree.Section, options tree.ScanOptions, limits fragmentLimits) (*tree.Fragment, error) {
	buffer, root, bounds := served.Live, served.LiveRoot, limits.bounds
	if section == tree.SectionHistory {
		buffer, root, bounds = served.History, served.HistoryRoot, head.GetHistoryRange(bounds)
	}
	if !bounds.HasFirstKeyOf(options.Keys, options.Reverse) || limits.isCacheOnly && !options.IsPointRead() {
		return nil, nil
	}
	options.Keys = options.Keys.IntersectRange(bounds)
	return tree.ReadFragment(ctx, source, buffer, root, options, func(pointer *tree.Pointer) bool {
		if !limits.isCacheOnly || v.nodes.HasNode(pointer.ID) {
			return false
		}
		_, isCachedSource := source.(tree.CachedSource) // That read is repeated if it lacks a node.
		return !limits.loadsPopularNodes || !isCachedSource && !v.misses.recordMiss(pointer.ID)
	})
}

func (v *viewEncoder) encodeFragment(ctx context.Context, e *codec.Encoder, served *servedRevision, query *fragmentQuery, bounds keyrange.Range) error {
	f, err := v.readFragment(ctx, v.getNodes(bounds), served, query.section, query.options, fragmentLimits{bounds: bounds})
	if f == nil {
		return failure.ErrNotInPartialView
	}
	if err != nil {
		return err
	}
	return v.putFragmentReply(ctx, e, f)
}

func getFragmentsSize(fragments ...*tree.Fragment) (size int) {
	for _, f := range fragments {
		for _, layer := range f.Layers {
			size += head.GetEntriesSize(layer)
		}
	}
	return size
}

func (v *viewEncoder) putFragmentReply(ctx context.Context, e *codec.Encoder, f *tree.Fragment) error {
	err := v.Overload.ReserveReply(ctx, getFragmentsSize(f))
	if err == nil {
		tree.PutFragment(e, f)
	}
	return err
}

// remoteTree is one tree, with its buffer, of a revision that other members retain.
type remoteTree struct {
	client *Client
	// query lacks its options.
	query fragmentQuery
	// source has sent the partial view.
	source replica
	// cached has the fragment of the extent's Keys, and then those of its BatchKeys.
	cached []*tree.Fragment
}

func (t *remoteTree) GetCachedFragment() *tree.Fragment {
	if len(t.cached) == 0 {
		return nil
	}
	return t.cached[0]
}

func (t *remoteTree) GetFragment(ctx context.Context, options tree.ScanOptions) (*tree.Fragment, error) {
	if index := slices.IndexFunc(t.cached, func(f *tree.Fragment) bool { return f.Keys == options.Keys }); index >= 0 {
		return t.cached[index], nil
	}
	return t.fetchFragment(ctx, options)
}

func (t *remoteTree) fetchFragment(ctx context.Context, options tree.ScanOptions) (*tree.Fragment, error) {
	s, query := t.client, t.query
	query.options = options
	var d *codec.Decoder
	var err error
	if target := t.selectTarget(options); target.slice != nil {
		d, err = s.callReplica(ctx, target, methodReadReplicaRevision, encodeFragmentQuery(&query))
	} else {
		d, err = s.CallOwner(ctx, HashHead(query.start), methodReadRevision, encodeFragmentQuery(&query))
	}
	if err == nil {
		if f := tree.GetFragment(d); d.FinishDecoding() == nil {
			t.linkSubtrees(f)
			return f, nil
		}
	} else if !errors.Is(err, ErrNoOwner) {
		return nil, err
	}
	s.Telemetry.CountEvent(telemetry.OwnerPartialViewExpired)
	return nil, failure.ErrNotInPartialView
}

// selectTarget returns the member that probably has the nodes of a scan. The owner has those of recent changes.
func (t *remoteTree) selectTarget(options tree.ScanOptions) replica {
	if t.source.slice != nil && t.source.slice.HasFirstKey(t.query.section, options.Keys, options.Reverse) ||
		t.source.slice == nil && max(options.Window.MinRevision, options.Window.MinTimestamp) > 0 {
		return t.source
	}
	return t.client.selectReplica(t.client.sliceMaps.GetSliceMap(t.query.start), t.query.section, options.Keys, options.Reverse)
}

// linkSubtrees keeps the caller from loading the node that the sender of f has left unread, which has keys outside f.Keys too.
// Only a point read leaves one. Any scan can become a point read once the sender has restricted it to its slice.
func (t *remoteTree) linkSubtrees(f *tree.Fragment) {
	if len(f.Pointers) != 1 {
		return
	}
	knownCount := 0
	for _, layer := range f.Layers {
		knownCount += len(layer)
	}
	f.Pointers[0].Remote = &olderEntries{t, f.Keys, knownCount, f.Pointers[0]}
}

// olderEntries is the entries of a single key below its knownCount newest ones.
type olderEntries struct {
	tree       *remoteTree
	keys       keyrange.Range
	knownCount int
	// stored is the pointer to their node.
	stored tree.Pointer
}

func (o *olderEntries) GetCachedFragment() *tree.Fragment { return nil }

func (o *olderEntries) GetFragment(ctx context.Context, options tree.ScanOptions) (*tree.Fragment, error) {
	if o.knownCount == 0 && options.IsPointRead() && o.tree.client.needsMailbox(o.tree.query.start) {
		return o.readStoredNodes(ctx)
	}
	f, err := o.tree.fetchFragment(ctx, tree.ScanOptions{Keys: o.keys})
	if err == nil {
		f.Layers = f.Layers[min(o.knownCount, len(f.Layers)):]
	}
	return f, err
}
