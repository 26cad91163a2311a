package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/storecluster"
)

const (
	// The light fleet has 200 orgs, 30 publishes and 8 reads per second.
	lightFleetScale, lightFleetReadFactor = 0.005, 0.02
	// firstInsertedKey is above the keys of all initial records.
	firstInsertedKey = 1 << 32
	initialBatchSize = 250
)

// generatedWorkload runs the application of a seed beside a light fleet, on one machine.
type generatedWorkload struct {
	fleetWorkload
	schema *generatedSchema
	// recordRanks and counterRanks are indexed by table.
	recordRanks, counterRanks []dataset.Zipf
	ramp                      loadRamp

	mutex       sync.Mutex
	operations  map[dataset.ID]generatedOperation
	insertCount uint64
}

// configureGenerated sets the options that the seed determines.
func configureGenerated(o *Options) error {
	if o.MachineCount != 1 || len(o.Phases) > 0 || o.DatasetName != "" || o.IsEmpty || o.KillCombinerEvery > 0 {
		return newOptionsError("generated does not take --machine-count, --phase, --dataset, --empty or --kill-combiner-every")
	}
	o.Scale, o.ReadFactor, o.RecordCount = lightFleetScale, lightFleetReadFactor, 1
	o.WarmUp, o.Duration = 4*time.Second, time.Hour // The ramp ends the load earlier.
	if app := drawApplication(o.Seed); o.Profile != string(storecluster.ProfileNone) && !strings.Contains(o.Profile, "latency=") {
		o.Profile += fmt.Sprintf(",latency=%v-%v", app.minLatency, app.maxLatency)
	}
	return nil
}

func (w *generatedWorkload) getShape(o *Options) workloadShape {
	app := drawApplication(o.Seed)
	return workloadShape{
		dataset: getOrgDataset(o, 0), instanceCount: app.instanceCount, description: app.String(),
		mainOperations: []string{"publish"}, targets: getGeneratedTargets(), verifyIndexes: w.verifyIndexes, recordFigures: w.ramp.recordFigures,
	}
}

func (w *generatedWorkload) prepareData(ctx context.Context, d *driver) error {
	d.reportStep("Application: %v", drawApplication(d.data.Seed))
	if err := w.createRecords(ctx, d); err != nil {
		return err
	}
	return w.fleetWorkload.prepareData(ctx, d)
}

// createRecords declares the application's tables, and inserts their initial records.
func (w *generatedWorkload) createRecords(ctx context.Context, d *driver) error {
	w.schema, w.operations = declareSchema(d.data), map[dataset.ID]generatedOperation{}
	for _, t := range w.schema.declared {
		w.recordRanks = append(w.recordRanks, dataset.NewZipf(t.recordCount, t.skew))
		w.counterRanks = append(w.counterRanks, dataset.NewZipf(t.counterCount, t.skew))
		keys := make([]uint64, t.recordCount)
		for index := range keys {
			keys[index] = uint64(index)
		}
		for batch := range slices.Chunk(keys, initialBatchSize) {
			if _, err := d.db.RunTransaction(ctx, func(tx *ledger.Tx) error { return t.writeKeys(tx, actionInsert, batch, dataset.ID{}) }); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *generatedWorkload) startLoad(ctx context.Context, d *driver) {
	w.fleetWorkload.startLoad(ctx, d)
	w.ramp.startRamp(ctx, d, w.schema.application, func(a arrival, kindIndex int, timeout time.Duration) Response {
		kind := w.schema.kinds[kindIndex]
		o, writeCount := w.drawOperation(d, a, kindIndex)
		c := a.newWrite(kind.name, o)
		if c.timeout, c.isRead = timeout, kind.isReadOnly(); c.isRead {
			return d.executeCall(ctx, c)
		}
		return d.executeAttempt(ctx, attempt{ID: o.ID, Group: d.data.OrgCount, PartCount: writeCount}, c)
	})
}

// writtenKey identifies a record or a counter.
type writtenKey struct {
	tableIndex int
	isCounter  bool
	key        uint64
}

// drawOperation draws the keys of a transaction. A key that is drawn twice is written once.
func (w *generatedWorkload) drawOperation(d *driver, a arrival, kindIndex int) (_ generatedOperation, writeCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	o, isWritten := generatedOperation{ID: d.newID(a, 0, 0), KindIndex: kindIndex}, map[writtenKey]bool{}
	for _, step := range w.schema.kinds[kindIndex].steps {
		if step.action == actionRange {
			start := w.schema.declared[step.tableIndex].getSortValue(step.indexNumber, w.drawKeyLocked(a, step), []byte(o.ID.String()))
			o.Keys = append(o.Keys, []uint64{start})
			continue
		}
		var keys []uint64
		for range step.keyCount {
			if written := (writtenKey{step.tableIndex, step.action == actionAdd, w.drawKeyLocked(a, step)}); !isWritten[written] {
				keys, isWritten[written] = append(keys, written.key), true
			}
		}
		o.Keys = append(o.Keys, keys)
	}
	w.operations[o.ID] = o
	return o, len(isWritten)
}

func (w *generatedWorkload) drawKeyLocked(a arrival, step stepShape) uint64 {
	// Multiplication by this prime permutes the records, so that popular ones are not adjacent.
	const rankMultiplier = 2654435761
	switch shape := w.schema.tables[step.tableIndex]; {
	case step.action == actionAdd:
		return uint64(w.counterRanks[step.tableIndex].DrawRank(a.random))
	case step.action != actionInsert:
		return uint64(w.recordRanks[step.tableIndex].DrawRank(a.random)) * rankMultiplier % uint64(shape.recordCount)
	case shape.hasOrderedInserts:
		w.insertCount++
		return firstInsertedKey + w.insertCount
	default:
		return firstInsertedKey + a.random.Uint64()/2
	}
}
