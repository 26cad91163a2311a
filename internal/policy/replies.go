package policy

import "time"

// ObservationInterval is the least time between the revisions of a head that a caller records for the validation of its reads.
const ObservationInterval = Interval(80 * time.Millisecond)
