package bench

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const (
	churnLiveCount, churnInstanceCount = 2000, 8
	churnBatchSize                     = 100
	// Rates per second. Each replacement is one insert and one delete.
	churnReplaceRate, churnUpdateRate, churnPageRate, churnIndexPageRate = 50, 50, 40, 10
	valueVersionBytes                                                    = "version_bytes"
)

// recordState is what a client knows of a record. A time is zero until the event.
type recordState struct{ insertedAt, deletedAt time.Time }

// churnWorkload inserts at one end of a table and deletes at the other, so that
// a listing from the start meets every deleted key first.
type churnWorkload struct {
	mutex sync.Mutex
	// records holds this machine's records by position. Deletes have been
	// requested for the positions below firstLive.
	records   []recordState
	firstLive int
}

func (*churnWorkload) getShape(o *Options) workloadShape {
	return workloadShape{
		dataset: dataset.Parameters{Seed: o.Seed, IsEmpty: true}, instanceCount: churnInstanceCount,
		mainOperations: []string{"insert", "update", "list", "index_page"}, verifyIndexes: churnRecords.VerifyIndexes,
		targets: []report.Target{
			newFlatLatencyTarget("list"), newFlatLatencyTarget("index_page"),
			{Name: "stored bytes per byte of versions", Limit: 1.5, GetValue: func(r *report.Report) (float64, bool) {
				return getGrowthPerVersionByte(r, valueStoredBytes)
			}},
			// A full leaf holds tens of KiB, so this allows objects of an eighth of that.
			{Name: "live objects per MiB of versions", Limit: 256, GetValue: func(r *report.Report) (float64, bool) {
				growth, exists := getGrowthPerVersionByte(r, valueLiveObjects)
				return growth * (1 << 20), exists
			}},
		},
	}
}

func newFlatLatencyTarget(operationName string) report.Target {
	return report.NewGrowthTarget(operationName+" p50_ms", flatGrowthLimit, func(point report.TimelinePoint) (float64, bool) {
		operation, exists := point.Operations[operationName]
		return operation.P50, exists
	})
}

// getGrowthPerVersionByte returns the growth of a timeline value in the window,
// divided by the size of the versions committed in it.
func getGrowthPerVersionByte(r *report.Report, name string) (float64, bool) {
	points := slices.DeleteFunc(slices.Clone(r.Timeline), func(point report.TimelinePoint) bool {
		return float64(point.Second+1) < r.WarmUpSeconds || point.Values[name] == 0
	})
	versionBytes := 0.0
	for _, point := range points[min(1, len(points)):] {
		versionBytes += point.Values[valueVersionBytes]
	}
	if versionBytes == 0 {
		return 0, false
	}
	return (points[len(points)-1].Values[name] - points[0].Values[name]) / versionBytes, true
}

// getRecordNumber interleaves the records of the machines.
func (d *driver) getRecordNumber(position int) int {
	return position*d.options.MachineCount + d.options.MachineIndex
}

func (w *churnWorkload) newOperation(d *driver, a arrival, change churnChange, position int) (churnOperation, attempt) {
	number := d.getRecordNumber(position)
	id := d.newID(a, number, 0)
	return churnOperation{Change: change, Key: runKey{d.epoch, number}, ID: id},
		attempt{ID: id, Group: number, PartCount: 1, IsDeletion: change == changeDelete}
}

// prepareData inserts the live set.
func (w *churnWorkload) prepareData(ctx context.Context, d *driver) error {
	liveCount := max(churnBatchSize, d.getMachineShare(cmp.Or(d.options.RecordCount, churnLiveCount)))
	a := arrival{time: time.Now(), random: d.newRandom()}
	for len(w.records) < liveCount {
		var inserts []churnOperation
		for range min(churnBatchSize, liveCount-len(w.records)) {
			insert, logged := w.newOperation(d, a, changeInsert, len(w.records))
			logged.Outcome = outcomeCommitted
			d.attempts.addAttempt(&logged)
			inserts, w.records = append(inserts, insert), append(w.records, recordState{insertedAt: a.time})
		}
		_, err := d.db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			for _, insert := range inserts {
				if _, err := insert.writeRecord(tx, d.data); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *churnWorkload) startLoad(ctx context.Context, d *driver) {
	d.startArrivals(ctx, churnReplaceRate, func(ctx context.Context, a arrival) {
		w.mutex.Lock()
		oldest, newest := w.firstLive, len(w.records)
		w.firstLive, w.records = oldest+1, append(w.records, recordState{})
		w.mutex.Unlock()
		w.runChange(ctx, d, a, "insert", changeInsert, newest)
		w.runChange(ctx, d, d.newFollowUp(a), "delete", changeDelete, oldest)
	})
	d.startArrivals(ctx, churnUpdateRate, func(ctx context.Context, a arrival) {
		w.mutex.Lock()
		position := w.firstLive + a.random.IntN(len(w.records)-w.firstLive)
		w.mutex.Unlock()
		w.runChange(ctx, d, a, "update", changeUpdate, position)
	})
	d.startArrivals(ctx, churnPageRate*d.options.ReadFactor, func(ctx context.Context, a arrival) {
		if response := d.executeCall(ctx, a.newRead("list", churnPageOperation{d.epoch, allStates})); response.ErrorClass == "" {
			w.checkPage(d, a.time, response.RecordNumbers)
		}
	})
	d.startArrivals(ctx, churnIndexPageRate*d.options.ReadFactor, func(ctx context.Context, a arrival) {
		d.executeCall(ctx, a.newRead("index_page", churnPageOperation{d.epoch, a.random.IntN(churnStateCount)}))
	})
}

func (w *churnWorkload) runChange(ctx context.Context, d *driver, a arrival, name string, change churnChange, position int) {
	write, logged := w.newOperation(d, a, change, position)
	c := a.newWrite(name, write)
	c.expectedClass = classRecordAbsent
	response := d.executeAttempt(ctx, logged, c)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	record := &w.records[position]
	wasLive := !record.insertedAt.IsZero() && record.insertedAt.Before(a.time) && (change == changeDelete || position >= w.firstLive)
	if response.ErrorClass == classRecordAbsent && wasLive {
		d.recorder.RecordViolation("%s did not find the live record %d", name, write.Key.Number)
	}
	if response.ErrorClass != "" {
		return
	}
	d.recorder.AddTimelineValue(time.Since(d.startTime), valueVersionBytes, float64(response.VersionSize))
	switch change {
	case changeInsert:
		record.insertedAt = time.Now()
	case changeDelete:
		record.deletedAt = time.Now()
	case changeUpdate:
	}
}

// checkPage compares the first page of a listing with this machine's records.
func (w *churnWorkload) checkPage(d *driver, startTime time.Time, numbers []int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isBeforeStart := func(event time.Time) bool { return !event.IsZero() && event.Before(startTime) }
	for _, number := range numbers {
		position := number / d.options.MachineCount
		if d.getRecordNumber(position) == number && (position >= len(w.records) || isBeforeStart(w.records[position].deletedAt)) {
			d.recorder.RecordViolation("list returned record %d, which was deleted or never inserted", number)
		}
	}
	for position := w.firstLive; position < len(w.records); position++ {
		number := d.getRecordNumber(position)
		if len(numbers) == listingPageSize && number > numbers[listingPageSize-1] {
			return
		}
		if isBeforeStart(w.records[position].insertedAt) && !slices.Contains(numbers, number) {
			d.recorder.RecordViolation("list omitted the live record %d", number)
		}
	}
}

// inspectGroup adds the versions of one record.
func (*churnWorkload) inspectGroup(ctx context.Context, d *driver, number int, attempts []*attempt, found *findings) error {
	var deletionID dataset.ID
	if index := slices.IndexFunc(attempts, func(a *attempt) bool { return a.IsDeletion }); index >= 0 {
		deletionID = attempts[index].ID
	}
	for version, err := range churnRecords.ScanHistory(ctx, d.db, runKey{d.epoch, number}, ledger.HistoryQuery{}) {
		if err != nil {
			return err
		}
		id := deletionID
		if version.Exists {
			id, err = d.data.ParseEvent(version.Value, number)
		}
		if found.addError(err) {
			found.addPart(id, "version", uint64(version.Timestamp))
		}
	}
	return nil
}
