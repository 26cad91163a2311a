package head

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// Two processes divide the versions differently, and a merge has united a complete head with an incomplete one.
func TestOverlappingCopiesAddEachVersionOnce(t *testing.T) {
	versions := []tree.Entry{{Key: "a", Timestamp: 1}, {Key: "a", Timestamp: 2}, {Key: "a", Timestamp: 3}, {Key: "b", Timestamp: 2}, {Key: "x", Timestamp: 1}}
	environment := &Environment{Settings: config.NewConfig()}
	copyVersions := func(h *Head, startIndex, endIndex int) *Head {
		var e codec.Encoder
		PutRequest(&e, &Request{Kind: KindCopy, BaseRevision: h.Revision, RoutingKey: versions[startIndex].Key, Span: keyrange.Range{Start: versions[startIndex].Key, End: versions[endIndex-1].Key + "\x00"},
			Edit: &Edit{Copy: Copy{versions[startIndex:endIndex], 10 + uint64(startIndex), 10}}})
		d, err := codec.OpenEnvelope(codec.KindStandby, codec.SealEnvelope(codec.KindStandby, e.Bytes))
		if err != nil {
			t.Fatal(err)
		}
		next, request := h.MakeNextRevision(), GetRequest(d)
		outcome, _ := next.ApplyRequest(t.Context(), request, environment)
		stored, _, err := DecodeHead(h.Keys.Start, EncodeHead(next))
		if err != nil || outcome.Code != CodeDone || stored.FindOutcome(request).Code != CodeDone {
			t.Fatalf("versions [%d, %d): outcome=%+v err=%v, expected a stored CodeDone", startIndex, endIndex, outcome, err)
		}
		return stored
	}
	merged := copyVersions(NewHead(keyrange.Range{End: "m"}), 0, 2).MakeNextRevision()
	upper := copyVersions(NewHead(keyrange.Range{Start: "m"}), 4, 5)
	upper.Live = nil // An absorbed head has no buffers.
	merged.absorbNeighbor(upper, 0)
	merged = copyVersions(copyVersions(merged, 1, 5), 0, 3)
	var actual string
	for _, version := range append(merged.History, merged.Live...) {
		actual += fmt.Sprintf("%.1s:%d-%d ", version.Key, version.Timestamp, version.EndTimestamp)
	}
	if expected := "a:1-2 a:2-3 a:3-0 b:2-0 "; actual != expected || len(merged.CopiedSequences) != 1 {
		t.Errorf("versions=%q sequences=%v, expected %q and one range", actual, merged.CopiedSequences, expected)
	}
}
