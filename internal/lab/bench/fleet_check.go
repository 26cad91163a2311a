package bench

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

// inspectGroup finds the slugs, configs, pointer versions and events of an org.
func (w *fleetWorkload) inspectGroup(ctx context.Context, d *driver, org int, attempts []*attempt, found *findings) error {
	attemptsByChannel := map[int][]*attempt{}
	for _, a := range attempts {
		attemptsByChannel[a.Channel] = append(attemptsByChannel[a.Channel], a)
	}
	channels := slices.Sorted(maps.Keys(attemptsByChannel))
	_, configErr := d.findDocuments(ctx, dataset.GetConfigPrefix(org), dataset.ConfigSize, found)
	return errors.Join(
		configErr,
		d.findSlugs(ctx, attempts, found),
		runInParallel(ctx, len(channels), readConcurrency, func(ctx context.Context, index int) error {
			return w.findPointerVersions(ctx, d, org, channels[index], attemptsByChannel[channels[index]], found)
		}),
		d.findEvents(ctx, org, d.getScanLimit(attempts), found),
		w.checkGlobalReads(ctx, d, attempts, found),
	)
}

// findPointerVersions adds the versions of a pointer that this run wrote. A
// publish that read the pointer must directly follow the version that it read.
func (w *fleetWorkload) findPointerVersions(ctx context.Context, d *driver, org, channel int, attempts []*attempt, found *findings) error {
	key := dataset.GetPointerKey(org, channel)
	predecessors := map[dataset.ID]uint64{}
	var newer dataset.ID
	for entry, err := range d.data.SelectReads(d.db, key).ScanHistory(ctx, key, ledger.HistoryQuery{Reverse: true, Limit: d.getScanLimit(attempts)}) {
		if err != nil {
			return err
		}
		id, err := d.data.ParsePointer(entry.Value, org, channel)
		predecessors[newer], newer = uint64(entry.Timestamp), id
		if !found.addError(err) || id.Time < d.epoch {
			break
		}
		found.addPart(id, "pointer", uint64(entry.Timestamp))
	}
	for _, a := range attempts {
		if w.publishRead == readPointer && a.hasResponse() && predecessors[a.ID] != a.ReadTimestamp {
			found.addViolation("publish %s read %q at %d, but follows the version at %d", a.ID, key, a.ReadTimestamp, predecessors[a.ID])
		}
	}
	return nil
}

// findDocuments adds the generated values of size bytes whose keys are prefix
// and an ID of this run. It returns those IDs by the transaction that wrote them.
func (d *driver) findDocuments(ctx context.Context, prefix string, size int, found *findings) (map[ledger.TransactionID]dataset.ID, error) {
	idByTransaction := map[ledger.TransactionID]dataset.ID{}
	for entry, err := range d.data.SelectReads(d.db, prefix).ScanEntries(ctx, ledger.Query{Prefix: prefix, Start: prefix + dataset.ID{Time: d.epoch}.String()}) {
		if err != nil {
			return nil, err
		}
		id, err := dataset.ParseID([]byte(entry.Key[len(prefix):]))
		if found.addError(errors.Join(err, d.data.CheckValue(entry.Key, entry.Value, size))) {
			found.addPart(id, "document", uint64(entry.Timestamp))
			idByTransaction[entry.TransactionID] = id
		}
	}
	return idByTransaction, nil
}

// checkGlobalReads checks that the global record did not change between a
// publish's read of it and its commit.
func (w *fleetWorkload) checkGlobalReads(ctx context.Context, d *driver, attempts []*attempt, found *findings) error {
	if w.publishRead != readGlobalRecord {
		return nil
	}
	for entry, err := range d.db.ScanHistory(ctx, dataset.GlobalKey, ledger.HistoryQuery{}) {
		if err != nil {
			return err
		}
		for _, a := range attempts {
			if timestamp := uint64(entry.Timestamp); a.hasResponse() && a.ReadTimestamp < timestamp && timestamp < a.Timestamp {
				found.addViolation("publish %s read the global record at %d and committed at %d, but it changed at %d",
					a.ID, a.ReadTimestamp, a.Timestamp, timestamp)
			}
		}
	}
	return nil
}
