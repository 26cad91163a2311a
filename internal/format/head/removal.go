package head

import (
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

// Removal is why a purge removes versions, and so why the versions below a floor may be missing.
// A floor can replace one with a lower Removal. The stored form is a StoredRemoval.
type Removal byte

// Causes of a floor.
const (
	// RemovalNone means that the database never had them, as after a restore without history.
	RemovalNone Removal = iota
	// RemovalTrimmed means that a retention policy has removed them. No other removal may leave them in replaced objects.
	RemovalTrimmed
	// RemovalJobCleanup means that an erasure has destroyed the definitions and the progress of finished jobs.
	RemovalJobCleanup
	// RemovalDropped means that their table was dropped.
	RemovalDropped
	// RemovalJoined means that the floor replaces those of several erasures, and covers the keys between them too.
	RemovalJoined
	// RemovalErased means that one erasure has destroyed them.
	RemovalErased
)

// ErasesKeys reports whether no object and no read may keep the removed keys of the application.
func (r Removal) ErasesKeys() bool { return r >= RemovalDropped }

// IsCollectionWide reports whether r selects versions by their age among all keys of a collection.
func (r Removal) IsCollectionWide() bool { return r >= RemovalTrimmed && r <= RemovalDropped }

// StoredRemoval is the part of a Removal that heads and exports store in a field of its own. The keys and the pattern have the rest.
type StoredRemoval byte

const (
	storedNone StoredRemoval = iota
	storedTrimmed
	storedErased
)

// droppedFilterBit marks the stored pattern of RemovalDropped. It changes the selection of no key of a table, so earlier releases can ignore it.
const droppedFilterBit keyrange.RecordFilter = 1 << 7

// EncodeRemoval returns the stored forms of the removal and the pattern of a floor or a purge.
func EncodeRemoval(removal Removal, pattern keyrange.Pattern) (StoredRemoval, keyrange.Pattern) {
	switch removal {
	case RemovalNone:
		return storedNone, pattern
	case RemovalErased:
		return storedErased, pattern
	case RemovalDropped:
		pattern.Records |= droppedFilterBit
	case RemovalTrimmed, RemovalJobCleanup, RemovalJoined:
	}
	return storedTrimmed, pattern
}

// DecodeRemoval is the inverse of EncodeRemoval for a floor or a purge with scope.
func DecodeRemoval(stored StoredRemoval, pattern keyrange.Pattern, scope keyrange.Range) (Removal, keyrange.Pattern) {
	isDropped := pattern.Records&droppedFilterBit != 0
	switch pattern.Records &^= droppedFilterBit; {
	case stored == storedNone:
		return RemovalNone, pattern
	case stored != storedTrimmed:
		return RemovalErased, pattern
	case isDropped:
		return RemovalDropped, pattern
	case getFingerprint(pattern) != 0:
		return RemovalJoined, pattern
	case pattern == keyrange.Pattern{} && keyrange.ForPrefix(keyrange.JobNamespace).ContainsRange(scope):
		return RemovalJobCleanup, pattern
	}
	return RemovalTrimmed, pattern
}
