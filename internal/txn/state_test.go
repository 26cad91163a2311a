package txn

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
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
