package placement

import (
	"reflect"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

const usualReadTime, lateReadTime = 70 * time.Millisecond, 500 * time.Millisecond

// runRoundsWithLateReads gives lateReadTime to the members of the units that isLate selects.
func (f *fleetModel) runRoundsWithLateReads(roundCount int, isLate func(UnitLoad) bool) {
	for range roundCount {
		for _, member := range f.members {
			member.readTime = usualReadTime
		}
		for _, load := range f.loads {
			if isLate(load) {
				f.members[f.owners[load.Unit]].readTime = lateReadTime
			}
		}
		f.runRounds(1)
	}
}

func TestReplicaLeavesMemberThatAnswersLate(t *testing.T) {
	f := newFleetModel(1, 60, 3, 15)
	unit := f.loads[3].Unit
	member := f.owners[unit]
	f.runRoundsWithLateReads(10, func(load UnitLoad) bool { return f.owners[load.Unit] == member })
	if f.owners[unit] == member || f.replicaMoveCount != 1 {
		t.Errorf("replicaMoveCount=%d, expected 1, from member %d", f.replicaMoveCount, member)
	}
}

func TestLateHeadMovesNoReplica(t *testing.T) {
	f := newFleetModel(1, 60, 3, 15)
	f.runRoundsWithLateReads(60, func(load UnitLoad) bool { return load.Head == f.loads[0].Unit })
	f.requireNoMove(t)
}

func TestReplicaThatIsLateOnEachMemberMovesRarely(t *testing.T) {
	f := newFleetModel(1, 60, 3, 15)
	f.runRoundsWithLateReads(600, func(load UnitLoad) bool { return load.Unit == f.loads[3].Unit })
	if f.replicaMoveCount > 4 {
		t.Errorf("replicaMoveCount=%d in 10 minutes, expected at most 4", f.replicaMoveCount)
	}
}

func TestReportCarriesWriteTimeOrReadTime(t *testing.T) {
	for _, report := range []Report{{WriteTime: time.Second}, {ReadTime: time.Second}, {WriteTime: time.Second, ReadTime: time.Minute}} {
		decoded, err := DecodeReport(codec.TakeBytes(EncodeReport(&report)))
		if report.WriteTime > 0 {
			report.ReadTime = 0
		}
		if err != nil || !reflect.DeepEqual(*decoded, report) {
			t.Errorf("decoded=%+v err=%v, expected %+v", decoded, err, report)
		}
	}
}
