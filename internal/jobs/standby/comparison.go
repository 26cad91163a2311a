package standby

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// A purge can remove versions that the standby has not copied, such as the deletion of a value that it has. After
// one, a pass therefore compares all versions of the purged keys with the standby's, and purges the difference.

// maxPurgeRangeCount bounds the size of one purge.
const maxPurgeRangeCount = 2048

// selectComparedKeys returns the keys of the purges with ids, or all of keys if one is unknown. A trim of versions that
// had ended in the standby needs no comparison, which would read whole tables: it stages that for the standby to repeat.
func (c *capture) selectComparedKeys(ctx context.Context, keys keyrange.Range, ids []uint64) (keyrange.Set, error) {
	var compared []keyrange.Range
	for _, id := range ids {
		purge, isFound, err := c.hints.findPurge(ctx, c.primary, id)
		if err != nil || !isFound {
			return keyrange.Set{keys}, err
		}
		purge.ID, purge.Ranges, purge.MaxStatusTimestamp = id^xxhash.Sum64String(keys.Start+keys.End), purge.Ranges.IntersectRange(keys), 0
		if !purge.Removal.IsCollectionWide() || purge.MaxEndTimestamp > c.since {
			compared = append(compared, purge.Ranges...)
		} else if len(purge.Ranges) > 0 && c.runs[purge.ID] == nil {
			if err := c.addRequest(ctx, &head.Request{Kind: head.KindPurge, Edit: &head.Edit{Purge: purge}}); err != nil {
				return nil, err
			}
		}
	}
	return keyrange.NewSet(compared...), nil
}

// comparison walks the versions of one range in both databases.
type comparison struct {
	*rangeScan
	// stored is the standby's next version. Its key is empty at the end.
	stored     tree.Entry
	pullStored func() (tree.Entry, bool)
	stopScan   func()
	// storedErr is set when the standby's scan ends.
	storedErr error

	current keyState
	// unaffectedLimit is the lowest purgedKeys.limit of the keys since the last of removed.
	unaffectedLimit uint64
}

// purgedKeys are adjacent keys that must lose their oldest versions. A purge
// does exactly that if its timestamp is at least timestamp, and below limit.
type purgedKeys struct {
	keys             keyrange.Range
	timestamp, limit uint64
	// gapLimit is the limit of the unaffected keys before keys.
	gapLimit uint64
}

// keyState follows the versions that the standby has of one key once the pass is copied.
type keyState struct {
	key string
	// previous is the last of them. isPreviousRemoved and isPreviousStubbed say what the primary has of it.
	previous                             tree.Entry
	isPreviousRemoved, isPreviousStubbed bool
	removal, stubs                       purgedKeys
}

func newComparison(ctx context.Context, scan *rangeScan, keys keyrange.Range) *comparison {
	c := &comparison{rangeScan: scan}
	reader := scan.engine.GetReader()
	reader.IgnoresFloors = true
	c.pullStored, c.stopScan = iter.Pull(func(yield func(tree.Entry) bool) {
		// If a running purge of the standby takes the later versions of a key, the last one read is not the current one.
		report, err := reader.RunVersionScan(read.WithoutValues(ctx), read.VersionScan{Keys: keys, Timestamp: scan.since}, yield)
		if c.storedErr = err; err == nil && len(report.IncompleteKeys) > 0 {
			c.storedErr = errOvertaken
		}
	})
	c.stored, _ = c.pullStored()
	return c
}

// addVersion takes the primary's versions in the order of a scan, and then the zero value.
func (c *comparison) addVersion(ctx context.Context, version tree.Entry) error {
	for c.stored.Key != "" && (version.Key == "" || cmp.Or(strings.Compare(c.stored.Key, version.Key), cmp.Compare(c.stored.Timestamp, version.Timestamp)) <= 0) {
		stored := c.stored
		isRemoved := stored.Key != version.Key || stored.Timestamp != version.Timestamp
		if err := c.addStoredVersion(ctx, stored, isRemoved, !isRemoved && isStub(version) && !isStub(stored)); err != nil {
			return err
		}
		c.stored, _ = c.pullStored()
	}
	if c.storedErr == nil && (version.Key == "" || version.Timestamp > c.since) {
		if err := c.addStoredVersion(ctx, version, false, false); err != nil {
			return err
		}
		return c.rangeScan.addVersion(ctx, version)
	}
	return c.storedErr
}

// isStub is false for the remnant of an idempotency record of format 1, whose flags a purge of stubs would drop.
func isStub(version tree.Entry) bool { return version.Flags == head.FlagErased }

func (c *comparison) addStoredVersion(ctx context.Context, version tree.Entry, isRemoved, isStubbed bool) error {
	if version.Key != c.current.key || version.Timestamp > c.since+1 {
		if err := c.endRemovedValue(ctx); err != nil {
			return err
		}
	}
	if version.Key != c.current.key {
		c.finishKey()
		unbounded := purgedKeys{limit: head.MaxTimestamp}
		c.current = keyState{key: version.Key, removal: unbounded, stubs: unbounded}
	}
	c.current.addVersion(version, isRemoved, isStubbed)
	return nil
}

// addVersion ends k.previous. A purge removes a value at the timestamp of its successor, and a leading tombstone at its own.
func (k *keyState) addVersion(next tree.Entry, isRemoved, isStubbed bool) {
	if k.previous.Key != "" && !k.previous.IsTombstone() {
		k.removal.addBound(next.Timestamp, k.isPreviousRemoved)
		if !k.isPreviousRemoved && !isStub(k.previous) {
			k.stubs.addBound(next.Timestamp, k.isPreviousStubbed)
		}
	}
	if next.IsTombstone() && (isRemoved || next.Timestamp > k.removal.timestamp) {
		k.removal.addBound(next.Timestamp, isRemoved)
	}
	k.previous, k.isPreviousRemoved, k.isPreviousStubbed = next, isRemoved, isStubbed
}

// addBound takes ascending timestamps. Only the oldest versions of a key can be purged.
func (p *purgedKeys) addBound(timestamp uint64, isPurged bool) {
	if isPurged && p.limit == head.MaxTimestamp {
		p.timestamp = timestamp
	} else {
		p.limit = min(p.limit, timestamp)
	}
}

// endRemovedValue deletes the standby's current value if the primary has removed that, with its deletion. The floor hides the time of the deletion.
func (c *comparison) endRemovedValue(ctx context.Context) error {
	k := &c.current
	if !k.isPreviousRemoved || k.previous.IsTombstone() {
		return nil
	}
	deletion := tree.Entry{Key: k.key, Timestamp: c.since + 1, Flags: tree.FlagTombstone}
	k.addVersion(deletion, true, false)
	return c.rangeScan.addVersion(ctx, deletion)
}

func (c *comparison) finishKey() {
	k := &c.current
	if k.stubs.timestamp != 0 {
		k.stubs.keys = keyrange.ForKey(strings.Clone(k.key))
		c.stubbed = append(c.stubbed, k.stubs)
	}
	if k.removal.timestamp == 0 {
		c.unaffectedLimit = min(c.unaffectedLimit, k.removal.limit)
		return
	}
	k.removal.keys, k.removal.gapLimit, c.unaffectedLimit = keyrange.ForKey(strings.Clone(k.key)), c.unaffectedLimit, head.MaxTimestamp
	c.removed = append(c.removed, k.removal)
}

// stageRemovals stages the floors that a head of the standby lacks, and the purges that parts, which divide keys, have found in compared.
func (c *capture) stageRemovals(ctx context.Context, keys keyrange.Range, compared keyrange.Set, parts []*rangeScan) error {
	var floors head.HistoryFloors
	var removed, stubbed []purgedKeys
	for _, part := range parts {
		floors, removed, stubbed = floors.AddFloors(part.floors...), append(removed, part.removed...), append(stubbed, part.stubbed...)
	}
	segments, err := c.partitions.LoadRange(ctx, keys, c.partitions.RequireFresh())
	if err != nil {
		return err
	}
	requests, err := c.listPurgedTimestampRequests(ctx, keys, segments)
	if err != nil {
		return err
	}
	var purges []head.Purge
	for _, floor := range floors {
		floor.Revision, floor.StatusBound = 0, 0 // They count the primary's revisions.
		if floor.Timestamp == 0 || !slices.ContainsFunc(segments, func(segment partition.Segment) bool {
			return floor.Keys.OverlapsRange(segment.Keys) && !slices.ContainsFunc(segment.View.HistoryFloors, func(stored head.HistoryFloor) bool { return stored.ImpliesFloor(floor) })
		}) {
			continue
		}
		if floor.Removal == head.RemovalTrimmed && floor.Timestamp > c.since {
			c.partitions.Settings.Logger.WarnContext(ctx, "ledger: a retention policy has removed versions before the standby copied them; its history starts at the floor",
				"checkpoint", c.since, "floor", floor.Timestamp)
		}
		requests = append(requests, &head.Request{Kind: head.KindPurge, Span: floor.Keys.IntersectRange(keys), Edit: &head.Edit{Compaction: head.Compaction{Floor: floor}}})
		// This purge selects no version. Erased keys may also be in start keys, in abandoned blocks and in unfinished PUTs.
		if ranges := compared.IntersectRange(floor.Keys); floor.Removal.ErasesKeys() && len(ranges) > 0 {
			purges = append(purges, head.Purge{Ranges: ranges, Scope: floor.Keys, Pattern: floor.Pattern, Removal: floor.Removal, OmitsFloor: true})
		}
	}
	purges = slices.Concat(purges,
		planPurges(removed, func(removed purgedKeys) (head.HistoryFloor, bool) { return findFloor(floors, removed) }),
		planPurges(stubbed, func(purgedKeys) (head.HistoryFloor, bool) { return head.HistoryFloor{}, true }))
	for index := 0; index < len(requests) && err == nil; index++ {
		err = c.addRequest(ctx, requests[index])
	}
	for index := 0; index < len(purges) && err == nil; index++ {
		err = c.addPurge(ctx, purges[index])
	}
	return err
}

// listPurgedTimestampRequests returns those that give stored, the standby's heads of keys, the MaxPurgedTimestamp of the primary. They never had some of those values.
func (c *capture) listPurgedTimestampRequests(ctx context.Context, keys keyrange.Range, stored []partition.Segment) (requests []*head.Request, _ error) {
	segments, err := c.source.Partitions.LoadRange(ctx, keys, c.source.Partitions.RequireFresh())
	for _, source := range segments {
		timestamp := min(source.View.MaxPurgedTimestamp, c.next.Timestamp)
		if slices.ContainsFunc(stored, func(s partition.Segment) bool {
			return s.Keys.OverlapsRange(source.Keys) && s.View.MaxPurgedTimestamp < timestamp
		}) {
			requests = append(requests, &head.Request{Kind: head.KindPurge, Span: source.Keys.CloneBounds(), Edit: &head.Edit{Compaction: head.Compaction{MaxPurgedTimestamp: timestamp}}})
		}
	}
	return requests, err
}

// findFloor returns the floor of the strongest removal that may have caused removed.
func findFloor(floors head.HistoryFloors, removed purgedKeys) (found head.HistoryFloor, isFound bool) {
	key := removed.keys.Start
	for _, floor := range floors {
		if floor.Removal > found.Removal && floor.Timestamp >= removed.timestamp && floor.Keys.ContainsKey(key) && floor.Pattern.MatchesKey(key) {
			found = floor
		}
	}
	return found, found.Removal != head.RemovalNone
}

// planPurges joins the keys that have one floor and can share a timestamp.
func planPurges(all []purgedKeys, getFloor func(purgedKeys) (head.HistoryFloor, bool)) (purges []head.Purge) {
	// open has the index and the limit of the last purge of each floor.
	type openPurge struct {
		index int
		limit uint64
	}
	open, lastIndex := map[head.HistoryFloor]openPurge{}, -1
	for _, next := range all {
		floor, isFound := getFloor(next)
		if !isFound {
			lastIndex = -1
			continue
		}
		last, isOpen := open[floor]
		if !isOpen || max(purges[last.index].MaxEndTimestamp, next.timestamp) >= min(last.limit, next.limit) || len(purges[last.index].Ranges) == maxPurgeRangeCount {
			last, purges = openPurge{len(purges), next.limit}, append(purges, head.Purge{Scope: floor.Keys, Pattern: floor.Pattern, Removal: floor.Removal, OmitsFloor: true})
		}
		purge := &purges[last.index]
		purge.MaxEndTimestamp, last.limit = max(purge.MaxEndTimestamp, next.timestamp), min(last.limit, next.limit)
		// A range would erase the start keys between the entries of an index too.
		if purge.MaxTimestamp = purge.MaxEndTimestamp; last.index == lastIndex && next.gapLimit > purge.MaxEndTimestamp && !floor.IsWideErasure() {
			purge.Ranges[len(purge.Ranges)-1].End, last.limit = next.keys.End, min(last.limit, next.gapLimit)
		} else {
			purge.Ranges = append(purge.Ranges, next.keys)
		}
		open[floor], lastIndex = last, last.index
	}
	return purges
}
