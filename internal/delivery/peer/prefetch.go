package peer

import (
	"context"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/overload"
	"github.com/nuvola-fleet/ledger/internal/policy"
)

// preparedFragments is what putFragments appends for one extent of a revision, if that is a small reply. It may be the zero value.
type preparedFragments struct {
	revision *servedRevision
	encoded  []byte
}

// prefetchExtent reads extent in cached, if its trees are probably current. The read that follows reports errors.
func (v *viewEncoder) prefetchExtent(ctx context.Context, cached *servedView, extent *head.Extent, limits fragmentLimits) preparedFragments {
	if age := time.Since(cached.requestedAt); age >= policy.MaxReplicaViewAge && age.Seconds()*cached.Load.GetRate() >= policy.MaxMissedWriteCount {
		return preparedFragments{}
	}
	fragments, err := v.readFragments(ctx, cached.servedRevision, extent, limits)
	if err != nil || fragments.getSize() > overload.MaxSmallReplySize {
		return preparedFragments{}
	}
	e := codec.Encoder{Bytes: make([]byte, 0, 384)}
	putFragments(&e, fragments)
	return preparedFragments{cached.servedRevision, e.Bytes}
}

// isValidFor reports whether current has the same fragments of extent.
func (p preparedFragments) isValidFor(current *servedRevision, extent *head.Extent) bool {
	return p.revision != nil && current.HasSameVersions(&p.revision.Slice, extent.GetSpan())
}
