package mesh

import (
	"context"
	"log/slog"

	"github.com/nuvola-fleet/ledger/internal/base/telemetry"
	"github.com/nuvola-fleet/ledger/internal/placement"
)

// MoveLogKey is the attribute of the debug record in which a coordinator logs a LoggedMove.
const MoveLogKey = "move"

// LoggedMove is a move with the addresses of its members. That of a member outside the roster is empty.
type LoggedMove struct {
	placement.Move
	SourceAddress, DestinationAddress string
}

func (c *coordinator) logMoves(ctx context.Context, moves []placement.Move) {
	c.Telemetry.AddCount(telemetry.PeerUnitMoved, len(moves))
	current := c.view.Load()
	getAddress := func(id MemberID) string {
		if index, isFound := current.findMember(id); isFound {
			return current.members[index].Address
		}
		return ""
	}
	for _, move := range moves {
		c.Settings.Logger.LogAttrs(ctx, slog.LevelDebug, "ledger: moved a partition or replica",
			slog.Any(MoveLogKey, LoggedMove{move, getAddress(move.Member), getAddress(move.Destination)}))
	}
}
