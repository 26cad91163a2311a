package bench

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/report"
)

const (
	// minListedLoad is the load from which the move of a replica is listed. It selects the validators.
	minListedLoad = 100
	// maxListedMoveCount bounds the list, which each status of an instance repeats.
	maxListedMoveCount = 1000
)

// moveLog has the moves that an instance has made as the coordinator.
type moveLog struct {
	mutex  sync.Mutex
	moves  []report.Move
	counts map[string]uint64
}

func (l *moveLog) addMove(move mesh.LoggedMove, record slog.Record) {
	kind := "replica"
	if move.IsHead() {
		kind = "head"
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.counts == nil {
		l.counts = map[string]uint64{}
	}
	l.counts[fmt.Sprintf("moves:%s_%s", kind, move.Reason)]++
	if (move.IsHead() || move.Load >= minListedLoad) && len(l.moves) < maxListedMoveCount {
		l.moves = append(l.moves, report.Move{
			Time: record.Time, Kind: kind, Unit: fmt.Sprintf("%016x", move.ID), Load: move.Load, Reason: string(move.Reason),
			Source: move.SourceAddress, SourceLagMs: move.SourceLag.Seconds() * 1000,
			Destination: move.DestinationAddress, DestinationLagMs: move.DestinationLag.Seconds() * 1000,
		})
	}
}

// completeStatus adds the moves to status, and their counts by kind and reason to its counters.
func (l *moveLog) completeStatus(status *instanceStatus) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	status.Moves = slices.Clip(l.moves)
	maps.Copy(status.Counters, l.counts)
}

// moveHandler adds the library's records of moves to log, and passes those that Handler accepts on.
type moveHandler struct {
	slog.Handler
	log *moveLog
}

func (moveHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h moveHandler) Handle(ctx context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if move, isMove := attribute.Value.Any().(mesh.LoggedMove); isMove {
			h.log.addMove(move, record)
		}
	}
	if !h.Handler.Enabled(ctx, record.Level) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}
