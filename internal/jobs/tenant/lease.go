package tenant

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/recordvalue"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/tuple"
)

// leasesField is the member of parentLine.Indexes, in the collection line of a table, that stands for catalog.StoredTable.HasLeases.
const leasesField = "leases"

// These end the keys of the two records of a lease. See table.LeaseTable.
var (
	acquisitionSuffix, _ = tuple.EncodeTuple(tuple.Tuple{false})
	renewalSuffix, _     = tuple.EncodeTuple(tuple.Tuple{true})
)

// keepLiveLeases gives the stored value to each of changes that would let a contender acquire an unexpired lease earlier.
// The write of an acquisition still changes the token, so its holder loses the lease, and the key stays unavailable until its end.
// stored has the current version of each change.
func (w *ParentWriter) keepLiveLeases(batch *jobs.Batch, changes []tableChange, stored []tree.Entry) error {
	var renewals []jobs.Change
	positions := map[string][]int{}
	for position := range changes {
		change := &changes[position]
		if !w.isKnownLeaseRecord(change) || !shortensLease(&change.Entry, &stored[position]) {
			continue
		}
		key := change.Key
		if prefix, isAcquisition := strings.CutSuffix(key, acquisitionSuffix); isAcquisition {
			key = prefix + renewalSuffix
		}
		if positions[key] = append(positions[key], position); len(positions[key]) == 1 {
			renewals = append(renewals, jobs.Change{Key: key})
		}
	}
	if len(renewals) == 0 {
		return nil
	}
	slices.SortFunc(renewals, func(first, second jobs.Change) int { return strings.Compare(first.Key, second.Key) })
	renewalStates, err := batch.CheckCutoff(batch.Context, renewals)
	if err != nil {
		return err
	}
	now, _ := w.Engine.GetResolver().Store.GetConfirmedTime()
	for index, renewal := range renewalStates {
		// A cancellation returns the lease from before the job, which is enough unless it has been renewed since.
		if !decodeLease(&renewal.Stored).ExpiresAt.After(now) || w.isCancellation && renewal.IsWritable() {
			continue
		}
		for _, position := range positions[renewals[index].Key] {
			changes[position].Entry = tree.Entry{Key: changes[position].Key, Value: stored[position].Value}
		}
	}
	return nil
}

// shortensLease reports whether change lowers either of the bounds for which a contender waits.
func shortensLease(change, stored *tree.Entry) bool {
	next, current := decodeLease(change), decodeLease(stored)
	return next.Duration < current.Duration || next.ExpiresAt.Before(current.ExpiresAt)
}

// decodeLease returns the zero value for a deletion or a malformed record.
func decodeLease(record *tree.Entry) (lease recordvalue.Lease) {
	value, _ := recordvalue.CutVersion(record.Value)
	if json.Unmarshal([]byte(value), &lease) != nil {
		return recordvalue.Lease{}
	}
	return lease
}

// hasLeases reports whether c, which may be nil, marks the table of change as a lease table.
func (change *tableChange) hasLeases(c *catalog.Catalog) bool {
	return c != nil && c.Tables[change.table.Name] != nil && c.Tables[change.table.Name].HasLeases
}

// isKnownLeaseRecord is isLeaseRecord without a read.
func (w *ParentWriter) isKnownLeaseRecord(change *tableChange) bool {
	return change.table != nil && (change.hasLeases(w.Catalog) || change.hasLeases(catalog.GetCatalogCache(w.Engine).Newest.Load()))
}

// isLeaseRecord reads the current catalog if necessary, because the writer of a later commit may have marked the table since the job's plan.
func (w *ParentWriter) isLeaseRecord(ctx context.Context, change *tableChange) (bool, error) {
	if isKnown := w.isKnownLeaseRecord(change); isKnown || change.table == nil {
		return isKnown, nil
	}
	c, err := catalog.LoadCatalog(ctx, w.Engine)
	return err == nil && change.hasLeases(c), err
}
