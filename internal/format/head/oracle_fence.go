package head

// oracleSubject names a fence on all keys, so splits and merges pass it on.
const oracleSubject = "oracle"

// NewOracleFence returns the fence that refuses the writers that have not read the timestamp oracle since snapshot version ended.
func NewOracleFence(version uint64) Fence { return Fence{Subject: oracleSubject, Version: version} }

// GetOracleVersion returns the version of the last NewOracleFence that has reached h.
func (h *Contents) GetOracleVersion() uint64 { return h.getFenceVersion(NewOracleFence(0)) }
