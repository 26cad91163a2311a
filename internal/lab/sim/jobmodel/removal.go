package jobmodel

import (
	"github.com/nuvola-fleet/ledger"
)

// noteErasure updates the model before the erasure of the values of key. With keepsCurrent, its current value stays.
func (m *model) noteErasure(key string, keepsCurrent bool) {
	for _, saved := range m.snapshots {
		if saved.state[key] != "" && (!keepsCurrent || saved.changeCounts[key] != m.changeCounts[key]) {
			saved.erasedKeys[key] = true
		}
	}
	for _, j := range m.jobs {
		if earlier, isWritten := j.earlierValues[key]; earlier != "" || !isWritten {
			j.erasedKeys[key] = true
		}
		// An erasure may or may not delete an absent key again.
		j.keepableKeys[key] = j.keepableKeys[key] || !keepsCurrent
	}
}

// eraseValues runs erase, which erases the values of key.
func (m *model) eraseValues(name, key string, keepsCurrent bool, erase func(ledger.JobOption) error) {
	m.logStep(name, "%s", key)
	m.noteErasure(key, keepsCurrent)
	withJobID, changes := ledger.WithJobID(m.newID()), map[string]string{}
	if m.repeatCall(name, func() error { return erase(withJobID) }); !keepsCurrent && m.current[key] != "" {
		changes[key] = ""
	}
	m.requireLaterCommit(changes)
}

func (m *model) eraseMember() {
	number, keepsCurrent := m.random.IntN(recordCount), m.random.DrawBool(0.5)
	name, erase := "erase_record", members.EraseRecord
	if keepsCurrent {
		name, erase = "erase_history", members.EraseHistory
	}
	m.eraseValues(name, makeKey(kindMember, number), keepsCurrent, func(withJobID ledger.JobOption) error {
		return erase(m.ctx, m.db, recordKey{tenant, number}, withJobID)
	})
}

func (m *model) eraseRawKey() {
	key := makeKey(kindRaw, m.random.IntN(recordCount))
	m.eraseValues("erase_key", key, false, func(withJobID ledger.JobOption) error { return m.db.EraseKey(m.ctx, key, withJobID) })
}

// removeCollections deletes or erases the tenant, erases its stream, or drops a table.
func (m *model) removeCollections() {
	withJobID, choice := ledger.WithJobID(m.newID()), m.random.IntN(4)
	removal := []struct {
		name, kinds string
		run         func() error
	}{
		{"delete_parent", "mne", func() error { return tenants.DeleteParent(m.ctx, m.db, tenant, withJobID) }},
		{"erase_parent", "mnei", func() error { return tenants.EraseParent(m.ctx, m.db, tenant, withJobID) }},
		{"erase_stream", "e", func() error { return events.EraseStream(m.ctx, m.db, tenant, withJobID) }},
		{"drop_table", "n", func() error { return notes.DropTable(m.ctx, m.db, withJobID) }},
	}[choice]
	m.logStep(removal.name, "")
	changes := map[string]string{}
	for _, kind := range []byte(removal.kinds) {
		for key := range listDeletions(kind, 0, max(m.lastNumber+1, recordCount)) {
			changes[key] = ""
		}
	}
	for _, saved := range m.snapshots {
		for key := range changes {
			if removal.name != "delete_parent" && saved.state[key] != "" {
				saved.erasedKeys[key] = true
			}
		}
		saved.mayBeTrimmed = saved.mayBeTrimmed || removal.name != "delete_parent"
	}
	for _, j := range m.jobs {
		j.isReplaced = j.isReplaced || len(removal.kinds) > 1
		j.hasDrop = j.hasDrop || removal.name == "drop_table"
	}
	m.repeatCall(removal.name, removal.run)
	m.requireLaterCommit(changes)
}
