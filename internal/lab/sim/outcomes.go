package sim

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// The keys of an outcomeRun. Those on the two sides of outcomeSeparator start in different partitions.
const (
	outcomeSeparator = "m"
	// No transaction puts a key with absentPrefix.
	absentPrefix = "a/absent/"
	outcomeLog   = "z/log/"
)

// outcomeRun is the clients of a seed in which a sender can be wrong about its request: they read absent keys beside range deletions, write
// keys that they have just appended, and meet refusals on one route. Each transaction adds 1 to witness keys of its own.
type outcomeRun struct {
	*simulation

	callMutex sync.Mutex
	calls     []*outcomeCall
}

type outcomeCall struct {
	witnessKeys []string
	// status is StatusOK, StatusLost if the outcome is unknown, and otherwise StatusRefused.
	status checker.Status
	// appendedKey, if set, was appended with the value 1. The call adds 1 to it.
	appendedKey string
}

// RunOutcomeSeed is RunSeed with the workload of outcomeRun.
func RunOutcomeSeed(t *testing.T, seed uint64, fleet workload.Fleet, trace io.Writer) Result {
	t.Helper()
	run := &outcomeRun{simulation: &simulation{
		seed: seed, fleet: fleet, trace: trace, logger: slog.New(slog.DiscardHandler), counters: map[string]uint64{},
		outboxRejectionRate: workload.DrawElement(workload.NewRandom(^seed, streamPeers), 0.1, 0.5), options: []ledger.Option{favorLateCopies},
	}}
	synctest.Test(t, func(*testing.T) { run.runPhases(run.runClients, run.checkFinalState) })
	return Result{Violations: run.violations, Counters: run.counters}
}

// favorLateCopies makes contended heads combine instead of splitting, and keeps their watermarks from refusing a late copy of a request.
func favorLateCopies(c *config.Config) {
	c.CombineRate, c.MaxOutboxAge, c.ResultRetention = 0.1, time.Hour, 20*time.Second
	defaults := config.NewConfig()
	c.SplitRate, c.SplitRequestCount, c.SplitEntryCount = defaults.SplitRate, defaults.SplitRequestCount, defaults.SplitEntryCount
	c.TargetDemand, c.LayoutWindow = defaults.TargetDemand, defaults.LayoutWindow
}

func (s *outcomeRun) runClients() {
	const clientCount, callsPerClient = 6, 10
	s.ExecuteRequest(0, &checker.Request{Kind: checker.KindSplit, SplitKey: keyrange.UserNamespace + outcomeSeparator, Timeout: layoutTimeout})
	conditions := s.peerFaults.conditions
	conditions.DuplicateRatio, conditions.DuplicateDelay = 0.5, 3*time.Second
	s.network.SetConditions(conditions)
	var clients sync.WaitGroup
	for index := range uint64(clientCount) {
		r := workload.NewRandom(^s.seed, index)
		clients.Go(func() {
			for range callsPerClient {
				time.Sleep(r.DrawDuration(time.Microsecond, 200*time.Millisecond))
				s.runRandomCall(r)
			}
		})
	}
	clients.Wait()
}

// runRandomCall gives a transaction more witnesses in the partition that is to be its status object.
func (s *outcomeRun) runRandomCall(r workload.Random) {
	switch choice := r.IntN(100); {
	case choice < 55:
		s.runCall(r, "absent_read", &outcomeCall{}, workload.DrawElement(r, "a", "aaz"), func(tx *ledger.Tx) error {
			_, err := tx.GetEntries(absentPrefix + "key")
			return err
		})
	case choice < 80:
		s.runCall(r, "range_deletion", &outcomeCall{}, "zzz", func(tx *ledger.Tx) error {
			tx.DeleteRange(ledger.KeyRange{Prefix: absentPrefix})
			return nil
		})
	default:
		s.appendAndAdd(r)
	}
}

func (s *outcomeRun) appendAndAdd(r workload.Random) {
	commit := s.runCall(r, "append", &outcomeCall{}, "aaa", func(tx *ledger.Tx) error {
		tx.AppendValue(outcomeLog, []byte("1"))
		return nil
	})
	if key := commit.GetAppendKey(outcomeLog, 0); commit.Timestamp != 0 {
		s.runCall(r, "appended_key_write", &outcomeCall{appendedKey: key}, workload.DrawElement(r, "z", "aaz"), func(tx *ledger.Tx) error {
			tx.AddValue(key, 1)
			return nil
		})
	}
}

// runCall commits run on a random instance, with one witness under each letter of witnessPrefixes. The result is zero unless that is acknowledged.
func (s *outcomeRun) runCall(r workload.Random, name string, call *outcomeCall, witnessPrefixes string, run func(*ledger.Tx) error) ledger.Commit {
	p := s.getProcess(r.IntN(s.instanceCount))
	<-p.opened
	if p.waitWhilePaused(); p.openErr != nil {
		return ledger.Commit{}
	}
	s.callMutex.Lock()
	for index, prefix := range strings.Split(witnessPrefixes, "") {
		call.witnessKeys = append(call.witnessKeys, fmt.Sprintf("%s/witness/%d/%d", prefix, len(s.calls), index))
	}
	s.calls = append(s.calls, call)
	s.callMutex.Unlock()
	commit, err := p.db.RunTransaction(p.lifetime, func(tx *ledger.Tx) error {
		for _, key := range call.witnessKeys {
			tx.AddValue(key, 1)
		}
		return run(tx)
	})
	s.traceEvent("%v ends %s with the witnesses %v: %v", p, name, call.witnessKeys, err)
	switch {
	case p.lifetime.Err() != nil || errors.Is(err, ledger.ErrUnknownOutcome) && !errors.Is(err, ledger.ErrRetryable):
		call.status = checker.StatusLost
	case err == nil:
		call.status = checker.StatusOK
	case errors.Is(err, ledger.ErrRetryable) || errors.Is(err, objectstore.ErrRejected):
		call.status = checker.StatusRefused
	default:
		s.reportError(name, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counters[fmt.Sprintf("outcome/%s/%s", name, call.status)]++
	return commit
}

// checkFinalState requires that each call was applied entirely and once, or not at all, as its status says.
func (s *outcomeRun) checkFinalState(reader *process) {
	<-reader.opened
	ctx, values := context.Background(), map[string]string{}
	for entry, err := range reader.db.ScanEntries(ctx, ledger.Query{}) {
		s.reportError("read of the final state", err)
		values[entry.Key] = string(entry.Value)
	}
	for _, call := range s.calls {
		requireValue := func(key, expected string) {
			if values[key] != expected {
				s.reportError("final state", fmt.Errorf("%s=%q after a call with status %s, expected %q", key, values[key], call.status, expected))
			}
		}
		witnessValue, appendedValue := "", "1"
		if call.status == checker.StatusOK || call.status == checker.StatusLost && values[call.witnessKeys[0]] != "" {
			witnessValue, appendedValue = "1", "2"
		}
		for _, key := range call.witnessKeys {
			requireValue(key, witnessValue)
		}
		if call.appendedKey != "" {
			requireValue(call.appendedKey, appendedValue)
		}
	}
	s.collectAndVerify(ctx, reader)
}
