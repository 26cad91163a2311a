package read

import (
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/knownbug"
	"github.com/nuvola-fleet/ledger/internal/partition"
)

func TestCutExaminesNoSampleOfAnotherHead(t *testing.T) {
	bug, e := knownbug.ExpectFailure(t, "wide-busy-read-times-out"), newEvidence(nil, nil)
	for _, prefix := range []string{"a", "b", "c"} {
		e.addSample(sample{&partition.View{Contents: &head.NewHead(keyrange.ForPrefix(prefix)).Contents}, 0}, 0)
	}
	c, err := e.checkCandidate(t.Context(), candidate{}, nil)
	if err != nil {
		t.Fatal(err)
	}
	e.samples[0].view.Contents, e.samples[2].view.Contents = nil, nil // Examining either now panics.
	defer func() {
		if cause := recover(); cause != nil {
			bug.Errorf("findView has examined the sample of another head: %v", cause)
		}
	}()
	if view := c.findView(head.Extent{Keys: keyrange.ForKey("b1")}); view != e.samples[1].view {
		t.Errorf("view=%v, expected the sample of head b", view)
	}
}
