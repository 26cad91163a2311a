// Package expiry deletes the records of a table whose time in an index has passed.
//
// Safety depends only on the transactions of a pass: each reads the record, and deletes it if the time in that version is
// before the clocks of both the instance and the store.
// Any count of passes may run at once. election.go only avoids that.
package expiry

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/indexing"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/jobs/recordbatch"
	"github.com/nuvola-fleet/ledger/internal/read"
)

var (
	timeCodec = catalog.MustNewKeyCodec[time.Time]("expiry")
	// minDueValue is above the zero time and that of a zero Unix timestamp, which never expire.
	minDueValue = timeCodec.EncodeKey(time.Unix(0, 1))
)

// skipDuration is how long the passes of an instance leave out a record that they could not delete.
const skipDuration = time.Minute

// sweeper runs the passes of one index. It is not safe for concurrent use.
type sweeper struct {
	engine  *engine.Engine
	index   *catalog.IndexDeclaration
	deleter recordbatch.Deleter
	// dueValues has the encoded times that are due at the start of the current round.
	dueValues keyrange.Range
	// oldestDueTime is that of the first entry that the last round has listed, or nil if there was none.
	oldestDueTime atomic.Pointer[time.Time]

	mutex sync.Mutex // Guards the fields below during a round.
	// skippedKeys has the records that could not be deleted since skipsClearedAt. skipErr is the error of one from the current pass.
	skippedKeys    map[string]bool
	skipsClearedAt time.Time
	skipErr        error
}

func newSweeper(e *engine.Engine, index *catalog.IndexDeclaration) (*sweeper, error) {
	if index.IsMultivalued {
		return nil, fmt.Errorf("%w: %v is multivalued, and an expiry needs one time per record", failure.ErrInvalidArgument, index)
	}
	if _, isKnown := e.GetResolver().Store.GetConfirmedTime(); !isKnown {
		return nil, fmt.Errorf("%w: an expiry needs a store that reports its time (objectstore.Clock), so that one wrong clock expires nothing early", failure.ErrInvalidArgument)
	}
	s := &sweeper{engine: e, index: index}
	s.deleter = recordbatch.Deleter{Engine: e, Table: index.Table, SelectRecords: s.selectDueRecords, SkipRecord: s.skipRecord}
	return s, nil
}

// ApplyExpiry runs one pass. It skips the records that it cannot delete, and then returns the error of one.
func ApplyExpiry(ctx context.Context, e *engine.Engine, index *catalog.IndexDeclaration) error {
	s, err := newSweeper(e, index)
	if err != nil {
		return err
	}
	err = s.runPass(ctx, func() bool { return true })
	return cmp.Or(err, s.skipErr)
}

// runPass deletes the records that are due, oldest first, while mayContinue returns true after each round.
func (s *sweeper) runPass(ctx context.Context, mayContinue func() bool) error {
	if s.skipErr = nil; s.skippedKeys == nil || time.Since(s.skipsClearedAt) > skipDuration {
		s.skippedKeys, s.skipsClearedAt = map[string]bool{}, time.Now()
	}
	for start, limit := minDueValue, s.deleter.GetRoundSize(); ; {
		now, isKnown := s.engine.GetResolver().Store.GetConfirmedTime()
		s.dueValues = keyrange.Range{Start: minDueValue, End: timeCodec.EncodeKey(now)}
		if !isKnown || start >= s.dueValues.End {
			return nil
		}
		keys, next, err := s.listDueRecords(ctx, start, limit)
		if err != nil {
			return err
		}
		listedCount := len(keys)
		keys = slices.DeleteFunc(keys, func(key string) bool { return s.skippedKeys[key] })
		if err := s.deleter.DeleteRecords(ctx, keys); err != nil || !mayContinue() || listedCount < limit {
			return err
		}
		start, limit = next, s.deleter.GetRoundSize()
	}
}

// listDueRecords returns the keys of up to limit records whose entries are due, from start on, and the start of the next round.
// It reads outside the transactions of the round, so that those conflict only with the writers of the records that they delete.
func (s *sweeper) listDueRecords(ctx context.Context, start string, limit int) (keys []string, next string, err error) {
	err = s.engine.RunStep(ctx, "expiry_step", func(ctx context.Context) error {
		return s.engine.RunReadTransaction(ctx, read.Options{}, func(tx *engine.ReadTx) error {
			index, err := indexing.GetRunState(tx.GetRun()).BindIndex(s.index)
			if err != nil {
				return err
			}
			entries, err := indexing.GetRunState(tx.GetRun()).ReadEntries(index, read.Scan{Keys: keyrange.Range{Start: index.Prefix + start, End: index.Prefix + s.dueValues.End}, Limit: limit})
			if keys = index.ListRecordKeys(entries); err != nil || len(entries) == 0 {
				s.oldestDueTime.Store(nil)
				return err
			}
			next = keyrange.ForKey(entries[len(entries)-1].Key).End[len(index.Prefix):]
			dueTime, err := timeCodec.DecodeKey(index.ParseEntry(entries[0]).Value)
			s.oldestDueTime.Store(&dueTime)
			return err
		})
	})
	return keys, next, err
}

func (s *sweeper) getLagSeconds() float64 {
	if dueTime := s.oldestDueTime.Load(); dueTime != nil {
		return s.engine.GetResolver().Settings.GetWallTime().Sub(*dueTime).Seconds()
	}
	return 0
}

func (s *sweeper) selectDueRecords(run *engine.Run, records []tree.Entry) (due []tree.Entry, _ error) {
	for _, record := range records {
		isDue, err := s.isRecordDue(indexing.GetRunState(run), record)
		if err != nil {
			return nil, err
		}
		if isDue {
			due = append(due, record)
		}
	}
	return due, jobs.LogExpiry(run, due)
}

// isRecordDue computes the time from the version that the transaction has read, so a renewal since the listing keeps the record.
func (s *sweeper) isRecordDue(state *indexing.RunState, record tree.Entry) (bool, error) {
	index, err := state.BindIndex(s.index)
	if err == nil {
		err = catalog.EscapeLegacyValue(state.Context, s.engine, &record)
	}
	if err != nil {
		return false, err
	}
	entries, err := s.index.Table.ComputeEntries([]*catalog.BoundIndex{index}, record)
	if err != nil {
		return false, fmt.Errorf("%w: %w", recordbatch.ErrUnreadableRecord, err)
	}
	return len(entries) == 1 && s.dueValues.ContainsKey(entries[0].Value), nil
}

func (s *sweeper) skipRecord(key string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.skippedKeys[key], s.skipErr = true, cmp.Or(err, s.skipErr)
}
