package head

import (
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// PlanIsolation returns the separators that give the keys of r their own head, if r would
// slow every PUT of a busy coarse head until its flush.
func (h *Contents) PlanIsolation(r *Request, settings *config.Config) []string {
	if !h.Load.IsCoarse || h.Load.GetRate() < fineRate || r.GetSize() <= settings.MaxHeadSize || !h.Keys.ContainsRange(r.Span) {
		return nil
	}
	return h.EncloseSpan(r.Span)
}

// EncloseSpan returns the separators for h at the bounds of the common prefix of the keys in span.
func (h *Contents) EncloseSpan(span keyrange.Range) []string {
	length := 0
	for length < len(span.Start) && keyrange.ForPrefix(span.Start[:length+1]).ContainsRange(span) {
		length++
	}
	prefix, _, _ := strings.Cut(CutIdentifier(span.Start[:length]), appendMarker)
	return slices.DeleteFunc([]string{prefix, keyrange.ForPrefix(prefix).End}, func(separator string) bool {
		return separator == h.Keys.Start || separator == RemoveSalt(h.Keys.Start) || !h.Keys.ContainsKey(separator) || !IsAllowedStartKey(separator)
	})
}
