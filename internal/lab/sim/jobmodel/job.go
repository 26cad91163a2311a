package jobmodel

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

// job is the model of one import or restore.
type job struct {
	id                              string
	isRaw, isRestore, hasEmptyInput bool
	run                             func(context.Context, objectstore.Store) error
	selectValues                    func(before state) map[string][]string
	// stored is zero until the job starts.
	stored admin.Job

	// values has the successive values that the job writes, by key. earlierValues has those that it has replaced and not returned.
	values        map[string][]string
	earlierValues map[string]string
	// laterKeys have been written or deleted by others since the cutoff.
	laterKeys keySet
	// Others may have written skippableKeys and keepableKeys without a visible change. The job may skip the former, and its cancellation the latter.
	skippableKeys, keepableKeys keySet
	// erasedKeys have lost their earlier values.
	erasedKeys, expiredKeys keySet
	// takenEmails have had a holder during the cancellation.
	takenEmails keySet
	// isReplaced means that a later job has replaced all keys. mayLackHistory means that versions were removed before the start of a restore.
	isReplaced, hasDrop, mayLackHistory bool
}

func (m *model) newJob() *job {
	return &job{
		id: m.newID(), earlierValues: map[string]string{},
		laterKeys: keySet{}, skippableKeys: keySet{}, keepableKeys: keySet{}, erasedKeys: keySet{}, expiredKeys: keySet{}, takenEmails: keySet{},
	}
}

func (j *job) isFinished() bool {
	return slices.Contains([]admin.JobState{admin.JobCompleted, admin.JobCanceled, admin.JobSuperseded}, j.stored.State)
}

func (m *model) loadJob(j *job) {
	stored, err := admin.GetJob(m.ctx, m.db, j.id)
	if j.stored = stored; !errors.Is(err, ledger.ErrNotFound) {
		m.requireSuccess("state of "+j.id, err)
	}
}

// refreshJobs loads the states of the unfinished jobs.
func (m *model) refreshJobs() {
	for _, j := range m.jobs {
		if m.loadJob(j); j.stored.State == admin.JobSuperseded && !j.isReplaced && !j.isRaw {
			m.addViolation("%s is superseded, and no job has replaced its keys", j.id)
		}
		for _, key := range slices.Concat(m.current.listKeys(kindMember), m.current.listKeys(kindOtherMember)) {
			if j.stored.State == admin.JobCanceling || j.stored.State == admin.JobCanceled {
				j.takenEmails[getEmail(m.current[key])] = true
			}
		}
	}
	m.jobs = slices.DeleteFunc(m.jobs, (*job).isFinished)
}

func (m *model) resumeJob() {
	if len(m.jobs) == 0 {
		return
	}
	j := workload.DrawElement(m.random, m.jobs[len(m.jobs)-1], workload.DrawElement(m.random, m.jobs...))
	if !j.isRestore || m.random.DrawBool(0.5) {
		m.startJobCall("repetition", j.id, j, j.run)
		return
	}
	m.startJobCall("resumption", j.id, j, m.withInstance(func(ctx context.Context, db *ledger.DB) error {
		_, err := admin.ResumeJob(ctx, db, j.id)
		return err
	}))
}

func (m *model) newCancellation(j *job) func(context.Context, objectstore.Store) error {
	return m.withInstance(func(ctx context.Context, db *ledger.DB) error {
		_, err := admin.CancelJob(ctx, db, j.id)
		return err
	})
}

func (m *model) cancelJob() {
	if len(m.jobs) > 0 {
		j := workload.DrawElement(m.random, m.jobs[len(m.jobs)-1], m.jobs[len(m.jobs)-1], workload.DrawElement(m.random, m.jobs...))
		m.startJobCall("cancellation", j.id, j, m.newCancellation(j))
	}
}

// finishCancellation requires that the cancellation of j, the newest job, ends.
func (m *model) finishCancellation(j *job) {
	if m.continueCall(m.newCall("cancellation", j.id, m.newCancellation(j), func(c *call) { m.checkJobSegment(j, c) }), -1); !j.isFinished() {
		m.addViolation("%s is %s after its cancellation", j.id, j.stored.State)
	}
}

func (m *model) startJobCall(name, description string, j *job, run func(context.Context, objectstore.Store) error) {
	checkSegment := func(c *call) { m.checkJobSegment(j, c) }
	if j.stored.State != "" || m.random.DrawBool(0.3) {
		m.startCall(name, description, run, checkSegment)
		return
	}
	// Most stop points of a first call precede its job, or follow it. The call passes the former.
	const strideCount = 6
	c := m.newCall(name, description, run, checkSegment)
	for probe := (job{id: j.id}); probe.stored.State == "" && m.Violation == "" && !c.runUntil(strideCount, c.done); {
		m.loadJob(&probe)
	}
	m.continueCall(c, m.random.DrawInt(1, workload.DrawElement(m.random, 8, 40)))
}

// checkJobSegment follows a segment of c, a call of j.
func (m *model) checkJobSegment(j *job, c *call) {
	previousState, before, others := j.stored.State, m.current, slices.DeleteFunc(slices.Clone(m.jobs), func(other *job) bool { return other == j })
	if m.loadJob(j); previousState == "" && j.stored.State != "" {
		j.values, previousState, m.jobs = j.selectValues(before), admin.JobRunning, append(m.jobs, j)
		// The call may have been paused between the choice of its cutoff and the PUT of its start.
		for _, earlier := range m.commits {
			for key := range earlier.changes {
				if earlier.timestamp > j.stored.Cutoff {
					j.laterKeys[key] = true
				}
			}
		}
	}
	isCompleted, isCanceled := j.stored.State == admin.JobCompleted && previousState != j.stored.State, j.stored.State == admin.JobCanceled && previousState != j.stored.State
	for _, other := range others {
		other.isReplaced = other.isReplaced || isCompleted && !j.isRaw
	}
	changes := m.observeChanges()
	m.logStep("state", "of %s: %s %s", j.id, j.stored.State, j.stored.Result)
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		earlier, isWritten := j.earlierValues[key]
		switch isCanceling := j.stored.State == admin.JobCanceling || isCanceled; {
		case j.laterKeys[key]:
			m.addViolation("%s, which is %s, has changed %s after a later commit", j.id, j.stored.State, key)
		case isCanceling && isWritten && m.current[key] == earlier && !j.erasedKeys[key]:
			delete(j.earlierValues, key)
		case isCanceling || previousState != admin.JobRunning || !slices.Contains(j.values[key], m.current[key]):
			m.addViolation("%s has changed %s to %q; it was %s, and is %s", j.id, key, m.current[key], previousState, j.stored.State)
		case !isWritten:
			j.earlierValues[key] = changes[key]
		}
	}
	for _, other := range others {
		other.noteOtherJob(j, changes, isCompleted)
	}
	if isCompleted {
		m.checkCompletion(j)
	} else if isCanceled {
		m.checkCancellation(j, c.segmentCount > 1)
	}
	if c.err != nil && !c.isTransientError() && j.stored.State != "" && !m.explainsError(j, c) {
		m.addViolation("%s: %v", c.name, c.err)
	}
}

// noteOtherJob updates j after a segment of other.
func (j *job) noteOtherJob(other *job, changes map[string]string, isCompleted bool) {
	for key := range other.values {
		_, isChanged := changes[key]
		_, isWritten := j.earlierValues[key]
		j.skippableKeys[key] = true
		switch {
		case (isChanged || isCompleted && other.stored.Cutoff > j.stored.Cutoff) && !isWritten && j.stored.State == admin.JobRunning:
			j.laterKeys[key] = true
		case isCompleted && isWritten && (other.laterKeys[key] || other.skippableKeys[key]):
			j.keepableKeys[key] = true
		case isCompleted && isWritten:
			j.laterKeys[key] = true
		}
	}
}

// listMissingWrites returns the keys that lack the last value that j writes.
func (m *model) listMissingWrites(j *job) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(j.values)), func(key string) bool { return m.current[key] == j.values[key][len(j.values[key])-1] })
}

func (m *model) checkCompletion(j *job) {
	m.Counters["completed"]++
	for _, key := range m.listMissingWrites(j) {
		hasExpired := j.expiredKeys[key] && m.current[key] == "" && strings.HasSuffix(j.values[key][0], dueSuffix)
		if !j.laterKeys[key] && !j.skippableKeys[key] && !hasExpired && (key[0] != kindCall || !j.mayLackHistory) {
			m.addViolation("%s is completed, and %s is %q, expected %q", j.id, key, m.current[key], j.values[key])
		}
	}
}

// checkCancellation compares the result with the keys that keep the job's value. A call that was paused may have counted keys that have changed since.
func (m *model) checkCancellation(j *job, wasPaused bool) {
	m.Counters["canceled"]++
	var result struct {
		UnrevertedCount   int  `json:"unreverted_count"`
		IsCountIncomplete bool `json:"is_count_incomplete"`
	}
	m.requireSuccess("result of "+j.id, json.Unmarshal(j.stored.Result, &result))
	minCount, uncertainCount := 0, 0
	for _, key := range slices.Sorted(maps.Keys(j.values)) {
		earlier, isWritten := j.earlierValues[key]
		isBlocked := j.erasedKeys[key] || key[0] == kindMember && j.takenEmails[getEmail(earlier)]
		switch {
		case j.laterKeys[key] || !isWritten && !j.isRaw:
		case !isWritten || j.keepableKeys[key] || m.current[key] == earlier: // A raw import also writes equal values.
			if isBlocked {
				uncertainCount++
			}
		case isBlocked:
			m.Counters["unreverted"]++
			minCount++
		default:
			m.addViolation("%s is canceled, and %s is %q, expected %q", j.id, key, m.current[key], earlier)
		}
	}
	if result.UnrevertedCount < minCount || result.UnrevertedCount > minCount+uncertainCount && !wasPaused || result.IsCountIncomplete && !j.hasDrop {
		m.addViolation("the result of %s is %s, expected a complete count from %d to %d", j.id, j.stored.Result, minCount, minCount+uncertainCount)
	}
}

// explainsError reports whether the model has a cause for the error of c.
func (m *model) explainsError(j *job, c *call) bool {
	isRunning, wasPaused := j.stored.State == admin.JobRunning, c.segmentCount > 1
	switch err := c.err; {
	case errors.Is(err, ledger.ErrJobSuperseded), errors.Is(err, ledger.ErrJobCanceled):
		return !isRunning && j.stored.State != admin.JobCompleted
	case errors.Is(err, ledger.ErrInvalidArgument) && (strings.HasPrefix(c.name, "import") || strings.HasPrefix(c.name, "repetition")):
		return j.hasEmptyInput // The tenant has got its first value during the check.
	case errors.Is(err, ledger.ErrInvalidArgument): // A cancellation, or its resumption, is refused.
		return j.isFinished() || m.jobs[len(m.jobs)-1] != j || wasPaused
	case errors.Is(err, ledger.ErrConcurrentWrite):
		return j.stored.State == admin.JobCompleted && len(j.laterKeys)+len(j.skippableKeys) > 0
	case errors.Is(err, table.ErrParentChanged):
		m.Counters["parent_changed"]++
		return wasPaused || slices.ContainsFunc(m.listMissingWrites(j), func(key string) bool { return j.laterKeys[key] || j.skippableKeys[key] })
	case errors.Is(err, ledger.ErrKeyExists):
		return isRunning || wasPaused
	case errors.Is(err, ledger.ErrHistoryUnavailable):
		return isRunning && j.mayLackHistory || wasPaused && !strings.HasPrefix(c.name, "cancellation")
	}
	return false
}
