package inherit

import (
	"regexp"
	"strings"
	"sync"
)

// CopyRule says what a copy has of a kind.
type CopyRule int

// The zero value is no rule.
const (
	// Transferred content travels as versions, floors or a lineage, in the lines of an export or the requests of a pass.
	Transferred CopyRule = iota + 1
	// Inherited content travels in a State.
	Inherited
	// Rebuilt content is derived in the copy, from what is transferred or from its own creation.
	Rebuilt
	// Omitted content belongs to the location or the running processes of the source.
	Omitted
)

// ErasureRule says why a kind has no erased key or value once an erasure has finished in its location.
type ErasureRule int

// The zero value is no rule.
const (
	// NoData kinds hold no key or value of a record.
	NoData ErasureRule = iota + 1
	// Rewritten kinds lose the erased data by a purge, a merge or the next pass of a standby.
	Rewritten
	// Emptied kinds are overwritten with 0 bytes.
	Emptied
)

// Kind is one kind of stored content.
type Kind struct {
	// Objects is a regular expression for the whole names of its objects, in which DB stands for a database ID. HeadFields
	// and Fences instead list fields of head.Head, and the functions of package head that return fences.
	Objects, HeadFields, Fences string
	// Load is the rule for a restore and for the import of a whole export. Standby is that for a standby, once it is promoted.
	Load, Standby CopyRule
	Erasure       ErasureRule

	carrier *carrier
}

// Kinds has everything that a location stores. Tests fail for a name, a head field or a fence that has no row.
// To pass new content on to all copies, add a field to State, and give its row a carrier.
var Kinds = []Kind{
	{Objects: `descriptor|DB/directory/.*`, Load: Rebuilt, Standby: Rebuilt, Erasure: Rewritten},
	{Objects: `descriptor-created|DB/legacy-values|DB/last-loaded-timestamp`, Load: Rebuilt, Standby: Rebuilt, Erasure: NoData},
	{Objects: `DB/heads/.*`, Load: Transferred, Standby: Transferred, Erasure: Rewritten},
	{Objects: `DB/objects/.*`, Load: Transferred, Standby: Transferred, Erasure: Emptied},
	{Objects: `DB/origin|DB/ancestors`, Load: Transferred, Standby: Transferred, Erasure: NoData},
	{Objects: `DB/retention/registry`, Load: Inherited, Standby: Inherited, Erasure: NoData, carrier: retentionCarrier},
	{Objects: `DB/clock-reports|DB/clock-lags`, Load: Inherited, Standby: Inherited, Erasure: NoData, carrier: clockLagCarrier},
	{Objects: `imports/job-.*|DB/inherited-loads`, Load: Inherited, Standby: Inherited, Erasure: NoData, carrier: loadCarrier},
	{Objects: `imports/.*|probe|versioned-bucket`, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/standby/(checkpoint|state)`, Load: Omitted, Standby: Rebuilt, Erasure: NoData},
	{Objects: `DB/standby/pass`, Load: Omitted, Standby: Rebuilt, Erasure: Rewritten},
	{Objects: `DB/standby/successor`, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/standby/purges`, Load: Omitted, Standby: Omitted, Erasure: Rewritten},
	{Objects: `DB/(seed|blocks)/.*`, Load: Omitted, Standby: Omitted, Erasure: Emptied},
	{Objects: `DB/load/.*|DB/outboxes/.*`, Load: Omitted, Standby: Omitted, Erasure: Rewritten},
	{Objects: `DB/exports/.*|DB/last-backup|DB/sweep-schedule|DB/retention/.*|DB/timestamp-oracle`, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/(members|leases|contention|activity)/.*|DB/table-writers`, Load: Omitted, Standby: Omitted, Erasure: NoData},

	{HeadFields: "Live History LiveRoot HistoryRoot RangeDeletions HistoryFloors", Load: Transferred, Standby: Transferred, Erasure: Rewritten},
	{HeadFields: "MaxPurgedTimestamp", Load: Transferred, Standby: Transferred, Erasure: NoData},
	{HeadFields: "Keys OriginalEnd Parent Links Absorber MergeBoundaries Load", Load: Rebuilt, Standby: Rebuilt, Erasure: Rewritten},
	{HeadFields: "FormatVersion Clock MaxCommitTimestamp MaxExpiredTimestamp Fences", Load: Rebuilt, Standby: Rebuilt, Erasure: NoData},
	{HeadFields: "CopiedSequences", Load: Omitted, Standby: Rebuilt, Erasure: NoData},
	{HeadFields: "Intents Statuses Results Purges", Load: Omitted, Standby: Omitted, Erasure: Rewritten},
	{HeadFields: "Phase Retirement HasAbsorbed HasFrozenNeighbor IsCopied Revision LowWatermark Checkpoints MaxWallTime", Load: Omitted, Standby: Omitted, Erasure: NoData},
	{HeadFields: "TreeVersion FlushedStatusBound SweptRevision LegacyRevision Garbage PurgeClocks Lease", Load: Omitted, Standby: Omitted, Erasure: NoData},

	{Fences: "NewClockOffsetFence", Load: Inherited, Standby: Inherited, Erasure: NoData, carrier: clockOffsetCarrier},
	{Fences: "NewClockOffsetReservation NewReadOnlyFence GetReadOnlySequence NewOracleFence", Load: Omitted, Standby: Omitted, Erasure: NoData},
}

var getObjectPatterns = sync.OnceValue(func() (patterns []*regexp.Regexp) {
	for _, kind := range Kinds {
		patterns = append(patterns, regexp.MustCompile("^(?:"+strings.ReplaceAll(kind.Objects, "DB", "[0-9a-f]{16}")+")$"))
	}
	return patterns
})

// FindObjectKind returns the first of Kinds that has the object name.
func FindObjectKind(name string) (_ Kind, isFound bool) {
	for index, pattern := range getObjectPatterns() {
		if name != "" && pattern.MatchString(name) {
			return Kinds[index], true
		}
	}
	return Kind{}, false
}
