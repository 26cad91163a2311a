package mesh

import "time"

// GetLateDelay returns a time within which nearly all recent calls of method have ended, or 0 before the first.
func (m *Mesh) GetLateDelay(method Method) time.Duration { return m.callTimes[method].getBound(4) }
