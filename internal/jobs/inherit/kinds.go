package inherit

import (
	"regexp"
	"strings"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/storeio"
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
	// Objects has names, separated by |, in which DB stands for a database ID and .* for any text. HeadFields
	// and Fences instead list fields of head.Head, and the functions of package head that return fences.
	Objects, HeadFields, Fences string
	// Envelope is the kind of the objects in ListFixedNames.
	Envelope codec.Kind
	// Load is the rule for a restore and for the import of a whole export. Standby is that for a standby, once it is promoted.
	Load, Standby CopyRule
	Erasure       ErasureRule

	carrier *carrier
}

// Kinds has everything that a location stores. Tests fail for a name, a head field or a fence that has no row.
// To pass new content on to all copies, add a field to State, and give its row a carrier.
var Kinds = []Kind{
	{Objects: `descriptor|DB/directory/.*`, Load: Rebuilt, Standby: Rebuilt, Erasure: Rewritten},
	{Objects: `DB/legacy-values`, Envelope: codec.KindProbe, Load: Rebuilt, Standby: Rebuilt, Erasure: NoData},
	{Objects: `DB/last-loaded-timestamp`, Envelope: codec.KindImport, Load: Rebuilt, Standby: Rebuilt, Erasure: NoData},
	{Objects: `descriptor-created`, Load: Rebuilt, Standby: Rebuilt, Erasure: NoData},
	{Objects: `DB/heads/.*`, Load: Transferred, Standby: Transferred, Erasure: Rewritten},
	{Objects: `DB/objects/.*`, Load: Transferred, Standby: Transferred, Erasure: Emptied},
	{Objects: `DB/origin|DB/ancestors`, Envelope: codec.KindImport, Load: Transferred, Standby: Transferred, Erasure: NoData},
	{Objects: `DB/ancestor-keys`, Envelope: codec.KindImport, Load: Inherited, Standby: Inherited, Erasure: NoData, carrier: cursorKeyCarrier},
	{Objects: `DB/retention/registry`, Envelope: codec.KindRegistry, Load: Inherited, Standby: Inherited, Erasure: NoData, carrier: retentionCarrier},
	{Objects: `DB/clock-reports|DB/clock-lags`, Envelope: codec.KindClockReports, Load: Inherited, Standby: Inherited, Erasure: NoData, carrier: clockLagCarrier},
	{Objects: `imports/job-.*|DB/inherited-loads`, Envelope: codec.KindImport, Load: Inherited, Standby: Inherited, Erasure: NoData, carrier: loadCarrier},
	{Objects: `imports/.*|probe|versioned-bucket`, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/standby/checkpoint|DB/standby/state`, Envelope: codec.KindStandby, Load: Omitted, Standby: Rebuilt, Erasure: NoData},
	{Objects: `DB/standby/pass`, Envelope: codec.KindStandby, Load: Omitted, Standby: Rebuilt, Erasure: Rewritten},
	{Objects: `DB/standby/successor`, Envelope: codec.KindStandby, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/standby/purges`, Envelope: codec.KindStandby, Load: Omitted, Standby: Omitted, Erasure: Rewritten},
	{Objects: `DB/seed/.*|DB/blocks/.*`, Load: Omitted, Standby: Omitted, Erasure: Emptied},
	{Objects: `DB/load/.*|DB/outboxes/.*`, Load: Omitted, Standby: Omitted, Erasure: Rewritten},
	{Objects: `DB/last-backup`, Envelope: codec.KindSchedule, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/sweep-schedule`, Envelope: codec.KindSweepSchedule, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/timestamp-oracle`, Envelope: codec.KindOracle, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/exports/.*|DB/retention/.*`, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/members/roster`, Envelope: codec.KindRoster, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/members/assignment`, Envelope: codec.KindAssignment, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/activity/viewers`, Envelope: codec.KindViewers, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/members/.*|DB/activity/.*`, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/table-writers`, Envelope: codec.KindTableWriters, Load: Omitted, Standby: Omitted, Erasure: NoData},
	{Objects: `DB/leases/.*|DB/contention/.*`, Load: Omitted, Standby: Omitted, Erasure: NoData},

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

// ListFixedNames maps each name under the database's ID that has no variable part to its Envelope.
func ListFixedNames(names storeio.Names) map[string]codec.Kind {
	fixed := map[string]codec.Kind{}
	for _, kind := range Kinds {
		for pattern := range strings.SplitSeq(kind.Objects, "|") {
			if name, isInDatabase := strings.CutPrefix(pattern, "DB/"); isInDatabase && !strings.Contains(name, ".*") {
				fixed[names.GetDatabasePrefix()+name] = kind.Envelope
			}
		}
	}
	return fixed
}
