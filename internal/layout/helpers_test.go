package layout

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// database is the heads of one namespace, in key order. They split as soon as that is due, and are never flushed.
type database struct {
	Conditions
	t      *testing.T
	heads  []*head.Head
	random *rand.Rand
	// operation and value are those of every write. If getReadKey is set, a transaction reads its result for the first key.
	operation  head.Operation
	value      string
	getReadKey func(string) string
	hasRaces   bool
	// dividedCount counts the transactions that wrote several heads.
	dividedCount int
}

func newDatabase(t *testing.T, hasOwners bool) *database {
	settings := config.NewConfig()
	settings.TargetDemand, settings.MaxHeadSize = 40, 1<<30
	return &database{
		Conditions: Conditions{Settings: settings, WallTime: 1, SlowRoundTrip: policy.ReferenceRoundTrip, HasOwners: hasOwners, Calls: &CallSample{}, Flushed: NewFlushSample()},
		t:          t, heads: []*head.Head{head.NewHead(keyrange.ForPrefix("k"))}, random: rand.New(rand.NewPCG(1, 1)), operation: head.OperationInsert, hasRaces: !hasOwners,
	}
}

func runInBothModes(t *testing.T, run func(d *database)) {
	for _, hasOwners := range []bool{false, true} {
		t.Run(fmt.Sprint("hasOwners=", hasOwners), func(t *testing.T) { run(newDatabase(t, hasOwners)) })
	}
}

func (d *database) findHeadIndex(key string) int {
	return sort.Search(len(d.heads), func(index int) bool { return d.heads[index].Keys.EndsAfter(key) })
}

func (d *database) advanceTime(duration time.Duration) { d.WallTime += uint64(duration.Microseconds()) }

// commitAtRate commits rate times per second for duration. getKeys returns ascending keys.
func (d *database) commitAtRate(rate int, duration time.Duration, getKeys func() []string) {
	for range rate * int(duration.Milliseconds()) / 1000 {
		d.advanceTime(time.Second / time.Duration(rate))
		keys := getKeys()
		if d.findHeadIndex(keys[0]) != d.findHeadIndex(keys[len(keys)-1]) {
			d.dividedCount++
		}
		for len(keys) > 0 {
			h := d.heads[d.findHeadIndex(keys[0])]
			count := sort.Search(len(keys), func(index int) bool { return !h.Keys.ContainsKey(keys[index]) })
			d.commitPart(h, keys[:count])
			keys = keys[count:]
		}
	}
}

func (d *database) newRequest(h *head.Head, kind head.RequestKind, keys []string) *head.Request {
	r := &head.Request{Kind: kind, ID: d.WallTime, BaseRevision: h.Revision, RoutingKey: keys[0], Span: keyrange.ForKey(keys[0]), Timestamp: d.WallTime, MaxTimestamp: head.MaxTimestamp}
	r.Owner.Attempt = head.Attempt{PrimaryKey: keys[0], BaseRevision: h.Revision}
	binary.BigEndian.PutUint64(r.Owner.ID[:], d.WallTime)
	for _, key := range keys {
		r.Writes, r.Span = append(r.Writes, head.Write{Operation: d.operation, Key: key, Value: d.value}), r.Span.ExtendRange(keyrange.ForKey(key))
	}
	return r
}

func (d *database) commitPart(h *head.Head, keys []string) {
	r := d.newRequest(h, head.KindCommit, keys)
	if d.getReadKey != nil {
		if read := keyrange.ForKey(d.getReadKey(keys[0])); h.Keys.ContainsRange(read) {
			r.Reads, r.Span = []head.Read{{Keys: read, Revision: h.Revision}}, r.Span.ExtendRange(read)
		}
	}
	d.applyRequest(h, r)
	d.finishRevision(h)
}

func (d *database) finishRevision(h *head.Head) {
	if h.Statuses, h.Results = nil, nil; d.hasRaces {
		h.Load.RecordLostRace()
	}
	h.Load.Window, h.Load.PeakDemand = d.AdvanceWindow(h)
	if separators := h.GetDueSeparators(); len(separators) > 0 {
		d.splitHead(separators...)
	}
}

func (d *database) applyRequest(h *head.Head, r *head.Request) {
	h.Revision++
	outcome, _ := h.ApplyRequest(d.t.Context(), r, &head.Environment{Settings: d.Settings, WallTime: d.WallTime})
	if outcome.Code != head.CodeDone || outcome.Rejection.Reason != head.ReasonNone {
		d.t.Fatalf("keys=%q span=%q: outcome=%+v, expected success", h.Keys, r.Span, outcome)
	}
}

func (d *database) splitHead(separators ...string) {
	index := d.findHeadIndex(separators[0])
	h := d.heads[index]
	edit := &head.Edit{Head: head.GetID(h.Keys.Start), TreeVersion: h.TreeVersion, Pieces: []head.Piece{{Start: h.Keys.Start}}}
	for _, separator := range separators {
		edit.Pieces = append(edit.Pieces, head.Piece{Start: separator})
	}
	d.applyRequest(h, &head.Request{Kind: head.KindSplit, ID: h.Revision, BaseRevision: h.Revision, RoutingKey: h.Keys.Start, Edit: edit})
	for position := range separators {
		link := &h.Links[position]
		child, _, err := head.DecodeHead(link.Start, []byte(link.InitialState))
		if err != nil {
			d.t.Fatal(err)
		}
		d.heads, link.InitialState = slices.Insert(d.heads, index+1+position, child), ""
	}
}

func (d *database) drawID() string { return fmt.Sprintf("%016x", d.random.Uint64()) }

func (d *database) drawKey() []string { return []string{"k" + d.drawID()} }

// drawPublish returns the keys of an idempotency record, an event and a config of one of orgCount orgs, and of a slug.
func (d *database) drawPublish(orgCount int) []string {
	org := fmt.Sprintf("korg/%08x/", uint32(d.random.IntN(1+d.random.IntN(orgCount)))*2654435761)
	return []string{org + "i/" + d.drawID(), fmt.Sprintf("%slog/@%016x", org, d.WallTime), org + "r/" + d.drawID(), "kslug/" + d.drawID()}
}

func (d *database) requireHeadCount(minCount, maxCount int) {
	d.t.Helper()
	if len(d.heads) < minCount || len(d.heads) > maxCount {
		d.t.Fatalf("headCount=%d, expected %d to %d", len(d.heads), minCount, maxCount)
	}
}

func (d *database) requireWholeOrgs() {
	d.t.Helper()
	for _, h := range d.heads {
		if strings.HasPrefix(h.Keys.Start, "korg/") && len(h.Keys.Start) > len("korg/12345678/") {
			d.t.Fatalf("start=%q is inside an org", h.Keys.Start)
		}
	}
}
