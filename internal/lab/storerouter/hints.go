package storerouter

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/internal/lab/storenode/control"
)

// The nodes tell every client what one client sends too few requests to measure.
const (
	penaltyLifetime = time.Second
	spreadLifetime  = 10 * time.Second
	// maxSpreadKeyCount bounds endpointSet.spreads.
	maxSpreadKeyCount = 256
)

// hint is a number that a server has reported. It is zero after expiryTime.
type hint struct {
	value      int
	expiryTime time.Time
}

func (h hint) getValue(now time.Time) int {
	if now.Before(h.expiryTime) {
		return h.value
	}
	return 0
}

// recordHintsLocked reads the header of a response to a request for key. It ignores
// malformed values.
func (s *endpointSet) recordHintsLocked(key string, header http.Header, now time.Time) {
	for _, pairs := range header[control.SlowNodesHeader] {
		for pair := range strings.SplitSeq(pairs, ",") {
			indexText, penaltyText, _ := strings.Cut(pair, "=")
			index, indexErr := strconv.Atoi(indexText)
			penalty, penaltyErr := strconv.Atoi(penaltyText)
			if indexErr == nil && penaltyErr == nil && index >= 0 && index < len(s.endpoints) && penalty > 0 {
				s.endpoints[index].penalty = hint{penalty, now.Add(penaltyLifetime)}
			}
		}
	}
	for _, spreadText := range header[control.SpreadHeader] {
		spread, err := strconv.Atoi(spreadText)
		if err != nil || spread <= replicaCount {
			continue
		}
		if len(s.spreads) >= maxSpreadKeyCount {
			clear(s.spreads) // The next response restores the hint of a key that is still hot.
		}
		s.spreads[key] = hint{min(spread, len(s.endpoints)), now.Add(spreadLifetime)}
	}
}
