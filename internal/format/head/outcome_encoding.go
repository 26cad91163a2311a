package head

import "github.com/nuvola-fleet/ledger/internal/format/codec"

// PutStatus appends status.
func PutStatus(e *codec.Encoder, status Status) { putStatus(e, status, 0) }

// GetStatus reads what PutStatus wrote.
func GetStatus(d *codec.Decoder) Status { return getStatus(d, 0) }

// PutOutcome appends outcome, for a peer.
func PutOutcome(e *codec.Encoder, outcome Outcome) {
	e.PutByte(byte(outcome.Code))
	PutStatus(e, outcome.Status)
	e.PutUint(outcome.MinTimestamp)
	putRejection(e, outcome.Rejection)
	if outcome.Code == CodeBlocked {
		putOwner(e, outcome.Blocker)
	}
}

// GetOutcome reads what PutOutcome wrote.
func GetOutcome(d *codec.Decoder) Outcome {
	outcome := Outcome{Code: Code(d.GetByte()), Status: GetStatus(d), MinTimestamp: d.GetUint(), Rejection: getRejection(d)}
	if outcome.Code == CodeBlocked {
		outcome.Blocker = getOwner(d)
	}
	return outcome
}
