package placement

import "math/bits"

// All versions in a fleet must compute the same ranks, so these functions must not change.

// mixMultiplier is 2^64 divided by the golden ratio.
const mixMultiplier = 0x9e3779b97f4a7c15

func mixBits(value uint64) uint64 {
	high, low := bits.Mul64(value, mixMultiplier)
	return high ^ low
}

// RankMembers returns the three of ids that rendezvous hashing ranks highest for unit, padded with 0.
func RankMembers(ids []MemberID, unit uint64) (ranked [3]MemberID) {
	unit = mixBits(unit)
	var first, second, third uint64
	for _, id := range ids {
		switch score := mixBits(uint64(id)^unit) * mixMultiplier; {
		case score < third:
		case score < second:
			third, ranked[2] = score, id
		case score < first:
			second, third, ranked = score, second, [3]MemberID{ranked[0], id, ranked[1]}
		default:
			first, second, third, ranked = score, first, second, [3]MemberID{id, ranked[0], ranked[1]}
		}
	}
	return ranked
}
