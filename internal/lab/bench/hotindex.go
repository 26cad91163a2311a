package bench

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

const deviceState = "online"

// deviceKey starts with the prefix of an org, and the ID's text completes it.
type deviceKey struct{ Prefix, ID string }

var (
	devices = table.NewTableWithCodec[deviceKey]("devices", table.BytesCodec[[]byte]{})
	_       = table.NewIndex(devices, "state", func(deviceKey, []byte) string { return deviceState })
)

// deviceInsertOperation inserts a record with an entry in a non-unique index.
type deviceInsertOperation struct {
	Key deviceKey
	// EntryPrefix, if set, selects raw keys instead of the table.
	EntryPrefix string
}

func (o deviceInsertOperation) executeOperation(ctx context.Context, s *server, response *Response) error {
	rawKey := o.Key.Prefix + o.Key.ID
	value := s.data.GenerateValue(rawKey, dataset.RecordSize)
	return s.commitTransaction(ctx, response, func(tx *ledger.Tx) error {
		if o.EntryPrefix == "" {
			devices.InsertRecord(tx, o.Key, value)
			return nil
		}
		tx.InsertValue(rawKey, value)
		tx.PutValue(o.EntryPrefix+o.Key.ID, nil)
		return nil
	})
}

// hotIndexWorkload has every writer insert records of random orgs, all with the
// same value in one index.
type hotIndexWorkload struct {
	withoutPreparation
	// isRaw puts each record in the loaded partition of its org. That is harder
	// than a table, which starts in one partition, as the loader builds raw keys only.
	isRaw bool
}

func (w *hotIndexWorkload) getShape(o *Options) workloadShape {
	shape := getHotShape(o,
		report.NewOperationTarget(commitOperation, report.MetricRate, 800),
		report.NewOperationTarget(commitOperation, report.MetricP99, 700))
	if !w.isRaw {
		shape.verifyIndexes = devices.VerifyIndexes
	}
	return shape
}

func getRawEntryPrefix(d *driver, org int) string {
	return fmt.Sprintf("%s%x/%s/%s", dataset.StateIndexPrefix, d.epoch, deviceState, dataset.GetOrgPrefix(org))
}

func (w *hotIndexWorkload) startLoad(ctx context.Context, d *driver) {
	d.startWriters(ctx, func(ctx context.Context, a arrival) {
		org := a.random.IntN(d.data.OrgCount)
		id := d.newID(a, org, 0)
		insert := deviceInsertOperation{Key: deviceKey{d.getRunPrefix(org, "device"), id.String()}}
		logged := attempt{ID: id, Group: org, PartCount: 1}
		if w.isRaw {
			insert.EntryPrefix, logged.PartCount = getRawEntryPrefix(d, org), 2
		}
		d.executeAttempt(ctx, logged, a.newWrite(commitOperation, insert))
	})
}

func (w *hotIndexWorkload) inspectGroup(ctx context.Context, d *driver, org int, _ []*attempt, found *findings) error {
	prefix := d.getRunPrefix(org, "device")
	if w.isRaw {
		return findRawDevices(ctx, d, prefix, getRawEntryPrefix(d, org), found)
	}
	for record, err := range devices.ScanRecords(ctx, d.db, table.Query{Prefix: tuple.Tuple{prefix}}) {
		if err != nil {
			return err
		}
		id, err := dataset.ParseID([]byte(record.Key.ID))
		if found.addError(err) && found.addError(d.data.CheckValue(prefix+record.Key.ID, record.Value, dataset.RecordSize)) {
			found.addPart(id, "record", uint64(record.Timestamp))
		}
	}
	return nil
}

func findRawDevices(ctx context.Context, d *driver, recordPrefix, entryPrefix string, found *findings) error {
	for entry, err := range d.db.ScanEntries(ctx, ledger.Query{Prefix: entryPrefix}) {
		if err != nil {
			return err
		}
		if id, err := dataset.ParseID([]byte(entry.Key[len(entryPrefix):])); found.addError(err) {
			found.addPart(id, "index entry", uint64(entry.Timestamp))
		}
	}
	_, err := d.findDocuments(ctx, recordPrefix, dataset.RecordSize, found)
	return err
}
