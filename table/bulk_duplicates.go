package table

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/tuple"
)

const (
	defaultMaxDuplicateCount = 100
	maxDuplicateRecordCount  = 10
)

// BulkDuplicatesError lists the repeated keys and unique values of a bulk load. errors.As finds the *UniquenessError of the first.
type BulkDuplicatesError struct {
	// Duplicates has the first BulkLoadOptions.MaxDuplicateCount of the Count.
	Duplicates []BulkDuplicate
	Count      int64
}

// BulkDuplicate is one repeated key or unique value.
type BulkDuplicate struct {
	// Table, Index and Value are as in UniquenessError.
	Table, Index string
	Value        tuple.Tuple
	// RecordKeys has up to 10 of the records that have a unique value. It is empty for a repeated key.
	RecordKeys []tuple.Tuple
}

func (d BulkDuplicate) newError() error {
	return &UniquenessError{Table: d.Table, Index: d.Index, Value: d.Value}
}

func (e *BulkDuplicatesError) Error() string {
	var text strings.Builder
	fmt.Fprintf(&text, "the count of repeated keys and unique values is %d", e.Count)
	for _, duplicate := range e.Duplicates {
		if text.WriteString("\n" + duplicate.newError().Error()); len(duplicate.RecordKeys) > 0 {
			fmt.Fprintf(&text, ", in the records %v", duplicate.RecordKeys)
		}
	}
	return text.String()
}

// Unwrap returns the *UniquenessError of each of e.Duplicates.
func (e *BulkDuplicatesError) Unwrap() (errs []error) {
	for _, duplicate := range e.Duplicates {
		errs = append(errs, duplicate.newError())
	}
	return errs
}

// duplicateCollector finds the duplicates among the ascending entries of one partition.
type duplicateCollector struct {
	found BulkDuplicatesError
	load  *BulkLoad
	// equal has the entries with the latest key. In an index, it has one for each record.
	equal []tree.Entry
}

// addEntry must be called once more with the zero value.
func (c *duplicateCollector) addEntry(entry tree.Entry) {
	if len(c.equal) > 0 && c.equal[0].Key == entry.Key {
		// A repeated record also repeats its index entries, and is reported once.
		isRepeatedRecord := strings.HasPrefix(entry.Key, head.IndexEntryPrefix) && slices.Contains(c.equal, entry)
		if !isRepeatedRecord && len(c.equal) < maxDuplicateRecordCount {
			c.equal = append(c.equal, entry)
		}
		return
	}
	if len(c.equal) > 1 {
		if c.found.Count++; len(c.found.Duplicates) < c.load.options.MaxDuplicateCount {
			c.found.Duplicates = append(c.found.Duplicates, c.describeDuplicate())
		}
	}
	c.equal = append(c.equal[:0], entry)
}

func (c *duplicateCollector) describeDuplicate() (duplicate BulkDuplicate) {
	key := c.equal[0].Key
	for _, table := range c.load.tables {
		for _, index := range table.Indexes {
			if index.GetAllKeys().ContainsKey(key) {
				duplicate = BulkDuplicate{Table: table.Name, Index: index.Name, Value: catalog.DescribeKey(index.ParseEntry(c.equal[0]).Value)}
				for _, entry := range c.equal {
					duplicate.RecordKeys = append(duplicate.RecordKeys, table.DescribeKey(index.GetRecordKey(entry)))
				}
				return duplicate
			}
		}
	}
	info, _ := catalog.ParseCollectionKey(key)
	return BulkDuplicate{Table: info.Name, Value: catalog.NewStoredLayout(info).DescribeKey(key)}
}

// joinDuplicates returns nil if no partition has a duplicate.
func joinDuplicates(collectors []duplicateCollector, maxCount int) error {
	var joined BulkDuplicatesError
	for _, c := range collectors {
		joined.Count, joined.Duplicates = joined.Count+c.found.Count, append(joined.Duplicates, c.found.Duplicates...)
	}
	if joined.Count == 0 {
		return nil
	}
	joined.Duplicates = joined.Duplicates[:min(len(joined.Duplicates), maxCount)]
	return &joined
}
