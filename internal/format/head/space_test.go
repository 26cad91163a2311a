package head

import (
	"fmt"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

func TestLargeIntentsLeaveSpaceForSmallRequests(t *testing.T) {
	newRequest := func(index, size int) *Request {
		request := &Request{Writes: []Write{{Key: fmt.Sprint(index), Value: strings.Repeat("v", size)}}}
		request.Owner.ID[0] = byte(index)
		return request
	}
	var h Head
	for index, size := 1, 100<<10; size > maxSmallRequestSize; index++ {
		if request := newRequest(index, size); len(h.FindBlockers(request)) == 0 {
			h.placeIntent(request.Owner, []TentativeWrite{{Key: request.Writes[0].Key, Value: request.Writes[0].Value}}, nil)
		} else {
			size /= 2
		}
	}
	if blockers := h.FindBlockers(newRequest(0, maxSmallRequestSize-1)); len(h.Intents) < 4 || len(blockers) > 0 || h.GetWriteSize() > maxIntentSize {
		t.Errorf("intentCount=%d writeSize=%d blockerCount=%d, expected several intents below maxIntentSize and no blocker", len(h.Intents), h.GetWriteSize(), len(blockers))
	}
}

func TestFullHeadHasBoundedSpaceForLockHolder(t *testing.T) {
	settings := config.NewConfig()
	holder, other := &Request{Writes: []Write{{Key: "ka"}}}, &Request{Writes: []Write{{Key: "kb"}}}
	holder.Owner.ID[0] = 1
	for sizeRatio, isHolderRefused := range map[int]bool{1: false, 2: true} {
		var h Head
		h.Live = []tree.Entry{{Key: "kc", Value: strings.Repeat("v", sizeRatio*settings.MaxHeadSize)}}
		h.placeIntent(holder.Owner, nil, []Lock{{IsAdvisory: true}})
		if !h.IsOverloaded(other, settings) || h.IsOverloaded(holder, settings) != isHolderRefused {
			t.Errorf("sizeRatio=%d: expected a refusal of the other request, and isHolderRefused=%t", sizeRatio, isHolderRefused)
		}
	}
}
