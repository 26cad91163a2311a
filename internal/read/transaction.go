package read

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// Options selects the state that a read sees. The zero value is the current state.
type Options struct {
	// MaxStaleness, if set, accepts cached heads up to that age.
	MaxStaleness time.Duration
	// AsOf, if set, is the snapshot to read.
	AsOf *Snapshot
	// MinTimestamp, which the database has reached, is the lowest timestamp of a listing's new snapshot.
	MinTimestamp uint64
	// Fences are declared in every session.
	Fences []head.Fence
	// GetPage, if set, replaces Session.GetRange in ListPage, in order to skip keys.
	GetPage func(ctx context.Context, s *Session, scan Scan) ([]tree.Entry, error)
	// CountEntries, if set, returns how many entries GetPage probably reads for limit.
	CountEntries func(limit int) int

	// AcceptsLease is set in the reads of an application.
	AcceptsLease bool
	// Freshness, if set, accepts the GETs that were sent since a wait's previous run.
	Freshness partition.Freshness
}

// BuildOptions returns the Options of an application's read.
func BuildOptions[Option ~func(*Options)](options []Option) (combined Options) {
	combined.AcceptsLease = true
	for _, option := range options {
		option(&combined)
	}
	return combined
}

func (o Options) getPage(ctx context.Context, s *Session, scan Scan) ([]tree.Entry, error) {
	if o.GetPage != nil {
		return o.GetPage(ctx, s, scan)
	}
	return s.GetRange(ctx, scan)
}

func (r Reader) getFreshness(options Options) partition.Freshness {
	if options.MaxStaleness > 0 {
		return partition.Freshness{MaxAge: min(options.MaxStaleness, r.Settings.ReclaimDelay)} // An erasure waits that long for cached versions to age.
	}
	freshness := cmp.Or(options.Freshness, r.Partitions.RequireFresh())
	// Version 0.4 compatibility: its members cannot decode a query that accepts a lease.
	freshness.AcceptsLease = options.AcceptsLease && r.Settings.ReadLeaseDuration != 0 && !r.isStandby() && r.Partitions.Directory.Format.HasFormat(codec.Format3)
	return freshness
}

func (r Reader) newReadOnlySession(freshness partition.Freshness, options Options) *Session {
	s := r.NewSnapshotSession(nil, options.Fences)
	s.freshness, s.minTimestamp = freshness, options.MinTimestamp
	return s
}

// RunTransaction calls run until its reads are the state of one instant during the call, and returns its error.
func (r Reader) RunTransaction(ctx context.Context, options Options, run func(*Session) error) error {
	if options.AsOf != nil {
		return r.NewSnapshotSession(options.AsOf, options.Fences).runOnce(run)
	}
	first := r.newReadOnlySession(r.getFreshness(options), options)
	runErr := first.runOnce(run)
	if first.failure != nil {
		return runErr
	}
	var search *cutSearch
	if slices.ContainsFunc(first.pins, (*pin).hasObservedRead) {
		search = r.newCutSearch(ctx, first, options) // The second pass replaces the status objects in the cache.
	}
	if search == nil || !slices.ContainsFunc(first.pins, (*pin).isBusy) {
		if err := first.confirmReads(ctx); !errors.Is(err, errChanged) {
			return cmp.Or(err, runErr)
		}
	}
	r.Telemetry.CountEvent(telemetry.RetrySecondPass)
	if search == nil {
		search = r.newCutSearch(ctx, first, options)
	}
	search.addCachedHeads(ctx, first)
	err := search.readAtCut(ctx, func(s *Session) error {
		if runErr = s.runOnce(run); s.failure != nil {
			return nil
		}
		return s.confirmReads(ctx)
	})
	return cmp.Or(err, runErr)
}

// runOnce calls run. A failed read fails the run, whatever run returns.
func (s *Session) runOnce(run func(*Session) error) error {
	err := run(s)
	if s.failure != nil && !errors.Is(err, s.failure) {
		return s.failure
	}
	return err
}

// GetEntry reads one key. That is linearizable without a second pass.
func (r Reader) GetEntry(ctx context.Context, key string, options Options) (tree.Entry, error) {
	s := r.NewSnapshotSession(options.AsOf, options.Fences)
	if options.AsOf == nil {
		s.freshness = r.getFreshness(options)
	}
	s.isSingleKey = true
	entry, err := s.getEntry(ctx, key, "")
	if err != nil {
		return tree.Entry{}, s.recordFailure(err)
	}
	return entry, nil
}
