package bench

import (
	"testing"
	"time"
)

func TestOwnersKeepLoadedLayout(t *testing.T) {
	t.Parallel()
	options := newTestOptions("fleet")
	options.UsesPeers, options.Scale, options.InstanceCount, options.ReadFactor, options.LoadFactor = true, 0.015, 4, 1, 1
	options.RecordCount, options.Duration, options.Overrides = 1, 8*time.Second, []string{"LayoutWindow=1s", "TargetDemand=39"}
	result := runVirtual(t, options, silentReporter{}, nil)
	checkNoViolations(t, result)
	if mergeCount, splitCount := result.Counters["maintenance:merge"], result.Counters["maintenance:split"]; mergeCount+splitCount > 0 || result.Counters["owner:request"] == 0 {
		t.Errorf("mergeCount=%v splitCount=%v, expected owners that change no partition", mergeCount, splitCount)
	}
}

func TestOrgPartitionCountChangesNoOtherPartOfPeerLayout(t *testing.T) {
	options := newTestOptions("fleet")
	options.UsesPeers, options.Scale = true, 0.1
	expected := getOrgDataset(&options, 0)
	options.OrgPartitionCount, expected.OrgPartitionCount = 3, 3
	if parameters := getOrgDataset(&options, 0); parameters != expected {
		t.Errorf("parameters=%+v, expected %+v", parameters, expected)
	}
}
