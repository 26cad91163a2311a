package indexing

import (
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// DeleteRecord deletes the record of d that has the internal key.
func (s *RunState) DeleteRecord(d *catalog.TableDeclaration, key string) {
	s.AddRecordWrite(d, head.Write{Operation: head.OperationDelete, Key: key}, true)
}

// DeleteUnreadRange deletes the records of scan with one range deletion, and reports whether that was possible.
// The fence of bindTable refuses the commit if the table has received an index.
func (s *RunState) DeleteUnreadRange(d *catalog.TableDeclaration, scan read.Scan) (isDeleted bool, err error) {
	table, err := s.bindTable(d)
	if err != nil || table.HasManifests || scan.Limit > 0 || !d.IsContiguous(scan.Keys) {
		return false, err
	}
	for _, change := range s.changes {
		if scan.Keys.ContainsKey(change.final.Key) {
			s.DeleteRecord(d, change.final.Key)
		}
	}
	s.deletedRanges = append(s.deletedRanges, scan.Keys)
	return true, jobs.DeleteRange(s.Run, scan.Keys)
}

// isInDeletedRange reports whether DeleteUnreadRange has discarded the stored record with key.
func (s *RunState) isInDeletedRange(key string) bool {
	return slices.ContainsFunc(s.deletedRanges, func(keys keyrange.Range) bool { return keys.ContainsKey(key) })
}

// DeleteRange deletes the records of scan with their index entries.
func (s *RunState) DeleteRange(d *catalog.TableDeclaration, scan read.Scan) error {
	if isDeleted, err := s.DeleteUnreadRange(d, scan); isDeleted || err != nil {
		return err
	}
	if scan.Limit == 0 || scan.Limit > ledger.MaxTransactionKeys {
		scan.Limit = ledger.MaxTransactionKeys + 1
	}
	layout := d.Layout
	layout.OmitsValues = true
	records, err := layout.GetPage(s.Context, s.Engine, s.Source, scan)
	if err != nil {
		return err
	}
	if len(records) > ledger.MaxTransactionKeys {
		return fmt.Errorf("%w: the range has more than %d records of table %q; set Query.Limit, or call DeleteRangeInBatches", ledger.ErrTooLarge, ledger.MaxTransactionKeys, d.Name)
	}
	for _, record := range records {
		s.DeleteRecord(d, record.Key)
	}
	if len(records) == scan.Limit { // The rest of the range stays.
		scan.Keys = scan.GetKeysBefore(records[len(records)-1].Key)
	}
	revertible, err := NewRangeDeletion(d, scan.Keys).NotifyJobs(s.Run)
	for _, key := range revertible {
		s.DeleteRecord(d, key)
	}
	return err
}

// NewRangeDeletion returns the deletion of the records of d in keys.
func NewRangeDeletion(d *catalog.TableDeclaration, keys keyrange.Range) jobs.RangeDeletion {
	return jobs.RangeDeletion{Keys: keys, SelectsKey: d.HasRecordKey, RestrictRange: func(part keyrange.Range) keyrange.Range {
		return part.IntersectRange(keyrange.ForPrefix(d.GetParentPrefix(part.Start) + d.Infix))
	}}
}
