package layout

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// The head has earned all its credit. The other orgs have 5% of the transactions, so no plan gains by its cost.
func TestSaturatingTenantGetsItsOwnHeadWithinSeconds(t *testing.T) {
	const prefix = "korg/80000000/"
	d := newOwnedDatabase(t)
	drawSmall := func() []string { return d.drawPublish(500)[:1] }
	d.commitAtRate(20, 45*time.Second, drawSmall)
	d.commitAtRate(400, 5*time.Second, func() []string {
		if d.random.IntN(20) == 0 {
			return drawSmall()
		}
		return []string{fmt.Sprintf("%slog/@%016x", prefix, d.WallTime)}
	})
	if keys := d.heads[d.findHeadIndex(prefix)].Keys; keys != keyrange.ForPrefix(prefix) {
		t.Errorf("keys=%q, expected only those with the prefix %q", keys, prefix)
	}
	d.requireHeadCount(3, 3)
	d.requireNoMerge()
}
