package delivery

import (
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// MaxRevisionLead is how far an estimated base revision can be above the head's revision.
const MaxRevisionLead uint64 = 720

// IndirectHead is a head whose requests take several store round trips to arrive. A
// Commit to it can travel beside its only Prewrite, on the condition that this succeeds.
type IndirectHead interface {
	// GetKeys returns the range that the head has recently had.
	GetKeys() keyrange.Range
	// EstimateRevision returns a number that is probably a little above the head's current revision. Any
	// base revision is safe: one that is too low is refused, and one that is too high is remembered longer.
	EstimateRevision() uint64
	// SendConditionalCommit sends a Commit that has a Prerequisite.
	SendConditionalCommit(request *head.Request) ConditionalCommit
}

// ConditionalCommit is a Commit with a Prerequisite that is on its way.
type ConditionalCommit interface {
	// ReachesHead reports whether the request was sent to the writer of view's head.
	ReachesHead(view *View) bool
	// WithdrawRequest stops sending the request. It may still be applied.
	WithdrawRequest()
}
