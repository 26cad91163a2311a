package jobmodel

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type commit struct {
	timestamp ledger.Timestamp
	changes   map[string]string
}

// commitWrites commits write, which returns the new value of each key that it covers. A taken email changes nothing.
func (m *model) commitWrites(name string, write func(tx *ledger.Tx) map[string]string, options ...ledger.TransactionOption) {
	var changes map[string]string
	result, err := m.db.RunTransaction(m.ctx, func(tx *ledger.Tx) error {
		changes = write(tx)
		return nil
	}, options...)
	if errors.As(err, new(*table.UniquenessError)) || result.IsReplay {
		changes, err = nil, nil
	}
	m.logStep(name, "%q", slices.Sorted(maps.Keys(changes)))
	m.requireSuccess(name, err)
	m.commits = append(m.commits, commit{result.Timestamp, changes})
	m.requireLaterCommit(changes)
}

// requireLaterCommit is requireChanges for changes that no job may undo.
func (m *model) requireLaterCommit(changes map[string]string) {
	for _, j := range m.jobs {
		for key := range changes {
			j.laterKeys[key] = true
		}
	}
	m.requireChanges(changes)
}

func (m *model) drawRange() (start, end int) {
	start = m.random.IntN(recordCount)
	return start, m.random.DrawInt(start+1, recordCount)
}

// drawRecordWrites returns the writes of some members and notes. The emails are few, so that records pass them to one another.
func (m *model) drawRecordWrites() func(*ledger.Tx) map[string]string {
	r, values, noteValues := m.random, map[int]member{}, map[int]string{}
	start, end := m.drawRange()
	for number := start; number < end; number++ {
		name := fmt.Sprint("v", m.newNumber())
		value := member{Email: name, Name: name, Padding: padding}
		if r.DrawBool(0.15) {
			value.Email = fmt.Sprint("shared", r.IntN(3))
		}
		if r.DrawBool(0.15) {
			value.ExpiresAt = time.Now().Add(-time.Hour)
		}
		if values[number] = value; r.DrawBool(0.3) {
			noteValues[number] = name
		}
	}
	isDeletion := r.DrawBool(0.25)
	return func(tx *ledger.Tx) map[string]string {
		changes := map[string]string{}
		for number := start; number < end; number++ {
			if key := (recordKey{tenant, number}); isDeletion {
				members.DeleteRecord(tx, key)
				changes[makeKey(kindMember, number)] = ""
			} else {
				members.PutRecord(tx, key, values[number])
				changes[makeKey(kindMember, number)] = values[number].encodeValue()
			}
			if value, isWritten := noteValues[number]; isWritten {
				notes.PutRecord(tx, recordKey{tenant, number}, value)
				changes[makeKey(kindNote, number)] = value
			}
		}
		return changes
	}
}

func (m *model) writeRecords() { m.commitWrites("write", m.drawRecordWrites()) }

func (m *model) takeEmail() {
	number, value := m.random.IntN(2), member{Email: fmt.Sprint("shared", m.random.IntN(4)), Name: "other"}
	m.commitWrites("take_email", func(tx *ledger.Tx) map[string]string {
		members.PutRecord(tx, recordKey{otherTenant, number}, value)
		return map[string]string{makeKey(kindOtherMember, number): value.encodeValue()}
	})
}

func newCallOptions(key string) []ledger.TransactionOption {
	return []ledger.TransactionOption{ledger.WithIdempotencyKey("<" + key + ">"), tenants.WithIdempotencyParent(tenant)}
}

func (m *model) runIdempotentCall() {
	key, value := makeKey(kindCall, m.random.IntN(callCount)), fmt.Sprint("v", m.newNumber())
	m.commitWrites("idempotent_call", func(tx *ledger.Tx) map[string]string {
		notes.PutRecord(tx, recordKey{tenant, 0}, value)
		return map[string]string{key: "record", makeKey(kindNote, 0): value}
	}, newCallOptions(key)...)
}

// listDeletions returns a deletion of each key of kind from start to below end.
func listDeletions(kind byte, start, end int) map[string]string {
	changes := map[string]string{}
	for number := start; number < end; number++ {
		changes[makeKey(kind, number)] = ""
	}
	return changes
}

// drawDeletion returns a range of the table with indexes, or of the one without.
func (m *model) drawDeletion() (kind byte, query table.Query, changes map[string]string) {
	start, end := m.drawRange()
	kind = workload.DrawElement[byte](m.random, kindMember, kindMember, kindNote)
	return kind, table.Query{Start: tuple.Tuple{tenant, start}, End: tuple.Tuple{tenant, end}}, listDeletions(kind, start, end)
}

func (m *model) deleteRange() {
	kind, query, changes := m.drawDeletion()
	m.commitWrites("delete_range", func(tx *ledger.Tx) map[string]string {
		if kind == kindMember {
			members.DeleteRange(tx, query)
		} else {
			notes.DeleteRange(tx, query)
		}
		return changes
	})
}

// startDeletionInBatches starts a call that is no job, and can be paused like one.
func (m *model) startDeletionInBatches() {
	kind, query, changes := m.drawDeletion()
	// earlierCounts tells which records have been written during the call. Those may stay.
	earlierCounts := maps.Clone(m.changeCounts)
	type jobKey struct {
		*job
		key string
	}
	// coveredCounts has the keys that were absent while the call was deleting. Once it is complete, no job may write those.
	coveredCounts := map[jobKey]int{}
	m.startCall("delete_in_batches", fmt.Sprint(slices.Sorted(maps.Keys(changes))), m.withInstance(func(ctx context.Context, db *ledger.DB) error {
		if kind == kindMember {
			return members.DeleteRangeInBatches(ctx, db, query)
		}
		return notes.DeleteRangeInBatches(ctx, db, query)
	}), func(c *call) {
		previous := m.observeChanges()
		for key := range previous {
			if _, isInRange := changes[key]; !isInRange || m.current[key] != "" {
				m.addViolation("the deletion has changed %s", key)
			}
		}
		for key := range changes {
			_, isDeleted := previous[key]
			isAbsent := m.current[key] == ""
			isComplete := c.hasEnded && c.err == nil
			if isComplete && !isAbsent && m.changeCounts[key] == earlierCounts[key] {
				m.addViolation("the deletion has left %s", key)
			}
			for _, j := range m.jobs {
				if isAbsent && (len(previous) > 0 || c.segmentCount == 1) {
					coveredCounts[jobKey{j, key}] = m.changeCounts[key]
				}
				coveredCount, isCovered := coveredCounts[jobKey{j, key}]
				j.laterKeys[key] = j.laterKeys[key] || isDeleted || isComplete && isCovered && coveredCount == m.changeCounts[key]
				j.skippableKeys[key], j.keepableKeys[key] = true, j.keepableKeys[key] || isAbsent
			}
		}
		if c.err != nil && !c.isTransientError() && (c.segmentCount == 1 || !errors.Is(c.err, table.ErrSchemaMismatch)) { // A drop may have run during a pause.
			m.addViolation("deletion in batches: %v", c.err)
		}
	})
}

// drawAppends returns the appends of one transaction.
func (m *model) drawAppends() func(*ledger.Tx) map[string]string {
	changes := map[string]string{}
	for range m.random.DrawInt(1, 5) {
		changes[makeKey(kindEvent, m.newNumber())] = "event"
	}
	return func(tx *ledger.Tx) map[string]string {
		for _, key := range slices.Sorted(maps.Keys(changes)) {
			m.consumer.addKey(key)
			events.AppendRecord(tx, tenant, key+padding)
		}
		return changes
	}
}

func (m *model) appendEvents() { m.commitWrites("append", m.drawAppends()) }

func (m *model) listEventDeletions() map[string]string {
	changes := map[string]string{}
	for _, key := range m.consumer.allKeys {
		changes[key] = ""
	}
	return changes
}

func (m *model) deleteStream() {
	m.commitWrites("delete_stream", func(tx *ledger.Tx) map[string]string {
		events.DeleteStream(tx, tenant)
		return m.listEventDeletions()
	})
}

func (m *model) writeRawKeys() {
	changes := map[string]string{}
	for range m.random.DrawInt(1, 4) {
		changes[makeKey(kindRaw, m.random.IntN(recordCount))] = workload.DrawElement(m.random, "", fmt.Sprint("v", m.newNumber()), fmt.Sprint("v", m.newNumber()))
	}
	m.commitWrites("write_raw", func(tx *ledger.Tx) map[string]string {
		for key, value := range changes {
			if value == "" {
				tx.DeleteValue(key)
			} else {
				tx.PutValue(key, []byte(value))
			}
		}
		return changes
	})
}

func (m *model) deleteRawRange() {
	start, end := m.drawRange()
	m.commitWrites("delete_raw_range", func(tx *ledger.Tx) map[string]string {
		tx.DeleteRange(ledger.KeyRange{Start: makeKey(kindRaw, start), End: makeKey(kindRaw, end)})
		return listDeletions(kindRaw, start, end)
	})
}

// applyExpiry is no later commit: a job still replaces the due records, and a cancellation still reverts them.
func (m *model) applyExpiry() {
	m.logStep("expiry", "")
	m.repeatCall("expiry", func() error { return table.ApplyExpiry(m.ctx, m.db, membersByExpiry) })
	changes := map[string]string{}
	for key, value := range m.current {
		if strings.HasSuffix(value, dueSuffix) {
			changes[key] = ""
			for _, j := range m.jobs {
				j.expiredKeys[key] = true
			}
		}
	}
	m.requireChanges(changes)
}

// applyRetention trims all history that nothing protects. The longer delay outlasts the protections of paused and killed processes.
func (m *model) applyRetention() {
	delay := workload.DrawElement(m.random, 5*time.Second, 16*time.Minute)
	m.logStep("retention", "after %v", delay)
	time.Sleep(delay)
	db, retention := m.openInstance(m.store), ledger.Retention{HistoryAge: time.Second}
	if db == nil {
		return
	}
	m.requireSuccess("retention", errors.Join(members.DeclareRetention(db, retention), notes.DeclareRetention(db, retention), events.DeclareRetention(db, retention), db.DeclareRetention("k", retention)))
	m.repeatCall("retention", func() error { return db.ApplyRetention(m.ctx) })
	m.closeInstance(db)
	for _, saved := range m.snapshots {
		saved.mayBeTrimmed = true
	}
	m.requireChanges(nil)
}

func (m *model) toggleIndex() {
	m.logStep("toggle_index", "")
	if m.random.DrawBool(0.5) {
		withJobID := ledger.WithJobID(m.newID())
		m.repeatCall("drop of the index", func() error { return members.DropIndex(m.ctx, m.db, "name", withJobID) })
	} else {
		m.repeatCall("build", func() error {
			return membersByName.BuildIndex(m.ctx, m.db, table.BuildOptions{RebuildDropped: true, RefuseOlderWriters: true})
		})
	}
	m.requireChanges(nil)
}

// withInstance returns a process that opens an instance for run.
func (m *model) withInstance(run func(context.Context, *ledger.DB) error) func(context.Context, objectstore.Store) error {
	return func(ctx context.Context, store objectstore.Store) error {
		db, err := ledger.OpenDatabase(ctx, store, m.settings)
		if err != nil {
			return fmt.Errorf("open: %w", err)
		}
		defer func() { _ = db.Close(ctx) }() // It fails in a killed process.
		return run(ctx, db)
	}
}
