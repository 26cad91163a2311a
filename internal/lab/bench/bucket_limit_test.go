package bench

import (
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
)

// The bucket admits 165 GETs per second, and the caches are cold.
func TestPeersCommitUnderGetLimitOfBucket(t *testing.T) {
	t.Parallel()
	bug := knownbug.ExpectFailure(t, "bucket-limit-fails-calls")
	options := *NewOptions()
	options.Workload, options.Scale, options.RecordCount, options.UsesPeers, options.API = "fleet", 0.02, 20000, true, "table"
	options.Profile, options.Phases, options.WarmUp = "realistic,bucket-limit=0.03", parsePhases(t, "4s"), 4*time.Second
	result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) { c.profiled.tick = time.Millisecond })
	checkNoViolations(t, result)
	if publish := result.Operations["publish"]; publish.SuccessRatio < 0.8 {
		t.Errorf("publish: successRatio=%g errors=%v, expected at least 0.8", publish.SuccessRatio, publish.Errors)
	}
	if publish, poll := result.Operations["publish"], result.Operations["poll"]; publish.SuccessRatio < 0.999 || poll.SuccessRatio < 0.99 {
		bug.Errorf("successRatio: publish=%g poll=%g, expected at least 0.999 and 0.99", publish.SuccessRatio, poll.SuccessRatio)
	}
}
