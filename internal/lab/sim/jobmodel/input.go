package jobmodel

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"strings"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

// snapshot is an earlier state of the tenant, and its export. timestamp is 0 for one of the other database.
type snapshot struct {
	timestamp    ledger.Timestamp
	export       string
	state        state
	changeCounts map[string]int
	// erasedKeys have had their values of that time erased.
	erasedKeys   keySet
	mayBeTrimmed bool
}

func (m *model) exportTenant(db *ledger.DB, exported state) *snapshot {
	var output strings.Builder
	report, err := tenants.ExportParent(m.ctx, db, tenant, &output, table.ExportOptions{})
	m.requireSuccess("export", err)
	saved := &snapshot{timestamp: report.Timestamp, export: output.String(), state: maps.Clone(exported), changeCounts: maps.Clone(m.changeCounts), erasedKeys: keySet{}}
	m.snapshots = append(m.snapshots, saved)
	return saved
}

func (m *model) saveSnapshot() {
	m.writeRecords()
	m.logStep("snapshot", "%d", len(m.snapshots))
	m.exportTenant(m.db, m.current)
}

func (m *model) exportSource() {
	writeRecords, appendEvents := m.drawRecordWrites(), m.drawAppends()
	_, err := m.source.RunTransaction(m.ctx, func(tx *ledger.Tx) error {
		writeRecords(tx)
		appendEvents(tx)
		return nil
	}, newCallOptions(makeKey(kindCall, m.random.IntN(callCount)))...)
	if errors.As(err, new(*table.UniquenessError)) || errors.Is(err, ledger.ErrEarlierCallFailed) {
		m.requireSuccess("erasure in the source", tenants.EraseParent(m.ctx, m.source, tenant, ledger.WithJobID(m.newID())))
		return
	}
	exported, readErr := readState(m.ctx, m.source)
	m.requireSuccess("write in the source", errors.Join(err, readErr))
	m.logStep("export_source", "%d: %v", len(m.snapshots), exported)
	m.exportTenant(m.source, exported).timestamp = 0
}

// selectTarget returns the values that a job gives the tenant's keys. It deletes no idempotency record.
func (m *model) selectTarget(before state, saved *snapshot, keptKeys keySet) map[string][]string {
	values := map[string][]string{}
	for _, key := range before.listDifferentKeys(saved.state) {
		if isTenantKey(key) && !keptKeys[key] && (key[0] != kindCall || before[key] == "") {
			values[key] = []string{saved.state[key]}
		}
	}
	return values
}

func (m *model) startImport() {
	index := m.random.IntN(len(m.snapshots))
	saved, j := m.snapshots[index], m.newJob()
	j.hasEmptyInput = len(saved.state.listKeys(kindMember))+len(saved.state.listKeys(kindNote))+len(saved.state.listKeys(kindEvent)) == 0
	j.selectValues = func(before state) map[string][]string { return m.selectTarget(before, saved, nil) }
	j.run = m.withInstance(func(ctx context.Context, db *ledger.DB) error {
		_, err := tenants.ImportParent(ctx, db, tenant, strings.NewReader(saved.export), table.ImportOptions{JobID: j.id, Overwrite: true})
		return err
	})
	m.startJobCall("import", fmt.Sprint(j.id, " of snapshot ", index), j, j.run)
}

func (m *model) startRestore() {
	index := m.random.IntN(len(m.snapshots))
	saved, j := m.snapshots[index], m.newJob()
	if saved.timestamp == 0 {
		m.startImport()
		return
	}
	j.isRestore = true
	j.selectValues = func(before state) map[string][]string {
		j.mayLackHistory = saved.mayBeTrimmed
		return m.selectTarget(before, saved, saved.erasedKeys)
	}
	j.run = m.withInstance(func(ctx context.Context, db *ledger.DB) error {
		_, err := tenants.RestoreParent(ctx, db, tenant, saved.timestamp, table.RestoreOptions{JobID: j.id})
		return err
	})
	m.startJobCall("restore", fmt.Sprint(j.id, " to snapshot ", index), j, j.run)
}

// rawInput is a file of ledger import. The nth values of all keys are one batch.
type rawInput struct {
	lines  string
	values map[string][]string
}

func (m *model) drawRawInput() rawInput {
	input, maxValueCount := rawInput{values: map[string][]string{}}, workload.DrawElement(m.random, 1, 1, 3)
	start, end := m.drawRange()
	for number := start; number < end; number++ {
		key := makeKey(kindRaw, number)
		for range m.random.DrawInt(1, maxValueCount) {
			value := fmt.Sprint("v", m.newNumber())
			line := fmt.Sprintf(`{"key":%q,"value":%q}`, key, value)
			if m.random.DrawBool(0.15) {
				value, line = "", fmt.Sprintf(`{"key":%q,"deleted":true}`, key)
			}
			input.lines, input.values[key] = input.lines+line+"\n", append(input.values[key], value)
		}
	}
	return input
}

func (m *model) startRawImport() {
	input, overwrites, j := workload.DrawElement(m.random, m.rawInputs...), m.random.DrawBool(0.5), m.newJob()
	j.isRaw, j.selectValues = true, func(state) map[string][]string { return input.values }
	j.run = func(ctx context.Context, store objectstore.Store) error {
		_, err := admin.ImportRecords(ctx, store, strings.NewReader(input.lines), admin.ImportOptions{JobID: j.id, Overwrite: overwrites, DatabaseOptions: []ledger.Option{m.settings}})
		return err
	}
	m.startJobCall("raw_import", fmt.Sprintf("%s overwrites=%t %q", j.id, overwrites, input.values), j, j.run)
}
