package sim

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/jobs/inherit"
)

// These are the calls of a copyRun that version 0.5 lacks. To run it on that version, replace this file.

func withMaxErasureFloorCount(count int) ledger.Option {
	return func(c *config.Config) { c.MaxErasureFloorCount = count }
}

func promoteStandby(ctx context.Context, standby, primary *ledger.DB, isForced bool) (isFenced bool, err error) {
	status, err := admin.PromoteStandby(ctx, standby, admin.PromoteOptions{Primary: primary, Force: isForced})
	return status.IsPrimaryFenced, err
}

var forceWritable = admin.ForceWritable

func hasCopyRule(objectName string) bool {
	_, isFound := inherit.FindObjectKind(objectName)
	return isFound
}
