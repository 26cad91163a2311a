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

// reversalPageSize bounds the earlier values that a ReversalScan holds.
const reversalPageSize = 128

// Reversal is a key whose current version a job has written.
type Reversal struct {
	// Current may lack its value. Earlier precedes the job's consecutive versions.
	Current, Earlier tree.Entry
	// EarlierCompanion is the version of the key with ReversalScan.CompanionSuffix at the time of Earlier.
	EarlierCompanion tree.Entry

	// first is the oldest of the job's consecutive versions.
	first  tree.Entry
	isLost bool
}

// CancellationResult is the stored result of a canceled import or restore.
type CancellationResult struct {
	// UnrevertedCount counts the keys that keep the job's version, because the one before it has been erased or trimmed.
	UnrevertedCount int64 `json:"unreverted_count"`
	// IsCountIncomplete means that a retention policy has removed versions from after the job's start. A key
	// that the job has deleted may then have no version left, and stays deleted without being counted.
	IsCountIncomplete bool `json:"is_count_incomplete,omitempty"`
}

// ReversalScan finds what the cancellation of a job has to write. The versions of a cancellation
// are not in the batch log, so a scan after an interruption finds only the remaining keys.
type ReversalScan struct {
	// Job is in StateCanceling. Keys is a part of its scope.
	Job  *Job
	Keys keyrange.Set
	// IsDerivedKey, if set, selects the keys that the writes of other keys maintain.
	IsDerivedKey    func(key string) bool
	CompanionSuffix string

	// Result is that of the last VisitReversals.
	Result CancellationResult
}

// VisitReversals passes the reversals to visit in key order. The batch that writes one must check that Current is still current.
func (s *ReversalScan) VisitReversals(ctx context.Context, visit func(Reversal) error) error {
	log := s.Job.NewBatchLog()
	s.Result = CancellationResult{}
	if batchCount, err := log.LoadAllBatches(ctx); err != nil || batchCount == 0 {
		return err
	}
	var page []Reversal
	var visitErr error
	addVersion := func(version tree.Entry) bool {
		last := len(page) - 1
		switch isOwn, followsOwn := log.HasVersion(&version), last >= 0 && page[last].Current.Key == version.Key; {
		case followsOwn && isOwn:
			page[last].Current = version
		case followsOwn:
			page = page[:last]
		case isOwn && (s.IsDerivedKey == nil || !s.IsDerivedKey(version.Key)):
			if len(page) == reversalPageSize {
				visitErr, page = s.visitPage(ctx, log, page, visit), nil
			}
			page = append(page, Reversal{Current: version, first: version})
		}
		return visitErr == nil
	}
	hasTrim, err := s.Job.scanVersions(ctx, s.Keys, addVersion)
	if s.Result.IsCountIncomplete = hasTrim; err != nil || visitErr != nil {
		return cmp.Or(visitErr, err)
	}
	return s.visitPage(ctx, log, page, visit)
}

// scanVersions passes the versions in scope from the cutoff to the present, without their values, to visit until that returns false.
// hasTrim means that a retention policy may have removed some of them.
func (j *Job) scanVersions(ctx context.Context, scope keyrange.Set, visit func(tree.Entry) bool) (hasTrim bool, _ error) {
	timestamp, err := loadMaxCommitTimestamp(ctx, j.Engine, scope)
	for index, needsMore := 0, true; index < len(scope) && needsMore && err == nil; index++ {
		var gaps []head.HistoryFloor
		_, gaps, err = j.Engine.GetReader().ScanVersionsAfter(read.WithoutValues(ctx), scope[index], j.Cutoff, max(timestamp, j.UpdateTimestamp), func(version tree.Entry) bool {
			needsMore = visit(version)
			return needsMore
		})
		hasTrim = hasTrim || len(slices.DeleteFunc(gaps, head.HistoryFloor.IsErasure)) > 0
	}
	return hasTrim, err
}

func (s *ReversalScan) visitPage(ctx context.Context, log *BatchLog, page []Reversal, visit func(Reversal) error) error {
	err := background.RunParallel(ctx, len(page), func(ctx context.Context, index int) error {
		return s.loadEarlierVersion(ctx, &page[index], log.isInsertion[page[index].first.Transaction])
	})
	for index := 0; index < len(page) && err == nil; index++ {
		if page[index].isLost {
			s.Result.UnrevertedCount++
		} else {
			err = visit(page[index])
		}
	}
	return err
}

func (s *ReversalScan) loadEarlierVersion(ctx context.Context, reversal *Reversal, isInsertion bool) error {
	key := reversal.Current.Key
	if isInsertion {
		reversal.Earlier = tree.Entry{Key: key, Flags: tree.FlagTombstone}
		return nil
	}
	entries, err := s.Job.Engine.GetReader().NewSnapshotSession(read.NewSnapshot(reversal.first.Timestamp-1), nil).GetEntries(ctx, key, key+s.CompanionSuffix)
	if reversal.isLost = errors.Is(err, failure.ErrHistoryUnavailable); reversal.isLost {
		return nil
	}
	if err == nil {
		reversal.Earlier, reversal.EarlierCompanion = entries[0], entries[1]
	}
	return err
}
