// Package dataset defines the keys and values of the benchmarks. Every loaded
// record is a pure function of Parameters, so that a loader and a checker need
// no memory per record.
package dataset

import (
	"math"
	"math/big"
	"time"
)

// Record counts of one org.
const (
	ChannelCount = 64
	MemberCount  = 100
	AgentCount   = 75
	// IdentityCount is the number of members and agents, in that order.
	IdentityCount = MemberCount + AgentCount
	SettingCount  = 16
	// HistoryDepth is the number of versions that every pointer gets before any
	// org gets additional publishes.
	HistoryDepth = 20

	minEventCount = 100
	// minOrgRecordCount counts a pointer, a config and a slug per channel, and a
	// record and an index entry per identity.
	minOrgRecordCount = 3*ChannelCount + minEventCount + 2*IdentityCount + SettingCount
	// SteadyOrgRecordCount gives every pointer a second version. Only a record that
	// has been rewritten stays in its head, as all pointers of a live org do.
	SteadyOrgRecordCount = minOrgRecordCount + ChannelCount
	// recordsPerPublish counts a slug, a config, a pointer version and an event.
	recordsPerPublish = 4
)

// Key ranges outside the orgs, in key order.
const (
	// EventPrefix holds the events of the org EventOrg.
	EventPrefix = "events/"
	// GlobalKey is the record that every publish of shared-read reads.
	GlobalKey   = "global/flags"
	indexPrefix = "index/"
	orgPrefix   = "org/"
	slugPrefix  = "slug/"
	// StateIndexPrefix holds the non-unique index of hot-index.
	StateIndexPrefix = "table/"
)

const emailDomain = "@example.com"

// EventOrg stands for the owner of the events under EventPrefix.
const EventOrg = -1

const (
	maxIndexPartitionSize = 200_000
	loadedSkew            = 0.8
	loadedTimeSpan        = uint64(3 * 365 * 24 * time.Hour / time.Microsecond)
	// indexMultiplier is a prime above every identity count, so multiplication
	// by it permutes the identities.
	indexMultiplier = 2654435761
)

// Parameters determine a dataset.
type Parameters struct {
	Seed     uint64
	OrgCount int
	// RecordCount is the requested number of versions in orgs, slugs and the index.
	RecordCount int
	// EventCount is the number of events under EventPrefix.
	EventCount           int
	SlugPartitionCount   int
	StatusPartitionCount int
	// OrgPartitionCount, if set, groups neighboring orgs into about this many partitions of similar load.
	OrgPartitionCount int
	// HasOwners selects the layout of peer mode for the indexes.
	HasOwners bool
	// UsesTables stores the orgs, slugs and the index with package table.
	UsesTables bool
	// IsEmpty means that nothing is loaded.
	IsEmpty bool
	// EndTime is above every loaded timestamp, in microseconds since the Unix epoch.
	EndTime uint64
}

// SelectTopOrgs returns p with only the orgCount busiest orgs, which keep their sizes.
func (p Parameters) SelectTopOrgs(orgCount int) Parameters {
	full := NewDataset(p)
	extraPublishCount := int(full.popularity.GetTopShare(orgCount) * float64(full.extraPublishCount))
	p.OrgCount, p.RecordCount = orgCount, orgCount*(minOrgRecordCount+(full.pointerDepth-1)*ChannelCount)+extraPublishCount*recordsPerPublish
	return p
}

// Dataset computes the records of Parameters. An org is its popularity rank.
type Dataset struct {
	Parameters
	popularity Zipf
	// pointerDepth is the minimum number of versions of a pointer.
	pointerDepth int
	// extraPublishCount is the number of publishes spread by popularity.
	extraPublishCount int
	// inverseMultiplier maps an identity to its position in the index.
	inverseMultiplier uint64
}

// NewDataset returns the dataset of parameters. A RecordCount below what the
// workloads need in each org is raised to that minimum.
func NewDataset(parameters Parameters) *Dataset {
	d := &Dataset{Parameters: parameters, popularity: NewZipf(parameters.OrgCount, loadedSkew)}
	if d.OrgCount == 0 {
		return d
	}
	spareCount := max(0, d.RecordCount-d.OrgCount*minOrgRecordCount)
	d.pointerDepth = min(HistoryDepth, 1+spareCount/(d.OrgCount*ChannelCount))
	d.extraPublishCount = (spareCount - (d.pointerDepth-1)*d.OrgCount*ChannelCount) / recordsPerPublish
	d.inverseMultiplier = new(big.Int).ModInverse(big.NewInt(indexMultiplier), big.NewInt(int64(d.getIndexSize()))).Uint64()
	return d
}

// GetRecordCount returns the number of loaded versions.
func (d *Dataset) GetRecordCount() int {
	if d.IsEmpty {
		return 0
	}
	return d.EventCount + d.OrgCount*(minOrgRecordCount+(d.pointerDepth-1)*ChannelCount) + d.extraPublishCount*recordsPerPublish
}

// GetOrgPrefix returns the prefix of all keys of org. Popular orgs are not adjacent.
func GetOrgPrefix(org int) string {
	return formatKey(orgPrefix, uint64(org+1)*indexMultiplier, 8) + "/"
}

// GetEventPrefix returns the prefix to which the events of org are appended.
func GetEventPrefix(org int) string {
	if org == EventOrg {
		return EventPrefix
	}
	return GetOrgPrefix(org) + "audit/"
}

// GetPointerKey returns the key that names the active config version of a channel.
func GetPointerKey(org, channel int) string {
	return formatKey(GetOrgPrefix(org)+"channel/", uint64(channel), 2)
}

// GetConfigPrefix returns the prefix that a version's ID completes to its key.
func GetConfigPrefix(org int) string { return GetOrgPrefix(org) + "config/" }

// GetMemberPrefix returns the prefix of the members of org.
func GetMemberPrefix(org int) string { return GetOrgPrefix(org) + "member/" }

// GetSettingPrefix returns the prefix of the settings of org.
func GetSettingPrefix(org int) string { return GetOrgPrefix(org) + "setting/" }

// GetSettingKey returns the key of a setting. Indexes below SettingCount are loaded.
func GetSettingKey(org, index int) string { return formatKey(GetSettingPrefix(org), uint64(index), 4) }

// GetSlugKey returns the key of a slug.
func GetSlugKey(slug uint64) string { return formatKey(slugPrefix, slug, 16) }

// GetIdentityKey returns the key of a member or an agent. Keys of one kind
// ascend with identity.
func (d *Dataset) GetIdentityKey(org, identity int) string {
	prefix := GetMemberPrefix(org)
	if identity >= MemberCount {
		prefix = GetOrgPrefix(org) + "agent/"
	}
	return formatKey(prefix, d.spreadPosition(identity, IdentityCount, uint64(org)), 16)
}

// GetIndexKey returns the key of the unique index entry whose value is
// GetIdentityKey(org, identity).
func (d *Dataset) GetIndexKey(org, identity int) string {
	return d.getIndexKeyAt(int(uint64(org*IdentityCount+identity) * d.inverseMultiplier % uint64(d.getIndexSize())))
}

func (d *Dataset) getIndexKeyAt(position int) string {
	return formatKey(indexPrefix, d.spreadPosition(position, d.getIndexSize(), 0), 16) + emailDomain
}

func (d *Dataset) getIndexSize() int { return d.OrgCount * IdentityCount }

// GetSlugCount returns the number of loaded slugs.
func (d *Dataset) GetSlugCount() int {
	if d.IsEmpty {
		return 0
	}
	return d.OrgCount*ChannelCount + d.extraPublishCount
}

// GetLoadedSlug returns the loaded slug at position in key order.
func (d *Dataset) GetLoadedSlug(position int) uint64 {
	return d.spreadPosition(position, d.GetSlugCount(), 1)
}

// spreadPosition maps 0..count-1 to random-looking numbers, in ascending order.
func (d *Dataset) spreadPosition(position, count int, stream uint64) uint64 {
	stride := math.MaxUint64 / uint64(count)
	return uint64(position)*stride + HashNumbers(d.Seed, stream, uint64(position))%stride
}

// GetEventSeries returns the timestamps of the loaded events of org.
func (d *Dataset) GetEventSeries(org int) Series {
	if d.IsEmpty {
		return Series{}
	}
	count, maxCount := d.EventCount, d.EventCount
	if org != EventOrg {
		extraCount := d.popularity.getPortion(org, d.extraPublishCount)
		count, maxCount = minEventCount+extraCount, HistoryDepth*ChannelCount+extraCount
	}
	step := loadedTimeSpan / uint64(maxCount+1)
	return Series{Newest: d.EndTime - step, Step: step, Count: count}
}

// GetPointerSeries returns the timestamps of the loaded versions of a pointer.
// Loaded publishes use the channels in rotation, from the newest backwards.
func (d *Dataset) GetPointerSeries(org, channel int) Series {
	if d.IsEmpty {
		return Series{}
	}
	events := d.GetEventSeries(org)
	publishCount := d.pointerDepth*ChannelCount + events.Count - minEventCount
	return Series{
		Newest: events.GetTimestamp(channel),
		Step:   events.Step * ChannelCount,
		Count:  (publishCount - channel + ChannelCount - 1) / ChannelCount,
	}
}

// getLoadedID returns the ID of the loaded publish at timestamp.
func (d *Dataset) getLoadedID(org, channel int, timestamp uint64) ID {
	return d.NewID(timestamp, HashNumbers(d.Seed, uint64(org), timestamp), org, channel)
}

// GetLoadedEventKey returns the key of the loaded event that has age newer ones.
func (d *Dataset) GetLoadedEventKey(org, age int) string {
	return getAppendKey(GetEventPrefix(org), d.getLoadedID(org, age%ChannelCount, d.GetEventSeries(org).GetTimestamp(age)))
}

// IsLoadedSlug reports whether GetLoadedSlug returns slug for some position.
func (d *Dataset) IsLoadedSlug(slug uint64) bool {
	count := d.GetSlugCount()
	return count > 0 && d.GetLoadedSlug(int(slug/(math.MaxUint64/uint64(count)))) == slug
}
