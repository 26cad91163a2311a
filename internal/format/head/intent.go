package head

import (
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Attempt identifies one try to commit a transaction, and its status object:
// the head that owns PrimaryKey.
type Attempt struct {
	ID           tree.TransactionID
	PrimaryKey   string
	BaseRevision uint64
}

// Owner is what an intent tells others about its attempt.
type Owner struct {
	Attempt
	// Priority is the wall time at which the transaction's first attempt started. Lower wins.
	Priority uint64
	// CreatedAt is a wall time, and Expiry a duration, in microseconds.
	CreatedAt, Expiry uint64
	// Participants has a key of each partition with intents, up to a limit.
	Participants []string
	// UnlockedReads are reads that the attempt validates by GET instead of
	// locking them. It is serialized before any later write to them, so whoever
	// relies on it being pending must first check that they are unchanged.
	UnlockedReads []Read
	// Fences are the declared fences that overlap UnlockedReads. Raising one changes those reads.
	Fences []Fence
}

// SetFences keeps those of declared that overlap o.UnlockedReads.
func (o *Owner) SetFences(declared []Fence) {
	o.Fences = nil
	for _, fence := range declared {
		if slices.ContainsFunc(o.UnlockedReads, func(read Read) bool { return read.Keys.OverlapsRange(keyrange.ForPrefix(fence.Prefix)) }) {
			o.Fences = append(o.Fences, fence)
		}
	}
}

// HasPriorityOver reports whether o wins a conflict with other.
func (o *Owner) HasPriorityOver(other *Owner) bool {
	if o.Priority != other.Priority {
		return o.Priority < other.Priority
	}
	return slices.Compare(o.ID[:], other.ID[:]) < 0
}

// WideParticipantCount is the count of participants from which an attempt is wide.
const WideParticipantCount = 8

// IsWide reports whether o has so many participants that its prewrites take several round trips.
func (o *Owner) IsWide() bool { return len(o.Participants) >= WideParticipantCount }

// Intent is all tentative writes and locks of one attempt in one partition. Its
// slices are never modified in place.
type Intent struct {
	Owner
	MinTimestamp uint64
	Writes       []TentativeWrite
	Locks        []Lock
	// MergeBoundaryKeys has the ascending keys at which merges have united two intents of the attempt.
	MergeBoundaryKeys []string

	keys keyFilter
}

// TentativeWrite is an evaluated write that becomes a version if its attempt commits.
type TentativeWrite struct {
	// Key is the prefix if IsAppend is set.
	Key, Value string
	Flags      tree.Flags
	IsAppend   bool
	Sequence   uint64
	// IsStackable marks an unconditional write that only a Commit on this same
	// head can apply. That head's clock orders several of them on one key.
	IsStackable bool
	// End, if set, makes the write the deletion of a DeletedRange from Key.
	End             string
	IncludesRecords bool
	Filter          EntryFilter
}

// Lock keeps other attempts from writing Keys and, if it is exclusive, from
// locking or validating them. Readers ignore locks.
type Lock struct {
	Keys        keyrange.Range
	IsExclusive bool
	// IsAdvisory marks a position in the queue for Keys, which is ordered by priority. No result depends
	// on it. It is placed beside any other intent, and blocks only the requests of younger transactions.
	IsAdvisory bool
}

func (w *TentativeWrite) getRoutingKey() string {
	if w.IsAppend {
		return w.Key + appendMarker
	}
	return w.Key
}

func (w *TentativeWrite) overlapsRange(keys keyrange.Range, minTimestamp uint64) bool {
	if w.IsAppend {
		return keys.EndsAfter(w.Key) && getAppendRange(w.Key, minTimestamp).OverlapsRange(keys)
	}
	if w.End != "" {
		return keys.OverlapsRange(w.getDeletedKeys())
	}
	return keys.ContainsKey(w.Key)
}

func (w *TentativeWrite) makeEntry(id tree.TransactionID, timestamp uint64) tree.Entry {
	entry := tree.Entry{Key: w.Key, Value: w.Value, Flags: w.Flags, Timestamp: timestamp, Transaction: id}
	if w.IsAppend {
		entry.Key = GetAppendKey(w.Key, timestamp, id, w.Sequence)
	}
	return entry
}

// HasWriteIn reports whether the intent may create a version in keys.
func (in *Intent) HasWriteIn(keys keyrange.Range) bool {
	return slices.ContainsFunc(in.Writes, func(w TentativeWrite) bool { return w.overlapsRange(keys, in.MinTimestamp) })
}

// HasSelectedWriteIn is HasWriteIn without the writes of single keys that selectsKey rejects.
func (in *Intent) HasSelectedWriteIn(keys keyrange.Range, selectsKey func(string) bool) bool {
	return slices.ContainsFunc(in.Writes, func(w TentativeWrite) bool {
		return w.overlapsRange(keys, in.MinTimestamp) && (w.End != "" || selectsKey(w.Key))
	})
}

// HasLockIn reports whether the intent locks any of keys.
func (in *Intent) HasLockIn(keys keyrange.Range) bool {
	return slices.ContainsFunc(in.Locks, func(lock Lock) bool { return lock.Keys.OverlapsRange(keys) })
}

// IsStackable reports whether other attempts may write the intent's keys before it commits.
func (in *Intent) IsStackable() bool {
	return slices.ContainsFunc(in.Writes, func(w TentativeWrite) bool { return w.IsStackable })
}

// GetEntries returns the versions in keys that the intent creates when it commits at timestamp.
func (in *Intent) GetEntries(keys keyrange.Range, timestamp uint64) (entries []tree.Entry) {
	for index := range in.Writes {
		if entry := in.Writes[index].makeEntry(in.ID, timestamp); keys.ContainsKey(entry.Key) && in.Writes[index].End == "" {
			entries = append(entries, entry)
		}
	}
	return entries
}

// getSpan returns the smallest range outside which overlapsRange is false.
func (w *TentativeWrite) getSpan() keyrange.Range {
	switch {
	case w.IsAppend:
		return getAppendRange(w.Key, 0)
	case w.End != "":
		return w.getDeletedKeys()
	}
	return keyrange.ForKey(w.Key)
}

// InvalidatesRead reports whether the resolution of in, an intent at revision whose attempt has committed at timestamp,
// makes read stale. That need not last: a read of absent keys is valid again once a range deletion has been compacted.
func (in *Intent) InvalidatesRead(read Read, revision, timestamp uint64) bool {
	return !read.IsChained && read.Revision <= revision && !slices.Contains(read.Observed, in.ID) && in.ChangesRange(read.Keys, timestamp)
}

// FindIntent returns the intent of an attempt, or nil.
func (h *Contents) FindIntent(id tree.TransactionID) *Intent {
	if h.index.lacksRecord(recordIntent, foldID(id)) {
		return nil
	}
	for index := range h.Intents {
		if h.Intents[index].ID == id {
			return &h.Intents[index]
		}
	}
	return nil
}

// HasWritesOf reports whether an attempt has tentative writes in h.
func (h *Contents) HasWritesOf(id tree.TransactionID) bool {
	in := h.FindIntent(id)
	return in != nil && len(in.Writes) > 0
}

// GetRemoteAppenders returns the attempts, except excluded, that have an intent to append to
// prefix and a status object other than h. They may have committed above the clock of h.
func (h *Contents) GetRemoteAppenders(prefix string, excluded tree.TransactionID) (owners []Owner) {
	for index := range h.Intents {
		if in := &h.Intents[index]; in.ID != excluded && !h.Keys.ContainsKey(in.PrimaryKey) &&
			slices.ContainsFunc(in.Writes, func(w TentativeWrite) bool { return w.IsAppend && w.Key == prefix }) {
			owners = append(owners, in.Owner)
		}
	}
	return owners
}

// HasWideLocks reports whether a wide attempt holds locks in h.
func (h *Contents) HasWideLocks() bool {
	return slices.ContainsFunc(h.Intents, func(in Intent) bool { return in.IsWide() && len(in.Locks) > 0 })
}

// FindBlockers returns the other attempts whose intents must be resolved before r can apply.
func (h *Contents) FindBlockers(r *Request) []Owner { return h.findFirstBlockers(r, len(h.Intents)) }

func (h *Contents) findFirstBlockers(r *Request, maxCount int) (blockers []Owner) {
	var requested keyrange.Set
	var selected Intent
	requestCount, comparedCount := len(r.Writes)+len(r.Reads), 0
	var probes keyProbes
	if h.index != nil && len(h.Intents) > 0 {
		probes = r.appendProbes(make(keyProbes, 0, maxFilteredKeyCount))
	}
	for index := 0; index < len(h.Intents) && len(blockers) < maxCount; index++ {
		in := &h.Intents[index]
		if in.keys.excludesKeys(probes) || in.ID == r.Owner.ID || in.IsBarrier() || in.isQueuedBehind(&r.Owner) {
			continue
		}
		if comparedCount += len(in.Writes) + len(in.Locks); min(requestCount, comparedCount) > maxPairwiseCount {
			if requested == nil {
				requested = r.getKeys()
			}
			selected = in.selectItems(requested)
			in = &selected
		}
		if in.conflictsWith(r, h.Clock+1) {
			blockers = append(blockers, in.Owner)
		}
	}
	if len(blockers) == 0 {
		return h.findSpaceBlockers(r)
	}
	return blockers
}

// isQueuedBehind reports whether the intent has only advisory locks, and is younger than owner.
func (in *Intent) isQueuedBehind(owner *Owner) bool {
	return len(in.Writes) == 0 && !in.HasPriorityOver(owner) && !slices.ContainsFunc(in.Locks, func(lock Lock) bool { return !lock.IsAdvisory })
}

// maxPairwiseCount is the count of items up to which comparing all pairs is faster than sorting.
const maxPairwiseCount = 6

// getKeys returns the keys that r reads or may write.
func (r *Request) getKeys() keyrange.Set {
	ranges := make([]keyrange.Range, 0, len(r.Reads)+len(r.Writes))
	for _, read := range r.Reads {
		ranges = append(ranges, read.Keys)
	}
	for index := range r.Writes {
		target := r.Writes[index].getTarget()
		ranges = append(ranges, target.getSpan())
	}
	return keyrange.NewSet(ranges...)
}

// getTarget returns a TentativeWrite with the keys of w.
func (w *Write) getTarget() TentativeWrite {
	return TentativeWrite{Key: w.Key, End: w.End, IsAppend: w.Operation == OperationAppend}
}

// selectItems returns the intent without the writes and locks that are outside selected.
func (in Intent) selectItems(selected keyrange.Set) Intent {
	writes, locks, rest := in.Writes, in.Locks, selected
	in.Writes, in.Locks = nil, nil
	for index := range writes {
		w := &writes[index]
		if index > 0 && w.Key < writes[index-1].Key {
			rest = selected
		}
		for len(rest) > 0 && !rest[0].EndsAfter(w.Key) {
			rest = rest[1:]
		}
		if len(rest) > 0 && (rest[0].Start <= w.Key || (w.IsAppend || w.End != "") && rest.OverlapsRange(w.getSpan())) {
			in.Writes = append(in.Writes, *w)
		}
	}
	for _, lock := range locks {
		if selected.OverlapsRange(lock.Keys) {
			in.Locks = append(in.Locks, lock)
		}
	}
	return in
}

func (in *Intent) conflictsWith(r *Request, minTimestamp uint64) bool {
	hasPriority := in.HasPriorityOver(&r.Owner)
	for index := range in.Locks {
		if lock := &in.Locks[index]; (!lock.IsAdvisory || hasPriority) && lock.conflictsWith(r, minTimestamp) {
			return true
		}
	}
	if len(in.Writes) == 0 {
		return false
	}
	for index := range r.Reads {
		if in.HasWriteIn(r.Reads[index].Keys) {
			return true
		}
	}
	canStack := r.IsStackable && slices.EqualFunc(in.UnlockedReads, r.Owner.UnlockedReads,
		func(first, second Read) bool { return first.Keys == second.Keys })
	hasRangeDeletion := slices.ContainsFunc(in.Writes, func(w TentativeWrite) bool { return w.End != "" })
	for index := range r.Writes {
		write := &r.Writes[index]
		target := write.getTarget()
		if (hasRangeDeletion || target.End != "") && slices.ContainsFunc(in.Writes, func(other TentativeWrite) bool { return target.conflictsByRange(&other) }) {
			return true
		}
		if target.End == "" && slices.ContainsFunc(in.Writes, func(other TentativeWrite) bool {
			if target.IsAppend || other.IsAppend {
				return target.mayAppendAt(&other, r.Owner.ID) || other.mayAppendAt(&target, in.ID)
			}
			isStacked := canStack && other.IsStackable && write.IsUnconditional()
			return other.Key == write.Key && !isStacked
		}) {
			return true
		}
	}
	return false
}

// mayAppendAt reports whether w, a write of the attempt id, is an append that can get the key of other, which is no append.
func (w *TentativeWrite) mayAppendAt(other *TentativeWrite, id tree.TransactionID) bool {
	if !w.IsAppend || other.IsAppend {
		return false
	}
	prefix, timestamp, isAppendKey := ParseAppendKey(other.Key)
	return isAppendKey && prefix == w.Key && other.Key == GetAppendKey(prefix, timestamp, id, w.Sequence)
}

func (l *Lock) conflictsWith(r *Request, minTimestamp uint64) bool {
	for index := 0; index < len(r.Reads) && l.IsExclusive; index++ {
		if l.Keys.OverlapsRange(r.Reads[index].Keys) {
			return true
		}
	}
	for index := range r.Writes {
		if target := r.Writes[index].getTarget(); target.overlapsRange(l.Keys, minTimestamp) {
			return true
		}
	}
	return false
}

// placeIntent adds writes and locks to the attempt's intent. Once that has writes, only its locks change.
func (h *Head) placeIntent(owner Owner, writes []TentativeWrite, locks []Lock) {
	in := h.FindIntent(owner.ID)
	if in == nil {
		h.Intents = append(h.Intents, Intent{})
		in = &h.Intents[len(h.Intents)-1]
	}
	if in.Locks = slices.Concat(in.Locks, locks); len(in.Writes) == 0 {
		in.Owner, in.MinTimestamp = owner, h.Clock+1
	}
	in.Writes = slices.Concat(in.Writes, writes)
	h.index.addIntent(in)
}

// resolveIntent turns an attempt's intent into versions, or drops it.
func (h *Head) resolveIntent(status Status) {
	in := h.FindIntent(status.ID)
	if in == nil || in.Attempt != status.Attempt {
		return
	}
	if status.State == StateCommitted {
		h.addVersions(in.Writes, status)
	} else {
		h.Load.discountRequest(in)
	}
	h.removeIntent(in)
}

// removeIntent moves the intents before removed, an element of h.Intents. Those are few, because the oldest are resolved first.
func (h *Head) removeIntent(removed *Intent) {
	position := 0
	for &h.Intents[position] != removed {
		position++
	}
	copy(h.Intents[1:], h.Intents[:position])
	h.Intents = h.Intents[1:]
}

// restrictIntents returns the parts of intents that are in keys.
func restrictIntents(intents []Intent, keys keyrange.Range) (restricted []Intent) {
	for _, in := range intents {
		in.Writes = slices.Clone(in.Writes)
		for index := range in.Writes {
			if w := &in.Writes[index]; w.End != "" && w.overlapsRange(keys, 0) {
				shared := w.getDeletedKeys().IntersectRange(keys)
				w.Key, w.End = shared.Start, shared.End
			}
		}
		in.Writes = slices.DeleteFunc(in.Writes, func(w TentativeWrite) bool { return !keys.ContainsKey(w.getRoutingKey()) })
		in.Locks = slices.DeleteFunc(slices.Clone(in.Locks), func(lock Lock) bool { return !keys.OverlapsRange(lock.Keys) })
		if len(in.Writes)+len(in.Locks) > 0 {
			restricted = append(restricted, in)
		}
	}
	return restricted
}
