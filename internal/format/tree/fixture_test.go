package tree

import (
	"context"
	"encoding/binary"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

var defaultLimits = GetLimits(config.NewConfig())

// memorySource stores encoded nodes and counts requests. Replaced nodes are
// removed at once, so a dangling pointer fails the next read.
type memorySource struct {
	mutex                            sync.Mutex
	bodies                           map[ObjectID][]byte
	latency                          time.Duration
	isCached                         func(ObjectID) bool
	idCount                          uint64
	getCount, putCount, reclaimCount int
	activeCount, maxActiveCount      int
}

func newMemorySource() *memorySource { return &memorySource{bodies: map[ObjectID][]byte{}} }

func (s *memorySource) createID() (id ObjectID) {
	s.idCount++
	binary.BigEndian.PutUint64(id.Nonce[:], s.idCount)
	return id
}

func (s *memorySource) GetCachedNode(id ObjectID) *Node {
	if s.isCached == nil || !s.isCached(id) {
		return nil
	}
	node, _ := s.decodeNode(id)
	return node
}

func (s *memorySource) GetNode(ctx context.Context, id ObjectID) (*Node, error) {
	s.mutex.Lock()
	s.getCount++
	s.activeCount++
	s.maxActiveCount = max(s.maxActiveCount, s.activeCount)
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		s.activeCount--
		s.mutex.Unlock()
	}()
	if s.latency > 0 {
		select {
		case <-time.After(s.latency):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return s.decodeNode(id)
}

func (s *memorySource) decodeNode(id ObjectID) (*Node, error) {
	body, exists := s.bodies[id]
	if !exists {
		return nil, failure.ErrReclaimed
	}
	return DecodeNode(id, body)
}

func (s *memorySource) storeNode(node *Node) error {
	s.bodies[node.ID] = EncodeNode(node)
	s.putCount++
	return nil
}

func (s *memorySource) applyEdit(t testing.TB, editor *Editor) {
	t.Helper()
	for _, node := range editor.GetNewNodes() {
		mustSucceed(t, s.storeNode(node))
	}
	for _, id := range editor.GetReplacedNodes() {
		if s.bodies[id] == nil {
			t.Fatalf("replaced node %x is not stored", id.Nonce)
		}
		delete(s.bodies, id)
		s.reclaimCount++
	}
}

func (s *memorySource) insertEntries(t testing.TB, limits Limits, section Section, root Root, entries []Entry) (Root, []Entry) {
	t.Helper()
	editor := NewEditor(s, [2]Limits{limits, limits}, s.createID)
	root, displaced, err := editor.InsertEntries(t.Context(), section, root, entries)
	mustSucceed(t, err)
	s.applyEdit(t, editor)
	return root, displaced
}

func (s *memorySource) createBuilder(limits Limits) *Builder {
	return NewBuilder(SectionLive, limits, func(*Node) ObjectID { return s.createID() }, s.storeNode)
}

func (s *memorySource) buildTree(t testing.TB, limits Limits, count int, getEntry func(int) Entry) Root {
	t.Helper()
	builder := s.createBuilder(limits)
	for index := range count {
		mustSucceed(t, builder.AddEntry(getEntry(index)))
	}
	root, err := builder.FinishTree()
	mustSucceed(t, err)
	return root
}

// scanEntries returns at most limit entries, or all if limit is negative.
func (s *memorySource) scanEntries(t testing.TB, root Root, options ScanOptions, limit int) []Entry {
	t.Helper()
	scanner := NewScanner(t.Context(), s, root, options)
	defer scanner.Close()
	var entries []Entry
	for len(entries) != limit {
		entry, err := scanner.GetNextEntry()
		mustSucceed(t, err)
		if entry == nil {
			break
		}
		entries = append(entries, *entry)
	}
	return entries
}

// nodeCollector is a Visitor that keeps everything.
type nodeCollector struct {
	mutex  sync.Mutex
	nodes  []*Node
	faults map[ObjectID]error
}

func (c *nodeCollector) SkipNode(*Pointer) bool { return false }

func (c *nodeCollector) VisitNode(node *Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
}

func (c *nodeCollector) ReportFault(id ObjectID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.faults[id] = err
}

func (s *memorySource) collectNodes(t testing.TB, section Section, root Root) *nodeCollector {
	t.Helper()
	collector := &nodeCollector{faults: map[ObjectID]error{}}
	mustSucceed(t, VerifyTree(t.Context(), s, section, root, nil, collector))
	return collector
}

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func encodeRoot(root Root) []byte {
	var e codec.Encoder
	PutRoot(&e, root)
	return e.Bytes
}

var eventValue = string(make([]byte, 200))

// newEvent returns an entry shaped like an appended audit event.
func newEvent(index int) Entry {
	timestamp := uint64(1_800_000_000_000_000 + index*1000)
	return Entry{Key: fmt.Sprintf("korg/7/audit/%016x%024x0000", timestamp, timestamp*0x9e3779b97f4a7c15), Value: eventValue, Timestamp: timestamp}
}
