package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/remnants"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const (
	removalKeyCount  = 12
	removalCallCount = 90
	// layoutTimeout is that of a split or a merge.
	layoutTimeout = time.Minute
)

var valuePattern = regexp.MustCompile(`<v[0-9.]+>`)

// removalRun is the clients of a seed that deletes ranges, erases and expires. Each transaction also
// writes a witness key, from which the checker learns its outcome after its other versions are gone.
type removalRun struct {
	*simulation

	callMutex sync.Mutex
	calls     []*checker.RemovalCall
	// timestamps has those of the acknowledged commits.
	timestamps []uint64
}

// RunRemovalSeed is RunSeed with the workload of removalRun.
func RunRemovalSeed(t *testing.T, seed uint64, fleet workload.Fleet, trace io.Writer) Result {
	t.Helper()
	run := &removalRun{simulation: &simulation{seed: seed, fleet: fleet, trace: trace, logger: slog.New(slog.DiscardHandler), counters: map[string]uint64{}}}
	synctest.Test(t, func(*testing.T) { run.runPhases(run.runClients, run.readFinalState) })
	stored, err := remnants.SearchStore(t.Context(), run.store, valuePattern)
	run.reportError("search of the store", err)
	for _, call := range run.calls {
		run.counters[fmt.Sprintf("removal/%s/%s", call.Kind, call.Status)]++
		run.counters[fmt.Sprintf("removal/%s/committed", call.Kind)] += uint64(len(call.CommitTimestamps))
		if call.IsUnavailable {
			run.counters["removal/unavailable"]++
		}
	}
	return Result{Violations: append(run.addOrigins(checker.CheckRemovals(run.calls, stored.ObjectNames)), run.violations...), Counters: run.counters}
}

func (s *removalRun) runClients() {
	r := workload.NewRandom(^s.seed, streamSetup)
	var clients sync.WaitGroup
	for clientCount, index := r.DrawInt(3, 8), 0; index < clientCount; index++ {
		random := workload.NewRandom(r.Uint64(), 0)
		clients.Go(func() {
			for range removalCallCount / clientCount {
				time.Sleep(random.DrawDuration(time.Microsecond, 200*time.Millisecond))
				s.runRandomCall(random)
			}
		})
	}
	clients.Wait()
}

// readFinalState reads every history and witness on a cold instance.
func (s *removalRun) readFinalState(reader *process) {
	for index := range removalKeyCount {
		s.runCall(s.instanceCount, &checker.RemovalCall{Kind: checker.RemovalHistory, Keys: keyrange.ForKey(formatRemovalKey(index))}, readHistory)
	}
	ctx := context.Background()
	for _, call := range s.calls {
		for version, err := range reader.db.ScanHistory(ctx, formatWitnessKey(call), ledger.HistoryQuery{}) {
			s.reportError("read of a witness", err)
			call.CommitTimestamps = append(call.CommitTimestamps, uint64(version.Timestamp))
		}
	}
	s.collectAndVerify(ctx, reader)
}

// collectAndVerify collects what processes uploaded after an erasure and just before they were killed, and verifies the database.
func (s *simulation) collectAndVerify(ctx context.Context, reader *process) {
	s.mutex.Lock()
	hasInterruptedCall := s.counters[counterFaultPrefix+"kill"]+s.counters[counterFaultPrefix+"late_request"]+s.counters[counterFaultPrefix+"pause"] > 0
	s.mutex.Unlock()
	if hasInterruptedCall {
		_, err := admin.CollectGarbage(ctx, reader.db, admin.GCOptions{Full: true})
		s.reportError("garbage collection", err)
	}
	report, err := admin.VerifyDatabase(ctx, s.store, admin.VerifyOptions{})
	if s.reportError("verification", err); len(report.Faults) > 0 {
		s.reportError("verification", fmt.Errorf("%v", report.Faults))
	}
}

// searchAfterErasure calls erase, and returns the values that the store then holds. It ignores
// the nodes, values and outboxes that were written meanwhile, as a paused process may do.
func (s *simulation) searchAfterErasure(erase func() error) (map[string]string, error) {
	ctx, isOld := context.Background(), map[objectstore.ObjectInfo]bool{}
	_, listErr := remnants.SearchObjects(ctx, s.store, valuePattern, func(info objectstore.ObjectInfo) bool {
		isOld[info] = true
		return false
	})
	if err := erase(); err != nil {
		return nil, err
	}
	stored, err := remnants.SearchObjects(ctx, s.store, valuePattern, func(info objectstore.ObjectInfo) bool {
		return isOld[info] || !strings.Contains(info.Name, "/objects/") && !strings.Contains(info.Name, "/outboxes/")
	})
	s.reportError("search of the store", errors.Join(listErr, err))
	return stored.ObjectNames, nil
}

func (s *simulation) reportError(subject string, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.violations = append(s.violations, checker.Violation{Rule: checker.RuleError, Message: subject + ": " + err.Error()})
	}
}

func formatRemovalKey(index int) string                 { return fmt.Sprintf("key/%02d", index) }
func formatWitnessKey(call *checker.RemovalCall) string { return fmt.Sprintf("witness/%d", call.ID) }

func makeInternalRange(keys keyrange.Range) keyrange.Range {
	return keyrange.Range{Start: keyrange.UserNamespace + keys.Start, End: keyrange.UserNamespace + keys.End}
}

func drawRemovalRange(r workload.Random) keyrange.Range {
	start := r.IntN(removalKeyCount)
	return keyrange.Range{Start: formatRemovalKey(start), End: formatRemovalKey(r.DrawInt(start+1, removalKeyCount))}
}

func (s *removalRun) addCall(call *checker.RemovalCall) *checker.RemovalCall {
	s.callMutex.Lock()
	defer s.callMutex.Unlock()
	call.ID, call.StartTime, call.Status, s.calls = len(s.calls), time.Now(), checker.StatusLost, append(s.calls, call)
	return call
}

func (s *removalRun) runRandomCall(r workload.Random) {
	instanceIndex, call := r.IntN(s.instanceCount), &checker.RemovalCall{Keys: drawRemovalRange(r)}
	switch choice := r.IntN(100); {
	case choice < 48:
		if call.Kind, call.Steps = checker.RemovalWrite, drawRemovalSteps(r); r.DrawBool(0.6) {
			call.Keys = keyrange.Range{}
		}
		s.runCall(instanceIndex, call, s.commitSteps)
	case choice < 66:
		s.callMutex.Lock()
		if call.Kind = checker.RemovalRead; len(s.timestamps) > 0 && r.DrawBool(0.6) {
			call.Timestamp = workload.DrawElement(r, s.timestamps...)
		}
		s.callMutex.Unlock()
		s.runCall(instanceIndex, call, readValues)
	case choice < 74:
		call.Kind, call.Keys = checker.RemovalHistory, keyrange.ForKey(call.Keys.Start)
		s.runCall(instanceIndex, call, readHistory)
	case choice < 86:
		if call.Kind = workload.DrawElement(r, checker.RemovalStub, checker.RemovalErase, checker.RemovalTrim); call.Kind == checker.RemovalStub {
			call.Keys = keyrange.ForKey(call.Keys.Start)
		}
		s.runCall(instanceIndex, call, s.removeVersions)
	default:
		request := &checker.Request{ID: r.IntN(1000), Kind: workload.DrawElement(r, checker.KindSplit, checker.KindMerge), SplitKey: makeInternalRange(call.Keys).Start, Timeout: layoutTimeout}
		if response := s.ExecuteRequest(instanceIndex, request); response.Status == checker.StatusUnexpectedError {
			s.reportError(string(request.Kind), errors.New(response.Error))
		}
	}
}

func (s *removalRun) runCall(instanceIndex int, call *checker.RemovalCall, execute func(context.Context, *ledger.DB, *checker.RemovalCall) error) {
	p := s.getProcess(instanceIndex)
	<-p.opened
	if p.waitWhilePaused(); p.openErr != nil {
		return
	}
	s.traceEvent("%v begins %+v", p, s.addCall(call))
	err := execute(p.lifetime, p.db, call)
	s.traceEvent("%v ends call %d: %v", p, call.ID, err)
	switch call.EndTime = time.Now(); {
	case p.lifetime.Err() != nil || errors.Is(err, ledger.ErrUnknownOutcome):
	case err == nil:
		call.Status = checker.StatusOK
	case errors.Is(err, ledger.ErrHistoryUnavailable):
		call.Status, call.IsUnavailable = checker.StatusRefused, true
		call.IsUnderJoinedFloor = s.hasJoinedFloor(keyrange.Range{Start: keyrange.UserNamespace + call.Keys.Start, End: keyrange.UserNamespace + call.Keys.End}, call.Timestamp)
	case errors.Is(err, ledger.ErrRetryable) || errors.Is(err, ledger.ErrKeyExists):
		call.Status, call.HasExistingKey = checker.StatusRefused, errors.Is(err, ledger.ErrKeyExists)
	default:
		s.reportError(fmt.Sprintf("call %d (%s)", call.ID, call.Kind), err)
	}
}

func drawRemovalSteps(r workload.Random) []checker.RemovalStep {
	steps := make([]checker.RemovalStep, r.DrawInt(1, 6))
	for index := range steps {
		step := &steps[index]
		if step.Keys, step.IsRange = drawRemovalRange(r), r.DrawBool(0.12); !step.IsRange && r.DrawBool(0.9) {
			step.Value, step.IsInsert = fmt.Sprintf("<v%d%s>", r.Uint64(), strings.Repeat(".", workload.DrawElement(r, 0, 0, 20))), r.DrawBool(0.1)
		}
	}
	return steps
}

func (s *removalRun) commitSteps(ctx context.Context, db *ledger.DB, call *checker.RemovalCall) error {
	commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		for _, step := range call.Steps {
			switch key := step.Keys.Start; {
			case step.IsRange:
				tx.DeleteRange(ledger.KeyRange{Start: key, End: step.Keys.End})
			case step.IsInsert:
				tx.InsertValue(key, []byte(step.Value))
			case step.Value != "":
				tx.PutValue(key, []byte(step.Value))
			default:
				tx.DeleteValue(key)
			}
		}
		if tx.PutValue(formatWitnessKey(call), nil); call.Keys.End == "" {
			return nil
		}
		return readKeys(tx, call)
	})
	if unknown, isUnknown := errors.AsType[*ledger.UnknownOutcomeError](err); isUnknown {
		if _, isCommitted, tokenErr := db.ResolveToken(ctx, unknown.Token); tokenErr == nil && isCommitted {
			return nil
		} else if tokenErr == nil {
			err = ledger.ErrRetryable
		}
	}
	if err == nil {
		s.callMutex.Lock()
		defer s.callMutex.Unlock()
		s.timestamps = append(s.timestamps, uint64(commit.Timestamp))
	}
	return err
}

// readKeys reads call.Keys as a range or, for every other call, key by key.
func readKeys(reader ledger.Reader, call *checker.RemovalCall) (err error) {
	if call.ID%2 == 0 {
		call.Entries, err = reader.GetRange(ledger.Query{Start: call.Keys.Start, End: call.Keys.End, Reverse: call.ID%4 == 0})
		return err
	}
	var keys []string
	for index := range removalKeyCount {
		if key := formatRemovalKey(index); call.Keys.ContainsKey(key) {
			keys = append(keys, key)
		}
	}
	call.Entries, err = reader.GetEntries(keys...)
	return err
}

func readValues(ctx context.Context, db *ledger.DB, call *checker.RemovalCall) error {
	var options []ledger.ReadOption
	if call.Timestamp != 0 {
		options = append(options, ledger.AsOf(ledger.Timestamp(call.Timestamp)))
	}
	return db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error { return readKeys(tx, call) }, options...)
}

func readHistory(ctx context.Context, db *ledger.DB, call *checker.RemovalCall) error {
	for entry, err := range db.ScanHistory(ctx, call.Keys.Start, ledger.HistoryQuery{}) {
		if err != nil {
			return err
		}
		// A scan that a removal overtakes must fail, as a read at the timestamp of its last entry would.
		call.Entries, call.Timestamp = append(call.Entries, entry), uint64(entry.Timestamp)
	}
	return nil
}

// removeVersions does what the public calls do after their deletion, so that the checker knows its cutoff.
func (s *removalRun) removeVersions(ctx context.Context, db *ledger.DB, call *checker.RemovalCall) error {
	remover, keys := removal.NewRemover(engine.UnwrapHandle(db)), makeInternalRange(call.Keys)
	return engine.UnwrapHandle(db).RunUnboundedOperation(ctx, "erase", func(ctx context.Context) (err error) {
		if call.Timestamp, err = remover.GetTimestamp(ctx, keys); err != nil {
			return err
		}
		if call.Kind != checker.RemovalTrim {
			purge := removal.NewKeyPurge(call.Timestamp, keys, keys)
			if call.Kind == checker.RemovalStub {
				purge = removal.NewStubPurge(call.Timestamp, keys.Start)
			}
			call.StoredValues, err = s.searchAfterErasure(func() error { return remover.EraseVersions(ctx, []head.Purge{purge}) })
			return err
		}
		now := time.UnixMicro(int64(call.Timestamp)).Add(removal.MinAge)
		policy := &removal.Policy{Keys: keys, MaxAge: time.Duration(1+call.ID%3) * removal.MinAge, HistoryAge: time.Duration(call.ID%2) * removal.MinAge}
		call.ExpiryTimestamp, call.MaxValueTimestamp = uint64(now.Add(-policy.MaxAge).UnixMicro()), uint64(now.Add(-cmp.Or(policy.HistoryAge, policy.MaxAge)).UnixMicro())
		policy.ExpireKey = func(run *engine.Run, key string) {
			expiry := s.addCall(&checker.RemovalCall{
				Kind: checker.RemovalExpire, Timestamp: call.ExpiryTimestamp,
				Steps: []checker.RemovalStep{{Keys: keyrange.ForKey(strings.TrimPrefix(key, keyrange.UserNamespace))}},
			})
			run.Transaction.AddWrite(head.Write{Operation: head.OperationExpire, Key: key})
			run.Transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: keyrange.UserNamespace + formatWitnessKey(expiry)})
		}
		return remover.ApplyPolicyAt(ctx, policy, func(age time.Duration) time.Time { return now.Add(-age) })
	})
}
