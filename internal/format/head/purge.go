package head

import (
	"slices"
	"strconv"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/manifest"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

const (
	// FlagErased marks a stub: a version whose value has been erased.
	FlagErased tree.Flags = 1 << 4
	// FlagExpired marks a tombstone that a retention policy has written.
	FlagExpired tree.Flags = 1 << 5
)

// Purge is a head's task to remove versions that are no longer current. It changes no
// current value of the application. Whoever flushes the head does a step of it, so it never races with a flush.
type Purge struct {
	ID uint64
	// Ranges and Pattern select the keys.
	Ranges  keyrange.Set
	Pattern keyrange.Pattern
	// A value is removed if it was written by MaxTimestamp and replaced or deleted by MaxEndTimestamp.
	// A tombstone is removed if it was written by MaxEndTimestamp and no earlier version remains.
	MaxTimestamp, MaxEndTimestamp uint64
	// The commit records up to MaxStatusTimestamp are removed. The sender has made sure that no head has an intent of those attempts.
	MaxStatusTimestamp uint64
	// Removal is that of the floor that the purge raises on Scope. With RemovalNone it raises no
	// floor and leaves a stub of each version.
	Removal Removal
	Scope   keyrange.Range
	// OmitsFloor is set in a standby, which has copied the exact floors of its primary.
	OmitsFloor bool
	// Cursor is the history key below which the purge is complete.
	Cursor string
	// Scrub, if set, makes the purge remove no version, and clear sections of the manifests up to MaxEndTimestamp instead. It needs format 4.
	Scrub manifest.Scrub
}

// IsScrub reports whether p.Scrub is set.
func (p Purge) IsScrub() bool { return p.Scrub.LastIndexID != 0 }

// GetSize estimates the bytes of the encoded purge.
func (p Purge) GetSize() int {
	size := 64
	for _, keys := range p.Ranges {
		size += len(keys.Start) + len(keys.End)
	}
	return size
}

// Compaction is the progress that an InstallFlush has made on a purge or on range deletions.
type Compaction struct {
	// DeletionCount is the count of the head's leading range deletions that it has worked on.
	// PurgeNumber is one more than the index of its purge, or 0.
	DeletionCount, PurgeNumber uint64
	// Cursor is the history key below which their work is complete. If it is empty, all is.
	Cursor string
	// Floor covers what was removed without a stub.
	Floor HistoryFloor
	// MaxPurgedTimestamp is the highest timestamp of a value that was removed.
	MaxPurgedTimestamp uint64
	// Further has the progress on other purges, by ascending and higher PurgeNumber. It needs format 4.
	Further []Compaction
}

// NeedsCompaction reports whether h has a range deletion or a purge.
func (h *Head) NeedsCompaction() bool { return len(h.RangeDeletions)+len(h.Purges) > 0 }

// HasPurge reports whether a part of the purge id is unfinished in h.
func (h *Head) HasPurge(id uint64) bool {
	return slices.ContainsFunc(h.Purges, func(purge Purge) bool { return purge.ID == id })
}

// applyPurge adds the task of a KindPurge and records its result.
func (h *Head) applyPurge(r *Request, maxFloorCount int) {
	h.addResult(Result{RequestID: r.ID, BaseRevision: r.BaseRevision})
	h.Purges = slices.Concat(h.Purges, restrictPurges([]Purge{r.Edit.Purge}, h.Keys))
	h.HistoryFloors = h.HistoryFloors.markTrimmedAsErased(r.Edit.Purge, maxFloorCount)
	if floor := r.Edit.Compaction.Floor; floor.Timestamp != 0 {
		h.RaiseHistoryFloors(HistoryFloors{floor})
		h.HistoryFloors = h.HistoryFloors.limitFloors(maxFloorCount)
	}
	h.MaxPurgedTimestamp = max(h.MaxPurgedTimestamp, r.Edit.Compaction.MaxPurgedTimestamp) // A standby copies it.
	if r.Edit.Purge.Removal.ErasesKeys() {
		h.recordPurgeClock(r.Edit.Purge.ID)
		h.Load.Separators = nil
	}
}

// forgetRequests applies a KindForget. Statuses and results hold copies of keys.
func (h *Head) forgetRequests(r *Request, wallTime uint64) {
	h.LowWatermark = min(r.BaseRevision+1, h.Revision)
	h.pruneRecords(wallTime)
}

// recordCompaction applies c. Between two tree versions both lists only grow at their ends, so its indexes are valid.
func (h *Head) recordCompaction(c *Compaction, maxFloorCount int) {
	for _, further := range slices.Backward(c.Further) {
		h.recordCompaction(&further, maxFloorCount)
	}
	if count := min(c.DeletionCount, uint64(len(h.RangeDeletions))); count > 0 {
		var unfinished RangeDeletions
		for _, d := range h.RangeDeletions[:count] {
			if d.Cursor = max(d.Cursor, c.Cursor); c.Cursor != "" {
				unfinished = append(unfinished, d)
			}
		}
		h.RangeDeletions = slices.Concat(unfinished.restrictDeletions(h.Keys), h.RangeDeletions[count:])
	}
	if number := c.PurgeNumber; number > 0 && number <= uint64(len(h.Purges)) {
		if c.Floor.Timestamp+c.MaxPurgedTimestamp != 0 {
			h.recordPurgeClock(h.Purges[number-1].ID)
		}
		var unfinished []Purge
		if purge := h.Purges[number-1]; c.Cursor != "" {
			purge.Cursor = c.Cursor
			unfinished = restrictPurges([]Purge{purge}, keyrange.Range{Start: GetKeyOfBound(c.Cursor)})
		}
		h.Purges = slices.Concat(h.Purges[:number-1], h.Purges[number:], unfinished) // The purges take turns.
		h.HistoryFloors = h.HistoryFloors.AddFloors(c.Floor).limitFloors(maxFloorCount)
		if c.Floor.Removal.IsCollectionWide() {
			for _, purge := range h.Purges { // A pending erasure no longer finds the trimmed versions.
				h.HistoryFloors = h.HistoryFloors.markTrimmedAsErased(purge, maxFloorCount)
			}
		}
		h.MaxPurgedTimestamp = max(h.MaxPurgedTimestamp, c.MaxPurgedTimestamp)
	}
}

// restrictPurges returns the parts of purges that are in keys.
func restrictPurges(purges []Purge, keys keyrange.Range) (restricted []Purge) {
	for _, purge := range purges {
		if purge.Ranges = purge.Ranges.IntersectRange(keys); len(purge.Ranges) > 0 {
			purge.Cursor = restrictCursor(purge.Cursor, purge.Ranges[0].Start)
			restricted = append(restricted, purge)
		}
	}
	return restricted
}

// GetKeyOfBound returns the key whose partition contains a bound of the history
// tree. A bound is a prefix of a history key, possibly with its last byte incremented.
func GetKeyOfBound(bound string) string {
	key := make([]byte, 0, len(bound))
	for index := 0; index < len(bound); index++ {
		octet := bound[index]
		if octet == 0 {
			if index++; index == len(bound) || bound[index] != 0xff {
				break
			}
		}
		key = append(key, octet)
	}
	return string(key)
}

// ParseAppendKey is the inverse of GetAppendKey. It also accepts the key of a marker of package streams.
func ParseAppendKey(key string) (prefix string, timestamp uint64, isAppend bool) {
	length := len(key) - AppendSuffixSize
	if length < 0 || key[length:length+len(appendMarker)] != appendMarker {
		return "", 0, false
	}
	const markerDigitOffset = AppendSuffixSize - 3
	for offset := 1; offset < AppendSuffixSize; offset++ {
		if digit := key[length+offset]; (digit < '0' || digit > '9') && (digit < 'a' || digit > 'v' || digit > 'f' && offset != markerDigitOffset) {
			return "", 0, false
		}
	}
	timestamp, _ = strconv.ParseUint(key[length+1:length+17], 16, 64) // It has 16 digits.
	return key[:length], timestamp, true
}

// RecordExpiry keeps MaxExpiredTimestamp current for a new version.
func (h *Head) RecordExpiry(version *tree.Entry) {
	if version.Flags&FlagExpired == 0 {
		return
	}
	if _, timestamp, isAppend := ParseAppendKey(version.Key); isAppend {
		h.MaxExpiredTimestamp = max(h.MaxExpiredTimestamp, timestamp)
	}
}

// GetExpiryBound is MaxExpiredTimestamp that includes the intents.
func (h *Contents) GetExpiryBound() uint64 {
	bound := h.MaxExpiredTimestamp
	for index := range h.Intents {
		for _, write := range h.Intents[index].Writes {
			if write.Flags&FlagExpired != 0 {
				_, timestamp, _ := ParseAppendKey(write.Key)
				bound = max(bound, timestamp)
			}
		}
	}
	return bound
}

// PutPattern appends pattern.
func PutPattern(e *codec.Encoder, pattern keyrange.Pattern) {
	e.PutUint(pattern.Offset)
	e.PutUint(pattern.ElementCount)
	e.PutString(pattern.Infix)
	e.PutByte(byte(pattern.Records))
}

// GetPattern reads what PutPattern wrote.
func GetPattern(d *codec.Decoder) keyrange.Pattern {
	return keyrange.Pattern{Offset: d.GetUint(), ElementCount: d.GetUint(), Infix: d.GetString(), Records: keyrange.RecordFilter(d.GetByte())}
}

// putPurgedRange omits the end of a single key, of which a purge has thousands.
func putPurgedRange(e *codec.Encoder, keys keyrange.Range) {
	e.PutString(keys.Start)
	if e.PutBool(keys.IsSingleKey()); !keys.IsSingleKey() {
		e.PutString(keys.End)
	}
}

func getPurgedRange(d *codec.Decoder) keyrange.Range {
	start := d.GetString()
	if isSingleKey := d.GetBool(); isSingleKey {
		return keyrange.ForKey(start)
	}
	return keyrange.Range{Start: start, End: d.GetString()}
}

// These bits encode Purge.OmitsFloor and Purge.IsScrub in the byte of its Removal.
const omitsFloorBit, scrubBit StoredRemoval = 1 << 7, 1 << 6

// PutPurge appends purge.
func PutPurge(e *codec.Encoder, purge Purge) {
	e.PutUint(purge.ID)
	codec.PutList(e, purge.Ranges, putPurgedRange)
	removal, pattern := EncodeRemoval(purge.Removal, purge.Pattern)
	PutPattern(e, pattern)
	e.PutUint(purge.MaxTimestamp)
	e.PutUint(purge.MaxEndTimestamp)
	e.PutUint(purge.MaxStatusTimestamp)
	if purge.OmitsFloor {
		removal |= omitsFloorBit
	}
	if purge.IsScrub() {
		removal |= scrubBit
	}
	e.PutByte(byte(removal))
	e.PutRange(purge.Scope)
	if e.PutString(purge.Cursor); purge.IsScrub() {
		manifest.PutScrub(e, purge.Scrub)
	}
}

// GetPurge reads what PutPurge wrote.
func GetPurge(d *codec.Decoder) Purge {
	purge := Purge{ID: d.GetUint(), Ranges: codec.GetList(d, getPurgedRange), Pattern: GetPattern(d), MaxTimestamp: d.GetUint(), MaxEndTimestamp: d.GetUint(), MaxStatusTimestamp: d.GetUint()}
	removal := StoredRemoval(d.GetByte())
	purge.Scope, purge.Cursor, purge.OmitsFloor = d.GetRange(), d.GetString(), removal&omitsFloorBit != 0
	purge.Removal, purge.Pattern = DecodeRemoval(removal&^(omitsFloorBit|scrubBit), purge.Pattern, purge.Scope)
	if removal&scrubBit != 0 {
		purge.Scrub = manifest.GetScrub(d)
	}
	return purge
}

// furtherBit, in the stored DeletionCount, says that Compaction.Further follows.
const furtherBit = 1 << 32

func putCompaction(e *codec.Encoder, c *Compaction) {
	if len(c.Further) == 0 {
		e.PutUint(c.DeletionCount)
		putProgress(e, *c)
		return
	}
	e.PutUint(c.DeletionCount | furtherBit)
	putProgress(e, *c)
	codec.PutList(e, c.Further, putProgress)
}

func getCompaction(d *codec.Decoder) Compaction {
	deletionCount := d.GetUint()
	c := getProgress(d)
	if c.DeletionCount = deletionCount &^ furtherBit; deletionCount&furtherBit != 0 {
		c.Further = codec.GetList(d, getProgress)
	}
	return c
}

func putProgress(e *codec.Encoder, c Compaction) {
	e.PutUint(c.PurgeNumber)
	e.PutString(c.Cursor)
	putHistoryFloor(e, c.Floor, false)
	e.PutUint(c.MaxPurgedTimestamp)
}

func getProgress(d *codec.Decoder) Compaction {
	return Compaction{PurgeNumber: d.GetUint(), Cursor: d.GetString(), Floor: getHistoryFloor(d), MaxPurgedTimestamp: d.GetUint()}
}

// putRemovals appends the fields of h that concern removed versions.
func (h *Head) putRemovals(e *codec.Encoder) {
	codec.PutList(e, h.HistoryFloors, func(e *codec.Encoder, floor HistoryFloor) { putHistoryFloor(e, floor, h.HasFormat(codec.Format4)) })
	codec.PutList(e, h.RangeDeletions, putRangeDeletion)
	codec.PutList(e, h.Purges, PutPurge)
	e.PutUint(h.MaxPurgedTimestamp)
	e.PutUint(h.MaxExpiredTimestamp)
	if h.HasFormat(codec.Format3) {
		h.putReplication(e)
	}
}

func (h *Head) getRemovals(d *codec.Decoder) {
	h.HistoryFloors, h.RangeDeletions, h.Purges = codec.GetList(d, getHistoryFloor), codec.GetList(d, getRangeDeletion), codec.GetList(d, GetPurge)
	h.MaxPurgedTimestamp, h.MaxExpiredTimestamp = d.GetUint(), d.GetUint()
	if h.HasFormat(codec.Format3) {
		h.getReplication(d)
	}
}
