package head

import "github.com/nuvola-fleet/ledger/internal/format/keyrange"

// The read-only state is a fence on all keys, so splits and merges pass it on. An odd version refuses writes.
const readOnlySubject = "read-only"

// ReadOnlyRejection is that of a write to a read-only head.
var ReadOnlyRejection = Rejection{Reason: ReasonFenced, Message: readOnlySubject}

// IsTransient reports whether a later revision may accept the request that r rejects.
func (r Rejection) IsTransient() bool { return r.IsCondition() || r == ReadOnlyRejection }

// GetReadOnlyVersion returns the version of the last NewReadOnlyFence that has reached h.
func (h *Contents) GetReadOnlyVersion() uint64 {
	return h.getFenceVersion(Fence{Subject: readOnlySubject})
}

// IsReadOnly reports whether h refuses new writes.
func (h *Contents) IsReadOnly() bool { return h.GetReadOnlyVersion()%2 == 1 }

// RefusesRemoval reports whether h keeps the versions that a purge with removal selects. A read-only database keeps its history.
func (h *Contents) RefusesRemoval(removal Removal) bool {
	return removal == RemovalTrimmed && h.IsReadOnly()
}

// ReadOnlySequenceKey selects the head that numbers the changes of the read-only state.
const ReadOnlySequenceKey = keyrange.IdempotencyNamespace + readOnlySubject

// GetReadOnlySequence returns the fence whose version numbers a change. h is the head of ReadOnlySequenceKey,
// and maxVersion is the highest GetReadOnlyVersion of all heads. Once it is raised, every later change to the other state gets a higher version.
// Only a change to the writable state takes a new number, so an unchanged version proves that the heads have stayed read-only.
func (h *Contents) GetReadOnlySequence(maxVersion uint64, isReadOnly bool) Fence {
	sequence := Fence{Prefix: ReadOnlySequenceKey, Subject: readOnlySubject}
	if sequence.Version = max(h.getFenceVersion(sequence), maxVersion/2); !isReadOnly || sequence.Version == 0 {
		sequence.Version++
	}
	return sequence
}

// NewReadOnlyFence returns the fence that sets the state of all heads that no change after sequence has reached.
func NewReadOnlyFence(sequence Fence, isReadOnly bool) Fence {
	fence := Fence{Subject: readOnlySubject, Version: 2 * sequence.Version}
	if isReadOnly {
		fence.Version++
	}
	return fence
}
