package dataset

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
)

// GetPartitions returns the partitions in key order: the events, the global
// record, the index, one per org, the slugs and the state index.
func (d *Dataset) GetPartitions() []Partition[admin.Record] {
	noRecords := slices.Values([]admin.Record{})
	partitions := []Partition[admin.Record]{
		{Records: func(yield func(admin.Record) bool) { d.yieldEvents(EventOrg, yield) }},
		{Start: GlobalKey, Records: noRecords},
		{Start: StateIndexPrefix, Records: noRecords},
	}
	partitions = append(partitions, d.getOrgPartitions()...)
	partitions = append(partitions, divideRecords(indexPrefix, d.getIndexSize(), d.countIndexPartitions(d.getIndexSize()), d.getIndexRecord)...)
	partitions = append(partitions, divideRecords(slugPrefix, d.GetSlugCount(), d.SlugPartitionCount, d.getSlugRecord)...)
	return sortPartitions(partitions)
}

func (d *Dataset) getOrgPartitions() (partitions []Partition[admin.Record]) {
	for _, group := range d.groupOrgs() {
		partitions = append(partitions, Partition[admin.Record]{Start: GetOrgPrefix(group[0]), Records: func(yield func(admin.Record) bool) {
			for _, org := range group {
				for record := range d.generateOrgRecords(org) {
					if !yield(record) {
						return
					}
				}
			}
		}})
	}
	return partitions
}

// divideRecords spreads the records 0..recordCount-1 evenly over partitions.
func divideRecords(prefix string, recordCount, partitionCount int, getRecord func(position int) admin.Record) []Partition[admin.Record] {
	partitions := make([]Partition[admin.Record], min(partitionCount, recordCount))
	for index := range partitions {
		first, end := index*recordCount/len(partitions), (index+1)*recordCount/len(partitions)
		partitions[index].Start = prefix
		if index > 0 {
			partitions[index].Start = getRecord(first).Key
		}
		partitions[index].Records = func(yield func(admin.Record) bool) {
			for position := first; position < end; position++ {
				if !yield(getRecord(position)) {
					return
				}
			}
		}
	}
	return partitions
}

func (d *Dataset) getIndexRecord(position int) admin.Record {
	number := int(uint64(position) * indexMultiplier % uint64(d.getIndexSize()))
	return d.newOldRecord(d.getIndexKeyAt(position), []byte(d.GetIdentityKey(number/IdentityCount, number%IdentityCount)))
}

func (d *Dataset) getSlugRecord(position int) admin.Record {
	slug := d.GetLoadedSlug(position)
	owner := d.getLoadedID(int(slug%uint64(d.OrgCount)), 0, d.EndTime-1-slug%loadedTimeSpan)
	return newRecord(GetSlugKey(slug), owner, []byte(owner.String()))
}

// generateOrgRecords yields the agents, events, pointers, configs, members and
// settings of org, which is their key order.
func (d *Dataset) generateOrgRecords(org int) iter.Seq[admin.Record] {
	return func(yield func(admin.Record) bool) {
		_ = d.yieldDocuments(org, MemberCount, IdentityCount, d.GetIdentityKey, yield) &&
			d.yieldEvents(org, yield) && d.yieldPointers(org, yield) && d.yieldConfigs(org, yield) &&
			d.yieldDocuments(org, 0, MemberCount, d.GetIdentityKey, yield) && d.yieldDocuments(org, 0, SettingCount, GetSettingKey, yield)
	}
}

func (d *Dataset) yieldDocuments(org, first, end int, getKey func(org, index int) string, yield func(admin.Record) bool) bool {
	for index := first; index < end; index++ {
		if !yield(d.newDocument(getKey(org, index))) {
			return false
		}
	}
	return true
}

func (d *Dataset) newDocument(key string) admin.Record {
	return d.newOldRecord(key, d.GenerateValue(key, RecordSize))
}

func (d *Dataset) yieldEvents(org int, yield func(admin.Record) bool) bool {
	series, prefix := d.GetEventSeries(org), GetEventPrefix(org)
	for age := series.Count - 1; age >= 0; age-- {
		id := d.getLoadedID(org, age%ChannelCount, series.GetTimestamp(age))
		if !yield(newRecord(getAppendKey(prefix, id), id, d.GenerateEvent(id, age%ChannelCount))) {
			return false
		}
	}
	return true
}

func (d *Dataset) yieldPointers(org int, yield func(admin.Record) bool) bool {
	for channel := range ChannelCount {
		series := d.GetPointerSeries(org, channel)
		versions := make([]admin.Version, 0, series.Count)
		for age := series.Count - 1; age >= 0; age-- {
			id := d.getLoadedID(org, channel, series.GetTimestamp(age))
			versions = append(versions, newVersion(id, id.appendText(nil)))
		}
		if !yield(admin.Record{Key: GetPointerKey(org, channel), Versions: versions}) {
			return false
		}
	}
	return true
}

func (d *Dataset) yieldConfigs(org int, yield func(admin.Record) bool) bool {
	series, prefix := d.GetEventSeries(org), GetConfigPrefix(org)
	for age := series.Count - minEventCount + ChannelCount - 1; age >= 0; age-- {
		id := d.getLoadedID(org, age%ChannelCount, series.GetTimestamp(age))
		if key := prefix + id.String(); !yield(newRecord(key, id, d.GenerateValue(key, ConfigSize))) {
			return false
		}
	}
	return true
}

// newOldRecord returns a record that was written at a random loaded time.
func (d *Dataset) newOldRecord(key string, value []byte) admin.Record {
	random := HashNumbers(d.Seed, binary.LittleEndian.Uint64(value[len(value)-12:]))
	return newRecord(key, ID{Time: d.EndTime - loadedTimeSpan + random%(loadedTimeSpan/2), Nonce: random}, value)
}

func newRecord(key string, id ID, value []byte) admin.Record {
	return admin.Record{Key: key, Versions: []admin.Version{newVersion(id, value)}}
}

func newVersion(id ID, value []byte) admin.Version {
	return admin.Version{Value: value, Timestamp: ledger.Timestamp(id.Time), TransactionID: getTransactionID(id)}
}

func getTransactionID(id ID) (transactionID ledger.TransactionID) {
	binary.BigEndian.PutUint64(transactionID[:], HashNumbers(id.Nonce))
	binary.BigEndian.PutUint32(transactionID[8:], uint32(HashNumbers(id.Time, id.Nonce)))
	return transactionID
}

// getAppendKey returns the key that the first append of a loaded commit has.
func getAppendKey(prefix string, id ID) string {
	return ledger.Commit{Timestamp: ledger.Timestamp(id.Time), TransactionID: getTransactionID(id)}.GetAppendKey(prefix, 0)
}
