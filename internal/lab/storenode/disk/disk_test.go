package disk

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

const firstEntryIndex = 2

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestShard(t *testing.T, fileSystem vfs.FS) (*Shard, RaftState) {
	t.Helper()
	disk, err := openDisk("/", &pebble.Options{FS: fileSystem})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, disk.Close()) })
	shard, state, err := disk.OpenShard(1, []uint64{1})
	requireNoError(t, err)
	return shard, state
}

// generateLog returns conditional PUTs, some of which fail, and the final bodies.
func generateLog(random *rand.Rand, entryCount int, term uint64) ([]*raftpb.Entry, map[string]string) {
	var entries []*raftpb.Entry
	bodies := map[string]string{}
	for index := range uint64(entryCount) {
		put := Put{Name: fmt.Sprint("name-", random.IntN(8)), Body: fmt.Appendf(nil, "%0*d", 1+random.IntN(200), index)}
		put.Digest, put.Condition = ComputeDigest(put.Body), IfAbsent
		current, exists := bodies[put.Name]
		if isValid := random.IntN(4) > 0; isValid || !exists {
			bodies[put.Name] = string(put.Body)
			if exists {
				put.Condition, put.ExpectedDigest = IfMatch, ComputeDigest([]byte(current))
			}
		}
		entries = append(entries, &raftpb.Entry{Index: new(firstEntryIndex + index), Term: &term, Data: put.EncodeEntry(index)})
	}
	return entries, bodies
}

func appendAndApply(t *testing.T, shard *Shard, entries []*raftpb.Entry) {
	t.Helper()
	requireNoError(t, shard.AppendLog(&raftpb.HardState{}, nil, entries))
	_, err := shard.ApplyEntries(entries, &raftpb.ConfState{})
	requireNoError(t, err)
}

// requireBodies checks the cache, the database, the usage, and that no body has leaked.
func requireBodies(t *testing.T, shard *Shard, expected map[string]string) {
	t.Helper()
	objects, err := shard.ReadChanges(0, "", 1<<30)
	requireNoError(t, err)
	stored := map[string]string{}
	for _, object := range objects {
		stored[object.Name] = string(object.Body)
		cached, err := shard.GetObject(object.Name, Digest{})
		requireNoError(t, err)
		if string(cached.Body) != string(object.Body) {
			t.Fatalf("name=%q: cached body %q, stored body %q", object.Name, cached.Body, object.Body)
		}
	}
	if !maps.Equal(stored, expected) {
		t.Fatalf("bodies=%v, expected %v", stored, expected)
	}
	iterator, err := shard.disk.database.NewIter(nil)
	requireNoError(t, err)
	bodyCount := 0
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if strings.ContainsRune(string([]byte{kindLogEntry, kindInstalledBody}), rune(iterator.Key()[0])) {
			bodyCount++
		}
	}
	requireNoError(t, iterator.Close())
	if usage := shard.GetUsage(); bodyCount != len(expected) || int(usage.ObjectCount+usage.MarkerCount) != len(expected) {
		t.Fatalf("bodyCount=%d usage=%+v, expected %d objects", bodyCount, usage, len(expected))
	}
}

// A catch-up that is interrupted and followed by the log, or completed by a
// snapshot, must give the same objects as the log alone.
func TestCatchUpEqualsLogReplay(t *testing.T) {
	const entryCount = 60
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			entries, expected := generateLog(random, entryCount, 1)
			appliedCount, snapshotCount := 1+random.IntN(20), 25+random.IntN(20)
			leader, _ := openTestShard(t, vfs.NewMem())
			appendAndApply(t, leader, entries[:snapshotCount+random.IntN(10)])
			follower, _ := openTestShard(t, vfs.NewMem())
			appendAndApply(t, follower, entries[:appliedCount])
			requireNoError(t, follower.AppendLog(&raftpb.HardState{}, nil, entries[appliedCount:appliedCount+3]))

			changes, err := leader.ReadChanges(entries[appliedCount-1].GetIndex(), "", 1<<30)
			requireNoError(t, err)
			if isInterrupted := seed%2 == 0; isInterrupted {
				requireNoError(t, follower.InstallObjects(changes[:len(changes)/2]))
			} else {
				requireNoError(t, follower.InstallObjects(changes))
				appliedCount = snapshotCount
				snapshot := &raftpb.SnapshotMetadata{Index: entries[snapshotCount-1].Index, Term: new(uint64(1))}
				requireNoError(t, follower.AppendLog(&raftpb.HardState{}, snapshot, nil))
			}
			appendAndApply(t, follower, entries[appliedCount:])
			requireBodies(t, follower, expected)
		})
	}
}

// A power loss keeps the synced log, in which a new leader had replaced a longer
// suffix. Applying it again restores the objects.
func TestPowerLossKeepsSyncedLog(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	shard, _ := openTestShard(t, fileSystem)
	replaced, _ := generateLog(rand.New(rand.NewPCG(1, 0)), 30, 1)
	entries, expected := generateLog(rand.New(rand.NewPCG(2, 0)), 20, 2)
	requireNoError(t, shard.AppendLog(&raftpb.HardState{}, nil, replaced))
	appendAndApply(t, shard, entries[:5])
	requireNoError(t, shard.AppendLog(&raftpb.HardState{Term: new(uint64(2)), Vote: new(uint64(7))}, nil, entries[5:]))
	requireNoError(t, shard.disk.SyncLogs(SyncCounts{{MemberID: 1}: 1}))

	recovered, state := openTestShard(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	if len(state.Entries) != 15 || state.HardState.GetVote() != 7 || state.HardState.GetCommit() != entries[4].GetIndex() {
		t.Fatalf("entryCount=%d hardState=%v, expected 15 entries, vote 7 and commit %d",
			len(state.Entries), state.HardState, entries[4].GetIndex())
	}
	_, err := recovered.ApplyEntries(state.Entries, &raftpb.ConfState{})
	requireNoError(t, err)
	requireBodies(t, recovered, expected)
}
