package telemetry

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestCriticalPathDividesTheWholeCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, log := WithStepLog(t.Context())
		time.Sleep(time.Second)
		_, node := BeginStep(ctx, StepReadNode, "")
		time.Sleep(2 * time.Second)
		prewriteContext, prewrite := BeginStep(ctx, StepPrewrite, "slug/")
		_, call := BeginStep(prewriteContext, StepPeerCall, "")
		call.SetMember("host:1")
		time.Sleep(4 * time.Second)
		node.EndStep()
		call.EndStep()
		time.Sleep(8 * time.Second)
		prewrite.EndStep()
		time.Sleep(16 * time.Second)
		expected := []Step{{StepReadNode, "", "", 2 * time.Second, false}, {StepPrewrite, "slug/", "host:1", 12 * time.Second, false}, {StepOther, "", "", 17 * time.Second, false}}
		if path := log.GetCriticalPath(); !slices.Equal(path, expected) {
			t.Errorf("path=%v, expected %v", path, expected)
		}
	})
}

func TestStepLogKeepsTheLongestSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, log := WithStepLog(t.Context())
		for index := range 10 * maxStepCount {
			_, step := BeginStep(ctx, StepReadNode, "")
			time.Sleep(time.Hour / time.Duration(index+1))
			step.EndStep()
		}
		if path := log.GetCriticalPath(); len(path) != maxStepCount+1 || path[0].Duration != time.Hour {
			t.Errorf("len(path)=%d path[0]=%v, expected %d and a duration of 1h", len(path), path[0], maxStepCount+1)
		}
	})
}

// BenchmarkStepLog records the steps of a transaction with one read and two partitions in peer mode.
func BenchmarkStepLog(b *testing.B) {
	b.ReportAllocs()
	for b.Loop() {
		ctx, log := WithStepLog(b.Context())
		GetOpenStep(ctx).BeginStep(StepAdmission, "").EndStep()
		log.CountAttempt()
		for _, kind := range []StepKind{StepReadHead, StepPrewrite, StepCommit} {
			GetStepLog(ctx).RecordKey("key")
			stepContext, step := BeginStep(ctx, kind, "start")
			GetOpenStep(stepContext).BeginStep(StepPeerCall, "").SetMember("host:1")
			step.EndStep()
		}
	}
}
