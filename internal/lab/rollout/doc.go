// Package rollout tests a fleet that rolls from version 0.4 to this one, back and forward again, and then finalizes the upgrade.
package rollout
