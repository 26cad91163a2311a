package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
)

const (
	// minReportInterval applies to small fleets. In larger ones, the coordinator receives a report every reportSpacing.
	minReportInterval = 500 * time.Millisecond
	reportSpacing     = 2500 * time.Microsecond
	// MaxUnreachableCount bounds Report.Unreachable.
	MaxUnreachableCount = 8
	// loadResolution is that of an encoded load.
	loadResolution = 0.01
)

// GetReportInterval returns the mean time between two reports of one member.
func GetReportInterval(memberCount int) time.Duration {
	return max(minReportInterval, GetFanInTime(memberCount))
}

// GetFanInTime returns the time in which one member can receive a message from each of memberCount members without a burst.
func GetFanInTime(memberCount int) time.Duration { return time.Duration(memberCount) * reportSpacing }

// Report is what a worker tells the coordinator.
type Report struct {
	Member MemberID
	// Uptime is the time since the member last joined.
	Uptime time.Duration
	// MeanLag is how long the member's goroutines wait for a CPU, and WriteTime how long its writes take. Both cover a few seconds.
	MeanLag, WriteTime time.Duration
	// ReadTime is how long its reads as a replica take, or 0. It is sent only if WriteTime is 0.
	ReadTime time.Duration
	Units    []UnitLoad
	// Unreachable has members that the coordinator should check.
	Unreachable []MemberID
}

// HasBusyHead reports whether the member writes a head with a notable load.
func (r *Report) HasBusyHead() bool {
	return r.WriteTime > 0 && slices.ContainsFunc(r.Units, func(unit UnitLoad) bool { return unit.Unit == unit.Head && unit.Load >= busyLoad })
}

// hasCriticalUnit reports whether the member has a busy head, or a replica that does as much work.
func (r *Report) hasCriticalUnit() bool {
	return r.HasBusyHead() || slices.ContainsFunc(r.Units, func(unit UnitLoad) bool { return unit.Unit != unit.Head && unit.Load >= criticalLoad })
}

// EncodeReport returns the payload of a message.
func EncodeReport(r *Report) []byte {
	var e codec.Encoder
	putMemberID(&e, r.Member)
	e.PutInt(int64(r.Uptime))
	e.PutInt(int64(r.MeanLag))
	e.PutInt(int64(cmp.Or(r.WriteTime, -r.ReadTime))) // Version 0.5 accepts no further field, and ignores a negative WriteTime.
	codec.PutList(&e, r.Units, func(e *codec.Encoder, unit UnitLoad) {
		e.PutUint(unit.Unit)
		e.PutDelta(unit.Head, unit.Unit)
		e.PutUint(uint64(unit.Load / loadResolution))
	})
	codec.PutList(&e, r.Unreachable, putMemberID)
	return e.Bytes
}

// DecodeReport is the inverse of EncodeReport.
func DecodeReport(d *codec.Decoder) (*Report, error) {
	r := &Report{Member: getMemberID(d), Uptime: time.Duration(d.GetInt()), MeanLag: time.Duration(d.GetInt()), WriteTime: time.Duration(d.GetInt())}
	r.WriteTime, r.ReadTime = max(r.WriteTime, 0), max(-r.WriteTime, 0)
	r.Units = codec.GetList(d, func(d *codec.Decoder) UnitLoad {
		unit := d.GetUint()
		return UnitLoad{Unit: unit, Head: d.GetDelta(unit), Load: float64(d.GetUint()) * loadResolution}
	})
	r.Unreachable = codec.GetList(d, getMemberID)
	return r, d.FinishDecoding()
}
