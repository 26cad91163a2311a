// Package jobtest generates the job IDs of tests.
package jobtest

import (
	"crypto/rand"

	"github.com/nuvola-fleet/ledger"
)

// NewID returns a job ID that no other call has used. All have the same length.
func NewID() string { return "job-" + rand.Text() }

// WithNewID is ledger.WithJobID with NewID.
func WithNewID() ledger.JobOption { return ledger.WithJobID(NewID()) }
