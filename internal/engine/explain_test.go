package engine

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
)

func TestDiagnosePathSelectsTheCauseWithMostTime(t *testing.T) {
	const roundTrip = 50 * time.Millisecond
	healthy := conditions{storeLatency: roundTrip}
	read := telemetry.Step{Kind: telemetry.StepReadHead, Duration: roundTrip}
	forwarded := telemetry.Step{Kind: telemetry.StepCommit, Member: "host:1", Duration: 2 * roundTrip}
	for name, test := range map[string]struct {
		conditions
		path     []telemetry.Step
		lostTime time.Duration
		expected failure.Cause
	}{
		"lost races":            {healthy, []telemetry.Step{read, {Kind: telemetry.StepCommit, IsQueued: true, Duration: time.Second}}, 0, failure.CauseBusyPartition},
		"refusal by a member":   {conditions{storeLatency: roundTrip, isRefused: true}, []telemetry.Step{forwarded}, 0, failure.CauseSlowMember},
		"short deadline":        {healthy, []telemetry.Step{forwarded}, 0, failure.CauseSlowStore},
		"admission":             {healthy, []telemetry.Step{{Kind: telemetry.StepAdmission, Duration: time.Second}, read}, 0, failure.CauseOverloadedInstance},
		"one short conflict":    {healthy, []telemetry.Step{read, read, read}, 2 * roundTrip, failure.CauseSlowStore},
		"lag below a long wait": {conditions{lag: roundTrip}, []telemetry.Step{{Kind: telemetry.StepCommit, Member: "host:1", Duration: time.Second}}, 0, failure.CauseSlowMember},
	} {
		if cause := test.diagnosePath(test.path, test.lostTime).cause; cause != test.expected {
			t.Errorf("%s: cause=%s, expected %s", name, cause, test.expected)
		}
	}
}
