package workload

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

var (
	errClosure      = errors.New("closure returned an error")
	errClosurePanic = errors.New("closure panicked")
)

// execution is one request in progress.
type execution struct {
	store    objectstore.Store
	db       *ledger.DB
	request  *checker.Request
	response checker.Response
	runCount int
	// schema is set at the first use of a table.
	schema *schema
	// feedTimer ends a feed that does not reach its LastKey in time.
	feedTimer *time.Timer
}

// ExecuteRequest makes the API call that request describes. db is open on store.
func ExecuteRequest(ctx context.Context, store objectstore.Store, db *ledger.DB, request *checker.Request) checker.Response {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	e := &execution{store: store, db: db, request: request}
	if request.Feed != nil && request.Feed.LastKey != "" {
		e.feedTimer = time.AfterFunc(requiredTimeout, cancel)
		defer e.feedTimer.Stop()
	}
	err := e.callAPI(ctx)

	response := e.response
	if err != nil {
		response.Error = err.Error()
	}
	unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err)
	condition, isCondition := errors.AsType[*ledger.ConditionError](err)
	uniqueness, isUniqueness := errors.AsType[*table.UniquenessError](err)
	switch {
	case err == nil:
		response.Status = checker.StatusOK
	case isUnknown:
		response.Status, response.Continuation = checker.StatusUnknown, unknown.Token
	case isCondition:
		response.Status, response.ConditionKey = checker.StatusConditionFailed, condition.Key
	case isUniqueness:
		describeUniquenessError(&response, uniqueness)
	case e.isExpectedSchemaError(err):
		response.Status = checker.StatusSchemaError
	case e.isLostIndexHistory(err):
		response.Status = checker.StatusHistoryUnavailable
	case errors.Is(err, ledger.ErrIdempotencyKeyReused):
		response.Status = checker.StatusKeyReused
	case errors.Is(err, ledger.ErrEarlierCallFailed):
		response.Status = checker.StatusEarlierCallFailed
	case request.IsFutureRead && errors.Is(err, ledger.ErrInvalidArgument):
		response.Status = checker.StatusRefused
	case errors.Is(err, errClosure):
		response.Status = checker.StatusClosureError
	case errors.Is(err, ledger.ErrRetryable), errors.Is(err, errClosurePanic), ctx.Err() != nil && errors.Is(err, ctx.Err()):
		response.Status = checker.StatusRefused
	default:
		response.Status = checker.StatusUnexpectedError
	}
	return response
}

func (e *execution) callAPI(ctx context.Context) error {
	request := e.request
	var options []ledger.ReadOption
	if request.AsOf != 0 {
		options = append(options, ledger.AsOf(ledger.Timestamp(request.AsOf)))
	}
	if request.MaxStaleness != 0 {
		options = append(options, ledger.WithMaxStaleness(request.MaxStaleness))
	}
	switch request.Kind {
	case checker.KindTransaction:
		return e.runTransaction(ctx)
	case checker.KindOpenSnapshot:
		snapshot, err := e.db.OpenSnapshot(ctx)
		if err == nil {
			e.response.SnapshotTimestamp = uint64(snapshot.GetTimestamp())
		}
		return err
	case checker.KindFollowFeed:
		return e.followFeed(ctx)
	case checker.KindDivideFeed:
		return e.divideFeed(ctx)
	case checker.KindReadTransaction:
		if request.AsOf != 0 && request.ID%2 == 0 {
			snapshot, err := e.db.OpenSnapshotAt(ctx, ledger.Timestamp(request.AsOf))
			if err != nil {
				return err
			}
			return e.runSteps(ctx, snapshot, nil)
		}
		return e.db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error { return e.runSteps(ctx, tx, nil) }, options...)
	case checker.KindWaitUntil:
		return e.db.WaitUntil(ctx, func(tx *ledger.ReadTx) (bool, error) {
			err := e.runSteps(ctx, tx, nil)
			return slices.ContainsFunc(slices.Concat(e.response.Reads...), func(entry checker.Entry) bool {
				return entry.Timestamp > request.AfterTimestamp
			}), err
		})
	case checker.KindWaitForChange:
		return e.db.WaitForChange(ctx, convertQuery(request.Steps[0].Query))
	case checker.KindCollectGarbage:
		_, err := admin.CollectGarbage(ctx, e.db, admin.GCOptions{Full: request.IsFullSweep})
		return err
	case checker.KindVerify:
		report, err := admin.VerifyDatabase(ctx, e.store, admin.VerifyOptions{})
		if len(report.Faults) > 0 {
			return fmt.Errorf("faults %+v", report.Faults)
		}
		return err
	case checker.KindResolveToken:
		commit, isCommitted, err := e.db.ResolveToken(ctx, request.Continuation)
		if isCommitted {
			e.response.Commit = convertCommit(commit)
		}
		return err
	case checker.KindSplit:
		return e.splitPartition(ctx)
	case checker.KindMarkShared:
		return e.markPartitionShared(ctx)
	case checker.KindMerge:
		return e.mergePartition(ctx)
	default:
		return e.runSingleStep(ctx, &request.Steps[0], options)
	}
}

func (e *execution) runSingleStep(ctx context.Context, step *checker.Step, options []ledger.ReadOption) error {
	if getStepTable(step) != "" {
		records, err := e.callTableAPI(ctx, step, options)
		e.response.Reads = [][]checker.Entry{convertRecords(records)}
		return err
	}
	entries, err := e.readEntries(ctx, step, options)
	e.response.IsWideListing = (e.request.Kind == checker.KindListPage || e.request.Kind == checker.KindScanEntries) && e.isWideQuery(step.Query)
	e.response.Reads = [][]checker.Entry{convertEntries(entries)}
	return err
}

func (e *execution) getHistoryQuery() ledger.HistoryQuery {
	query := e.request.Steps[0].Query
	return ledger.HistoryQuery{Reverse: query.Reverse, After: ledger.Timestamp(e.request.AfterTimestamp), Limit: query.Limit}
}

// readEntries makes the calls that have no closure.
func (e *execution) readEntries(ctx context.Context, step *checker.Step, options []ledger.ReadOption) ([]ledger.Entry, error) {
	switch e.request.Kind {
	case checker.KindGetEntry:
		return getSingleEntry(step.Keys[0], func(key string) (ledger.Entry, error) { return e.db.GetEntry(ctx, key, options...) })
	case checker.KindGetRange:
		return e.db.GetRange(ctx, convertQuery(step.Query), options...)
	case checker.KindListPage:
		page, err := e.db.ListPage(ctx, convertQuery(step.Query), e.request.Continuation, options...)
		e.response.Continuation = page.Cursor
		return page.Entries, err
	case checker.KindScanEntries:
		return collectElements(e.db.ScanEntries(ctx, convertQuery(step.Query), options...))
	case checker.KindScanHistory:
		return collectElements(e.db.ScanHistory(ctx, step.Key, e.getHistoryQuery()))
	default:
		return nil, fmt.Errorf("unknown request kind %q", e.request.Kind)
	}
}

func (e *execution) runTransaction(ctx context.Context) (err error) {
	var options []ledger.TransactionOption
	if e.request.IdempotencyKey != "" {
		options = append(options, ledger.WithIdempotencyKey(e.request.IdempotencyKey))
		if !e.request.IsFailureFinal {
			options = append(options, ledger.WithReusableKey())
		}
	}
	if e.request.IdempotencyPrefix != "" {
		options = append(options, ledger.WithIdempotencyPrefix(e.request.IdempotencyPrefix))
	}
	if e.request.Digest != "" {
		options = append(options, ledger.WithRequestDigest([]byte(e.request.Digest)))
	}
	if e.request.ClosureExit == checker.ExitPanic {
		defer func() {
			if value := recover(); value == any(errClosurePanic) {
				err = errClosurePanic
			} else if value != nil {
				panic(value)
			}
		}()
	}
	commit, err := e.db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		if err := e.runSteps(ctx, tx, tx); err != nil {
			return err
		}
		if e.request.IdempotencyKey != "" {
			tx.SetResult([]byte(checker.FormatResult(e.request.ID)))
		}
		switch e.request.ClosureExit {
		case checker.ExitError:
			return errClosure
		case checker.ExitPanic:
			panic(errClosurePanic)
		default:
			return nil
		}
	}, options...)
	if err == nil && commit.Timestamp != 0 {
		e.response.Commit = convertCommit(commit)
	}
	return err
}

// runSteps is one run of a closure. writer is nil in a read transaction.
func (e *execution) runSteps(ctx context.Context, reader ledger.Reader, writer *ledger.Tx) error {
	runIndex := e.runCount
	e.runCount++
	e.response.RunIndex, e.response.Reads = runIndex, make([][]checker.Entry, len(e.request.Steps))
	for stepIndex := range e.request.Steps {
		step := &e.request.Steps[stepIndex]
		value := checker.FormatValue(e.request.ID, runIndex, stepIndex, step.Suffix)
		var entries []ledger.Entry
		var records []record
		var err error
		switch {
		case !step.IsActive(runIndex):
		case getStepTable(step) != "":
			records, err = e.runTableStep(reader, writer, step, value)
		case step.IsValueOnly:
			entries, err = getSingleEntry(step.Keys[0], func(key string) (ledger.Entry, error) {
				value, err := reader.GetValue(key)
				return ledger.Entry{Key: key, Value: value, Exists: true}, err
			})
		case step.Action == checker.ActionGet && len(step.Keys) == 1:
			entries, err = getSingleEntry(step.Keys[0], reader.GetEntry)
		case step.Action == checker.ActionGet:
			entries, err = reader.GetEntries(step.Keys...)
		case step.Action == checker.ActionGetRange:
			entries, err = reader.GetRange(convertQuery(step.Query))
		case step.Action == checker.ActionSleep:
			err = background.SleepFor(ctx, step.Duration)
		default:
			bufferWrite(writer, step, []byte(value))
		}
		if err != nil {
			return err
		}
		e.response.Reads[stepIndex] = append(convertEntries(entries), convertRecords(records)...)
	}
	return nil
}

func bufferWrite(tx *ledger.Tx, step *checker.Step, value []byte) {
	switch step.Action {
	case checker.ActionInsert:
		tx.InsertValue(step.Key, value)
	case checker.ActionDelete:
		tx.DeleteValue(step.Key)
	case checker.ActionCompareAndSet:
		tx.CompareAndSetValue(step.Key, []byte(step.Expected), value)
	case checker.ActionAppend:
		tx.AppendValue(step.Key, value)
	case checker.ActionMerge:
		tx.MergeValue(step.Key, mergeFunctionName, mergeFunctionVersion, value)
	case checker.ActionAdd:
		if step.Bound == 0 {
			tx.AddValue(step.Key, step.Delta)
		} else {
			tx.AddBoundedValue(step.Key, step.Delta, -step.Bound, step.Bound)
		}
	default:
		tx.PutValue(step.Key, value)
	}
}

func getSingleEntry(key string, getEntry func(string) (ledger.Entry, error)) ([]ledger.Entry, error) {
	entry, err := getEntry(key)
	if errors.Is(err, ledger.ErrNotFound) {
		return []ledger.Entry{{Key: key}}, nil
	}
	if err != nil {
		return nil, err
	}
	return []ledger.Entry{entry}, nil
}

func collectElements[T any](sequence iter.Seq2[T, error]) ([]T, error) {
	var elements []T
	for element, err := range sequence {
		if err != nil {
			return nil, err
		}
		elements = append(elements, element)
	}
	return elements, nil
}

func convertQuery(query checker.Query) ledger.Query {
	return ledger.Query{
		Prefix: query.Prefix, Start: query.Start, End: query.End, After: query.After,
		Reverse: query.Reverse, Limit: query.Limit,
	}
}

func convertCommit(commit ledger.Commit) checker.Commit {
	return checker.Commit{
		Timestamp: uint64(commit.Timestamp), TransactionID: hex.EncodeToString(commit.TransactionID[:]),
		IsReplay: commit.IsReplay, Result: string(commit.Result),
	}
}

func convertEntries(entries []ledger.Entry) []checker.Entry {
	var converted []checker.Entry
	for _, entry := range entries {
		converted = append(converted, newEntry(entry.Key, entry.Exists, string(entry.Value), entry.Timestamp, entry.TransactionID))
	}
	return converted
}
