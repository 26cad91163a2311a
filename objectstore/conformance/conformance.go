// Package conformance checks that an objectstore.Store has the semantics on which
// Ledger's guarantees depend. It does not import package testing.
//
// The checks tolerate transient errors and lost replies. They can prove that a
// store is unsafe, but a pass does not prove that it is safe under failures.
package conformance

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger/objectstore"
)

// Result is the outcome of one check.
type Result struct {
	// Name identifies the check.
	Name string
	// Requirement is the behavior that the check tests.
	Requirement string
	// Err is nil if the check passed.
	Err      error
	Duration time.Duration
}

// Report is the outcome of RunChecks.
type Report struct {
	// Prefix starts the name of every object that the checks wrote.
	Prefix  string
	Results []Result
}

// ListFailedChecks returns the names of the checks that failed.
func (r Report) ListFailedChecks() []string {
	var names []string
	for _, result := range r.Results {
		if result.Err != nil {
			names = append(names, result.Name)
		}
	}
	return names
}

type check struct {
	name, requirement string
	// run may use every name that starts with prefix, which ends in '/'.
	run func(ctx context.Context, store objectstore.Store, prefix string) error
}

var checks = []check{
	{"get-missing", "GET of a missing object reports that it is absent", checkGetMissing},
	{"round-trip", "GET returns the bytes and ETag of the last PUT, from 0 B to 3 MiB", checkRoundTrip},
	{"distinct-names", "names that differ in case or punctuation are different objects", checkDistinctNames},
	{"create-existing", "If-None-Match: * fails on an existing object and changes nothing", checkCreateExisting},
	{"if-match", "If-Match replaces an object only with its current ETag", checkIfMatch},
	{"if-match-missing", "If-Match fails on a missing object and creates nothing", checkIfMatchMissing},
	{"conditional-get", "a conditional GET never reports a changed object as unmodified", checkConditionalGet},
	{"racing-creates", "of 64 concurrent creates, exactly one succeeds", checkRacingCreates},
	{"racing-updates", "of 64 concurrent updates from one ETag, exactly one succeeds", checkRacingUpdates},
	{"read-modify-write", "concurrent read-modify-write cycles lose no update", checkReadModifyWrite},
	{"atomic-reads", "a GET during updates returns one whole, current version with its ETag", checkAtomicReads},
	{"list-prefix", "LIST returns the names with a prefix in order, with current ETags and sizes", checkListPrefix},
	{"list-paging", "LIST pages through 1,100 objects without a gap or duplicate", checkListPaging},
	{"no-expiration", "no reply announces that a lifecycle rule will delete the object", checkNoExpiration},
}

// RunChecks runs every check on store, and calls onResult, if it is not nil,
// after each. The checks write about 1,150 objects (4 MiB) under a new random
// prefix and leave them there, because a Store has no DELETE.
//
// It returns an error if it cannot list store or if ctx ends. A failed check is
// not an error: see Report.ListFailedChecks.
func RunChecks(ctx context.Context, store objectstore.Store, onResult func(Result)) (Report, error) {
	store = retryingStore{inner: store}
	report := Report{Prefix: "conformance-" + strings.ToLower(rand.Text()) + "/"}
	if _, err := store.ListObjects(ctx, report.Prefix, ""); err != nil {
		return report, fmt.Errorf("store is not accessible: %w", err)
	}
	for _, check := range checks {
		startTime := time.Now()
		err := check.run(ctx, store, report.Prefix+check.name+"/")
		if ctx.Err() != nil {
			return report, ctx.Err()
		}
		result := Result{Name: check.name, Requirement: check.requirement, Err: err, Duration: time.Since(startTime)}
		report.Results = append(report.Results, result)
		if onResult != nil {
			onResult(result)
		}
	}
	return report, nil
}
