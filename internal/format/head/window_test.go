package head

import (
	"reflect"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func TestWindowSurvivesEncoding(t *testing.T) {
	h := NewHead(keyrange.ForPrefix("k"))
	h.Load.Window = Window{1, 2, 3, 4, 4000, 6, 7 * CreditUnit, 8, []string{"ka", "kb"}, nil}
	decoded, _, err := DecodeHead("k", EncodeHead(h))
	if err != nil || !reflect.DeepEqual(decoded.Load.Window, h.Load.Window) {
		t.Errorf("head=%+v err=%v, expected the window %+v", decoded, err, h.Load.Window)
	}
}

func TestSampledKeysOfEarlierReleaseAreDropped(t *testing.T) {
	for _, stored := range [][]keyrange.Range{
		{{Start: "ka", End: "ka"}, keyrange.ForKey("ksecret")},
		{{Start: "kb", End: "kb"}, {Start: "ka", End: "ka"}},
		{{Start: "t", End: "t"}},
		{{Start: "k", End: "k"}},
	} {
		h := NewHead(keyrange.ForPrefix("k"))
		h.Load.LegacySamples = stored
		decoded, _, err := DecodeHead("k", EncodeHead(h))
		if err != nil || !reflect.DeepEqual(decoded.Load.Window, h.Load.Window) || decoded.MakeNextRevision().Load.LegacySamples != nil {
			t.Errorf("stored=%q: head=%+v err=%v, expected samples that the next revision lacks", stored, decoded, err)
		}
	}
}
