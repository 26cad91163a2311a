package telemetry

// GetCount returns the value of counter.
func (r *Recorder) GetCount(counter Counter) uint64 { return r.counters[counter].value.Load() }
