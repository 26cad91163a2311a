//go:build !linux

package handoff

// openEvent returns nil, because only Linux has event descriptors.
func openEvent() *event { return nil }
