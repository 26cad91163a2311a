package jobs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
)

// reversalPageSize is the most earlier versions that a ReversalScan reads at once.
const reversalPageSize = 128

// Reversal is a key that a job has written, and that has no later commit.
type Reversal struct {
	// Current may lack its value. Earlier is the version that the job has replaced at FirstTimestamp.
	Current, Earlier tree.Entry
	FirstTimestamp   uint64
	// EarlierCompanion is the last version that the key with ReversalScan.CompanionSuffix had beside Earlier, or a tombstone.
	EarlierCompanion tree.Entry

	// isInsertion means that Earlier is known to be a tombstone. isLost means that Earlier has been erased or trimmed.
	isInsertion, isLost bool
}

// GetChange returns the argument of Batch.CheckCutoff.
func (r *Reversal) GetChange() Change { return Change{r.Current.Key, r.Current.Timestamp} }

// CancellationResult is the stored result of a canceled import or restore.
type CancellationResult struct {
	// UnrevertedCount counts the keys that keep the job's version, because the one before it has been erased or trimmed, or conflicts.
	UnrevertedCount int64 `json:"unreverted_count"`
	// ConflictCount counts those of them whose earlier value has a unique value that another record has taken.
	ConflictCount int64 `json:"conflict_count,omitempty"`
	// IsCountIncomplete means that versions from after the job's start are missing, as in a restored backup without history.
	// A key that the job has deleted may then have no version left, and stays deleted without being counted.
	IsCountIncomplete bool `json:"is_count_incomplete,omitempty"`
}

// ReversalScan finds what the cancellation of a job has to write. The versions of a cancellation
// are not in the batch log, so a scan after an interruption finds only the remaining keys.
type ReversalScan struct {
	// Keys is a part of the scope of Job.
	Job  *Job
	Keys keyrange.Set
	// IsDerivedKey, if set, selects the keys that the writes of other keys maintain.
	IsDerivedKey    func(key string) bool
	CompanionSuffix string

	// Result is that of the last VisitReversals.
	Result CancellationResult
}

// VisitReversals passes the reversals to visit in key order. The batch that writes one must call Batch.CheckCutoff.
func (s *ReversalScan) VisitReversals(ctx context.Context, visit func(Reversal) error) error {
	log := s.Job.newBatchLog()
	s.Result = CancellationResult{}
	if err := s.Job.Engine.RunStep(ctx, stepName, log.scanBatches); err != nil || !log.hasOrigin(originOwn) && !log.hasOrigin(originInsertion) {
		return err
	}
	var page []Reversal
	var visitErr error
	hasTrim, err := log.visitHeldKeys(ctx, s.Keys, func(held Reversal) bool {
		if s.IsDerivedKey == nil || !s.IsDerivedKey(held.Current.Key) {
			page = append(page, held)
		}
		if len(page) == reversalPageSize {
			visitErr, page = s.visitPage(ctx, page, visit), nil
		}
		return visitErr == nil
	})
	if s.Result.IsCountIncomplete = hasTrim; err != nil || visitErr != nil {
		return cmp.Or(visitErr, err)
	}
	return s.visitPage(ctx, page, visit)
}

func (s *ReversalScan) visitPage(ctx context.Context, page []Reversal, visit func(Reversal) error) error {
	return read.RunInParts(page, read.DefaultValueBudget, func(part []Reversal, budget *read.ValueBudget) error {
		part = slices.Clone(part) // page must not retain the values.
		err := background.RunParallel(ctx, len(part), func(ctx context.Context, index int) error { return s.loadEarlierVersion(ctx, &part[index], budget) })
		for index := 0; index < len(part) && err == nil; index++ {
			if part[index].isLost {
				s.Result.UnrevertedCount++
			} else {
				err = visit(part[index])
			}
		}
		return err
	})
}

func (s *ReversalScan) loadEarlierVersion(ctx context.Context, reversal *Reversal, budget *read.ValueBudget) (err error) {
	if reversal.isInsertion {
		reversal.Earlier = tree.Entry{Key: reversal.Current.Key, Flags: tree.FlagTombstone}
		return nil
	}
	// The floor of an erasure can cover keys that it has not erased. One that it has erased would have no version of the job.
	reader := s.Job.Engine.GetReader()
	reader.AcceptsErasures, reader.ValueBudget = true, budget
	reversal.Earlier, reversal.EarlierCompanion, err = LoadReplacedVersion(ctx, reader, reversal.Current.Key, s.CompanionSuffix, reversal.FirstTimestamp)
	if reversal.isLost = errors.Is(err, failure.ErrHistoryUnavailable); reversal.isLost {
		return nil
	}
	return err
}

// LoadReplacedVersion returns the version of key that has ended at endTimestamp, or read.ErrVersionErased. companion is the version
// of key+companionSuffix just before that time. It is a tombstone if it has been erased, which says nothing about version.
func LoadReplacedVersion(ctx context.Context, reader read.Reader, key, companionSuffix string, endTimestamp uint64) (version, companion tree.Entry, _ error) {
	snapshot := read.NewSnapshot(endTimestamp - 1)
	entries, err := reader.NewSnapshotSession(snapshot, nil).GetEntries(ctx, key, key+companionSuffix)
	if errors.Is(err, read.ErrVersionErased) {
		entries, err = reader.NewSnapshotSession(snapshot, nil).GetEntries(ctx, key)
		entries = append(entries, tree.Entry{Flags: tree.FlagTombstone})
	}
	switch {
	case err != nil:
		return version, companion, err
	case entries[0].Flags&head.FlagErased != 0:
		return version, companion, read.ErrVersionErased
	}
	return entries[0], entries[1], nil
}
