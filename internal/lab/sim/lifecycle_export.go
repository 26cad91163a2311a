package sim

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// exporter writes chains of exports, and restores each chain after every export.
type exporter struct {
	lifecycleReader
	hasHistory bool
	chain      [][]byte
	timestamp  ledger.Timestamp
}

// slowOutput delays its first write, which follows the choice of the export's timestamp. So removals overtake the export.
type slowOutput struct {
	content []byte
	delay   time.Duration
}

func (o *slowOutput) Write(data []byte) (int, error) {
	if len(o.content) == 0 {
		time.Sleep(o.delay)
	}
	o.content = append(o.content, data...)
	return len(data), nil
}

func (e *exporter) runExports() {
	e.repeatUntilFinished("export_database", func(ctx context.Context, db *ledger.DB) error {
		// The pause bounds the exports of a seed whose faults last for minutes.
		if err := background.SleepUnless(ctx, time.Since(e.startTime)/8, e.run.finished); err != nil {
			return err
		}
		return e.extendChain(ctx, db)
	})
	if !e.hasFailed {
		e.repeatCall("export_database", e.extendChain)
	}
}

func (e *exporter) extendChain(ctx context.Context, db *ledger.DB) error {
	if e.random.DrawBool(0.2) {
		e.chain, e.timestamp = nil, 0
	}
	output := &slowOutput{delay: e.random.DrawDuration(300*time.Millisecond, 2*sessionMaxAge)}
	o := &observation{source: fmt.Sprintf("export %d of a chain with history=%t", len(e.chain), e.hasHistory), startTime: time.Now()}
	report, err := admin.ExportRecords(ctx, db, output, admin.ExportOptions{History: e.hasHistory, Since: e.timestamp})
	if o.endTime = time.Now(); err != nil {
		return err
	}
	if e.chain, e.timestamp = append(e.chain, output.content), report.Timestamp; len(e.chain) > 1 {
		e.countEvent("increment")
	}
	e.mutex.Lock()
	overlapsErasure := slices.ContainsFunc(slices.Collect(maps.Values(e.erasureTimes)), o.startTime.Before)
	e.mutex.Unlock()
	if overlapsErasure {
		e.countEvent("export_beside_erasure")
	}
	if err := e.restoreChain(context.WithoutCancel(ctx), o); err != nil {
		e.addViolation("restore of %s: %v", o.source, err)
	} else {
		e.run.addObservation(o)
	}
	return nil
}

// restoreChain imports the chain into a new store, verifies that, and sets the records of o.
func (e *exporter) restoreChain(ctx context.Context, o *observation) (err error) {
	store, logger := memstore.NewStore(), ledger.WithLogger(e.logger)
	var increments []io.ReadSeeker
	for _, increment := range e.chain[1:] {
		increments = append(increments, bytes.NewReader(increment))
	}
	if _, err := admin.ImportRecords(ctx, store, bytes.NewReader(e.chain[0]), admin.ImportOptions{JobID: "import", Increments: increments, DatabaseOptions: []ledger.Option{logger}}); err != nil {
		return err
	}
	stored, err := remnants.SearchStore(ctx, store, valuePattern)
	if err != nil {
		return err
	}
	for _, value := range slices.Sorted(maps.Keys(stored.ObjectNames)) {
		e.requireNotErased(value, o.startTime)
	}
	db, err := ledger.OpenDatabase(ctx, store, logger)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close(ctx)) }()
	return errors.Join(o.readRecords(ctx, db), verifyIndexes(ctx, db))
}

func (o *observation) readRecords(ctx context.Context, db *ledger.DB) error {
	return db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
		o.members, o.sessionTokens = map[string]memberState{}, map[string]string{}
		members, membersErr := tenantMembers.GetRange(tx, table.Query{})
		for _, record := range members {
			o.setMember(record.Key, record.Value)
		}
		sessions, sessionsErr := tenantSessions.GetRange(tx, table.Query{})
		for _, record := range sessions {
			o.sessionTokens[record.Key] = record.Value
		}
		return errors.Join(membersErr, sessionsErr, compareTotals(tx))
	})
}
