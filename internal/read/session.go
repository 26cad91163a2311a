// Package read implements read transactions, snapshots, cursors and history.
package read

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/instance"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/policy"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// Reader is one instance's read path.
type Reader struct {
	instance.Services
	Store      *storeio.Client
	Partitions *partition.Manager
	Resolver   *conflict.Resolver
	// AcceptsErasures makes reads at a timestamp continue where they would return ErrHistoryUnavailable
	// for an erasure. An erased version is then a stub, or is absent if its key was destroyed.
	AcceptsErasures bool
	// IgnoresFloors lets a read at a timestamp pass every history floor. It is for ScanVersionsAfter, which returns them.
	IgnoresFloors bool
	// ValueBudget, if set, bounds the external values that the reads load.
	ValueBudget *ValueBudget
}

// NewReader returns a Reader.
func NewReader(resolver *conflict.Resolver) Reader {
	return Reader{Services: resolver.Services, Store: resolver.Store, Partitions: resolver.Partitions, Resolver: resolver}
}

// Session is the reads of one run of a closure. It reads each head once and
// keeps that revision. Without a snapshot it returns the newest committed
// versions and records what it read, for validation.
//
// A returned entry with FlagTombstone means that the key has no value.
type Session struct {
	reader    Reader
	freshness partition.Freshness
	// own is the attempt whose intents the session ignores.
	own        tree.TransactionID
	isReadOnly bool
	// startSequence is set if freshness accepts views from before it.
	startSequence uint64
	// includesRecords means that the session returns idempotency records.
	includesRecords bool
	snapshot        *Snapshot
	// minTimestamp is Options.MinTimestamp.
	minTimestamp uint64
	// cut, if set, is the instant whose state the session tries to read.
	cut *cut

	// loads has the requests for partial views that are in progress, by start key.
	loads background.SharedCalls[string, *pin]
	// isSingleKey means that the session reads one key, and so has no loads to share.
	isSingleKey bool
	// needsWholeHeads is set once partial views keep expiring. Parallel reads share a pin, so each new one would serve only one of them.
	needsWholeHeads atomic.Bool

	mutex sync.Mutex
	pins  []*pin
	// pinIndex has the same pins by key.
	pinIndex pinIndex
	// Fences lists the declared fences.
	Fences []head.Fence
	// failure is the first error that makes the run's result meaningless.
	failure error
}

// pin is one revision of a head, and what the session has read from it.
type pin struct {
	view *partition.View
	// isRetired means that a node of view was reclaimed. Later reads load the head again.
	isRetired bool
	reads     []keyrange.Range
	// scans has the keys of its scans, also beyond their limits.
	scans    []keyrange.Range
	statuses map[tree.TransactionID]head.Status
	observed []tree.TransactionID
	// statusObjects were requested after view was received.
	statusObjects []sample
	// observedSpans covers, for each of observed, the writes of its intent in view.
	observedSpans [][]keyrange.Range
	// loadedAt follows the GET, and settledAt also every lookup that found a commit.
	loadedAt, settledAt uint64
	// validFrom is the revision since which the results of all reads have held, apart from intents.
	validFrom uint64
}

// errStalePin asks usePin for a later revision.
var errStalePin = errors.New("the read needs a later revision of the head")

// NewSession returns a session for a read-write transaction.
func (r Reader) NewSession(freshness partition.Freshness, own tree.TransactionID) *Session {
	s := &Session{reader: r, freshness: freshness, own: own}
	if freshness.OwnerMaxAge != 0 {
		s.startSequence = freshness.Sequence
	}
	return s
}

// IsSnapshot reports whether the application has chosen a timestamp for the session.
func (s *Session) IsSnapshot() bool { return s.snapshot != nil }

// IsUnused reports whether the session has read nothing.
func (s *Session) IsUnused() bool { return len(s.pins) == 0 }

// GetFailure returns the first error of a read. A closure may have ignored it.
func (s *Session) GetFailure() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.failure
}

func (s *Session) recordFailure(err error) error {
	if isCurrent := !s.IsSnapshot() || s.snapshot.isCheckpoint; isCurrent && errors.Is(err, ErrVersionErased) {
		err = ErrErasedDuringRead
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.failure == nil {
		s.failure = err
	}
	return err
}

// RequireFence makes later reads, and the commit, fail with ErrFenced in the heads that have raised fence.
func (s *Session) RequireFence(fence head.Fence) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.Fences, fence) {
		s.Fences = append(s.Fences, fence)
	}
}

// canPin reports whether view owns the first key of extent, and has the intents in its part of extent.
func canPin(view *partition.View, extent head.Extent) bool {
	return partition.GetFirstPosition(extent).IsIn(view.Keys) && view.HasIntentsIn(extent.Keys.IntersectRange(view.Keys))
}

func (s *Session) findPin(extent head.Extent) *pin {
	for _, p := range s.pinIndex.findCandidates(partition.GetFirstPosition(extent)) {
		if !p.isRetired && canPin(p.view, extent) {
			return p
		}
	}
	return nil
}

func (s *Session) getPin(ctx context.Context, extent head.Extent) (*pin, error) {
	s.mutex.Lock()
	p, freshness := s.findPin(extent), s.freshness
	s.mutex.Unlock()
	// A retired pin has raised the freshness above the cut.
	if p == nil && s.cut != nil && freshness.Sequence == s.cut.sequence {
		if view := s.cut.findView(extent); view != nil {
			p = s.addPin(ctx, extent, view)
		}
	}
	if p == nil {
		var err error
		if p, err = s.loadSharedPin(ctx, extent, freshness); err != nil {
			return nil, err
		}
	}
	if _, violated := p.view.FindViolatedFence(s.Fences); violated {
		return nil, failure.ErrFenced
	}
	return p, nil
}

// loadSharedPin is loadPin for parallel reads, which would each load an extent of one head.
func (s *Session) loadSharedPin(ctx context.Context, extent head.Extent, freshness partition.Freshness) (*pin, error) {
	if s.isSingleKey {
		return s.loadPin(ctx, extent, freshness)
	}
	load := func() (*pin, error) { return s.loadPin(ctx, extent, freshness) }
	start, err := s.reader.Partitions.Directory.FindStart(ctx, partition.GetFirstPosition(extent))
	if err == nil {
		_, err = s.loads.ShareCall(ctx, start, load)
	}
	s.mutex.Lock()
	p := s.findPin(extent)
	s.mutex.Unlock()
	if p == nil && err == nil {
		return load()
	}
	return p, err
}

func (s *Session) loadPin(ctx context.Context, extent head.Extent, freshness partition.Freshness) (*pin, error) {
	view, err := s.loadView(ctx, extent, freshness)
	if err != nil {
		return nil, err
	}
	return s.addPin(ctx, extent, view), nil
}

func (s *Session) loadView(ctx context.Context, extent head.Extent, freshness partition.Freshness) (*partition.View, error) {
	if s.needsWholeHeads.Load() || s.countPins(extent) >= policy.MaxPinnedViewCount {
		extent.Count = 0
	}
	if s.snapshot != nil {
		freshness.AcceptsLease = false // A lease does not show the clock of its head.
		return s.loadSnapshotView(ctx, extent, freshness)
	}
	return s.reader.loadExtent(ctx, extent, freshness)
}

// countPins counts the usable pins of the head that owns the first key of extent. Beside a large intent, each may serve only one key.
func (s *Session) countPins(extent head.Extent) (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := partition.GetFirstPosition(extent)
	for _, p := range s.pinIndex.findCandidates(position) {
		if !p.isRetired && position.IsIn(p.view.Keys) {
			count++
		}
	}
	return count
}

// loadExtent returns a view of the head that owns the first key of extent. Count 0 means all entries.
func (r Reader) loadExtent(ctx context.Context, extent head.Extent, freshness partition.Freshness) (*partition.View, error) {
	if extent.Count == 0 || extent.Count > policy.MaxPartialViewCount {
		return r.Partitions.LoadHeadAt(ctx, partition.GetFirstPosition(extent), freshness)
	}
	return r.Partitions.LoadExtent(ctx, extent, freshness)
}

func (s *Session) addPin(ctx context.Context, extent head.Extent, view *partition.View) *pin {
	loadedAt := s.reader.Partitions.GetSequence()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p := s.findPin(extent); p != nil {
		return p
	}
	p := &pin{view: view, loadedAt: loadedAt, settledAt: loadedAt}
	s.pinIndex.addPin(p)
	if s.pins = append(s.pins, p); s.needsSecondPass() && len(s.pins) == 2 {
		s.startSecondPass(ctx)
	}
	return p
}

// usePin calls read with the pin for extent, and again with a new pin after a reclaimed node.
func (s *Session) usePin(ctx context.Context, extent head.Extent, read func(*pin) error) error {
	return s.usePinAt(ctx, func() head.Extent { return extent }, read)
}

// usePinAt is usePin for a read that advances. After a split, the head of its
// first position may not own its next one.
func (s *Session) usePinAt(ctx context.Context, getExtent func() head.Extent, read func(*pin) error) error {
	for retryCount := 0; ; retryCount++ {
		p, err := s.getPin(ctx, getExtent())
		if err != nil {
			return err
		}
		if err = read(p); err == nil {
			return nil
		}
		sequence := s.reader.Partitions.GetSequence()
		if !errors.Is(err, errStalePin) && !partition.MayReloadExtent(p.view, err, retryCount) {
			if retryCount >= policy.MaxPartialViewRetryCount {
				s.needsWholeHeads.Store(true)
			}
			if _, err := s.reader.Partitions.ReplaceStaleView(ctx, p.view, p.view.Keys.Start, err); err != nil {
				return err
			}
		}
		s.mutex.Lock()
		p.isRetired, s.freshness.Sequence, s.freshness.OwnerMaxAge = true, max(s.freshness.Sequence, sequence), 0
		s.freshness.AcceptsLease = false // The same revision may still be current for the keys.
		s.mutex.Unlock()
	}
}

func (s *Session) recordScan(p *pin, keys keyrange.Range) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isReadOnly && s.snapshot == nil {
		p.scans = append(p.scans, keys)
	}
}

func (s *Session) recordRead(p *pin, keys keyrange.Range) { s.recordReadFrom(p, keys, unknownRevision) }

// recordReadFrom is recordRead for a result that has held since the revision validFrom.
func (s *Session) recordReadFrom(p *pin, keys keyrange.Range, validFrom uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.validFrom = max(p.validFrom, validFrom)
	if count := len(p.reads); count == 0 || p.reads[count-1] != keys {
		p.reads = append(p.reads, keys)
	}
}

// getCommittedEntries returns the visible versions that p's intents hold in keys.
// It also checks the history floor of keys.
func (s *Session) getCommittedEntries(ctx context.Context, p *pin, keys keyrange.Range) ([]tree.Entry, error) {
	if err := s.checkHistoryFloor(p, keys, s.getFloorFilter()); err != nil {
		return nil, err
	}
	return s.listIntentEntries(ctx, p, keys)
}

func (s *Session) listIntentEntries(ctx context.Context, p *pin, keys keyrange.Range) ([]tree.Entry, error) {
	intents := selectIntents(p.view, keys)
	if len(intents) == 0 {
		return nil, nil
	}
	if err := s.loadStatusObjects(ctx, p, intents); err != nil {
		return nil, err
	}
	groups := make([][]tree.Entry, len(intents))
	err := background.RunParallel(ctx, len(intents), func(ctx context.Context, index int) error {
		in := intents[index]
		status, err := s.getStatus(ctx, p, in)
		if status.State == head.StateCommitted && (s.snapshot == nil || s.snapshot.includesCommit(in.ID, status.Timestamp)) {
			groups[index] = in.GetEntries(keys, status.Timestamp)
		}
		return err
	})
	return slices.Concat(groups...), err
}

// getStatus gives one answer per pin and attempt, so that reads are repeatable.
func (s *Session) getStatus(ctx context.Context, p *pin, in *head.Intent) (status head.Status, err error) {
	s.mutex.Lock()
	status, found := p.statuses[in.ID]
	s.mutex.Unlock()
	switch {
	case found || in.ID == s.own:
		return status, nil
	case s.snapshot == nil || slices.Contains(s.snapshot.Included, in.ID):
		// The lookup is a round trip that most reads do not have, so it decides their tail.
		status, err = s.reader.Resolver.GetStatusFrom(storeio.WithDuplicateGets(ctx), s.findStatusSource(p, in.Attempt), p.view, &in.Owner)
	case in.MinTimestamp <= s.snapshot.Timestamp && !slices.Contains(s.snapshot.Excluded, in.ID):
		status, err = s.reader.Resolver.PushAttempt(ctx, in.Attempt, s.snapshot.Timestamp)
		if status.IsPresumed {
			status, err = s.reader.Resolver.ConfirmAbort(ctx, p.view, status)
		}
	}
	if err != nil {
		return head.Status{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if earlier, found := p.statuses[in.ID]; found {
		return earlier, nil
	}
	if p.statuses == nil {
		p.statuses = map[tree.TransactionID]head.Status{}
	}
	if p.statuses[in.ID] = status; status.State == head.StateCommitted {
		p.observed, p.settledAt = append(p.observed, in.ID), s.reader.Partitions.GetSequence()
		p.observedSpans = append(p.observedSpans, in.GetWriteSpans())
	}
	return status, nil
}

// maxRetainedNodeCount is the most keys of a read whose entries point into their leaves. Each key may have a leaf of its own.
const maxRetainedNodeCount = 128

// GetEntries returns the committed version of each key, reading in parallel.
func (s *Session) GetEntries(ctx context.Context, keys ...string) ([]tree.Entry, error) {
	entries, batches := make([]tree.Entry, len(keys)), s.reader.groupKeys(ctx, keys)
	err := background.RunInterleaved(ctx, len(keys), func(ctx context.Context, index int) (err error) {
		entries[index], err = s.getEntry(ctx, keys[index], batches[keys[index]])
		if len(keys) > maxRetainedNodeCount {
			entries[index].DetachFromNode()
		}
		return err
	})
	if err != nil {
		return nil, s.recordFailure(err)
	}
	return entries, nil
}

// getEntry reads key. The request for it asks for batchKeys too.
func (s *Session) getEntry(ctx context.Context, key string, batchKeys head.KeyList) (entry tree.Entry, err error) {
	if s.snapshot == nil && !s.reader.Overload.IsFallingBack() {
		// Fetch the nodes beside the head, unless the fallback budget may refuse that.
		if view := s.reader.Partitions.FindCachedHead(ctx, key); view != nil && view.Sequence < s.getFreshness().Sequence &&
			time.Since(view.RequestedAt).Seconds()*view.Load.GetRate() < policy.MaxMissedWriteCount {
			s.reader.Partitions.Prefetcher.PrefetchVersion(ctx, view, key)
		}
	}
	keys := keyrange.ForKey(key)
	err = s.usePin(ctx, head.Extent{Keys: keys, Count: 1, BatchKeys: batchKeys}, func(p *pin) (err error) {
		entry, err = s.readKey(ctx, p, keys)
		return err
	})
	if err != nil {
		return entry, err
	}
	entries := []tree.Entry{entry}
	err = s.reader.loadValues(ctx, entries)
	return entries[0], err
}

// groupKeys returns, for each of keys, up to policy.MaxPartialViewCount of them that one owner can answer together.
func (r Reader) groupKeys(ctx context.Context, keys []string) map[string]head.KeyList {
	if len(keys) < 2 {
		return nil
	}
	groups, _ := r.Partitions.Planner.GroupReadKeys(ctx, keys) // The read of a key reports the error.
	batches := map[string]head.KeyList{}
	for _, owned := range slices.DeleteFunc(groups, func(group []string) bool { return len(group) == 1 }) {
		for batch := range slices.Chunk(owned, policy.MaxPartialViewCount) {
			encoded := head.EncodeKeys(batch)
			for _, key := range batch {
				batches[key] = encoded
			}
		}
	}
	return batches
}

// OfferView lets the session read key from view, unless it has a pin for key or view is older than its OwnerMaxAge.
func (s *Session) OfferView(ctx context.Context, key string, view *partition.View) {
	if extent := head.NewExtent(keyrange.ForKey(key)); view.IsActive() && time.Since(view.RequestedAt) < s.getFreshness().OwnerMaxAge && canPin(view, extent) {
		s.addPin(ctx, extent, view)
	}
}

// HasUnconfirmedView reports whether the session has read a revision that may have been replaced before its call began.
func (s *Session) HasUnconfirmedView() bool { return s.HasViewBefore(s.startSequence) }

// RaiseFreshness applies to the heads that the session has not read yet.
func (s *Session) RaiseFreshness(freshness partition.Freshness) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.freshness.Sequence = max(s.freshness.Sequence, freshness.Sequence)
}

func (s *Session) getFreshness() partition.Freshness {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.freshness
}

func (s *Session) readKey(ctx context.Context, p *pin, keys keyrange.Range) (tree.Entry, error) {
	key := keys.Start
	if len(selectIntents(p.view, keys)) > 0 {
		s.reader.Partitions.Prefetcher.PrefetchVersion(ctx, p.view, key)
	}
	committed, err := s.listIntentEntries(ctx, p, keys)
	if err != nil {
		return tree.Entry{}, err
	}
	entry, err := s.reader.findVisibleVersion(ctx, p.view, key, committed, s.snapshot)
	if err == nil && len(committed) > 0 && mayBeSupersededAppend(p.view, &entry) {
		err = s.visitHistory(ctx, p, HistoryScan{Key: key, Reverse: true}, func(version tree.Entry) bool {
			isVisible := s.snapshot == nil || s.snapshot.includesVersion(&version)
			if isVisible {
				entry = version
			}
			return !isVisible
		})
	}
	if err == nil {
		err = s.checkKeyFloor(p, keys, &entry)
	}
	if len(p.view.Intents) > 0 {
		entry = s.getDeletions(p).ApplyDeletions(entry)
	}
	if err == nil {
		s.recordReadFrom(p, keys, getValidFrom(&entry))
	}
	return entry, err
}

// mayBeSupersededAppend reports whether view may have a later version than entry, which is from an intent.
// Versions 0.1 to 0.3 wrote appended keys without resolving that intent first.
func mayBeSupersededAppend(view *partition.View, entry *tree.Entry) bool {
	_, timestamp, isAppend := head.ParseAppendKey(entry.Key)
	return isAppend && timestamp == entry.Timestamp && timestamp < view.MaxCommitTimestamp
}

// findVisibleVersion returns the newest version of key in snapshot, among view's and committed.
func (r Reader) findVisibleVersion(ctx context.Context, view *partition.View, key string, committed []tree.Entry, snapshot *Snapshot) (tree.Entry, error) {
	if len(committed) > 0 {
		return slices.MaxFunc(committed, compareTimestamps), nil
	}
	entry, found, err := view.FindVersion(ctx, r.Partitions.Objects, key)
	if err == nil && snapshot != nil && (!found || !snapshot.includesVersion(&entry)) {
		versions := newMerger(ctx, r.Partitions.Objects, view, tree.ScanOptions{Keys: keyrange.ForKey(key), ExpectedCount: 1}, snapshot)
		defer versions.closeScanners()
		versions.acceptsStubs = r.AcceptsErasures
		entry, found, err = versions.getNextEntry()
	}
	if !found {
		entry = tree.Entry{Key: key, Flags: tree.FlagTombstone}
	}
	return entry, err
}

type omitsValuesKey struct{}

// WithoutValues makes the reads with ctx leave the references to external values in place.
func WithoutValues(ctx context.Context) context.Context {
	return context.WithValue(ctx, omitsValuesKey{}, true)
}

// loadValues replaces the references in entries with the values.
func (r Reader) loadValues(ctx context.Context, entries []tree.Entry) error {
	err := r.loadValuesOrStubs(ctx, entries)
	for index := 0; index < len(entries) && err == nil && !r.AcceptsErasures; index++ {
		err = checkNotErased(&entries[index])
	}
	return err
}

// loadValuesOrStubs is loadValues that makes a stub of a version whose value has been erased since it was read.
func (r Reader) loadValuesOrStubs(ctx context.Context, entries []tree.Entry) error {
	var external []*tree.Entry
	for index := range entries {
		if entries[index].Flags&tree.FlagExternal != 0 && ctx.Value(omitsValuesKey{}) == nil {
			external = append(external, &entries[index])
		}
	}
	if len(external) == 0 {
		return nil
	}
	return r.loadExternalValues(ctx, external)
}

// loadExternalValues fetches each value once. A page of a multivalued index can have a version many times.
func (r Reader) loadExternalValues(ctx context.Context, external []*tree.Entry) error {
	if len(external) == 1 {
		return r.loadExternalValue(ctx, external[0])
	}
	type versionID struct {
		key, reference string
		timestamp      uint64
	}
	var distinct []*tree.Entry
	firsts, sources := make(map[versionID]*tree.Entry, len(external)), make([]*tree.Entry, len(external))
	for index, entry := range external {
		id := versionID{entry.Key, entry.Value, entry.Timestamp}
		if firsts[id] == nil {
			firsts[id], distinct = entry, append(distinct, entry)
		}
		sources[index] = firsts[id]
	}
	err := background.RunParallel(ctx, len(distinct), func(ctx context.Context, index int) error { return r.loadExternalValue(ctx, distinct[index]) })
	for index, entry := range external {
		entry.Value, entry.Flags = sources[index].Value, sources[index].Flags
	}
	return err
}
