package removal_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
)

func getTenantPrefix(index int) string { return fmt.Sprintf("org/%03d/", index) }

func (d *database) putTenantValues(tenantCount int, value string) ledger.Timestamp {
	d.t.Helper()
	var timestamp ledger.Timestamp
	for index := range tenantCount {
		timestamp = d.putValue(getTenantPrefix(index)+"config", value)
	}
	return timestamp
}

// The tenants with an even index have a policy, or are erased.
func TestManyPoliciesKeepHistoryOfOtherKeysReadable(t *testing.T) {
	const policyCount, erasureCount = 300, 2
	const tenantCount = 2 * (policyCount + erasureCount)
	runInDatabase(t, func(t *testing.T, d *database) {
		first := d.putTenantValues(tenantCount, "first")
		d.putTenantValues(tenantCount, "second")
		time.Sleep(2 * shortHistory.HistoryAge)
		for index := range policyCount {
			d.applyRetention(getTenantPrefix(2*index), shortHistory)
		}
		for index := range erasureCount {
			d.requireError(d.db.EraseRange(t.Context(), ledger.KeyRange{Prefix: getTenantPrefix(2 * (policyCount + index))}, jobtest.WithNewID()), nil)
		}
		for index := 0; index < tenantCount; index += 2 {
			d.requireError(d.getReadError(getTenantPrefix(index)+"config", ledger.AsOf(first)), ledger.ErrHistoryUnavailable)
			d.requireError(d.getReadError(getTenantPrefix(index+1)+"config", ledger.AsOf(first)), nil)
		}
	})
}

// Under the short age, the background passes are always due. The durations are in virtual time.
func TestBackgroundPassesDoNotStarveApplyRetention(t *testing.T) {
	const policyCount = 60
	measureDuration := func(historyAge time.Duration) (duration time.Duration) {
		runInDatabase(t, func(t *testing.T, d *database) {
			first := d.putTenantValues(policyCount, "first")
			d.putTenantValues(policyCount, "second")
			time.Sleep(historyAge)
			for index := range policyCount {
				d.requireError(d.db.DeclareRetention(getTenantPrefix(index), ledger.Retention{HistoryAge: historyAge}), nil)
			}
			time.Sleep(20 * time.Second)
			startedAt := time.Now()
			d.requireError(d.db.ApplyRetention(t.Context()), nil)
			duration = time.Since(startedAt)
			for index := range policyCount {
				d.requireError(d.getReadError(getTenantPrefix(index)+"config", ledger.AsOf(first)), ledger.ErrHistoryUnavailable)
			}
		})
		return duration
	}
	if idle, busy := measureDuration(time.Hour), measureDuration(16*time.Second); busy > 2*idle {
		t.Fatalf("ApplyRetention took %v beside background passes, expected at most twice the %v without them", busy, idle)
	}
}
