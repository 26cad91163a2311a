//go:build !unix

package background

import "time"

// GetCPUTime returns 0, as the CPU time of the process is unknown on this platform.
func GetCPUTime() time.Duration { return 0 }
