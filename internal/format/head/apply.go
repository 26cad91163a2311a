package head

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Environment is the input of ApplyRequest besides the head and the request.
type Environment struct {
	// Nodes must not block. Any error that it returns gives CodeNeedsNodes.
	Nodes    tree.Source
	Settings *config.Config
	// WallTime goes into hints only.
	WallTime uint64

	// buffers saves work if the requests of one revision share their Environment.
	buffers bufferSizeBound
}

// FindOutcome returns what h says about r without applying it. It returns
// CodeNotApplied if r still has to be applied.
func (h *Head) FindOutcome(r *Request) Outcome {
	if !h.Keys.ContainsKey(r.RoutingKey) || h.refusesRequest(r) {
		return Outcome{Code: CodeWrongRange}
	}
	switch r.Kind {
	case KindCommit, KindAbort, KindHold:
		status := h.findStatus(r.Owner.Attempt)
		if status != nil && (status.State != StatePending || r.Kind == KindHold && status.Timestamp >= r.MinTimestamp) {
			return Outcome{Code: CodeDone, Status: *status, Rejection: status.Rejection}
		}
		if status == nil && r.Owner.BaseRevision < h.LowWatermark {
			return Outcome{Code: CodeBelowWatermark}
		}
	case KindPrewrite, KindInstallFlush, KindSplit, KindAbsorb, KindPurge:
		if r.Kind == KindPurge && h.isRefusedByMergeBoundary(r) {
			return Outcome{Code: CodeBelowWatermark}
		}
		if result := h.FindResult(r.ID); result != nil {
			return Outcome{Code: CodeDone, MinTimestamp: result.MinTimestamp, Rejection: result.Rejection}
		}
		if r.BaseRevision < h.LowWatermark {
			return Outcome{Code: CodeBelowWatermark}
		}
	case KindCopy:
		return h.findCopyOutcome(r)
	default:
		if h.isSatisfied(r) {
			return Outcome{Code: CodeDone}
		}
	}
	if r.Kind == KindPrewrite || r.Kind == KindCommit {
		if !h.Keys.ContainsRange(r.Span) || h.isRefusedByMergeBoundary(r) {
			return Outcome{Code: CodeWrongRange}
		}
		if blockers := h.findFirstBlockers(r, 1); len(blockers) > 0 {
			return Outcome{Code: CodeBlocked, Blocker: blockers[0]}
		}
	}
	return Outcome{}
}

// isSatisfied reports whether a request that is idempotent by itself, and so
// needs neither a result nor the watermark, would change nothing.
func (h *Head) isSatisfied(r *Request) bool {
	switch r.Kind {
	case KindResolve:
		in := h.FindIntent(r.Status.ID)
		return in == nil || in.Attempt != r.Status.Attempt
	case KindAdvanceClock:
		return h.Clock >= r.MinTimestamp
	case KindRaiseFence:
		return !slices.ContainsFunc(r.Fences, func(fence Fence) bool { return h.getFenceVersion(fence) < fence.Version })
	case KindFreeze:
		return !h.acceptsFreeze(r)
	case KindSetCoarse, KindSetFine:
		return h.Load.OwnerScore > 0 || h.Load.IsCoarse == (r.Kind == KindSetCoarse)
	case KindEraseStarts:
		return !h.hasErasedStart(r.Edit.ErasedStarts)
	case KindForget:
		return h.LowWatermark > r.BaseRevision
	case KindUpgradeFormat:
		return h.HasFormat(r.getTargetFormat()) && h.hasFloor(r.Edit.Compaction.Floor)
	default:
		return !h.needsCleanUp(r.Edit)
	}
}

// ApplyRequest applies r to h, which must come from MakeNextRevision. If it
// reports a change, the outcome holds only once h is stored.
func (h *Head) ApplyRequest(ctx context.Context, r *Request, environment *Environment) (outcome Outcome, changed bool) {
	if outcome = h.FindOutcome(r); outcome.Code != CodeNotApplied {
		return outcome, false
	}
	outcome.Code, h.MaxWallTime = CodeDone, max(h.MaxWallTime, r.Timestamp)
	intentGrowth := h.getIntentGrowth(r)
	if r.IsFromOwner {
		h.Load.returnToOwner()
	}
	switch r.Kind {
	case KindPrewrite:
		outcome = h.applyPrewrite(ctx, r, environment)
	case KindCommit:
		outcome = h.applyCommit(ctx, r, environment)
	case KindAbort:
		outcome.Status = Status{Attempt: r.Owner.Attempt, State: StateAborted}
		h.finishAttempt(outcome.Status)
	case KindHold:
		outcome.Status = Status{Attempt: r.Owner.Attempt, Timestamp: max(environment.WallTime, r.MinTimestamp)}
		h.setStatus(outcome.Status)
	case KindResolve:
		if h.resolveSupersededAppends(ctx, environment.Nodes, r.Status) != nil {
			return Outcome{Code: CodeNeedsNodes}, false
		}
		h.resolveIntent(r.Status)
	case KindAdvanceClock:
		h.Clock = max(r.MinTimestamp, r.Timestamp, r.MaxTimestamp)
		if h.Load.IsShared() {
			h.Load.addSharedScore(1)
		}
	case KindRaiseFence:
		h.raiseFences(r.Fences)
		h.Clock = max(h.Clock, r.Timestamp)
	case KindFreeze:
		h.Phase, h.Clock = PhaseFrozen, max(h.Clock, r.Timestamp)
	case KindInstallFlush, KindSplit, KindAbsorb:
		outcome.Rejection = h.applyEdit(r, environment)
	case KindPurge:
		h.applyPurge(r, environment.Settings.MaxErasureFloorCount)
	case KindSetCoarse, KindSetFine:
		h.Load.IsCoarse = r.Kind == KindSetCoarse
	case KindForget:
		h.forgetRequests(r, environment.WallTime)
	case KindUpgradeFormat:
		h.applyUpgrade(r, environment.WallTime)
	case KindEraseStarts:
		h.EraseStarts(r.Edit.ErasedStarts, environment.WallTime)
	case KindCopy:
		outcome = h.applyCopy(r, environment)
	case KindCleanUp, kindCount:
		if h.cleanUp(r.Edit); len(r.Edit.CreatedLinks) > 0 || r.Edit.FrozenStart != "" {
			h.Load.releaseClaim() // A sweep has no claim, and runs beside the next flush.
		}
	}
	if outcome.Code == CodeDone {
		h.updateBarriers(r, environment.WallTime)
		environment.buffers.addRequest(r, intentGrowth)
	}
	return outcome, outcome.Code == CodeDone
}

func (h *Head) applyPrewrite(ctx context.Context, r *Request, environment *Environment) Outcome {
	writes, outcome := h.evaluateRequest(ctx, r, environment)
	if outcome.Code != CodeDone {
		return outcome
	}
	if len(writes) > 0 && h.HasWritesOf(r.Owner.ID) {
		outcome.Rejection = Rejection{Reason: ReasonSecondPrewrite}
	}
	if outcome.Rejection.Reason == ReasonNone {
		locks := slices.Clip(r.Locks)
		for _, read := range r.Reads {
			locks = append(locks, Lock{Keys: read.Keys})
		}
		h.recordLoad(r, environment)
		h.placeIntent(r.Owner, writes, locks)
		outcome.MinTimestamp = h.Clock + 1
	}
	h.addResult(Result{r.ID, r.BaseRevision, outcome.MinTimestamp, outcome.Rejection})
	return outcome
}

func (h *Head) applyCommit(ctx context.Context, r *Request, environment *Environment) Outcome {
	writes, outcome := h.evaluateRequest(ctx, r, environment)
	if outcome.Code != CodeDone {
		return outcome
	}
	timestamp := max(min(r.Timestamp, r.MaxTimestamp), r.MinTimestamp, h.Clock+1)
	if outcome.Rejection.Reason == ReasonNone && timestamp > r.MaxTimestamp {
		outcome.Rejection.Reason = ReasonTimestampBound
	}
	if outcome.Rejection.Reason == ReasonNone && !r.IsAppendOrdered && slices.ContainsFunc(r.Writes, func(w Write) bool {
		return w.Operation == OperationAppend && len(h.GetRemoteAppenders(w.Key, r.Owner.ID)) > 0
	}) {
		outcome.Rejection.Reason = ReasonAppendOrder
	}
	outcome.Status = Status{Attempt: r.Owner.Attempt, State: StateAborted, Rejection: outcome.Rejection}
	if outcome.Rejection.Reason == ReasonNone {
		outcome.Status.State, outcome.Status.Timestamp = StateCommitted, timestamp
		h.recordLoad(r, environment)
		h.addVersions(writes, outcome.Status)
		if h.Load.IsShared() {
			// Transactions that read this version without a lock must fit between it and the clock.
			h.Clock += SharedClockHeadroom
		}
	}
	h.finishAttempt(outcome.Status)
	return outcome
}

// finishAttempt records a final status and resolves the attempt's intent in this head.
func (h *Head) finishAttempt(status Status) {
	h.setStatus(status)
	h.resolveIntent(status)
}

// evaluateRequest checks the fences, reads and conditions of r, in that order,
// and computes the values to write. It continues past a missing node, so that
// one round of fetches serves all keys.
func (h *Head) evaluateRequest(ctx context.Context, r *Request, environment *Environment) ([]TentativeWrite, Outcome) {
	if r.Prerequisite.RequestID != 0 || slices.ContainsFunc(r.Writes, func(w Write) bool {
		return w.Operation == OperationMerge && environment.Settings.MergeFunctions[w.Merge] == nil
	}) {
		return nil, Outcome{Code: CodeUnsupported}
	}
	if h.isOverloaded(r, environment) {
		return nil, Outcome{Code: CodeOverloaded}
	}
	if len(r.Writes) > 0 && h.IsReadOnly() {
		return nil, Outcome{Code: CodeDone, Rejection: ReadOnlyRejection}
	}
	if fence, violated := h.FindViolatedFence(r.Fences); violated {
		return nil, Outcome{Code: CodeDone, Rejection: Rejection{Reason: ReasonFenced, Key: fence.Prefix}}
	}
	if h.hasExpiredValue(r) {
		return nil, Outcome{Code: CodeDone, Rejection: Rejection{Reason: ReasonValueExpired}}
	}
	needsNodes := false
	for _, read := range r.Reads {
		changed, err := h.HasChanged(ctx, environment.Nodes, read)
		if needsNodes = needsNodes || err != nil; changed {
			return nil, Outcome{Code: CodeDone, Rejection: Rejection{Reason: ReasonStaleRead, Key: read.Keys.Start}}
		}
	}
	var writes []TentativeWrite
	var firstRejection Rejection
	reads := readKeys{reads: r.Reads}
	for rest := r.Writes; len(rest) > 0; {
		count := CountWritesToKey(rest)
		write, rejection, err := h.evaluateKey(ctx, r, rest[:count], &reads, environment)
		if rest[0].Operation != OperationCheckLegacy {
			writes = append(writes, write)
		}
		needsNodes, rest = needsNodes || err != nil, rest[count:]
		if firstRejection.Reason == ReasonNone {
			firstRejection = rejection
		}
	}
	if needsNodes {
		return nil, Outcome{Code: CodeNeedsNodes}
	}
	return writes, Outcome{Code: CodeDone, Rejection: firstRejection}
}

// hasExpiredValue reports whether r refers to an external value from below the reclaim horizon.
func (h *Head) hasExpiredValue(r *Request) bool {
	lowest := h.LowWatermark
	for index := range r.Writes {
		if write := &r.Writes[index]; write.IsExternal {
			reference, _ := DecodeReference(write.Value) // A malformed one counts as expired.
			lowest = min(lowest, reference.ID.BaseRevision)
		}
	}
	return lowest < h.LowWatermark && lowest < h.GetReclaimHorizon()
}

// CountWritesToKey returns the count of leading writes that make one version.
func CountWritesToKey(writes []Write) int {
	count := 1
	for count < len(writes) && writes[count].Key == writes[0].Key && !writes[0].isIndependent() && !writes[count].isIndependent() {
		count++
	}
	return count
}

// isCheckedBySender reports whether write is an absence check that needs no search of the tree. The sender
// of a Prewrite searches it afterwards, while the intent keeps the key from changing. That of a Commit may have done so before.
func (h *Contents) isCheckedBySender(ctx context.Context, r *Request, write *Write, nodes tree.Source) bool {
	if !write.IsAbsenceCheck() || r.Kind == KindPrewrite || r.AbsenceRevision == 0 {
		return write.IsAbsenceCheck() && r.Kind == KindPrewrite
	}
	isChanged, err := tree.FindChange(ctx, nodes, h.LiveRoot, keyrange.ForKey(write.Key), r.AbsenceRevision, nil)
	return err == nil && !isChanged
}

// evaluateKey evaluates all writes of r to one key.
func (h *Head) evaluateKey(ctx context.Context, r *Request, writes []Write, reads *readKeys, environment *Environment) (TentativeWrite, Rejection, error) {
	first := &writes[0]
	entry, found := h.FindBufferedVersion(first.Key)
	if !found && !first.IsUnconditional() && !h.isCheckedBySender(ctx, r, first, environment.Nodes) {
		var err error
		if entry, found, err = h.FindVersion(ctx, environment.Nodes, first.Key); err != nil {
			return TentativeWrite{}, Rejection{}, err
		}
	}
	value := AbsentValue
	if found {
		value = Value{entry.Value, entry.Flags}
	}
	for index := range writes {
		var rejection Rejection
		if value, rejection = EvaluateWrite(&writes[index], value, environment.Settings.MergeFunctions); rejection.Reason != ReasonNone {
			return TentativeWrite{}, rejection, nil
		}
	}
	if reads.containsKey(first.Key) {
		value.Flags |= FlagReadModifyWrite
	}
	return TentativeWrite{
		Key: first.Key, Value: value.Bytes, Flags: value.Flags, Sequence: first.Sequence,
		IsAppend:    first.Operation == OperationAppend,
		IsStackable: r.IsStackable && first.IsUnconditional() && !first.IsRangeDeletion(),
		End:         first.End, IncludesRecords: first.Operation == OperationDeleteRangeAndRecords, Filter: first.Filter,
	}, Rejection{}, nil
}
