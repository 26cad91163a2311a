package placement

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

const modelMinLag = 8 * time.Millisecond

// fleetModel runs a Tracker and PlanAssignment once per second, for members that serve what a Table gives them.
type fleetModel struct {
	random  *rand.Rand
	now     time.Time
	ids     []MemberID
	members map[MemberID]*modelMember
	loads   []UnitLoad
	tracker Tracker
	table   *Table
	// owners has the last result of FindOwner for each unit, and the counts are those of its changes.
	owners                          map[uint64]MemberID
	headMoveCount, replicaMoveCount int
	// writeCount assignments with writtenSize bytes have been planned.
	writeCount, writtenSize int
	isStoreRefusing         bool
}

type modelMember struct {
	host       string
	health     Health
	lag, pause time.Duration
	readTime   time.Duration
	startedAt  time.Time
	meter      Meter
}

// newFleetModel returns a fleet whose assignment has settled. Four members share a host.
func newFleetModel(seed uint64, memberCount, headCount, replicaCount int) *fleetModel {
	f := &fleetModel{
		random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(0, 0), table: NewTable(nil, &Assignment{}),
		members: map[MemberID]*modelMember{}, owners: map[uint64]MemberID{},
	}
	for range memberCount {
		f.addMember()
	}
	for range headCount {
		f.addHead(30 + 200*f.random.Float64())
	}
	for index := range replicaCount {
		f.loads = append(f.loads, UnitLoad{f.random.Uint64(), f.loads[index%headCount].Unit, 20 + 40*f.random.Float64()})
	}
	f.runRounds(60)
	f.resetCounts()
	return f
}

func (f *fleetModel) resetCounts() {
	f.headMoveCount, f.replicaMoveCount, f.writeCount, f.writtenSize = 0, 0, 0, 0
}

func (f *fleetModel) addHead(load float64) {
	unit := f.random.Uint64()
	f.loads = append(f.loads, UnitLoad{unit, unit, load})
}

func (f *fleetModel) addMember() {
	id := MakeMemberID(f.random.Uint64(), true)
	f.members[id], f.ids = &modelMember{host: strconv.Itoa(len(f.members) / 4), startedAt: f.now}, append(f.ids, id)
}

func (f *fleetModel) removeMember(id MemberID) {
	f.members[id].health, f.ids = Down, slices.DeleteFunc(slices.Clone(f.ids), func(other MemberID) bool { return other == id })
}

func (f *fleetModel) getHealth(id MemberID) Health {
	if member := f.members[id]; member != nil {
		return member.health
	}
	return Down
}

// routeLoads returns the loads by member, with 10% of noise.
func (f *fleetModel) routeLoads(assignment *Assignment) map[MemberID][]UnitLoad {
	served := map[MemberID][]UnitLoad{}
	f.table = NewTable(f.ids, assignment)
	for _, load := range f.loads {
		owner, previous := f.table.FindOwner(load.Unit, f.getHealth), f.owners[load.Unit]
		if hasMoved := previous != 0 && previous != owner; hasMoved && load.Unit == load.Head {
			f.headMoveCount++
		} else if hasMoved {
			f.replicaMoveCount++
		}
		load.Load *= 0.95 + 0.1*f.random.Float64()
		f.owners[load.Unit], served[owner] = owner, append(served[owner], load)
	}
	return served
}

func (f *fleetModel) runRounds(count int) {
	for range count {
		f.now = f.now.Add(time.Second)
		var observations []Observation
		served := f.routeLoads(f.table.Assignment)
		for _, id := range f.ids {
			member := f.members[id]
			if observations = append(observations, Observation{ID: id, Host: member.host, Health: member.health}); member.health != Down {
				member.meter.RecordLag(LagSample{Lag: member.lag, Interval: time.Second, Lateness: member.pause})
				member.meter.RecordWriteTime(80*time.Millisecond + 8*member.lag)
				member.meter.RecordReadTime(member.readTime)
				report := member.meter.TakeReport(time.Second)
				report.Member, report.Uptime, report.Units = id, f.now.Sub(member.startedAt), served[id]
				f.tracker.RecordReport(report, f.now)
			}
		}
		snapshot := f.tracker.TakeSnapshot(observations, modelMinLag, f.now)
		snapshot.IsStoreRefusing = f.isStoreRefusing
		if next := PlanAssignment(f.table, f.getHealth, snapshot, true); next != nil {
			f.writeCount, f.writtenSize = f.writeCount+1, f.writtenSize+len(EncodeAssignment(next))
			f.tracker.RecordMoves(snapshot.ExplainMoves(f.table.Assignment, next), f.now)
			f.routeLoads(next)
		}
	}
}

// replaceMembers is a rolling deployment in batchCount steps. Each batch starts 4 rounds before its predecessors close.
func (f *fleetModel) replaceMembers(batchCount int, onChange func()) {
	for batch := range slices.Chunk(slices.Clone(f.ids), max(len(f.ids)/batchCount, 1)) {
		for range batch {
			f.addMember()
		}
		onChange()
		f.runRounds(4)
		for _, id := range batch {
			f.removeMember(id)
		}
		onChange()
		f.runRounds(1)
	}
}

// countUnits returns the counts of heads and of all units, in the order of ids.
func (f *fleetModel) countUnits(ids ...MemberID) (headCounts, unitCounts []int) {
	headCounts, unitCounts = make([]int, len(ids)), make([]int, len(ids))
	for _, load := range f.loads {
		if index := slices.Index(ids, f.owners[load.Unit]); index >= 0 {
			if unitCounts[index]++; load.Unit == load.Head {
				headCounts[index]++
			}
		}
	}
	return headCounts, unitCounts
}
