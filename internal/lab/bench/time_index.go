package bench

import (
	"context"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// releaseKey is the key of a publish with ID in the run that started at Epoch.
type releaseKey struct {
	Org   int
	Epoch uint64
	ID    string
}

// The value of a release is the time of its publish.
var (
	releases = table.NewTable[releaseKey, uint64]("releases")
	_        = table.NewIndex(releases, "time", func(_ releaseKey, createdAt uint64) uint64 { return createdAt })
)

// timeIndexWorkload is fleet in which each publish also inserts a release, and so an entry at the end of one global index.
type timeIndexWorkload struct{ fleetWorkload }

func (w *timeIndexWorkload) getShape(o *Options) workloadShape {
	shape := w.fleetWorkload.getShape(o)
	shape.targets, shape.verifyIndexes = listLoadedTargets("publish"), releases.VerifyIndexes
	return shape
}

func (w *timeIndexWorkload) inspectGroup(ctx context.Context, d *driver, org int, attempts []*attempt, found *findings) error {
	for record, err := range releases.ScanRecords(ctx, d.db, table.Query{Prefix: tuple.Tuple{org, d.epoch}}) {
		if err != nil {
			return err
		}
		if id, err := dataset.ParseID([]byte(record.Key.ID)); found.addError(err) {
			found.addPart(id, "release", uint64(record.Timestamp))
		}
	}
	return w.fleetWorkload.inspectGroup(ctx, d, org, attempts, found)
}
