package tenant_test

import (
	"errors"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/table"
)

func TestRestoreCompletesBesideRenewalOfLease(t *testing.T) {
	expectation := knownbug.ExpectFailure(t, "lease-renewal-stops-restore")
	runInDatabase(t, func(f *fixture) {
		ctx, leases := f.t.Context(), table.NewLeaseTable[string]("leases", table.InGroup(orgs))
		call := f.newRestore(f.putMembers(0, 1, "old"))
		lease, err := leases.AcquireLease(ctx, f.db, "acme", "holder", time.Hour)
		f.requireError(err, nil)
		f.interruptJob("restore", call, func() bool { return getError(admin.GetJob(ctx, f.db, "restore")) == nil })
		f.requireError(getError(leases.RenewLease(ctx, f.db, lease)), nil)
		if err := call(f.db, "restore"); errors.Is(err, table.ErrParentChanged) {
			expectation.Errorf("err=%v, expected the completion of the restore", err)
		} else {
			f.requireError(err, nil)
		}
	})
}
