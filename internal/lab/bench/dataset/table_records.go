package dataset

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// TablePartition is a Partition of a dataset with UsesTables, with internal keys.
type TablePartition = Partition[tree.Entry]

// tableLoader converts the raw records of a dataset to the stored form of package table.
type tableLoader struct {
	*Dataset
	templates map[string]*template
}

// GetTablePartitions returns the partitions of keyrange.TableNamespace in key order. They
// have the records of GetPartitions, and an idempotency record for each loaded event.
func (d *Dataset) GetTablePartitions(ctx context.Context) ([]TablePartition, error) {
	templates, err := createTemplates(ctx)
	if err != nil {
		return nil, err
	}
	l, catalog := tableLoader{d, templates}, templates[catalogTemplate].fillEntry(0, fields{})
	catalog.Timestamp = d.EndTime - loadedTimeSpan - 1
	partitions := []TablePartition{{Start: keyrange.TableNamespace, Records: slices.Values([]tree.Entry{catalog})}}
	for _, group := range d.groupOrgs() {
		partitions = append(partitions, l.getOrgPartition(group))
	}
	partitions = slices.Concat(partitions,
		divideVersions(d.GetSlugCount(), d.SlugPartitionCount, l.getSlugVersion),
		l.getIndexPartitions("member", MemberCount), l.getIndexPartitions("agent", AgentCount))
	return sortPartitions(partitions), nil
}

// divideVersions spreads the positions 0..count-1 evenly over partitions. getVersion omits a position by returning false.
func divideVersions(count, partitionCount int, getVersion func(position int) (tree.Entry, bool)) []TablePartition {
	partitions := make([]TablePartition, min(partitionCount, count))
	for index := range partitions {
		first, end := index*count/len(partitions), (index+1)*count/len(partitions)
		start, _ := getVersion(first)
		if last, _ := getVersion(count - 1); index == 0 {
			start.Key = start.Key[:len(keyrange.FindSeparator(start.Key, last.Key))-1] // The prefix of all keys.
		}
		partitions[index] = TablePartition{Start: start.Key, Records: func(yield func(tree.Entry) bool) {
			for position := first; position < end; position++ {
				if version, exists := getVersion(position); exists && !yield(version) {
					return
				}
			}
		}}
	}
	return partitions
}

// convertVersion returns the stored entry with entryIndex in the template of rawKey's table.
func (l tableLoader) convertVersion(rawKey string, version admin.Version, email string, entryIndex int) tree.Entry {
	tableName, key := parseKey(rawKey)
	entry := l.templates[tableName].fillEntry(entryIndex, fields{fieldOrg: key.Org, fieldName: key.Name, fieldValue: string(version.Value), fieldEmail: email})
	if tableName == "audit" {
		entry.Key = entry.Key[:len(entry.Key)-len(key.Name)] + key.Name // The suffix of the append.
	}
	entry.Timestamp, entry.Transaction = uint64(version.Timestamp), tree.TransactionID(version.TransactionID)
	return entry
}

func (l tableLoader) getSlugVersion(position int) (tree.Entry, bool) {
	record := l.getSlugRecord(position)
	return l.convertVersion(record.Key, record.Versions[0], "", 0), true
}

// The template of an identity has its record, its manifest and its index entry.
const manifestIndex, indexEntryIndex = 1, 2

// getIndexPartitions returns the unique index of the table that has countPerOrg of each org's identities.
func (l tableLoader) getIndexPartitions(tableName string, countPerOrg int) []TablePartition {
	return divideVersions(l.getIndexSize(), l.countIndexPartitions(l.OrgCount*countPerOrg), func(position int) (tree.Entry, bool) {
		entry := l.getIndexRecord(position)
		email, recordKey := getOrgKey(entry.Key).Name, string(entry.Versions[0].Value)
		if owner, _ := parseKey(recordKey); owner != tableName {
			return l.templates[tableName].fillEntry(indexEntryIndex, fields{fieldEmail: email}), false
		}
		return l.convertVersion(recordKey, l.newDocument(recordKey).Versions[0], email, indexEntryIndex), true
	})
}

func (l tableLoader) getOrgPartition(group []int) TablePartition {
	names := sortByKey(l.templates, "agent", "audit", "channel", "config", "member", "setting", requestTemplate)
	values := fields{fieldOrg: getOrgKey(GetOrgPrefix(group[0])).Org}
	first, last := l.templates[names[0]].fillEntry(0, values).Key, l.templates[names[len(names)-1]].fillEntry(0, values).Key
	return TablePartition{Start: first[:len(keyrange.FindSeparator(first, last))-1], Records: func(yield func(tree.Entry) bool) {
		for _, org := range group {
			for _, name := range names {
				if !l.yieldTable(org, name, yield) {
					return
				}
			}
		}
	}}
}

func (l tableLoader) yieldTable(org int, tableName string, yield func(tree.Entry) bool) bool {
	yieldRecord := func(record admin.Record) bool {
		return !slices.ContainsFunc(record.Versions, func(version admin.Version) bool { return !yield(l.convertVersion(record.Key, version, "", 0)) })
	}
	switch tableName {
	case "agent":
		return l.yieldIdentities(org, MemberCount, IdentityCount, yield)
	case "member":
		return l.yieldIdentities(org, 0, MemberCount, yield)
	case "audit":
		return l.yieldEvents(org, yieldRecord)
	case "channel":
		return l.yieldPointers(org, yieldRecord)
	case "config":
		return l.yieldConfigs(org, yieldRecord)
	case "setting":
		return l.yieldDocuments(org, 0, SettingCount, GetSettingKey, yieldRecord)
	}
	series, prefix := l.GetEventSeries(org), GetOrgPrefix(org)+requestTemplate+"/"
	for position := range series.Count {
		number := l.spreadPosition(position, series.Count, uint64(org))
		id := l.getLoadedID(org, 0, series.GetTimestamp(int(number%uint64(series.Count))))
		if !yieldRecord(newRecord(prefix+formatRequestID(number), id, nil)) {
			return false
		}
	}
	return true
}

func (l tableLoader) yieldIdentities(org, first, end int, yield func(tree.Entry) bool) bool {
	for identity := first; identity < end; identity++ {
		record, email := l.newDocument(l.GetIdentityKey(org, identity)), getOrgKey(l.GetIndexKey(org, identity)).Name
		if !yield(l.convertVersion(record.Key, record.Versions[0], email, 0)) || !yield(l.convertVersion(record.Key, record.Versions[0], email, manifestIndex)) {
			return false
		}
	}
	return true
}
