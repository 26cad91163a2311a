// Package rollout tests a fleet in peer mode that rolls from the second release to this one, and back.
package rollout
