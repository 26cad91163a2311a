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
	"github.com/nuvola-fleet/ledger/table"
)

// isRefusedByJoinedFloor reports whether err refuses a call that needs the tenant's history, and a joined floor hides a part of that.
func (c *tenantClient) isRefusedByJoinedFloor(callName string, err error) bool {
	return (errors.Is(err, ledger.ErrHistoryUnavailable) || errors.Is(err, table.ErrParentChanged)) && slices.Contains([]string{"restore", "export", "import", "cancel"}, callName) &&
		c.hasJoinedFloor(keyrange.ForPrefix(getParentPrefix("t", c.name)), 0)
}

// hasJoinedFloor reports whether a head has joined erasures into a floor above timestamp that applies to one of keys. It also covers keys that were not erased.
func (s *simulation) hasJoinedFloor(keys keyrange.Range, timestamp uint64) bool {
	ctx := context.Background()
	for token, isFirst := "", true; isFirst || token != ""; isFirst = false {
		page, err := s.store.ListObjects(ctx, "", token)
		s.reportError("listing of the store", err)
		for _, info := range page.Objects {
			if !strings.Contains(info.Name, "/heads/") {
				continue
			}
			object, _ := s.store.GetObject(ctx, info.Name, objectstore.NoETag) // An empty body does not decode.
			if encodesJoinedFloor(object.Body, keys, timestamp) {
				return true
			}
		}
		token = page.NextToken
	}
	return false
}

// encodesJoinedFloor is hasJoinedFloor for the head in body, and for the children of its splits, which may have no object yet.
func encodesJoinedFloor(body []byte, keys keyrange.Range, timestamp uint64) bool {
	h, err := head.DecodeAnyHead(body)
	if err != nil {
		return false
	}
	return h.Keys.OverlapsRange(keys) && slices.ContainsFunc(h.HistoryFloors, func(floor head.HistoryFloor) bool {
		return floor.Removal == head.RemovalJoined && floor.Timestamp > timestamp && floor.OverlapsRange(keys)
	}) || slices.ContainsFunc(h.Links, func(link head.Link) bool { return encodesJoinedFloor([]byte(link.InitialState), keys, timestamp) })
}
