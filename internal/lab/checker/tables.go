package checker

import (
	"slices"
	"strings"
)

// TableMarker ends the name of a table. A key that starts with such a name is a
// record of that table. The last two characters of its value are its attributes.
const TableMarker = "table."

// NoAttribute is the attribute for which a record has no index entry.
const NoAttribute = "-"

// Index names an index of every table.
type Index string

// Indexes of a table. The online ones repeat the others, and are built and dropped under load.
const (
	IndexUnique       Index = "unique"
	IndexGroup        Index = "group"
	IndexOnlineUnique Index = "online_unique"
	IndexOnlineGroup  Index = "online_group"
)

// IsUnique reports whether no two records may have one value of the index.
func (i Index) IsUnique() bool { return i == IndexUnique || i == IndexOnlineUnique }

// IsOnline reports whether the index may be missing or incomplete.
func (i Index) IsOnline() bool { return i == IndexOnlineUnique || i == IndexOnlineGroup }

// GetAttribute returns the index value of a record's value, or "" if it has no entry.
func (i Index) GetAttribute(value string) string {
	attribute := value[len(value)-1:]
	if i.IsUnique() {
		attribute = value[len(value)-2 : len(value)-1]
	}
	return strings.TrimPrefix(attribute, NoAttribute)
}

// GetTableName returns the table of a record's key, or "" for any other key.
func GetTableName(key string) string {
	if prefix, _, isRecord := strings.Cut(key, TableMarker); isRecord {
		return prefix + TableMarker
	}
	return ""
}

// uniqueValue is one value of one table's unique index.
type uniqueValue struct{ table, attribute string }

func getUniqueValue(entry Entry) (value uniqueValue, isIndexed bool) {
	if value.table = GetTableName(entry.Key); value.table != "" && entry.Exists {
		value.attribute = IndexUnique.GetAttribute(entry.Value)
	}
	return value, value.attribute != ""
}

// checkUniqueIndexes checks that after every commit each unique value has at most one record.
func (c *checker) checkUniqueIndexes() {
	holders := map[uniqueValue]version{}
	for _, commit := range c.commits {
		for _, write := range commit.writes {
			if value, isIndexed := getUniqueValue(c.versions[write.key][write.index-1].Entry); isIndexed {
				delete(holders, value)
			}
		}
		for _, write := range commit.writes {
			written := c.versions[write.key][write.index]
			value, isIndexed := getUniqueValue(written.Entry)
			if holder, isTaken := holders[value]; isIndexed && isTaken {
				c.addViolation(RuleUniqueness, listOperations(holder.writer.operation, commit.operation),
					"records %+v and %+v have the unique value %q", holder.Entry, written.Entry, value.attribute)
			} else if isIndexed {
				holders[value] = written
			}
		}
	}
}

// checkDuplicateErrors checks that a value that was refused as a duplicate could
// have had a record during the call, or is written twice by the transaction itself.
func (c *checker) checkDuplicateErrors() {
	for _, operation := range c.operations {
		request, response := &operation.Request, &operation.Response
		if response.Status != StatusDuplicate {
			continue
		}
		refused, ownCount := uniqueValue{GetTableName(response.ConditionKey), response.DuplicateValue}, 0
		for _, step := range request.Steps {
			if value, _ := getUniqueValue(Entry{Key: step.Key, Value: step.Suffix, Exists: step.Suffix != ""}); value == refused {
				ownCount++
			}
		}
		isTaken := slices.ContainsFunc(c.selectKeys(Query{Prefix: refused.table}), func(key string) bool {
			versions := c.versions[key]
			for index, v := range versions {
				if value, _ := getUniqueValue(v.Entry); value == refused && v.writer.operation.Start <= operation.End &&
					(index+1 == len(versions) || versions[index+1].writer.knownTime >= operation.Start) {
					return true
				}
			}
			return false
		})
		if ownCount == 0 || ownCount == 1 && !isTaken {
			c.addViolation(RuleUniqueness, listOperations(operation), "no other record had the value, but the call failed: %s", response.Error)
		}
	}
}
