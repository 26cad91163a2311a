// Package bulk writes partitions directly, for a database that has no descriptor yet.
package bulk

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

const (
	// At 50 ms each, maxPutCount PUTs stay below the 3,500 per second that S3 takes for a partition's prefix.
	maxPutCount = 170
	// firstRevision keeps loaded objects, which are spread over one epoch per stripe, out of the
	// epochs that sweeps list.
	firstRevision = storeio.StripeCount * storeio.EpochSize
)

// Writer builds one partition from versions that ascend by key, then timestamp.
// Its memory is bounded by the PUTs in flight.
type Writer struct {
	client *storeio.Client
	names  storeio.Names
	ctx    context.Context
	cancel context.CancelCauseFunc
	puts   errgroup.Group
	// storedNames is not nil in a resumable Writer.
	storedNames map[string]bool

	// keys is the range of head, or of a part of it.
	keys           keyrange.Range
	hasFixedShape  bool
	head           *head.Head
	live, history  *tree.Builder
	residentBudget int
	treeSize       uint64
	// previous is the last version added. Its successor decides which tree it goes to.
	previous        tree.Entry
	hasPrevious     bool
	hasLegacyValues bool
}

// NewWriter returns a Writer for keys. The caller must call Close.
func NewWriter(ctx context.Context, client *storeio.Client, names storeio.Names, keys keyrange.Range) *Writer {
	w := &Writer{client: client, names: names, keys: keys, head: head.NewHead(keys), residentBudget: client.Settings.ResidentSize}
	w.head.Revision, w.head.LowWatermark, w.head.SweptRevision = firstRevision, firstRevision, firstRevision
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	w.puts.SetLimit(maxPutCount)
	newNodeID := func(node *tree.Node) tree.ObjectID {
		return w.createID(func() []byte { return tree.EncodePayload(node) })
	}
	storeNode := func(node *tree.Node) error {
		return w.startPut(node.ID, func() []byte { return tree.EncodeNode(node) })
	}
	w.live = tree.NewBuilder(tree.SectionLive, tree.GetLimits(client.Settings), newNodeID, storeNode)
	w.history = tree.NewBuilder(tree.SectionHistory, tree.GetLimits(client.Settings), newNodeID, storeNode)
	return w
}

// enableResume makes w name its objects by content and skip those that are stored.
// Every Writer of the partition must then receive the same versions.
func (w *Writer) enableResume() error {
	objects, err := w.client.ListObjects(w.ctx, w.names.GetObjectPrefix(head.GetID(w.head.Keys.Start)))
	w.storedNames = make(map[string]bool, len(objects))
	for _, object := range objects {
		if w.storedNames[object.Name] = true; object.Size == 0 {
			return fmt.Errorf("%w: object %q of an earlier attempt has been reclaimed; load into an empty location", failure.ErrInvalidArgument, object.Name)
		}
	}
	return err
}

// SetHistoryBounds declares that the versions are complete from floors up to the snapshot
// at timestamp. Later commits get higher timestamps, even if that is ahead of their clocks.
func (w *Writer) SetHistoryBounds(floors head.HistoryFloors, timestamp uint64) {
	w.head.RaiseHistoryFloors(floors)
	w.head.Clock = max(w.head.Clock, timestamp)
}

// RaisePurgedTimestamp declares that an erasure of the source has removed a value with timestamp.
func (w *Writer) RaisePurgedTimestamp(timestamp uint64) {
	w.head.MaxPurgedTimestamp = max(w.head.MaxPurgedTimestamp, timestamp)
}

// Close cancels the PUTs in flight and waits for them.
func (w *Writer) Close() {
	w.cancel(failure.ErrClosed)
	_ = w.puts.Wait() // AddVersion and FinishPartition report errors.
}

func (w *Writer) createID(encodeContent func() []byte) tree.ObjectID {
	id := tree.ObjectID{Head: head.GetID(w.head.Keys.Start)}
	if w.storedNames == nil {
		w.client.Settings.FillRandom(id.Nonce[:])
	} else {
		digest := sha256.Sum256(encodeContent())
		copy(id.Nonce[:], digest[:])
	}
	id.BaseRevision = uint64(id.Nonce[0]) * storeio.EpochSize % firstRevision
	return id
}

func (w *Writer) startPut(id tree.ObjectID, encodeBody func() []byte) error {
	if name := w.names.GetObjectName(id); !w.storedNames[name] {
		w.puts.Go(func() error {
			err := w.client.CreateObject(w.ctx, name, encodeBody())
			if err != nil {
				w.cancel(err)
			}
			return err
		})
	}
	return context.Cause(w.ctx)
}

// AddVersion adds the next version. Its flags may be tree.FlagLegacyInsert, or tree.FlagTombstone with
// head.FlagExpired or head.FlagErased. An erased version becomes a stub if another follows, and a deletion otherwise.
// It may also be from NewDeletedLegacyValue.
func (w *Writer) AddVersion(version tree.Entry) error {
	isUpdate := w.hasPrevious && version.Key == w.previous.Key
	switch {
	case !w.keys.ContainsKey(version.Key):
		return fmt.Errorf("%w: the key is outside the partition", failure.ErrInvalidArgument)
	case w.hasPrevious && version.Key < w.previous.Key:
		return fmt.Errorf("%w: keys are not ascending", failure.ErrInvalidArgument)
	case version.Timestamp == 0 || version.Timestamp > MaxTimestamp:
		return fmt.Errorf("%w: timestamp %d is outside [1, %d]", failure.ErrInvalidArgument, version.Timestamp, uint64(MaxTimestamp))
	case isUpdate && version.Timestamp <= w.previous.Timestamp:
		return fmt.Errorf("%w: timestamp %d follows %d", failure.ErrInvalidArgument, version.Timestamp, w.previous.Timestamp)
	}
	if isUpdate {
		if w.previous.EndTimestamp = version.Timestamp; w.previous.Flags&head.FlagErased != 0 {
			w.previous.Flags &= head.FlagErased | tree.FlagLegacyInsert
		}
		if !version.IsTombstone() {
			version.Flags |= tree.FlagUpdated
		}
	}
	if err := w.placePrevious(); err != nil {
		return err
	}
	w.head.Clock = max(w.head.Clock, version.Timestamp)
	w.previous, w.hasPrevious = version, true
	w.hasLegacyValues = w.hasLegacyValues || version.Flags&tree.FlagLegacyInsert != 0
	if len(version.Value) <= w.client.Settings.MaxInlineValueSize {
		return nil
	}
	encodeBody := func() []byte {
		return head.EncodeExternalValue(head.ExternalValue{Key: version.Key, MinTimestamp: version.Timestamp, Bytes: version.Value})
	}
	reference := head.Reference{ID: w.createID(encodeBody), Digest: sha256.Sum256([]byte(version.Value))}
	w.previous.Value, w.previous.Flags = head.EncodeReference(reference), version.Flags|tree.FlagExternal
	return w.startPut(reference.ID, encodeBody)
}

// MaxTimestamp is the highest timestamp of a loaded version. It leaves room for later commits.
const MaxTimestamp = head.MaxTimestamp / 2

func (w *Writer) placePrevious() error {
	if IsDeletedLegacyValue(w.previous) {
		return w.placeDeletedLegacyValue(w.previous)
	}
	return w.placeEntry(w.previous)
}

func (w *Writer) placeEntry(entry tree.Entry) error {
	if entry.IsTombstone() && entry.EndTimestamp == 0 {
		entry.EndTimestamp, entry.Flags = entry.Timestamp, entry.Flags&^head.FlagErased
	}
	w.updateShape(entry.GetSize())
	w.head.RecordExpiry(&entry)
	switch {
	case !w.hasPrevious:
		return nil
	case entry.EndTimestamp != 0:
		return w.history.AddEntry(head.MakeHistoryEntry(entry))
	case head.CanBeResident(&entry) && entry.GetSize() <= w.residentBudget:
		w.head.Live, w.residentBudget = append(w.head.Live, entry), w.residentBudget-entry.GetSize()
		return nil
	default:
		return w.live.AddEntry(entry)
	}
}

// updateShape gives a database that is loaded for peer mode the shape that its owners would choose.
// A Builder has stored only leaves when a partition reaches the size for that.
func (w *Writer) updateShape(addedSize int) {
	settings := w.client.Settings
	if w.treeSize += uint64(addedSize); settings.Peers != nil && !w.hasFixedShape && !w.head.Load.IsCoarse && head.NeedsCoarseShape(settings, w.treeSize, 0, false) {
		w.setCoarseShape()
	}
}

// finishTrees stores the remaining nodes, and completes the head.
func (w *Writer) finishTrees() error {
	if err := w.placePrevious(); err != nil {
		return err
	}
	if w.hasLegacyValues {
		w.puts.Go(func() error { return directory.AnnounceLegacyValues(w.ctx, w.client, w.names) })
	}
	var liveErr, historyErr error
	w.head.LiveRoot, liveErr = w.live.FinishTree()
	w.head.HistoryRoot, historyErr = w.history.FinishTree()
	if err := w.puts.Wait(); err != nil {
		return err
	}
	if err := errors.Join(liveErr, historyErr); err != nil {
		return err
	}
	w.head.MaxCommitTimestamp = w.head.Clock
	return nil
}

// FinishPartition stores the remaining nodes and then the head. Unless w is
// resumable, it returns ErrKeyExists if another Writer has stored the head.
func (w *Writer) FinishPartition() error {
	if err := w.finishTrees(); err != nil {
		return err
	}
	// A source may have committed after its backup. A commit here must follow those too, even if its instance's clock is behind.
	w.head.Clock = max(w.head.Clock, w.head.MaxWallTime)
	name := w.names.GetHeadName(head.GetID(w.head.Keys.Start))
	_, isOwn, err := w.client.SwapObject(w.ctx, storeio.Swap{Name: name, Body: head.EncodeHead(w.head)})
	if err == nil && !isOwn && w.storedNames == nil {
		return fmt.Errorf("%w: the partition is already loaded", failure.ErrKeyExists)
	}
	return err
}
