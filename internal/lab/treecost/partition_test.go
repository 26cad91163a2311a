package treecost

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

const (
	instanceCacheSize = 32 << 20
	// The owner reads the subtrees that have at least 1/ownedFanout of a tree, and other instances the rest.
	ownedFanout = 24
	// commitsPerRevision commits share one head PUT.
	commitsPerRevision = 10
	commitInterval     = 10_000
	backlogSize        = 1 << 20
)

// partition is a head, its stored nodes, and the caches of its owner and of all other instances.
type partition struct {
	*head.Head
	t           testing.TB
	settings    *config.Config
	random      *rand.Rand
	stored      map[tree.ObjectID]*tree.Node
	owner, pool *nodeCache
	idCount     uint64
	// isFlushPaused lets a backlog grow in the head.
	isFlushPaused bool
	counts
}

type counts struct {
	commitCount, headSize, putSize, replacedCount, maxFlushNodeCount, maxEditSize int
	// putCounts is indexed by section and height.
	putCounts [2][8]int
}

func newPartition(t testing.TB, isCoarse bool, poolSize int) *partition {
	stored := map[tree.ObjectID]*tree.Node{}
	p := &partition{
		Head: head.NewHead(keyrange.Range{}), t: t, settings: config.NewConfig(), random: rand.New(rand.NewPCG(1, 2)),
		stored: stored, owner: newNodeCache(stored, instanceCacheSize), pool: newNodeCache(stored, poolSize),
	}
	p.Load.IsCoarse, p.Clock = isCoarse, 1_800_000_000_000_000
	return p
}

func (p *partition) mustSucceed(err error) {
	if err != nil {
		p.t.Fatal(err)
	}
}

func (p *partition) createID() (id tree.ObjectID) {
	p.idCount++
	binary.BigEndian.PutUint64(id.Nonce[:], p.idCount)
	return id
}

// loadTree builds a tree from the ascending entries that generate adds.
func (p *partition) loadTree(section tree.Section, isCoarse bool, generate func(addEntry func(tree.Entry))) tree.Root {
	builder := tree.NewBuilder(section, head.GetShape(p.settings, isCoarse).Limits[section], func(*tree.Node) tree.ObjectID { return p.createID() },
		func(node *tree.Node) error {
			p.stored[node.ID] = node
			return nil
		})
	generate(func(entry tree.Entry) { p.mustSucceed(builder.AddEntry(entry)) })
	root, err := builder.FinishTree()
	p.mustSucceed(err)
	return root
}

// loadParts builds a tree of ascending parts. With isJoined, it joins their fine trees in pairs, as merges do.
func (p *partition) loadParts(section tree.Section, isJoined bool, parts []int, generate func(part int, addEntry func(tree.Entry))) tree.Root {
	if !isJoined || len(parts) == 1 {
		return p.loadTree(section, p.Load.IsCoarse && !isJoined, func(addEntry func(tree.Entry)) {
			for _, part := range parts {
				generate(part, addEntry)
			}
		})
	}
	lower, upper := p.loadParts(section, true, parts[:len(parts)/2], generate), p.loadParts(section, true, parts[len(parts)/2:], generate)
	shape := head.GetShape(p.settings, head.NeedsCoarseShape(p.settings, lower.GetSummary().ByteCount, 0, false))
	editor := tree.NewEditor(p.owner, shape.Limits, p.createID)
	root, _, err := editor.JoinTrees(p.t.Context(), section, lower, upper, upper[0].Keys.Start)
	p.mustSucceed(err)
	p.storeEdit(editor)
	return root
}

func (p *partition) applyRequest(request *head.Request) {
	request.ID, request.BaseRevision = p.random.Uint64(), p.Revision
	outcome, _ := p.ApplyRequest(p.t.Context(), request, &head.Environment{Nodes: p.owner, Settings: p.settings, WallTime: p.Clock})
	if outcome.Code != head.CodeDone || outcome.Rejection.Reason != head.ReasonNone {
		p.t.Fatalf("request of kind %v has outcome %+v", request.Kind, outcome)
	}
}

// commitWrites commits writes. Without hasStatus, the status of the commit belongs to another head.
func (p *partition) commitWrites(hasStatus bool, writes ...head.Write) {
	attempt := head.Attempt{PrimaryKey: writes[0].GetRoutingKey(), BaseRevision: p.Revision}
	binary.BigEndian.PutUint64(attempt.ID[:], p.random.Uint64())
	p.applyRequest(&head.Request{
		Kind: head.KindCommit, Owner: head.Owner{Attempt: attempt}, Writes: writes, Timestamp: p.Clock + commitInterval, MaxTimestamp: head.MaxTimestamp,
	})
	if !hasStatus {
		p.Statuses = nil
	}
	if p.commitCount++; p.commitCount%commitsPerRevision == 0 {
		p.Revision++
		p.AdvanceWatermark(p.settings, p.Clock)
		if p.isFlushPaused {
			return
		}
		p.headSize += commitsPerRevision * p.GetWriteSize()
		if plan := p.PlanFlush(p.settings); !plan.IsEmpty() {
			p.flushEntries(plan)
		}
	}
}

func (p *partition) flushEntries(plan head.FlushPlan) {
	shape := p.GetShape(p.settings)
	editor, edit := tree.NewEditor(p.owner, shape.Limits, p.createID), &head.Edit{Head: head.GetID(""), TreeVersion: p.TreeVersion}
	p.mustSucceed(edit.FlushEntries(p.t.Context(), editor, shape, head.Piece{LiveRoot: p.LiveRoot, HistoryRoot: p.HistoryRoot}, plan))
	p.storeEdit(editor)
	p.applyRequest(&head.Request{Kind: head.KindInstallFlush, Edit: edit})
}

func (p *partition) storeEdit(editor *tree.Editor) {
	for _, id := range editor.GetReplacedNodes() {
		delete(p.stored, id)
		p.owner.sizes.Remove(id)
		p.replacedCount++
	}
	nodes, earlierSize := editor.GetNewNodes(), p.putSize
	for _, node := range nodes {
		p.stored[node.ID] = node
		p.owner.addNode(node)
		p.putCounts[node.Section][node.Height]++
		p.putSize += getNodeSize(node)
	}
	p.maxFlushNodeCount, p.maxEditSize = max(p.maxFlushNodeCount, len(nodes)), max(p.maxEditSize, p.putSize-earlierSize)
}

// readRange reads the first count entries of keys as peer mode does: the upper levels at the owner, and the rest in the pool.
func (p *partition) readRange(section tree.Section, keys keyrange.Range, count int, reverse bool) {
	buffer, root := p.Live, p.LiveRoot
	if section == tree.SectionHistory {
		buffer, root = p.History, p.HistoryRoot
	}
	if count -= len(tree.SelectEntries(buffer, keys)); count <= 0 {
		return
	}
	source := &pooledSource{p, root.GetSummary().ByteCount / ownedFanout}
	if keys.IsSingleKey() && section == tree.SectionLive {
		_, _, err := tree.FindEntry(p.t.Context(), source, root, keys.Start)
		p.mustSucceed(err)
		return
	}
	scanner := tree.NewScanner(p.t.Context(), source, root, tree.ScanOptions{Keys: keys, Reverse: reverse, ExpectedCount: count})
	defer scanner.Close()
	for range count {
		_, err := scanner.GetNextEntry()
		p.mustSucceed(err)
	}
}

// pooledSource selects the cache of a node by the size of its subtree.
type pooledSource struct {
	*partition
	minOwnedSize uint64
}

func (s *pooledSource) selectCache(id tree.ObjectID) *nodeCache {
	if node := s.stored[id]; node.Height > 1 && tree.Root(node.Children).GetSummary().ByteCount >= s.minOwnedSize {
		return s.owner
	}
	return s.pool
}

func (s *pooledSource) GetCachedNode(id tree.ObjectID) *tree.Node {
	return s.selectCache(id).GetCachedNode(id)
}

func (s *pooledSource) GetNode(ctx context.Context, id tree.ObjectID) (*tree.Node, error) {
	return s.selectCache(id).GetNode(ctx, id)
}

// measureCosts runs commit warmUpCount times, and returns the costs of commitCount more, mostly per commit.
func (p *partition) measureCosts(warmUpCount, commitCount int, commit func(isMeasured bool)) map[string]float64 {
	for index := range warmUpCount {
		commit(index >= warmUpCount-commitCount/4)
	}
	p.counts, p.owner.getCount, p.pool.getCount, p.pool.getSize = counts{}, 0, 0, 0
	for range commitCount {
		commit(true)
	}
	putCount := 0
	for _, count := range slices.Concat(p.putCounts[0][:], p.putCounts[1][:]) {
		putCount += count
	}
	p.t.Logf("node PUTs by section and height: %v; depth %d and %d", p.putCounts, p.LiveRoot.GetDepth(), p.HistoryRoot.GetDepth())
	getMean := func(total int) float64 { return float64(total) / float64(commitCount) }
	costs := map[string]float64{
		"PUT": getMean(putCount), "replaced": getMean(p.replacedCount), "PUT-KiB": getMean(p.putSize) / 1024, "head-KiB": getMean(p.headSize) / 1024,
		"owner-GET": getMean(p.owner.getCount), "pool-GET": getMean(p.pool.getCount), "pool-KiB": getMean(p.pool.getSize) / 1024,
		"max-flush-PUT": float64(p.maxFlushNodeCount), "max-flush-MiB": float64(p.maxEditSize) / (1 << 20),
	}
	costs["backlog-MiB"] = p.measureLargestEdit(func() {
		for p.isFlushPaused = true; p.GetWriteSize() < backlogSize; {
			for range 100 {
				commit(false)
			}
		}
		p.flushEntries(p.PlanFlush(p.settings))
	})
	costs["cut-MiB"], costs["join-MiB"] = p.measureCutAndJoin()
	return costs
}

// measureLargestEdit returns the MiB of nodes in the largest edit that run makes.
func (p *partition) measureLargestEdit(run func()) float64 {
	p.maxEditSize = 0
	run()
	return float64(p.maxEditSize) / (1 << 20)
}

// measureCutAndJoin returns the MiB of nodes that a cut through the live tree writes, and those of its reversal.
func (p *partition) measureCutAndJoin() (cutSize, joinSize float64) {
	node := p.stored[p.LiveRoot[0].ID]
	for len(node.Children) > 0 {
		node = p.stored[node.Children[len(node.Children)/2].ID]
	}
	separator := node.Entries[len(node.Entries)/2].Key
	var roots []tree.Root
	measureEdit := func(edit func(*tree.Editor) error) float64 {
		editor := tree.NewEditor(p.owner, p.GetShape(p.settings).Limits, p.createID)
		p.mustSucceed(edit(editor))
		return p.measureLargestEdit(func() { p.storeEdit(editor) })
	}
	cutSize = measureEdit(func(editor *tree.Editor) (err error) {
		roots, err = editor.CutTree(p.t.Context(), tree.SectionLive, p.LiveRoot, []string{separator})
		return err
	})
	return cutSize, measureEdit(func(editor *tree.Editor) (err error) {
		p.LiveRoot, _, err = editor.JoinTrees(p.t.Context(), tree.SectionLive, roots[0], roots[1], separator)
		return err
	})
}
