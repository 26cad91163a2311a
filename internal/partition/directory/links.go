package directory

import "github.com/nuvola-fleet/ledger/internal/format/head"

// LearnStarts records which heads h shows to exist, or to be merged.
func (d *Directory) LearnStarts(h *head.Contents) {
	var starts []string
	for _, link := range h.Links {
		if link.InitialState == "" {
			starts = append(starts, link.Start)
		}
	}
	d.AddStarts(starts...)
	if h.HasAbsorbed && h.IsActive() {
		d.RemoveStarts(h.Keys)
	}
}
