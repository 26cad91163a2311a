package head

import (
	"strconv"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestHeadAbovePayloadLimitIsReadable(t *testing.T) {
	h := NewHead(keyrange.Range{})
	h.Fences = []Fence{{Prefix: strings.Repeat("k", codec.MaxPayloadSize)}}
	if _, _, err := DecodeHead("", EncodeHead(h)); err != nil {
		t.Fatal(err)
	}
}

func TestMergeResultsCountTowardIntentSpace(t *testing.T) {
	h := Contents{Intents: []Intent{{Writes: []TentativeWrite{{Key: "a", Value: strings.Repeat("v", 2*maxIntentSize)}}}}}
	request := &Request{Kind: KindPrewrite}
	request.Owner.ID[0] = 1
	for index := range maxIntentSize / MaxMergeSize {
		request.Writes = append(request.Writes, Write{Operation: OperationMerge, Key: strconv.Itoa(index)})
	}
	if blockers := h.findSpaceBlockers(request); len(blockers) != 1 {
		t.Errorf("blockerCount=%d, expected 1", len(blockers))
	}
}
