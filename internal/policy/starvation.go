package policy

import "time"

const (
	// StarvationRevisionCount is how many revisions a request misses before its writer writes the head's contention marker.
	// It is below Config.RetainedRevisionCount, after which the watermark can end the request.
	StarvationRevisionCount = 10
	// A busy writer reads the marker once in markerReadInterval revisions, which adds 0.5% to the cost of its PUTs.
	markerReadInterval = 16
	// ContentionMarkerRevisionCount is for how many revisions a marker counts.
	ContentionMarkerRevisionCount = 32 * markerReadInterval

	// minUploadRate, in bytes per second, is the slowest link on which PUTs are not hedged only for sharing it.
	minUploadRate = 1 << 20
)

// ShouldReadContentionMarker reports whether the writer of revision checks for starving writers.
// Below half of combineRate, a head would leave its group at once.
func ShouldReadContentionMarker(revision uint64, requestRate, combineRate float64) bool {
	return revision%markerReadInterval == 0 && requestRate >= combineRate/2
}

// GetUploadAllowance returns how long a PUT may take without a hedge while the instance has outstandingSize
// bytes of PUTs in flight. A hedge would slow all of them down. Less than a second's worth on the slowest link explains no delay.
// uploadRate is the bytes per second that a recent PUT has reached, or 0.
func GetUploadAllowance(outstandingSize, uploadRate int64) time.Duration {
	return time.Duration(max(outstandingSize-minUploadRate, 0)) * time.Second / time.Duration(max(uploadRate/2, minUploadRate))
}
