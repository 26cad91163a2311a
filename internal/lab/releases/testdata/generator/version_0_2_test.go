package generator

import (
	"context"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/table"
)

func init() {
	afterThirdSignup = append(afterThirdSignup, func(ctx context.Context, db *ledger.DB) {
		for batch, err := range db.FollowChanges(ctx, ledger.Query{Prefix: "slug/"}, ledger.FeedOptions{After: db.GetTimestamp()}) {
			fixture.FeedCursor = requireValue(batch, err).Cursor
			break
		}
	})
	afterSixthSignup = append(afterSixthSignup, func(ctx context.Context, db *ledger.DB) {
		var increment, tenant strings.Builder
		requireValue(admin.ExportRecords(ctx, db, &increment, admin.ExportOptions{History: true, Since: exportReport.Timestamp}))
		requireValue(orgs.ExportParent(ctx, db, "acme", &tenant, table.ExportOptions{}))
		fixture.Increment, fixture.TenantExport = increment.String(), tenant.String()
	})
}
