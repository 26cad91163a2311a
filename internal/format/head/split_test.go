package head

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// partitions is the heads of one key space, which split as soon as they plan to.
type partitions struct {
	t             *testing.T
	heads         []*Head
	environment   Environment
	random        *rand.Rand
	operation     Operation
	isUncontended bool
}

func newPartitions(t *testing.T) *partitions {
	return &partitions{t, []*Head{NewHead(keyrange.Range{})}, Environment{Settings: config.NewConfig(), WallTime: 1}, rand.New(rand.NewPCG(1, 1)), OperationInsert, false}
}

// commitAtRate commits rate times per second for duration. getKeys returns ascending keys.
func (p *partitions) commitAtRate(rate int, duration time.Duration, getKeys func() []string) {
	for range rate * int(duration.Milliseconds()) / 1000 {
		p.environment.WallTime += uint64(microsPerSecond) / uint64(rate)
		keys := getKeys()
		index := slices.IndexFunc(p.heads, func(h *Head) bool { return h.Keys.ContainsKey(keys[0]) })
		h := p.heads[index]
		r := &Request{Kind: KindCommit, RoutingKey: keys[0], Span: keyrange.ForKey(keys[0]), MaxTimestamp: MaxTimestamp}
		r.Owner.Attempt = Attempt{PrimaryKey: keys[0], BaseRevision: h.Revision}
		binary.BigEndian.PutUint64(r.Owner.ID[:], p.environment.WallTime)
		for _, key := range keys {
			r.Writes, r.Span = append(r.Writes, Write{Operation: p.operation, Key: key}), r.Span.ExtendRange(keyrange.ForKey(key))
		}
		p.applyRequest(h, r)
		if !p.isUncontended {
			h.Load.RecordLostRace()
		}
		h.ClaimMaintenance(p.environment.Settings, p.environment.WallTime)
		p.splitHead(h, h.PlanSplit(p.environment.Settings, p.environment.WallTime))
	}
}

func (p *partitions) applyRequest(h *Head, r *Request) {
	h.Revision++
	if outcome, _ := h.ApplyRequest(p.t.Context(), r, &p.environment); outcome.Code != CodeDone || outcome.Rejection.Reason != ReasonNone {
		p.t.Fatalf("keys=%q span=%q: outcome=%+v, expected success", h.Keys, r.Span, outcome)
	}
}

func (p *partitions) splitHead(h *Head, separators []string) {
	if len(separators) == 0 {
		return
	}
	edit := &Edit{Head: GetID(h.Keys.Start), TreeVersion: h.TreeVersion, Pieces: []Piece{{Start: h.Keys.Start}}}
	for _, separator := range separators {
		edit.Pieces = append(edit.Pieces, Piece{Start: separator})
	}
	p.applyRequest(h, &Request{Kind: KindSplit, ID: h.Revision, BaseRevision: h.Revision, RoutingKey: h.Keys.Start, Edit: edit})
	for _, link := range h.Links {
		child, _, err := DecodeHead(link.Start, []byte(link.InitialState))
		if err != nil {
			p.t.Fatal(err)
		}
		p.heads = append(p.heads, child)
	}
	h.Links = nil
}

func (p *partitions) drawKey() []string { return []string{fmt.Sprintf("%016x", p.random.Uint64())} }

func (p *partitions) requireCount(minCount, maxCount int) {
	p.t.Helper()
	if len(p.heads) < minCount || len(p.heads) > maxCount {
		p.t.Fatalf("partitionCount=%d, expected %d to %d", len(p.heads), minCount, maxCount)
	}
}

func TestSustainedLoadSplitsNewRangeWithinSeconds(t *testing.T) {
	p := newPartitions(t)
	p.commitAtRate(300, 20*time.Second, p.drawKey)
	p.requireCount(300, 6000/4)
}

func TestCongestedNewDatabaseSplitsBothFamiliesAtOnce(t *testing.T) {
	for _, test := range []struct {
		isCongested        bool
		minCount, maxCount int
	}{{false, 2, 2}, {true, 32, policy.MaxPieceCount}} {
		p := newPartitions(t)
		if test.isCongested {
			p.heads[0].Load.RecordCongestion()
		}
		p.heads[0].Keys, p.heads[0].OriginalEnd = keyrange.ForPrefix("k"), "l"
		for len(p.heads) == 1 {
			p.commitAtRate(1000, time.Millisecond, func() []string { return []string{"korg/" + p.drawKey()[0], "kslug/" + p.drawKey()[0]} })
		}
		p.requireCount(test.minCount, test.maxCount)
	}
}

// The store lets few requests through, and sampling has paused because it found no split.
func TestCongestedNewDatabaseSplitsAtLowRate(t *testing.T) {
	p := newPartitions(t)
	p.heads[0].Keys, p.heads[0].OriginalEnd, p.heads[0].Load.Countdown = keyrange.ForPrefix("k"), "l", 240
	p.heads[0].Load.RecordCongestion()
	for count := 0; count < 50 && len(p.heads) == 1; count++ {
		p.commitAtRate(20, 50*time.Millisecond, func() []string { return []string{"korg/" + p.drawKey()[0], "kslug/" + p.drawKey()[0]} })
	}
	p.requireCount(8, policy.MaxPieceCount)
}

func TestBurstsLeaveLargePartitions(t *testing.T) {
	p := newPartitions(t)
	const burstCount, entryCount = 5, 5 * 300
	for range burstCount {
		p.commitAtRate(600, 500*time.Millisecond, p.drawKey)
		p.environment.WallTime += uint64(10 * time.Minute.Microseconds())
	}
	p.requireCount(2, entryCount/64)
}

// Commits arrive up to 200 ms out of order, so the keys of one batch look random.
func TestAscendingKeysDoNotFragmentTheirRange(t *testing.T) {
	p := newPartitions(t)
	const entryCount = 5000
	p.commitAtRate(500, 10*time.Second, func() []string {
		return []string{fmt.Sprintf("%016x", p.environment.WallTime+p.random.Uint64N(200_000)) + p.drawKey()[0]}
	})
	p.requireCount(1, entryCount/128)
}

func TestUpdatesDoNotFragmentSmallRange(t *testing.T) {
	p := newPartitions(t)
	const entryCount = 1000
	p.operation = OperationPut
	for index := range entryCount {
		p.heads[0].Live = append(p.heads[0].Live, tree.Entry{Key: fmt.Sprintf("%03d", index)})
	}
	p.commitAtRate(300, 20*time.Second, func() []string { return []string{fmt.Sprintf("%03d", p.random.IntN(entryCount))} })
	p.requireCount(4, entryCount/32)
}

// applyRequest fails if a commit spans two heads.
func TestSplitsKeepEachEntityWhole(t *testing.T) {
	p := newPartitions(t)
	p.commitAtRate(300, 20*time.Second, func() []string {
		org := fmt.Sprintf("org/%08x/", uint32(p.random.IntN(1+p.random.IntN(500)))*2654435761)
		return []string{org + "audit/" + p.drawKey()[0], org + "config/" + p.drawKey()[0]}
	})
	p.requireCount(150, 500)
}

func TestReadSplitAvoidsKeysThatAreBeingWritten(t *testing.T) {
	p := newPartitions(t)
	h := p.heads[0]
	h.Live = []tree.Entry{{Key: "org/1"}, {Key: "org/9"}}
	h.Load.MeanInterval, h.Load.UpdatedAt = uint64(microsPerSecond), 1
	var indexKeys, orgKeys []string
	for range 32 {
		indexKeys, orgKeys = append(indexKeys, "index/"+p.drawKey()[0]), append(orgKeys, "org/5"+p.drawKey()[0])
	}
	separators := h.PlanReadSplit(slices.Concat(orgKeys[:8], indexKeys), 1)
	if len(separators) < 3 || slices.ContainsFunc(separators, func(separator string) bool { return !strings.HasPrefix(separator, "index/") }) {
		t.Errorf("separators=%q, expected at least 3, all in the index", separators)
	}
	if separators := h.PlanReadSplit(orgKeys, 1); len(separators) > 0 {
		t.Errorf("separators=%q among the written keys, expected none", separators)
	}
	if separators := h.PlanReadSplit(orgKeys, uint64(time.Hour.Microseconds())); len(separators) == 0 {
		t.Error("no separators after the writes have ended, expected some")
	}
	if separators := h.PlanReadSplit(slices.Repeat([]string{"index/hot"}, 32), 1); len(separators) > 0 {
		t.Errorf("separators=%q for one hot key, expected none", separators)
	}
}

// A batch job rewrites ascending keys in wide transactions. Splits behind it would divide no load.
func TestWideRewritesOfAscendingKeysLeaveLargePartitions(t *testing.T) {
	const entryCount = 2000
	p := newPartitions(t)
	for index := range entryCount {
		p.heads[0].Live = append(p.heads[0].Live, tree.Entry{Key: fmt.Sprintf("k%04d", index)})
	}
	for index := range entryCount {
		p.environment.WallTime += uint64(microsPerSecond) / 10
		key := fmt.Sprintf("k%04d", index)
		h := p.heads[slices.IndexFunc(p.heads, func(h *Head) bool { return h.Keys.ContainsKey(key) })]
		r := &Request{
			Kind: KindCommit, RoutingKey: key, Span: keyrange.ForKey(key), Timestamp: p.environment.WallTime, MaxTimestamp: MaxTimestamp,
			Reads: []Read{{Keys: keyrange.ForKey(key), Revision: h.Revision}}, Writes: []Write{{Operation: OperationPut, Key: key}},
		}
		r.Owner.Attempt = Attempt{PrimaryKey: key, BaseRevision: h.Revision}
		binary.BigEndian.PutUint64(r.Owner.ID[:], p.environment.WallTime)
		p.applyRequest(h, r)
		h.Load.RecordLostRace()
		h.Intents = []Intent{{Owner: Owner{Participants: make([]string, WideParticipantCount)}, Locks: []Lock{{Keys: r.Span}}}}
		separators := h.PlanSplit(p.environment.Settings, p.environment.WallTime)
		h.Intents = nil
		p.splitHead(h, separators)
	}
	p.requireCount(1, entryCount/16)
}
