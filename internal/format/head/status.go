package head

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// State is the state of an attempt. Committed and aborted are final.
type State byte

// States of an attempt.
const (
	StatePending State = iota
	StateCommitted
	StateAborted
)

// Status is the state of an attempt. A stored status that is pending is a hold:
// it lets the attempt commit below the watermark, until someone aborts it.
type Status struct {
	Attempt
	State State
	// Timestamp is the commit timestamp, or the convergent time at which a hold was last renewed.
	Timestamp uint64
	// Rejection is set if the attempt's own Commit aborted it.
	Rejection Rejection
	// IsPresumed marks an abort that follows only from the lack of a commit record, where a purge may
	// have removed that. It is certain if an intent of the attempt still exists afterwards. It is never stored.
	IsPresumed bool
}

// NewStatusRequest returns a Hold or an Abort of a.
func (a Attempt) NewStatusRequest(kind RequestKind) *Request {
	return &Request{Kind: kind, RoutingKey: a.PrimaryKey, BaseRevision: a.BaseRevision, Owner: Owner{Attempt: a}}
}

// IsHold reports whether s is pending and stored.
func (s *Status) IsHold() bool { return s.State == StatePending && s.Timestamp != 0 }

// Reason is why a request was rejected.
type Reason byte

// Reasons for a Rejection.
const (
	ReasonNone Reason = iota
	ReasonStaleRead
	ReasonKeyExists
	ReasonConditionFailed
	ReasonFenced
	ReasonTimestampBound
	ReasonTreeChanged
	// ReasonAppendOrder rejects a Commit that appends beside an intent whose attempt may
	// already have committed at a higher timestamp. The retry looks those attempts up first.
	ReasonAppendOrder
	// ReasonSecondPrewrite rejects a Prewrite that would add to the writes of an intent, as after a
	// merge of two participants. Readers rely on an intent having every write within its span.
	ReasonSecondPrewrite
	// ReasonValueExpired rejects a reference to an external value that a sweep may have reclaimed.
	ReasonValueExpired
	// ReasonTenantShare explains a CodeOverloaded, and is never stored. The Key is the tenant.
	ReasonTenantShare
)

// Rejection explains a rejected request. The zero value means none.
type Rejection struct {
	Reason       Reason
	Key, Message string
}

// IsCondition reports whether r describes a key's value, which a later revision may change.
func (r Rejection) IsCondition() bool {
	return r.Reason == ReasonKeyExists || r.Reason == ReasonConditionFailed
}

// Result is the recorded outcome of a Prewrite, InstallFlush, Split or Absorb.
type Result struct {
	RequestID, BaseRevision uint64
	// MinTimestamp is that of the intent that a Prewrite placed.
	MinTimestamp uint64
	Rejection    Rejection
}

// maxHoldDuration is the age at which a hold is dropped, which aborts its attempt.
const maxHoldDuration = 10 * time.Minute

// futureHoldRevisionCount is for how many revisions a head keeps a hold whose sender's clock is more than maxHoldDuration ahead.
const futureHoldRevisionCount = 4096

// FindResult returns the recorded result of a request, or nil.
func (h *Head) FindResult(requestID uint64) *Result {
	if h.index.lacksRecord(recordResult, requestID) {
		return nil
	}
	for index := len(h.Results) - 1; index >= 0; index-- {
		if h.Results[index].RequestID == requestID {
			return &h.Results[index]
		}
	}
	return nil
}

func (h *Head) addResult(result Result) {
	h.Results = append(h.Results, result)
	h.index.addRecord(recordResult, result.RequestID)
}

// findStatus compares all of attempt, because a token's fields come from the application.
func (h *Contents) findStatus(attempt Attempt) *Status {
	if h.index.lacksRecord(recordStatus, foldID(attempt.ID)) {
		return nil
	}
	for index := len(h.Statuses) - 1; index >= 0; index-- { // A hot head has thousands, and most searches are for the latest.
		if h.Statuses[index].ID == attempt.ID && h.Statuses[index].Attempt == attempt {
			return &h.Statuses[index]
		}
	}
	return nil
}

func (h *Head) setStatus(status Status) {
	if existing := h.findStatus(status.Attempt); existing != nil {
		*existing = status
		return
	}
	h.Statuses = append(h.Statuses, status)
	h.index.addRecord(recordStatus, foldID(status.ID))
}

// GetStatus returns the status of attempt at this revision. h must own attempt.PrimaryKey.
func (h *Contents) GetStatus(ctx context.Context, source tree.Source, attempt Attempt) (Status, error) {
	if status := h.findStatus(attempt); status != nil {
		return *status, nil
	}
	if attempt.BaseRevision >= h.LowWatermark {
		return Status{Attempt: attempt}, nil
	}
	key := getCommitRecordKey(attempt)
	record, found := findBufferedEntry(h.History, key)
	if !found && attempt.BaseRevision < h.FlushedStatusBound {
		var err error
		if record, found, err = tree.FindEntry(ctx, source, h.HistoryRoot, key); err != nil {
			return Status{}, err
		}
	}
	if found {
		return Status{Attempt: attempt, State: StateCommitted, Timestamp: record.Timestamp}, nil
	}
	return Status{Attempt: attempt, State: StateAborted, IsPresumed: h.HistoryFloors.hidesStatus(attempt)}, nil
}

// AdvanceWatermark raises the watermark to the newest checkpoint that is old
// enough by both time and revision count, so that neither a fast store nor a
// wrong clock prunes what running transactions need. It stops at a flush or
// split that is in progress.
func (h *Head) AdvanceWatermark(settings *config.Config, wallTime uint64) {
	retention := uint64(h.Load.GetResultRetention(settings).Microseconds())
	limit := h.Revision - min(h.Revision, settings.RetainedRevisionCount)
	if h.Load.isClaimed(wallTime) {
		limit = min(limit, h.Load.ClaimRevision)
	}
	for _, checkpoint := range h.Checkpoints {
		if checkpoint.Revision <= limit && GetDistance(wallTime, checkpoint.WallTime) >= retention {
			h.LowWatermark = max(h.LowWatermark, checkpoint.Revision)
		}
	}
	h.Checkpoints = slices.DeleteFunc(h.Checkpoints, func(c Checkpoint) bool { return c.Revision <= h.LowWatermark })
	if count := len(h.Checkpoints); count == 0 || GetDistance(wallTime, h.Checkpoints[count-1].WallTime) >= retention/4 {
		h.Checkpoints = append(h.Checkpoints, Checkpoint{h.Revision, wallTime})
	}
	h.pruneRecords(wallTime)
}

// pruneRecords drops the results and statuses below the watermark. A committed
// status becomes a permanent commit record.
func (h *Head) pruneRecords(wallTime uint64) {
	h.Results = slices.DeleteFunc(h.Results, func(result Result) bool { return result.BaseRevision < h.LowWatermark })
	var records []tree.Entry
	h.Statuses = slices.DeleteFunc(h.Statuses, func(status Status) bool {
		switch {
		case status.BaseRevision >= h.LowWatermark:
			return false
		case status.State == StatePending:
			mayBeRecent := status.Timestamp > wallTime && h.Revision < status.BaseRevision+futureHoldRevisionCount
			return !mayBeRecent && GetDistance(wallTime, status.Timestamp) > uint64(maxHoldDuration.Microseconds())
		case status.State == StateCommitted:
			records = append(records, tree.Entry{Key: getCommitRecordKey(status.Attempt), Timestamp: status.Timestamp, Transaction: status.ID})
		}
		return true
	})
	h.addHistoryEntries(records)
	h.pruneMergeBoundaries()
}

// GetResultRetention returns the least time for which the head's writer keeps results.
func (l *Load) GetResultRetention(settings *config.Config) time.Duration {
	if l.SlotCount > 1 {
		return config.MailboxTimeoutFactor * settings.ResultRetention
	}
	return settings.ResultRetention
}
