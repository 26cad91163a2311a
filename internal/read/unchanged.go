package read

import (
	"context"
	"math"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
)

// unknownRevision is the pin.validFrom of a read whose result may have begun to hold in any revision.
const unknownRevision = math.MaxUint64

// getValidFrom returns the revision since which entry has been the newest version of its key.
// A key without a value may have had one in any earlier revision.
func getValidFrom(entry *tree.Entry) uint64 {
	if entry.IsTombstone() {
		return unknownRevision
	}
	return entry.Revision
}

// findValidFrom returns a revision since which all reads of p have had their results. Without intents, that is at most the revision of p.
func (p *pin) findValidFrom() uint64 {
	if len(p.statuses) > 0 {
		return p.validFrom
	}
	return min(p.validFrom, p.view.Revision)
}

// hasReadOnlyEarlierVersions reports whether every version that the session has read was stored before
// its first request. Each was still the newest at a later time, so all were current when that request was sent.
func (s *Session) hasReadOnlyEarlierVersions(ctx context.Context) bool {
	sequence := uint64(math.MaxUint64)
	for _, p := range s.pins {
		sequence = min(sequence, p.view.GetReadSequence())
	}
	return !slices.ContainsFunc(s.pins, func(p *pin) bool {
		revision, found := s.reader.Partitions.FindRevisionBefore(p.view.Keys, sequence)
		return !found || len(p.observed) > 0 || p.findValidFrom() > revision && !s.isWaitUnchangedSince(ctx, p, revision)
	})
}

// isWaitUnchangedSince reports whether the session is a run of a wait, and p has no version above revision in the keys that it has read.
// That also dates absent keys and ranges in a busy head. It may load nodes, which the waits of a burst share, unlike second passes.
func (s *Session) isWaitUnchangedSince(ctx context.Context, p *pin, revision uint64) bool {
	return s.freshness.SharesCalls && !slices.ContainsFunc(p.getRanges(), func(keys keyrange.Range) bool {
		hasChanged, err := p.view.HasChanged(ctx, s.reader.Partitions.Objects, head.Read{Keys: keys, Revision: revision})
		return hasChanged || err != nil // The second pass reports a lasting error.
	})
}
