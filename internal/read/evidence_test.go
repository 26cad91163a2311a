package read

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/delivery"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

// historyModel interleaves the steps of commits and of one reader's GETs, and knows the true order of the flips.
type historyModel struct {
	evidence
	random   *rand.Rand
	heads    []*head.Head
	sequence uint64
	// commitPeriod is the mean count of steps per commit.
	commitPeriod int
	// processes has the remaining steps of each commit and GET.
	processes        [][]func()
	transactionCount byte
	flips            []tree.TransactionID
}

// modelRanges has the keys of the first dataHeadCount heads. The others are only status objects.
var modelRanges = keyrange.Set{{Start: "a", End: "c"}}

const dataHeadCount = 2

func newHistoryModel(seed uint64) *historyModel {
	m := &historyModel{random: rand.New(rand.NewPCG(seed, 0)), commitPeriod: 6 + int(seed%16)}
	m.evidence = newEvidence(nil, func() uint64 { m.sequence++; return m.sequence })
	for _, start := range "abcd" {
		m.heads = append(m.heads, head.NewHead(keyrange.ForPrefix(string(start))))
	}
	return m
}

func (m *historyModel) reviseHead(index int) *head.Head {
	m.heads[index] = m.heads[index].MakeNextRevision()
	return m.heads[index]
}

func (m *historyModel) startCommit() {
	m.transactionCount++
	dataIndex, statusIndex := m.random.IntN(dataHeadCount), m.random.IntN(len(m.heads))
	attempt := head.Attempt{ID: tree.TransactionID{m.transactionCount}, PrimaryKey: m.heads[statusIndex].Keys.Start}
	key := fmt.Sprintf("%s%03d", m.heads[dataIndex].Keys.Start, m.transactionCount)
	placeIntent := func() {
		h := m.reviseHead(dataIndex)
		h.Intents = append(h.Intents, head.Intent{Owner: head.Owner{Attempt: attempt}, Writes: []head.TentativeWrite{{Key: key}}})
	}
	resolveIntent := func(h *head.Head) {
		h.Intents = slices.DeleteFunc(h.Intents, func(in head.Intent) bool { return in.ID == attempt.ID })
		h.Live = append(h.Live, tree.Entry{Key: key, Transaction: attempt.ID, Revision: h.Revision})
		head.SortEntries(h.Live)
	}
	flipStatus := func() {
		h := m.reviseHead(statusIndex)
		h.Statuses, m.flips = append(h.Statuses, head.Status{Attempt: attempt, State: head.StateCommitted}), append(m.flips, attempt.ID)
		if statusIndex == dataIndex {
			resolveIntent(h)
		}
	}
	steps := []func(){placeIntent, flipStatus, func() { resolveIntent(m.reviseHead(dataIndex)) }}
	if statusIndex == dataIndex {
		steps = []func(){flipStatus}
	}
	m.processes = append(m.processes, steps)
}

func (m *historyModel) startGet() {
	index, sentAt := m.random.IntN(len(m.heads)), m.getSequence()
	var view *partition.View
	m.processes = append(m.processes, []func(){
		func() { view = delivery.NewView(m.heads[index], "", 0) },
		func() {
			view.Sequence = sentAt
			receivedAt := m.getSequence()
			m.addSample(sample{view, receivedAt}, receivedAt)
		},
	})
}

func (m *historyModel) runStep() {
	switch draw := m.random.IntN(m.commitPeriod); {
	case draw == 0:
		m.startCommit()
	case len(m.processes) < 6:
		m.startGet()
	default:
		index := m.random.IntN(len(m.processes))
		m.processes[index][0]()
		if m.processes[index] = m.processes[index][1:]; len(m.processes[index]) == 0 {
			m.processes = slices.Delete(m.processes, index, index+1)
		}
	}
}

// listVisibleCommits returns the transactions that a session at c would read.
func listVisibleCommits(t *testing.T, c *cut) (ids []tree.TransactionID) {
	segments, _ := c.findSegments(modelRanges)
	for _, segment := range segments {
		for _, entry := range segment.View.Live {
			ids = append(ids, entry.Transaction)
		}
		for _, in := range segment.View.Intents {
			status := head.Status{State: head.StateCommitted} // A later lookup finds every attempt committed.
			if view := c.findStatusView(in.Attempt); view != nil {
				status, _ = view.GetStatus(t.Context(), nil, in.Attempt)
			}
			if status.State == head.StateCommitted {
				ids = append(ids, in.ID)
			}
		}
	}
	return ids
}

func TestEveryCutIsPrefixOfFlipOrder(t *testing.T) {
	const seedCount, stepCount, minCutCount = 400, 500, 50
	cutCounts := map[bool]int{}
	for seed := range uint64(seedCount) {
		m := newHistoryModel(seed)
		var minSequence uint64
		var minFlipCount int
		for range stepCount {
			m.runStep()
			c, err := m.selectCut(t.Context(), modelRanges, minSequence)
			if err != nil {
				t.Fatal(err)
			} else if c == nil {
				continue
			}
			visible := listVisibleCommits(t, c)
			if len(visible) < minFlipCount || len(visible) > len(m.flips) ||
				slices.ContainsFunc(m.flips[:len(visible)], func(id tree.TransactionID) bool { return !slices.Contains(visible, id) }) {
				t.Fatalf("seed=%d: the cut has the commits %x, expected a prefix of %x with at least %d", seed, visible, m.flips, minFlipCount)
			}
			cutCounts[c.anchor != nil]++
			minSequence, minFlipCount = m.getSequence(), len(m.flips)
		}
	}
	if min(cutCounts[true], cutCounts[false]) < minCutCount {
		t.Fatalf("%d cuts with an anchor and %d without, expected at least %d of each", cutCounts[true], cutCounts[false], minCutCount)
	}
}
