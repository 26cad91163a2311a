package peer_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/transport"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/memnet"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/mesh"
	"github.com/nuvola-fleet/ledger/internal/delivery/peer/slicing"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/lab/partitiontest"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// messageHeaderSize is that of package mesh. A longer message is a call or its reply.
const messageHeaderSize = 13

// splice replaces removedCount bytes at offset in the payload of call number callIndex, or of its reply.
type splice struct {
	isReply              bool
	callIndex            uint8
	offset, removedCount uint16
	inserted             []byte
}

// splicingTransport damages one message, so that the fuzzer starts from valid ones at any version of their encoding.
type splicingTransport struct {
	transport.Transport

	mutex     sync.Mutex
	splice    *splice
	callCount int
}

func (t *splicingTransport) SendRequest(ctx context.Context, target transport.Endpoint, request []byte) ([]byte, error) {
	t.mutex.Lock()
	s, isSelected := t.splice, false
	if s != nil && len(request) > messageHeaderSize {
		isSelected = t.callCount == int(s.callIndex)%maxCallCount
		t.callCount++
	}
	t.mutex.Unlock()
	damageMessage := func(message []byte, isReply bool) []byte {
		if !isSelected || s.isReply != isReply || len(message) < messageHeaderSize {
			return message
		}
		start := messageHeaderSize + int(s.offset)%(len(message)-messageHeaderSize+1)
		return bytes.Join([][]byte{message[:start], message[min(start+int(s.removedCount), len(message)):]}, s.inserted)
	}
	reply, err := t.Transport.SendRequest(ctx, target, damageMessage(request, false))
	return damageMessage(reply, true), err
}

const (
	keyCount = 12
	// maxCallCount bounds the calls of runCalls without damage.
	maxCallCount = 24
)

func makeKey(index int) string { return fmt.Sprintf("%s%02d", keyrange.UserNamespace, index) }

func makeRequest(view *partition.View, kind head.RequestKind, firstIndex, endIndex int) *head.Request {
	key := makeKey(firstIndex)
	request := &head.Request{
		Kind: kind, BaseRevision: view.Revision, RoutingKey: key, Span: keyrange.Range{Start: key, End: makeKey(endIndex)}, MaxTimestamp: head.MaxTimestamp,
		Owner: head.Owner{Attempt: head.Attempt{ID: tree.TransactionID{byte(kind), byte(view.Revision)}, PrimaryKey: key, BaseRevision: view.Revision}},
	}
	for index := firstIndex; index < endIndex; index++ {
		request.Writes = append(request.Writes, head.Write{Operation: head.OperationPut, Key: makeKey(index), Value: "value"})
	}
	return request
}

// openCaller returns the member of two that does not own the only application partition.
func openCaller(t *testing.T) (*partition.Manager, *splicingTransport) {
	t.Helper()
	store, network := partitiontest.CreateStore(t), memnet.NewNetwork(1, memnet.Conditions{Delay: time.Millisecond})
	var managers [2]*partition.Manager
	var transports [2]*splicingTransport
	for index := range managers {
		transports[index] = &splicingTransport{Transport: network.AddNode()}
		managers[index] = partitiontest.OpenManager(t, store, func(settings *config.Config) {
			settings.Peers, settings.LeafSize = transports[index], 128
		})
	}
	view := partitiontest.LoadHead(t, managers[0], "")
	result, err := managers[0].SubmitRequest(t.Context(), view, makeRequest(view, head.KindCommit, 0, keyCount))
	if err == nil {
		err = managers[0].Maintenance.FlushHead(t.Context(), result.View, head.FlushPlan{Live: result.View.Live})
	}
	if err != nil {
		t.Fatal(err)
	}
	for _, manager := range managers {
		manager.OnFinalStatus = func(head.Status) {}
		manager.JoinPeers()
		time.Sleep(500 * time.Millisecond)
	}
	if owner, _ := managers[0].Peers.Mesh.FindOwner(peer.HashHead(view.Keys.Start)); owner == managers[0].Peers.Mesh.GetSelf() {
		return managers[1], transports[1]
	}
	return managers[0], transports[0]
}

// assignSlices makes the owner the replica of the lower keys, and caller that of the others.
func assignSlices(caller *peer.Service, keys keyrange.Range) {
	var ownUnit uint64
	for member := mesh.MemberID(0); member != caller.Mesh.GetSelf(); member, _ = caller.Mesh.FindOwner(ownUnit) {
		ownUnit++
	}
	cut := makeKey(keyCount / 2)
	caller.SliceMaps.StoreSliceMap(keys.Start, slicing.Map{Version: 1, Slices: []slicing.Slice{
		{Keys: keyrange.Range{Start: keys.Start, End: cut}, Units: []uint64{peer.HashHead(keys.Start)}}, {Keys: keyrange.Range{Start: cut, End: keys.End}, Units: []uint64{ownUnit}},
	}})
}

// runCalls uses every method, and returns the count of entries that it has read.
func runCalls(ctx context.Context, caller *partition.Manager) (entryCount int, err error) {
	keys := keyrange.ForPrefix(keyrange.UserNamespace)
	_, err = caller.LoadExtent(ctx, head.Extent{Keys: keyrange.ForKey(makeKey(0)), Count: 1, HasHistory: true}, caller.RequireFresh())
	if err != nil {
		return 0, err
	}
	assignSlices(caller.Peers, keys)
	view, err := caller.LoadExtent(ctx, head.NewExtent(keyrange.ForKey(makeKey(0))), caller.RequireFresh())
	if err != nil {
		return 0, err
	}
	scanner := tree.NewScanner(ctx, caller.Objects, view.LiveRoot, tree.ScanOptions{Keys: keys, ExpectedCount: 2})
	defer scanner.Close()
	for entry, _ := scanner.GetNextEntry(); entry != nil; entry, _ = scanner.GetNextEntry() { // An error shortens the scan.
		entryCount++
	}
	prewrite := makeRequest(view, head.KindPrewrite, 1, 3)
	resolve := &head.Request{Kind: head.KindResolve, RoutingKey: prewrite.RoutingKey, Status: head.Status{Attempt: prewrite.Owner.Attempt, State: head.StateAborted}}
	for _, request := range []*head.Request{prewrite, makeRequest(view, head.KindCommit, 2, 4), resolve} {
		submission := caller.NewSubmission(request, partition.Freshness{})
		if submission.AcceptPartialView(); request == resolve {
			submission.AllowDeferral()
		}
		submission.SendRequest(view)
		if _, err := submission.WaitForOutcome(ctx); err != nil {
			return 0, err
		}
	}
	if _, err := caller.Peers.CallOwner(ctx, peer.HashHead(keys.Start), peer.MethodReserveMerge, make([]byte, 4)); err != nil {
		return 0, err
	}
	if view, err = caller.LoadHeadByStart(ctx, keys.Start); err != nil {
		return 0, err
	}
	return entryCount, caller.Maintenance.SplitHead(ctx, view, []string{makeKey(keyCount / 2)})
}

func runSplice(t *testing.T, s splice) (entryCount, callCount int, err error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		caller, damaging := openCaller(t)
		damaging.mutex.Lock()
		damaging.splice = &s
		damaging.mutex.Unlock()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		entryCount, err = runCalls(ctx, caller)
		damaging.mutex.Lock()
		defer damaging.mutex.Unlock()
		callCount = damaging.callCount
	})
	return entryCount, callCount, err
}

func TestFuzzedCallsSucceedWithoutDamage(t *testing.T) {
	const minCallCount = 7
	if entryCount, callCount, err := runSplice(t, splice{}); err != nil || entryCount != keyCount || callCount < minCallCount || callCount > maxCallCount {
		t.Fatalf("entryCount=%d callCount=%d err=%v, expected %d entries and %d to %d calls", entryCount, callCount, err, keyCount, minCallCount, maxCallCount)
	}
}

// A damaged request or reply may fail a call. It must cause no panic, endless loop or leaked goroutine on either side.
func FuzzPeerMessages(f *testing.F) {
	for callIndex := range uint8(maxCallCount / 2) {
		for _, isReply := range []bool{false, true} {
			f.Add(isReply, callIndex, uint16(5), uint16(1), []byte{0xff})
			f.Add(isReply, callIndex, uint16(20), uint16(1000), []byte{})
		}
	}
	f.Fuzz(func(t *testing.T, isReply bool, callIndex uint8, offset, removedCount uint16, inserted []byte) {
		_, _, _ = runSplice(t, splice{isReply, callIndex, offset, removedCount, inserted})
	})
}
