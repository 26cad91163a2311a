package sim

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// isRefusedByJoinedFloor reports whether err refuses a restore or an export of the tenant while a stored floor joins the erasures on both sides of its keys.
func (c *tenantClient) isRefusedByJoinedFloor(callName string, err error) bool {
	if !errors.Is(err, ledger.ErrHistoryUnavailable) || callName != "restore" && callName != "export" {
		return false
	}
	ctx, keys := context.Background(), keyrange.ForPrefix(getTenantPrefix(c.name))
	for token, isFirst := "", true; isFirst || token != ""; isFirst = false {
		page, err := c.store.ListObjects(ctx, "", token)
		c.reportError("listing of the store", err)
		for _, info := range page.Objects {
			if !strings.Contains(info.Name, "/heads/") {
				continue
			}
			object, _ := c.store.GetObject(ctx, info.Name, objectstore.NoETag) // An empty body does not decode.
			if h, err := head.DecodeAnyHead(object.Body); err == nil && h.Keys.OverlapsRange(keys) && slices.ContainsFunc(h.HistoryFloors, func(floor head.HistoryFloor) bool {
				return floor.Removal == head.RemovalJoined && floor.OverlapsRange(keys)
			}) {
				c.countEvent("joined_floor_refusal")
				return true
			}
		}
		token = page.NextToken
	}
	return false
}
