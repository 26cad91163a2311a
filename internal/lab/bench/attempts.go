package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

// outcome is what a client knows of its transaction.
type outcome uint8

const (
	outcomeUnknown outcome = iota
	outcomeCommitted
	outcomeNotApplied
	// outcomeRejected means not applied, because a unique key was taken.
	outcomeRejected
)

// attempt is one transaction that a client requested.
type attempt struct {
	ID dataset.ID
	// Group is the unit of the final check, usually an org.
	Group int
	// PartCount is the number of distinct parts that a commit leaves.
	PartCount  int
	Channel    int
	Slug       uint64
	IsDeletion bool

	Outcome outcome
	// Token resolves an unknown outcome, unless the instance was lost.
	Token string
	// Timestamp is that of the commit, or 0 if it is not known.
	Timestamp uint64
	// ReadTimestamp is that of the version which the transaction read.
	ReadTimestamp uint64
	// WasRead means that a read returned one of the attempt's writes.
	WasRead bool
	// SlugTimestamp is not 0 if confirmSlugs found that the attempt owns Slug.
	SlugTimestamp uint64
}

// attemptLog holds the attempts of one machine. It outlives killed instances.
type attemptLog struct {
	mutex sync.Mutex
	byID  map[dataset.ID]*attempt
}

// executeAttempt logs a, executes its call and logs the outcome.
func (d *driver) executeAttempt(ctx context.Context, a attempt, c call) Response {
	d.attempts.addAttempt(&a)
	response := d.executeCall(ctx, c)
	d.attempts.mutex.Lock()
	defer d.attempts.mutex.Unlock()
	switch response.ErrorClass {
	case "":
		a.Outcome, a.Timestamp, a.ReadTimestamp = outcomeCommitted, response.CommitTimestamp, response.ReadTimestamp
	case classUnknownOutcome, classInstanceLost:
		a.Token = response.Token
	case classKeyExists:
		a.Outcome = outcomeRejected
	default:
		a.Outcome = outcomeNotApplied
	}
	return response
}

func (l *attemptLog) addAttempt(a *attempt) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.byID == nil {
		l.byID = map[dataset.ID]*attempt{}
	}
	l.byID[a.ID] = a
}

// markRead notes that a read returned a write of id, if this machine sent it.
func (l *attemptLog) markRead(id dataset.ID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if a := l.byID[id]; a != nil {
		a.WasRead = true
	}
}

// part is one write of an attempt that the database holds.
type part struct {
	name      string
	timestamp uint64
}

// findings is the result of one inspection of a group. It is safe for concurrent use.
type findings struct {
	mutex      sync.Mutex
	partsByID  map[dataset.ID][]part
	violations []string
}

func (f *findings) addPart(id dataset.ID, name string, timestamp uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.partsByID == nil {
		f.partsByID = map[dataset.ID][]part{}
	}
	f.partsByID[id] = append(f.partsByID[id], part{name, timestamp})
}

func (f *findings) addViolation(format string, arguments ...any) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.violations = append(f.violations, fmt.Sprintf(format, arguments...))
}

// addError adds a violation unless err is nil, and reports whether it is.
func (f *findings) addError(err error) (isNil bool) {
	if err != nil {
		f.addViolation("%v", err)
	}
	return err == nil
}

// compareAttempts checks that each attempt is present whole and once, or absent,
// as its outcome requires. If hasAllAttempts, nothing else may be present.
func (f *findings) compareAttempts(attempts []*attempt, hasAllAttempts bool) {
	for _, a := range attempts {
		parts := f.partsByID[a.ID]
		delete(f.partsByID, a.ID)
		names := map[string]bool{}
		for _, p := range parts {
			names[p.name] = true
		}
		hasOtherTimestamp := func(p part) bool {
			return p.timestamp != parts[0].timestamp || a.Timestamp != 0 && p.timestamp != a.Timestamp
		}
		switch {
		case len(parts) == 0 && a.Outcome == outcomeCommitted:
			f.addViolation("acknowledged commit %s is absent", a.ID)
		case len(parts) == 0 && a.WasRead:
			f.addViolation("a read returned a write of %s, which did not commit", a.ID)
		case len(parts) == 0:
		case a.Outcome == outcomeNotApplied || a.Outcome == outcomeRejected:
			f.addViolation("transaction %s was reported as not applied, but left %v", a.ID, parts)
		case len(names) != len(parts):
			f.addViolation("transaction %s was applied more than once: %v", a.ID, parts)
		case len(parts) != a.PartCount:
			f.addViolation("transaction %s left %d of %d parts: %v", a.ID, len(parts), a.PartCount, parts)
		case slices.ContainsFunc(parts, hasOtherTimestamp):
			f.addViolation("transaction %s with timestamp %d has parts with other timestamps: %v", a.ID, a.Timestamp, parts)
		}
	}
	if !hasAllAttempts {
		return
	}
	for id, parts := range f.partsByID {
		f.addViolation("no client requested %s, which left %v", id, parts)
	}
}

// hasResponse reports whether the instance acknowledged the commit, and so
// reported what it read.
func (a *attempt) hasResponse() bool { return a.Outcome == outcomeCommitted && a.Token == "" }
