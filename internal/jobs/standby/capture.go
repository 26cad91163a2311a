package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/atomicmax"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
)

const (
	maxBlockSize, maxWrittenBlockCount = 8 << 20, 4
	// A scan holds back up to maxPendingCount versions, and loads their external values at once.
	maxPendingCount = 32
	// maxScanCount bounds the partitions that a capture reads at once, and the parts of each.
	maxScanCount = 128
)

// errOvertaken means that a removal may have destroyed a part of the captured state. One at a later timestamp does not need that part.
var errOvertaken = errors.New("a removal has overtaken the capture")

// capture reads the increment of a backup with history: the primary's versions in (since, next.Timestamp].
type capture struct {
	*Replica
	primary *engine.Engine
	source  read.Reader
	since   uint64
	// purgeClock is at most since. The capture follows the purges whose clocks are at or above it.
	purgeClock uint64

	// writers bounds the full blocks in memory.
	writers *semaphore.Weighted
	// hasErasedKey means that the pass has an entry of the erasure log.
	hasErasedKey atomic.Bool
	// formatVersion is the highest storage format of the heads that have committed the captured versions.
	formatVersion atomicmax.Uint64
	// hasScrub means that the pass has a scrub of manifests, which needs format 4.
	hasScrub bool

	mutex sync.Mutex
	next  stagedPass
	// versions and next.LastBlock are not stored yet, and have size bytes.
	versions []tree.Entry
	size     int
}

// capturePass makes c.next the pass that follows c.pass. If the primary is unchanged, that has the same timestamp.
func (c *capture) capturePass(ctx context.Context) error {
	c.next = stagedPass{
		CurrentAt: c.partitions.Settings.GetWallMicros(), NextSequence: c.pass.NextSequence, LastBlock: c.listUnfinishedPurges(),
		BlockPrefix: fmt.Sprintf("%s%016x-", c.getBlockPrefix(c.since), c.partitions.Settings.GetRandom()),
	}
	c.source.IgnoresFloors, c.writers = true, semaphore.NewWeighted(maxWrittenBlockCount)
	partitions, err := c.selectTimestamp(ctx)
	if err != nil {
		return err
	}
	c.primaryLayout = partitions
	scans, scanContext := errgroup.WithContext(ctx)
	scans.SetLimit(maxScanCount)
	var copied settings
	scans.Go(func() (err error) {
		copied, err = c.copyState(scanContext)
		return err
	})
	for index := 0; index < len(partitions) && c.next.Timestamp > c.since; index++ {
		scans.Go(func() error { return c.captureRange(scanContext, partitions[index].keys) })
	}
	scans.Go(func() error { return c.stageScrubs(scanContext) })
	err = scans.Wait()
	c.finishBlock()
	c.next.settings = copied
	return err
}

// stageScrubs repeats the primary's scrubs of manifests, which no comparison finds.
func (c *capture) stageScrubs(ctx context.Context) error {
	purges, err := catalog.ListRecordedScrubs(ctx, c.source, c.since, c.next.Timestamp)
	c.hasScrub = len(purges) > 0
	for index := 0; index < len(purges) && err == nil; index++ {
		err = c.addPurge(ctx, purges[index])
	}
	return err
}

// selectTimestamp chooses the primary's last commit. Every timestamp is a consistent state, so this needs no
// round of the timestamp oracle, which would slow the writers. It returns the primary's partitions.
func (c *capture) selectTimestamp(ctx context.Context) (partitions primaryLayout, err error) {
	c.next.Timestamp = c.since
	maxClock := uint64(0)
	err = c.source.Partitions.VisitHeads(ctx, keyrange.Set{copiedKeys}, func(ctx context.Context, view *partition.View, part keyrange.Set) (*partition.View, error) {
		c.formatVersion.RaiseValue(uint64(view.FormatVersion))
		timestamp, err := c.source.FindMaxCommitTimestamp(ctx, partition.Segment{Keys: part[0], View: view})
		if purges := view.Head.PurgeClocks.SelectSince(c.purgeClock); len(purges) > 0 {
			timestamp = max(timestamp, purges[0].Clock+1, c.since+1)
		}
		c.mutex.Lock()
		defer c.mutex.Unlock()
		partitions = append(partitions, primaryPartition{part[0].CloneBounds(), view.Load.IsCoarse})
		c.next.Timestamp, maxClock = max(c.next.Timestamp, timestamp), max(maxClock, view.Clock)
		return view, err
	})
	slices.SortFunc(partitions, func(first, second primaryPartition) int { return strings.Compare(first.keys.Start, second.keys.Start) })
	if err == nil && maxClock < c.since {
		err = fmt.Errorf("%w: the primary ends at timestamp %d, and the standby at %d; it is an earlier copy of the bucket", failure.ErrInvalidArgument, maxClock, c.since)
	}
	return partitions, err
}

// listPurgeIDs advances the clocks of keys first. A purge that it misses then has a clock at or above the next pass's since.
func (c *capture) listPurgeIDs(ctx context.Context, keys keyrange.Range) (ids []uint64, err error) {
	partitions := c.source.Partitions
	for rest := keys; !rest.IsEmpty(); {
		view, err := partitions.LoadHead(ctx, rest.Start, partition.Freshness{})
		if err == nil {
			view, err = partitions.AdvanceClock(ctx, view, rest.Start, c.next.Timestamp)
		}
		if err != nil {
			return nil, err
		}
		c.formatVersion.RaiseValue(uint64(view.FormatVersion))
		for _, purge := range view.Head.PurgeClocks.SelectSince(c.purgeClock) {
			ids = append(ids, purge.ID)
		}
		if rest.Start = view.Keys.End; rest.Start == "" {
			break
		}
	}
	return ids, nil
}

// captureRange copies the new versions of one partition, and compares the keys that its purges may have changed.
func (c *capture) captureRange(ctx context.Context, keys keyrange.Range) error {
	purgeIDs, err := c.listPurgeIDs(ctx, keys)
	if err != nil {
		return err
	}
	compared, err := c.selectComparedKeys(ctx, keys, purgeIDs)
	if err != nil {
		return err
	}
	var parts []*rangeScan
	scans, scanContext := errgroup.WithContext(ctx)
	scans.SetLimit(maxScanCount)
	for part, isCompared := range compared.DivideRange(keys) {
		scan := &rangeScan{capture: c}
		parts = append(parts, scan)
		scans.Go(func() error { return scan.scanVersions(scanContext, part, isCompared, purgeIDs) })
	}
	if err := scans.Wait(); err != nil || len(purgeIDs) == 0 {
		return err
	}
	return c.stageRemovals(ctx, keys, compared, parts)
}

// scanVersions reads keys. Unless it compares them, no purge but those of purgeIDs may have changed their head.
func (s *rangeScan) scanVersions(ctx context.Context, keys keyrange.Range, isCompared bool, purgeIDs []uint64) error {
	scan, addVersion := read.VersionScan{Keys: keys, Timestamp: s.next.Timestamp}, s.addVersion
	if isCompared {
		compared := newComparison(ctx, s, keys)
		defer compared.stopScan()
		addVersion = compared.addVersion
	} else {
		scan.After, scan.CheckView = s.since, func(view *partition.View) error { return s.checkPurges(ctx, view, purgeIDs) }
	}
	var addErr error
	var last tree.Entry
	visit := func(next tree.Entry) bool {
		if last.Flags&head.FlagErased != 0 && next.Key != last.Key {
			addErr = errOvertaken
		} else {
			last, addErr = next, addVersion(ctx, next)
		}
		return addErr == nil
	}
	report, err := s.source.RunVersionScan(read.WithoutValues(ctx), scan, visit)
	if err != nil || addErr != nil || !visit(tree.Entry{}) {
		return cmp.Or(addErr, err)
	}
	if s.floors = report.Floors; len(report.IncompleteKeys) > 0 || s.floors.GetMinTimestamp(keys, head.FloorFilter{IncludesRecords: true}) > s.next.Timestamp {
		return errOvertaken
	}
	return nil
}

// checkPurges returns errOvertaken if view, or a later revision of its keys, has a recent purge that is not among knownIDs.
func (c *capture) checkPurges(ctx context.Context, view *partition.View, knownIDs []uint64) (err error) {
	segments := []partition.Segment{{View: view}}
	if view.Head == nil {
		segments, err = c.source.Partitions.LoadRange(ctx, view.Keys, c.source.Partitions.RequireFresh())
	}
	for _, segment := range segments {
		if slices.ContainsFunc(segment.View.Head.PurgeClocks.SelectSince(c.purgeClock), func(purge head.PurgeClock) bool { return !slices.Contains(knownIDs, purge.ID) }) {
			return errOvertaken
		}
	}
	return err
}

// rangeScan collects the new versions of a part of one partition.
type rangeScan struct {
	*capture
	pending []tree.Entry
	floors  head.HistoryFloors
	// removed has the keys whose oldest versions the primary lacks, and stubbed those whose values it has replaced with stubs.
	removed, stubbed []purgedKeys
}

// addVersion takes the versions in the order of a scan, and then the zero value.
func (s *rangeScan) addVersion(ctx context.Context, version tree.Entry) error {
	if version.Timestamp > s.since {
		s.pending = append(s.pending, version)
		// The erased value may have reached only an abandoned block or an unfinished PUT, which no comparison finds.
		if strings.HasPrefix(version.Key, keyrange.ErasureNamespace) && !s.hasErasedKey.Swap(true) {
			if err := s.addPurge(ctx, removal.NewStubPurge(0, strings.Clone(version.Key))); err != nil {
				return err
			}
		}
	}
	if version.Key != "" && len(s.pending) < maxPendingCount {
		return nil
	}
	versions := s.pending
	s.pending = s.pending[:0]
	var external []*tree.Entry
	for index := range versions {
		// The copies do not retain the nodes.
		version := &versions[index]
		if version.Key, version.Value = strings.Clone(version.Key), strings.Clone(version.Value); version.Flags&tree.FlagExternal != 0 {
			external = append(external, version)
		}
	}
	err := background.RunParallel(ctx, len(external), func(ctx context.Context, index int) (err error) {
		external[index].Value, err = s.source.Partitions.Objects.GetValue(ctx, external[index])
		if external[index].Flags &^= tree.FlagExternal; errors.Is(err, head.ErrValueReclaimed) {
			return errOvertaken
		}
		return err
	})
	if err != nil {
		return err
	}
	return s.addVersions(ctx, versions)
}

func (c *capture) addVersions(ctx context.Context, versions []tree.Entry) (err error) {
	for index := 0; index < len(versions) && err == nil; index++ {
		err = c.addToBlock(ctx, versions[index].GetSize(), func() { c.versions = append(c.versions, versions[index]) })
	}
	return err
}

func (c *capture) addPurge(ctx context.Context, purge head.Purge) error {
	purge.ID = c.partitions.NewRequestID()
	return c.addRequest(ctx, &head.Request{Kind: head.KindPurge, Edit: &head.Edit{Purge: purge}})
}

func (c *capture) addRequest(ctx context.Context, request *head.Request) error {
	return c.addToBlock(ctx, request.Edit.Purge.GetSize(), func() { c.next.LastBlock = append(c.next.LastBlock, request) })
}

// addToBlock calls add under the mutex. If the block is full, it begins another first, and stores the full one while the other scans continue.
func (c *capture) addToBlock(ctx context.Context, size int, add func()) error {
	if err := c.writers.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.writers.Release(1)
	var name string
	var full block
	c.mutex.Lock()
	if c.size >= maxBlockSize {
		c.finishBlock()
		name, full = c.next.getBlockName(c.next.BlockCount), c.next.LastBlock
		c.next.BlockCount, c.next.LastBlock = c.next.BlockCount+1, nil
	}
	add()
	c.size += size
	if c.mutex.Unlock(); full == nil {
		return nil
	}
	return c.partitions.Store.CreateObject(ctx, name, sealPayload(full.putBlock))
}

// finishBlock numbers the versions of the block. Those of one key are in order, within it and across blocks.
func (c *capture) finishBlock() {
	if len(c.versions) > 0 {
		slices.SortStableFunc(c.versions, func(first, second tree.Entry) int { return strings.Compare(first.Key, second.Key) })
		copied := head.Copy{Versions: c.versions, FirstSequence: c.next.NextSequence, CompleteSequence: c.next.NextSequence}
		c.next.LastBlock = append(c.next.LastBlock, &head.Request{Kind: head.KindCopy, Edit: &head.Edit{Copy: copied}})
	}
	c.next.NextSequence, c.versions, c.size = c.next.NextSequence+uint64(len(c.versions)), nil, 0
}
