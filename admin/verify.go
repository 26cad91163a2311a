package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	maxVerifiedHeadCount  = 64
	maxVerifiedNodeCount  = 256
	maxVerifiedValueCount = 64
)

// VerifyOptions configure [VerifyDatabase].
type VerifyOptions struct {
	OnProgress ProgressFunc
}

// A Fault is an object that is missing, corrupt or inconsistent with another.
type Fault struct {
	Object  string `json:"object"`
	Message string `json:"message"`
}

// A VerifyReport is the result of [VerifyDatabase]. The database is intact if Faults is empty.
type VerifyReport struct {
	PartitionCount int64 `json:"partition_count"`
	NodeCount      int64 `json:"node_count"`
	// ValueCount counts the large values, which are separate objects.
	ValueCount int64 `json:"value_count"`
	// ByteCount is the stored size of the heads, nodes and values that were read.
	ByteCount int64 `json:"byte_count"`
	// Faults is sorted by object name. The objects below a faulty one are not checked.
	Faults []Fault `json:"faults"`
}

// verifier is the state of one VerifyDatabase call, and its uncached tree.Source.
type verifier struct {
	headReader
	nodeSlots, valueSlots *semaphore.Weighted
	progress              *progressCounter

	mutex            sync.Mutex
	report           VerifyReport
	faults           map[string]string
	unreadableValues []intentValue
}

// VerifyDatabase reads every object that the database in store references. It checks
// checksums, the order and summaries of the trees, that the partitions cover the
// key space exactly once, and that every large value has its committed content. It also checks the
// checksums of the retention registry and of the other objects on which backups and erasures depend.
//
// It changes nothing and is safe beside writers. Damage goes into the report; an
// error means that the check did not finish.
func VerifyDatabase(ctx context.Context, store objectstore.Store, options VerifyOptions) (VerifyReport, error) {
	v := &verifier{
		nodeSlots: semaphore.NewWeighted(maxVerifiedNodeCount), valueSlots: semaphore.NewWeighted(maxVerifiedValueCount),
		progress: newProgressCounter(options.OnProgress, "objects verified", 0), faults: map[string]string{},
	}
	err := storeio.UseClient(ctx, store, []ledger.Option{ledger.WithoutCreate()}, func(client *storeio.Client) error {
		openContext, cancel := context.WithTimeout(ctx, client.Settings.OperationTimeout)
		defer cancel()
		dir, err := directory.OpenDirectory(openContext, client)
		if err != nil {
			return v.recordFault(directory.DescriptorName, err)
		}
		v.headReader = headReader{client, dir.Names}
		starts, pageErrors := dir.ReadAllStarts(ctx)
		for _, pageError := range pageErrors {
			if err := v.recordFault(directory.DescriptorName, pageError); err != nil {
				return err
			}
		}
		found, err := walkHeads(ctx, starts, maxVerifiedHeadCount, v.verifyPartition)
		v.report.PartitionCount = int64(len(found.owners))
		for start, message := range found.faults {
			v.faults[v.names.GetHeadName(head.GetID(start))] = fmt.Sprintf("%v: %s", failure.ErrCorrupt, message)
		}
		if err != nil {
			return err
		}
		for _, value := range v.unreadableValues {
			// The walk has reported a damaged status object.
			if err := v.confirmUnreadableValue(ctx, found.owners, value); err != nil && !isUnreadable(err) {
				return err
			}
		}
		return v.checkSideObjects(ctx, dir.Standby != nil)
	})
	v.report.Faults = []Fault{}
	for _, name := range slices.Sorted(maps.Keys(v.faults)) {
		v.report.Faults = append(v.report.Faults, Fault{name, v.faults[name]})
	}
	return v.report, err
}

// recordFault records err if it reports damage, and returns it otherwise. name
// applies unless err names an object.
func (v *verifier) recordFault(name string, err error) error {
	if !errors.Is(err, failure.ErrCorrupt) && !errors.Is(err, failure.ErrNewerFormat) {
		return err
	}
	if objectError, isNamed := errors.AsType[*failure.ObjectError](err); isNamed {
		name, err = objectError.Name, objectError.Err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.faults[name] = cmp.Or(v.faults[name], err.Error())
	return nil
}

func (v *verifier) countObject(counter *int64, size int) {
	v.mutex.Lock()
	*counter++
	v.report.ByteCount += int64(size)
	v.mutex.Unlock()
	v.progress.addCount(1)
}

func (v *verifier) GetCachedNode(tree.ObjectID) *tree.Node { return nil }

func (v *verifier) GetNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error) {
	if err := v.nodeSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer v.nodeSlots.Release(1)
	object, err := v.client.GetRequiredObject(ctx, v.names.GetObjectName(id))
	if err != nil {
		return nil, err
	}
	v.countObject(&v.report.NodeCount, len(object.Body))
	return tree.DecodeNode(id, object.Body)
}

// partitionCheck is the tree.Visitor of one partition.
type partitionCheck struct {
	*verifier
	ctx  context.Context
	head storedHead

	// verifier.mutex guards these fields. Leaves are immutable, so checkedLeaves
	// stays valid when the check restarts on a later revision.
	checkedLeaves  map[tree.ObjectID]bool
	reclaimedNodes []tree.ObjectID
	err            error
}

// verifyPartition checks a head and its trees. A reclaimed node is a fault only if
// the head still has the same trees. Otherwise it checks the new ones.
func (v *verifier) verifyPartition(ctx context.Context, link head.Link) (*head.Head, error) {
	check := &partitionCheck{verifier: v, ctx: ctx, checkedLeaves: map[tree.ObjectID]bool{}}
	for check.head.Head == nil || len(check.reclaimedNodes) > 0 {
		current, err := v.readHead(ctx, link)
		if err != nil {
			return nil, v.recordFault("", err)
		}
		if check.head.Head != nil && current.TreeVersion == check.head.TreeVersion {
			if !current.IsActive() {
				return current.MakeForwardingRecord(""), nil // The walk checks that a head has absorbed it.
			}
			for _, id := range check.reclaimedNodes {
				check.ReportFault(id, fmt.Errorf("%w: a head references the node, but it is marked as reclaimed", failure.ErrCorrupt))
			}
			break
		}
		check.head, check.reclaimedNodes = current, nil
		if err := check.checkRevision(); err != nil {
			return nil, err
		}
	}
	v.countObject(new(int64), check.head.size) // Only the walk knows whether the head is a partition.
	return check.head.Head, v.checkIntentValues(ctx, link, check.head)
}

func (c *partitionCheck) checkRevision() error {
	h := c.head
	err := cmp.Or(checkHeadFields(h.Head), c.checkEntries(tree.SectionLive, h.Live), c.checkEntries(tree.SectionHistory, h.History))
	if err := c.recordFault(h.name, err); err != nil {
		return err
	}
	err = background.RunParallel(c.ctx, 2, func(ctx context.Context, index int) error {
		if index == 0 {
			return tree.VerifyTree(ctx, c.verifier, tree.SectionLive, h.LiveRoot, h.Live, c)
		}
		return tree.VerifyTree(ctx, c.verifier, tree.SectionHistory, h.HistoryRoot, nil, c)
	})
	return cmp.Or(err, c.err)
}

func checkHeadFields(h *head.Head) error {
	end := h.OriginalEnd
	for _, link := range slices.Backward(h.Links) {
		if !(keyrange.Range{Start: h.Keys.End, End: end}).ContainsKey(link.Start) {
			return fmt.Errorf("%w: split link %q is out of order", failure.ErrCorrupt, link.Start)
		}
		end = link.Start
	}
	switch {
	case end != h.Keys.End:
		return fmt.Errorf("%w: the split links do not cover the keys from %q", failure.ErrCorrupt, h.Keys.End)
	case h.Clock < h.MaxCommitTimestamp || h.LowWatermark > h.Revision:
		return fmt.Errorf("%w: the clock is below a commit, or the watermark is above the revision", failure.ErrCorrupt)
	}
	return nil
}

func (c *partitionCheck) SkipNode(pointer *tree.Pointer) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checkedLeaves[pointer.ID] || c.err != nil
}

func (c *partitionCheck) VisitNode(node *tree.Node) {
	if err := c.checkEntries(node.Section, node.Entries); err != nil {
		c.ReportFault(node.ID, err)
	}
	if node.Height == 0 {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.checkedLeaves[node.ID] = len(c.reclaimedNodes) == 0 || !slices.ContainsFunc(node.Entries, func(entry tree.Entry) bool { return entry.Flags&tree.FlagExternal != 0 })
	}
}

func (c *partitionCheck) ReportFault(id tree.ObjectID, err error) {
	err = c.recordFault(c.names.GetObjectName(id), err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errors.Is(err, failure.ErrReclaimed) {
		c.reclaimedNodes = append(c.reclaimedNodes, id)
	} else {
		c.err = cmp.Or(c.err, err)
	}
}

// checkEntries checks entries against their head, and the large values that they reference.
func (c *partitionCheck) checkEntries(section tree.Section, entries []tree.Entry) error {
	var references []head.Reference
	for index := range entries {
		entry := &entries[index]
		key, isVersion := entry.Key, true
		if section == tree.SectionHistory {
			key, isVersion = head.ParseHistoryKey(entry.Key)
		}
		switch {
		case !c.head.Keys.ContainsKey(key):
			return fmt.Errorf("%w: key %q is outside the partition", failure.ErrCorrupt, key)
		case isVersion && entry.Timestamp > c.head.MaxCommitTimestamp:
			return fmt.Errorf("%w: key %q has a timestamp above the last commit of its partition", failure.ErrCorrupt, key)
		case isVersion && section == tree.SectionHistory && (entry.Key != head.GetVersionKey(key, entry.Timestamp) || entry.EndTimestamp < entry.Timestamp):
			return fmt.Errorf("%w: a version of key %q has inconsistent timestamps", failure.ErrCorrupt, key)
		case entry.Flags&tree.FlagExternal != 0:
			reference, err := head.DecodeReference(entry.Value)
			if err != nil {
				return err
			}
			references = append(references, reference)
		}
	}
	return background.RunParallel(c.ctx, len(references), func(ctx context.Context, index int) error {
		if err := c.checkValue(ctx, references[index]); !errors.Is(err, head.ErrValueReclaimed) {
			return c.recordFault(c.names.GetObjectName(references[index].ID), err)
		}
		c.ReportFault(references[index].ID, failure.ErrReclaimed) // A purge may have removed the version.
		return nil
	})
}

func (v *verifier) checkValue(ctx context.Context, reference head.Reference) error {
	if err := v.valueSlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer v.valueSlots.Release(1)
	object, err := v.client.GetRequiredObject(ctx, v.names.GetObjectName(reference.ID))
	if err != nil {
		return err
	}
	v.countObject(&v.report.ValueCount, len(object.Body))
	_, err = reference.DecodeValue(object.Body)
	return err
}
