package placement

import "time"

// MoveReason says why the coordinator has given a unit to another member.
type MoveReason string

// The reasons of moves.
const (
	// ReasonUnfit means that the source is unreachable, has given up its work or has left the roster.
	ReasonUnfit   MoveReason = "unfit"
	ReasonLeaving MoveReason = "leaving"
	ReasonDrained MoveReason = "drained"
	ReasonSlow    MoveReason = "slow"
	// ReasonLateReads is that of MemberState.HasLateReads.
	ReasonLateReads MoveReason = "late_reads"
	// ReasonLoad means that the move evens out the load.
	ReasonLoad MoveReason = "load"
)

// Move is one difference between two assignments.
type Move struct {
	// Unit has the source as its Member.
	Unit
	Destination               MemberID
	Reason                    MoveReason
	Load                      float64
	SourceLag, DestinationLag time.Duration
}

// ExplainMoves returns the moves from previous to next, which PlanAssignment has returned for s.
func (s *Snapshot) ExplainMoves(previous, next *Assignment) (moves []Move) {
	sources, destinations := previous.ListMoves(next)
	if len(sources) == 0 {
		return nil
	}
	states := make(map[MemberID]MemberState, len(s.Members))
	for _, state := range s.Members {
		states[state.ID] = state
	}
	for index, unit := range sources {
		source, isWorker := states[unit.Member]
		move := Move{Unit: unit, Destination: destinations[index].Member, Reason: ReasonLoad, SourceLag: source.MeanLag}
		move.Load, _ = s.findLoad(unit.ID)
		switch move.DestinationLag = states[move.Destination].MeanLag; {
		case !isWorker || source.Health != Healthy:
			move.Reason = ReasonUnfit
		case source.IsLeaving:
			move.Reason = ReasonLeaving
		case previous.IsDrained(unit.Member):
			move.Reason = ReasonDrained
		case source.HasLateReads && !unit.IsHead():
			move.Reason = ReasonLateReads
		case source.isSlowFor(&plannedUnit{Unit: unit, load: move.Load}):
			move.Reason = ReasonSlow
		}
		moves = append(moves, move)
	}
	return moves
}
