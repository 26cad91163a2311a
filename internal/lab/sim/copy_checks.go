package sim

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/clock"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
	"github.com/nuvola-fleet/ledger/table"
)

// checkCopies runs when no process has work left. It leaves the primary writable.
func (s *copyRun) checkCopies(mayHaveTwoWriters bool) {
	var writers []string
	for _, l := range append(s.standbys, &location{"the primary", s.store}) {
		s.useDatabase(l.store, func(ctx context.Context, db *ledger.DB) {
			if state, err := admin.GetReadOnlyState(ctx, db); err != nil || state.WritablePartitionCount > 0 {
				s.reportError("read-only state of "+l.name, err)
				writers = append(writers, l.name)
			}
		})
		for _, info := range listObjects(l.store) {
			if !hasCopyRule(info.Name) {
				s.addViolation(ruleEqualCopy, "the object %q of %s has no rule for copies", info.Name, l.name)
			}
		}
	}
	if len(writers) > 1 && !mayHaveTwoWriters {
		s.addViolation(ruleOneWriter, "%v accept writes", writers)
	}
	for _, standby := range s.standbys {
		s.countLayoutChanges(standby)
		s.checkStandby(standby)
	}
	s.useDatabase(s.store, func(ctx context.Context, db *ledger.DB) {
		s.reportError("release of the primary", forceWritable(ctx, db))
	})
	s.checkRestores()
}

func (s *copyRun) listErasedValues() []string {
	return slices.Concat(s.streams.erasedValues, s.tenants[0].erasedValues, s.tenants[1].erasedValues)
}

// checkStandby compares standby with the primary. If no promotion has sealed it, it promotes it from a clone of the primary first.
func (s *copyRun) checkStandby(standby *location) {
	source, status := cloneStore(s.store), s.loadStatus(standby)
	if !status.IsPromoted {
		s.useDatabase(source, func(_ context.Context, primary *ledger.DB) {
			s.useDatabase(standby.store, func(ctx context.Context, db *ledger.DB) {
				err := forceWritable(ctx, primary)
				if err == nil {
					_, err = promoteStandby(ctx, db, primary, status.IsSealed)
				}
				s.reportError("last promotion of "+standby.name, err)
			})
		})
		status = s.loadStatus(standby)
	}
	s.verifyCopy(standby)
	if status.IsLossless {
		s.requireErasedIn(standby, s.listErasedValues(), func(objectstore.ObjectInfo) bool { return true })
		s.compareCopy(standby, source, true)
		return
	}
	// A forced promotion keeps the state at its checkpoint.
	var actual, expected answers
	s.useDatabase(standby.store, func(ctx context.Context, db *ledger.DB) { actual = readState(ctx, db) })
	s.useDatabase(source, func(ctx context.Context, db *ledger.DB) {
		expected = readState(ctx, db, ledger.AsOf(status.Checkpoint))
	})
	maps.DeleteFunc(expected, func(_, answer string) bool { return answer == refusal })
	s.compareAnswers(standby.name+" after a forced promotion", actual, expected, false)
}

// verifyCopy first collects what killed and paused processes have left.
func (s *copyRun) verifyCopy(l *location) {
	s.useDatabase(l.store, func(ctx context.Context, db *ledger.DB) {
		_, err := admin.CollectGarbage(ctx, db, admin.GCOptions{Full: true})
		s.reportError("garbage collection of "+l.name, err)
		report, err := admin.VerifyDatabase(ctx, l.store, admin.VerifyOptions{})
		if s.reportError("verification of "+l.name, err); len(report.Faults) > 0 {
			s.addViolation(ruleEqualCopy, "%s has the faults %v", l.name, report.Faults)
		}
	})
}

// checkRestores takes a last backup, and restores that under faults. It also restores an earlier state.
func (s *copyRun) checkRestores() {
	var last admin.BackupReport
	s.useDatabase(s.store, func(ctx context.Context, db *ledger.DB) {
		var err error
		last, err = admin.BackUpDatabase(ctx, db, s.backup.store, admin.BackupOptions{History: s.hasHistory})
		s.reportError("last backup", err)
	})
	restored, source, err := newLocation("restored"), cloneStore(s.store), errFaultyCall
	s.startFaults()
	for tryCount := 0; tryCount < 2*maxFaultyTryCount && err != nil; tryCount++ {
		if tryCount == maxFaultyTryCount {
			s.stopFaults()
		}
		err = s.tryCall(s.random, "restore", func(ctx context.Context, p *process) error {
			_, err := admin.RestoreDatabase(ctx, restored.connect(p), s.backup.connect(p), admin.RestoreOptions{JobID: "restore", DatabaseOptions: s.getCopyOptions(p)})
			return err
		})
	}
	s.stopFaults()
	time.Sleep(s.faults.maxDelay + replyTimeout)
	if s.reportError("restore", err); err == nil {
		s.verifyCopy(restored)
		s.requireErasedIn(restored, s.listErasedValues(), func(objectstore.ObjectInfo) bool { return true })
		s.compareCopy(restored, source, false)
	}
	earlier, options := newLocation("the earlier restore"), admin.RestoreOptions{JobID: "earlier", DatabaseOptions: s.getObserverOptions()}
	options.Until = workload.DrawElement(s.random, append(s.streams.timestamps, last.Timestamp-1)...)
	if _, err = admin.RestoreDatabase(context.Background(), earlier.store, s.backup.store, options); err == nil {
		// A restore to the time before a drop returns its table.
		erased := slices.DeleteFunc(s.listErasedValues(), func(value string) bool { return slices.Contains(s.streams.droppedValues, value) })
		s.requireErasedIn(earlier, erased, func(objectstore.ObjectInfo) bool { return true })
		s.countEvent("earlier_restore")
	} else if !errors.Is(err, ledger.ErrHistoryUnavailable) && !errors.Is(err, ledger.ErrInvalidArgument) {
		s.reportError("restore of an earlier state", err)
	}
}

const refusal = "ErrHistoryUnavailable"

// answers maps the description of each call to its result.
type answers map[string]string

func formatAnswer[Result any](result Result, err error) string {
	if errors.Is(err, ledger.ErrHistoryUnavailable) {
		return refusal
	}
	return fmt.Sprintf("%+v %v", result, err)
}

// formatHistory counts a gap as a refusal.
func formatHistory[Version any](versions iter.Seq2[Version, error]) (history string) {
	for version, err := range versions {
		if history += formatAnswer(version, err); strings.Contains(history, "Removal:"+string(ledger.RemovalGap)) {
			return refusal
		}
	}
	return history
}

func readState(ctx context.Context, db *ledger.DB, options ...ledger.ReadOption) answers {
	return answers{
		"raw keys": formatAnswer(db.GetRange(ctx, ledger.Query{}, options...)),
		"notes":    formatAnswer(streamNotes.LoadRange(ctx, db, table.Query{}, options...)),
		"members":  formatAnswer(tenantMembers.LoadRange(ctx, db, table.Query{}, options...)),
		"emails":   formatAnswer(membersByEmail.LoadRange(ctx, db, table.Query{}, options...)),
		"teams":    formatAnswer(membersByTeam.LoadRange(ctx, db, table.Query{}, options...)),
		"sessions": formatAnswer(tenantSessions.LoadRange(ctx, db, table.Query{}, options...)),
	}
}

// readPast returns the answers to reads of earlier states and to consumers. It checks that no consumer skips an event.
func (s *copyRun) readPast(ctx context.Context, name string, db *ledger.DB) answers {
	results := answers{}
	for _, timestamp := range s.streams.timestamps {
		for call, answer := range readState(ctx, db, ledger.AsOf(timestamp)) {
			if call != "sessions" { // Their policy may have begun a trim.
				results[fmt.Sprint(call, " as of ", timestamp)] = answer
			}
		}
	}
	for stream, events := range s.streams.events {
		results[fmt.Sprint("history of token ", stream)] = formatHistory(db.ScanHistory(ctx, getTokenKey(stream), ledger.HistoryQuery{}))
		for index, position := range events {
			later, err := db.GetRange(ctx, ledger.Query{Prefix: getStreamPrefix(stream), After: position})
			if results["events after "+position] = formatAnswer(later, err); err == nil && len(later) != len(events)-index-1 {
				s.addViolation(ruleEqualCopy, "%s lists %d events after %q, expected %d or a refusal", name, len(later), position, len(events)-index-1)
			}
		}
	}
	for _, tenant := range s.tenants {
		for number := range tenantMemberCount {
			key := tenantKey{tenant.name, number}
			results[fmt.Sprint("history of ", key)] = formatHistory(tenantMembers.ScanHistory(ctx, db, key, ledger.HistoryQuery{}))
		}
	}
	return results
}

// makeLaterCalls repeats the idempotent calls and the jobs, and applies the retention policy.
func (s *copyRun) makeLaterCalls(ctx context.Context, db *ledger.DB) answers {
	errs := []error{tenantSessions.DeclareRetention(db, ledger.Retention{MaxAge: sessionMaxAge}), db.ApplyRetention(ctx)}
	for _, call := range s.streams.repeatedCalls {
		errs = append(errs, call(ctx, db))
	}
	results := readState(ctx, db)
	results["errors"], results["maximum clock offset"] = fmt.Sprint(errs), formatAnswer(admin.GetMaxClockOffset(ctx, db))
	return results
}

// addClockLags gives source the reports of the wrong clocks of l's own instances, which delay the expiry in l. Reports that l lacks still cause a difference.
func (s *copyRun) addClockLags(source *memstore.Store, l *location) {
	var reports clock.Reports
	s.useDatabase(l.store, func(ctx context.Context, db *ledger.DB) {
		var err error
		partitions := engine.UnwrapHandle(db).GetResolver().Partitions
		reports, err = partitions.Store.LoadClockReports(ctx, partitions.Directory.Names)
		s.reportError("clock reports of "+l.name, err)
	})
	s.useDatabase(source, func(ctx context.Context, db *ledger.DB) {
		partitions := engine.UnwrapHandle(db).GetResolver().Partitions
		s.reportError("clock reports of the clone", partitions.Store.InheritLags(ctx, partitions.Directory.Names, reports.ListLags()))
	})
}

// compareCopy makes the same calls in a copy and in source, a clone of the primary. Only an exact copy must refuse what source refuses, and no more.
func (s *copyRun) compareCopy(l *location, source *memstore.Store, isExact bool) {
	var present, past, later [2]answers
	var calls sync.WaitGroup
	s.useDatabase(source, func(ctx context.Context, db *ledger.DB) {
		s.reportError("release of the clone", forceWritable(ctx, db))
	})
	if s.faults.maxClockOffset != 0 {
		s.addClockLags(source, l)
	}
	expiryTime := time.Now().Add(time.Minute) // Both apply their policies at one instant.
	for index, store := range []*memstore.Store{l.store, source} {
		calls.Go(func() {
			s.useDatabase(store, func(ctx context.Context, db *ledger.DB) {
				present[index], past[index] = readState(ctx, db), s.readPast(ctx, []string{l.name, "the primary"}[index], db)
				time.Sleep(time.Until(expiryTime))
				later[index] = s.makeLaterCalls(ctx, db)
			})
		})
	}
	calls.Wait()
	s.compareAnswers(l.name, present[0], present[1], false)
	s.compareAnswers(l.name, past[0], past[1], !isExact || s.hasJoinedFloors)
	s.compareAnswers(l.name+" after later calls", later[0], later[1], false)
	s.countEvent("comparison")
}

func (s *copyRun) compareAnswers(name string, actual, expected answers, mayRefuse bool) {
	for _, call := range slices.Sorted(maps.Keys(expected)) {
		if actual[call] != expected[call] && (!mayRefuse || actual[call] != refusal && expected[call] != refusal) {
			s.addViolation(ruleEqualCopy, "%s, %s: %.600s, expected %.600s", name, call, actual[call], expected[call])
		}
	}
}
