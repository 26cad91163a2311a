package head

import (
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// PlanIsolation returns the separators that give the keys of r their own head, if r would
// slow every PUT of a busy coarse head until its flush. They enclose the common prefix of those keys.
func (h *Contents) PlanIsolation(r *Request, settings *config.Config) []string {
	if !h.Load.IsCoarse || h.Load.GetRate() < fineRate || r.GetSize() <= settings.MaxHeadSize || !h.Keys.ContainsRange(r.Span) {
		return nil
	}
	length := 0
	for length < len(r.Span.Start) && keyrange.ForPrefix(r.Span.Start[:length+1]).ContainsRange(r.Span) {
		length++
	}
	prefix, _, _ := strings.Cut(CutIdentifier(r.Span.Start[:length]), appendMarker)
	return slices.DeleteFunc([]string{prefix, keyrange.ForPrefix(prefix).End}, func(separator string) bool {
		return separator == RemoveSalt(h.Keys.Start) || !h.Keys.ContainsKey(separator) || !IsAllowedStartKey(separator)
	})
}
