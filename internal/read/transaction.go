package read

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
)

// Options selects the state that a read sees. The zero value is the current state.
type Options struct {
	// MaxStaleness, if set, accepts cached heads up to that age.
	MaxStaleness time.Duration
	// AsOf, if set, is the snapshot to read.
	AsOf *Snapshot
	// Fences are declared in every session.
	Fences []head.Fence
	// GetPage, if set, replaces Session.GetRange in ListPage, in order to skip keys.
	GetPage func(ctx context.Context, s *Session, scan Scan) ([]tree.Entry, error)
}

func (o Options) getPage(ctx context.Context, s *Session, scan Scan) ([]tree.Entry, error) {
	if o.GetPage != nil {
		return o.GetPage(ctx, s, scan)
	}
	return s.GetRange(ctx, scan)
}

// maxSecondPassFailures is the count of failed second passes after which a read uses a timestamp.
const maxSecondPassFailures = 2

func (r Reader) getFreshness(options Options) partition.Freshness {
	if options.MaxStaleness > 0 {
		return partition.Freshness{MaxAge: options.MaxStaleness}
	}
	return r.Partitions.RequireFresh()
}

func (r Reader) newReadOnlySession(freshness partition.Freshness, options Options) *Session {
	s := r.NewSnapshotSession(nil, options.Fences)
	s.freshness = freshness
	return s
}

// RunTransaction calls run until its reads are consistent, and returns its error.
func (r Reader) RunTransaction(ctx context.Context, options Options, run func(*Session) error) error {
	if options.AsOf != nil {
		return r.NewSnapshotSession(options.AsOf, options.Fences).runOnce(run)
	}
	freshness := r.getFreshness(options)
	for failureCount := 1; ; failureCount++ {
		s := r.newReadOnlySession(freshness, options)
		runErr := s.runOnce(run)
		if s.failure != nil {
			return runErr
		}
		if !s.needsSnapshot {
			freshness = r.Partitions.RequireFresh() // The next run can use the heads of the second pass.
			if isValid, err := s.ValidateReads(ctx); err != nil {
				return err
			} else if isValid {
				return runErr
			}
			r.Telemetry.CountEvent(telemetry.RetrySecondPass)
		}
		if s.needsSnapshot || failureCount == maxSecondPassFailures {
			return r.runAtTimestamp(ctx, s, options, run)
		}
	}
}

// runOnce calls run. A failed read fails the run, whatever run returns.
func (s *Session) runOnce(run func(*Session) error) error {
	err := run(s)
	if s.failure != nil && !errors.Is(err, s.failure) {
		return s.failure
	}
	return err
}

// runAtTimestamp opens the heads that failed read, and calls run at a timestamp
// that covers them. A run restarts only when it reaches a new partition with a later commit.
func (r Reader) runAtTimestamp(ctx context.Context, failed *Session, options Options, run func(*Session) error) error {
	opened := &openedRanges{}
	err := background.RunParallel(ctx, len(failed.pins), func(ctx context.Context, index int) error {
		_, err := opened.openView(ctx, r, failed.pins[index].view)
		return err
	})
	for err == nil || errors.Is(err, errRestart) {
		r.Telemetry.CountEvent(telemetry.RetrySnapshot)
		s := r.newReadOnlySession(failed.freshness, options)
		s.snapshot, s.opened = NewSnapshot(opened.timestamp), opened
		s.prefetchPins(ctx, failed.pins)
		if err = s.runOnce(run); !errors.Is(err, errRestart) {
			break
		}
	}
	return err
}

// prefetchPins advances the clocks of the heads of earlier, in parallel. The reads report errors.
func (s *Session) prefetchPins(ctx context.Context, earlier []*pin) {
	_ = background.RunParallel(ctx, len(earlier), func(ctx context.Context, index int) error {
		_, err := s.getPin(ctx, directory.Position{Key: earlier[index].view.Keys.Start})
		return err
	})
}

// GetEntry reads one key. That is linearizable without a second pass.
func (r Reader) GetEntry(ctx context.Context, key string, options Options) (tree.Entry, error) {
	s := r.NewSnapshotSession(options.AsOf, options.Fences)
	if options.AsOf == nil {
		s.freshness = r.getFreshness(options)
	}
	entries, err := s.GetEntries(ctx, key)
	if err != nil {
		return tree.Entry{}, err
	}
	return entries[0], nil
}

// WaitUntil calls run as a read transaction, and again after each change to
// what it read, until it returns true or an error.
func (r Reader) WaitUntil(ctx context.Context, options Options, run func(*Session) (bool, error)) error {
	for {
		var last *Session
		var isDone bool
		err := r.RunTransaction(ctx, options, func(s *Session) (err error) {
			last = s
			isDone, err = run(s)
			return err
		})
		if err != nil || isDone {
			return err
		}
		if last.snapshot != nil {
			// A snapshot has no revisions to compare.
			err = background.SleepFor(ctx, r.Settings.PollInterval)
		} else {
			err = last.waitForChange(ctx)
		}
		if err != nil {
			return err
		}
	}
}

// WaitForChange returns when a transaction that commits after the call's first GET has written in keys.
func (r Reader) WaitForChange(ctx context.Context, keys keyrange.Range) error {
	s := r.NewSession(r.Partitions.RequireFresh(), tree.TransactionID{})
	segments, err := r.Partitions.LoadRange(ctx, keys, s.freshness)
	if err != nil {
		return err
	}
	for _, segment := range segments {
		s.pins = append(s.pins, &pin{view: segment.View, reads: []keyrange.Range{segment.Keys}})
	}
	err = background.RunParallel(ctx, len(segments), func(ctx context.Context, index int) error {
		_, err := s.getCommittedEntries(ctx, s.pins[index], segments[index].Keys)
		return err
	})
	if err != nil {
		return err
	}
	return s.waitForChange(ctx)
}

// waitForChange polls the session's heads. All waiters wake at multiples of the
// interval and accept each other's GETs, so a process polls each head once per interval.
func (s *Session) waitForChange(ctx context.Context) error {
	interval := s.reader.Settings.PollInterval
	freshness := s.reader.Partitions.RequireFresh()
	freshness.MaxAge = interval * 3 / 4
	for {
		if err := background.SleepFor(ctx, interval-s.reader.Store.GetUptime()%interval); err != nil {
			return err
		}
		if isCurrent, err := s.AreReadsCurrent(ctx, freshness); err != nil || !isCurrent {
			return err
		}
	}
}
