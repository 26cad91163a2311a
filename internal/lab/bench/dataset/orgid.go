package dataset

// GetOrgID returns the number in the prefix of org.
func GetOrgID(org int) uint32 { return uint32(uint64(org+1) * indexMultiplier) }
