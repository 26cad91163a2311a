package txn

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestStateAfterCommitIsInDoubtWhileCommitMayHaveApplied(t *testing.T) {
	staleRead := head.Outcome{Code: head.CodeDone, Rejection: head.Rejection{Reason: head.ReasonStaleRead}}
	for name, test := range map[string]struct {
		outcome                head.Outcome
		mayApply, isUnrecorded bool
		expected               attemptState
	}{
		"committed":                         {head.Outcome{Code: head.CodeDone, Status: head.Status{State: head.StateCommitted}}, true, false, stateCommitted},
		"aborted":                           {head.Outcome{Code: head.CodeDone, Status: head.Status{State: head.StateAborted}}, true, false, stateUncommitted},
		"below the watermark":               {head.Outcome{Code: head.CodeBelowWatermark}, false, false, stateInDoubt},
		"wrong range":                       {head.Outcome{Code: head.CodeWrongRange}, false, false, stateUncommitted},
		"wrong range with a copy":           {head.Outcome{Code: head.CodeWrongRange}, true, false, stateInDoubt},
		"overloaded with a copy":            {head.Outcome{Code: head.CodeOverloaded}, true, true, stateInDoubt},
		"recorded stale read":               {staleRead, false, false, stateUncommitted},
		"unrecorded stale read":             {staleRead, false, true, stateRepeatable},
		"unrecorded stale read with a copy": {staleRead, true, true, stateUncommitted},
	} {
		if state := getStateAfterCommit(test.outcome, test.mayApply, test.isUnrecorded); state != test.expected {
			t.Errorf("%s: state=%d, expected %d", name, state, test.expected)
		}
	}
}

func TestOnlyCommitThatSpansBoundaryOfItsStatusObjectIsRefusedForGood(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*head.Request, *head.Outcome, *head.Contents)
		expected bool
	}{
		"spans the end": {func(*head.Request, *head.Outcome, *head.Contents) {}, true},
		"spans the start": {func(r *head.Request, _ *head.Outcome, _ *head.Contents) {
			r.Span = keyrange.Range{Start: "a", End: "d"}
		}, true},
		"below the watermark": {func(_ *head.Request, o *head.Outcome, _ *head.Contents) { o.Code = head.CodeBelowWatermark }, false},
		"frozen head":         {func(_ *head.Request, _ *head.Outcome, h *head.Contents) { h.Phase = head.PhaseFrozen }, false},
		"status has moved":    {func(_ *head.Request, _ *head.Outcome, h *head.Contents) { h.Keys.End = "c" }, false},
		"span has moved":      {func(r *head.Request, _ *head.Outcome, _ *head.Contents) { r.Span.Start = "d" }, false},
		"span is in the head": {func(r *head.Request, _ *head.Outcome, _ *head.Contents) { r.Span.End = "d" }, false},
		"extrapolated base":   {func(r *head.Request, _ *head.Outcome, _ *head.Contents) { r.BaseRevision = 8 }, false},
	} {
		commit := &head.Request{Kind: head.KindCommit, BaseRevision: 7, RoutingKey: "c", Span: keyrange.Range{Start: "c", End: "e"}}
		outcome, h := head.Outcome{Code: head.CodeWrongRange}, &head.Contents{Keys: keyrange.Range{Start: "b", End: "d"}, Revision: 7}
		if test.change(commit, &outcome, h); isRefusedBySplit(commit, outcome, h) != test.expected {
			t.Errorf("%s: isRefusedBySplit=%t, expected %t", name, !test.expected, test.expected)
		}
	}
}
