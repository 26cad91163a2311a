package jobs

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

// The job's ID follows each of these prefixes. Only the record stays when the job finishes.
const (
	recordPrefix = keyrange.JobNamespace + "r"
	// unfinishedPrefix starts all keys whose values may contain keys of the application.
	unfinishedPrefix        = keyrange.JobNamespace + "a"
	removalDefinitionPrefix = unfinishedPrefix + "d"
	importDefinitionPrefix  = unfinishedPrefix + "i"
	progressPrefix          = unfinishedPrefix + "p"
	// runningPrefix starts the keys that an import or restore needs only in StateRunning. A space and one of the tags follow the ID.
	runningPrefix = unfinishedPrefix + "r"
)

const keyFilterTag, keptCountTag, deletedRangeTag = "f", "k", "x"

func getRunningKey(id, tag string) string { return runningPrefix + id + " " + tag }

func deleteRunningKeys(transaction *txn.Transaction, id string) {
	transaction.DeleteRange(head.DeletedRange{Keys: keyrange.ForPrefix(getRunningKey(id, ""))})
}

// GetUnfinishedKeys returns the keys that hold the definitions and the progress of jobs.
func GetUnfinishedKeys() keyrange.Range { return keyrange.ForPrefix(unfinishedPrefix) }

// State is the state of a job.
type State string

// A job starts in StateRunning, and never returns to it. The values are stored.
const (
	StateRunning     State = "running"
	StateInterrupted State = "interrupted"
	StateCanceling   State = "canceling"
	StateCompleted   State = "completed"
	StateCanceled    State = "canceled"
	StateSuperseded  State = "superseded"
)

// IsFinished reports whether s is final.
func (s State) IsFinished() bool {
	return s != StateRunning && s != StateInterrupted && s != StateCanceling
}

// Record is the part of a job that is never removed. It contains no key of the job's scope.
type Record struct {
	ID          string `json:"-"`
	Kind        Kind   `json:"kind"`
	ScopeDigest string `json:"scope_digest"`
	InputDigest string `json:"input_digest"`
	State       State  `json:"state"`
	// Cutoff is the commit timestamp of the job's start. It orders overlapping jobs, so it is also their generation.
	// The first version of the record omits it, because that version has this timestamp.
	Cutoff       uint64          `json:"cutoff,omitempty"`
	SupersededBy string          `json:"superseded_by,omitempty"`
	Result       json.RawMessage `json:"result,omitempty"`
	// UpdateTimestamp is the commit timestamp of the last change of State.
	UpdateTimestamp uint64 `json:"-"`
}

// Definition is what any instance needs in order to continue a job. It is stored until the job finishes.
type Definition struct {
	Scope       keyrange.Set
	Description string
	Parameters  json.RawMessage
	// Predecessors has the IDs of the jobs whose keys an import or restore has taken over at its start.
	Predecessors []string
	// SourceTimestamp, if not 0, is the earlier time whose state the job reads.
	SourceTimestamp uint64
}

// storedDefinition is the JSON form of a Definition, whose keys are binary.
type storedDefinition struct {
	Keys            [][]byte        `json:"keys,omitempty"`
	Ranges          [][2][]byte     `json:"ranges,omitempty"`
	Description     string          `json:"description,omitempty"`
	Parameters      json.RawMessage `json:"parameters,omitempty"`
	Predecessors    []string        `json:"predecessors,omitempty"`
	SourceTimestamp uint64          `json:"source_timestamp,omitempty"`
}

func (j *Job) writeDefinition(transaction *txn.Transaction) error {
	stored := storedDefinition{Description: j.Description, Parameters: j.Parameters, Predecessors: j.Predecessors, SourceTimestamp: j.SourceTimestamp}
	for _, keys := range j.Scope {
		if keys.IsSingleKey() {
			stored.Keys = append(stored.Keys, []byte(keys.Start))
		} else {
			stored.Ranges = append(stored.Ranges, [2][]byte{[]byte(keys.Start), []byte(keys.End)})
		}
	}
	encoded, err := json.Marshal(stored)
	if len(encoded) > txn.MaxValueSize {
		return fmt.Errorf("%w: the keys and parameters of job %q take %d bytes, the limit is %d; divide it into several jobs", failure.ErrTooLarge, j.ID, len(encoded), txn.MaxValueSize)
	}
	transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: j.getDefinitionKey(), Value: string(encoded)})
	return err
}

func decodeDefinition(entry tree.Entry) (Definition, error) {
	stored, err := decodeEntry[storedDefinition](entry)
	var ranges []keyrange.Range
	for _, key := range stored.Keys {
		ranges = append(ranges, keyrange.ForKey(string(key)))
	}
	for _, bounds := range stored.Ranges {
		ranges = append(ranges, keyrange.Range{Start: string(bounds[0]), End: string(bounds[1])})
	}
	return Definition{keyrange.NewSet(ranges...), stored.Description, stored.Parameters, stored.Predecessors, stored.SourceTimestamp}, err
}

func decodeEntry[T storedDefinition | Record | int64](entry tree.Entry) (decoded T, _ error) {
	if err := json.Unmarshal([]byte(entry.Value), &decoded); err != nil {
		return decoded, fmt.Errorf("%w: the value of job key %q: %w", failure.ErrCorrupt, entry.Key, err)
	}
	return decoded, nil
}

func decodeRecord(entry tree.Entry) (Record, error) {
	record, err := decodeEntry[Record](entry)
	record.ID, record.UpdateTimestamp = entry.Key[len(recordPrefix):], entry.Timestamp
	if record.Cutoff == 0 {
		record.Cutoff = entry.Timestamp
	}
	return record, err
}

func (r Record) getDefinitionKey() string {
	if r.Kind.IsRemoval() {
		return removalDefinitionPrefix + r.ID
	}
	return importDefinitionPrefix + r.ID
}

// readRecord returns failure.ErrNotFound if no job has id.
func readRecord(run *engine.Run, id string) (Record, error) {
	entries, err := run.Source.GetEntries(run.Context, recordPrefix+id)
	if err != nil {
		return Record{}, err
	}
	if entries[0].IsTombstone() {
		return Record{}, fmt.Errorf("%w: no job has the ID %q", failure.ErrNotFound, id)
	}
	return decodeRecord(entries[0])
}

// writeRecord also deletes the other keys of a finished job.
func writeRecord(transaction *txn.Transaction, record Record) error {
	encoded, err := json.Marshal(record)
	transaction.AddWrite(head.Write{Operation: head.OperationPut, Key: recordPrefix + record.ID, Value: string(encoded)})
	if record.State.IsFinished() {
		transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: record.getDefinitionKey()})
		transaction.AddWrite(head.Write{Operation: head.OperationDelete, Key: progressPrefix + record.ID})
		if !record.Kind.IsRemoval() {
			transaction.DeleteRange(head.DeletedRange{Keys: getBatchLogKeys(record.ID)})
			deleteRunningKeys(transaction, record.ID)
		}
	}
	return err
}

// deleteObsoleteKeys deletes the keys with runningPrefix of some jobs that are not running, and reports whether there were any.
// That includes the jobs that version 0.5 has finished, which does not know those keys.
func deleteObsoleteKeys(run *engine.Run) (hasDeletion bool, _ error) {
	for keys, deletedCount := keyrange.ForPrefix(runningPrefix), 0; ; {
		entries, err := run.Source.GetRange(run.Context, read.Scan{Keys: keys, Limit: 1, OmitsValues: true})
		if err != nil || len(entries) == 0 || deletedCount == txn.MaxDeletedRangeCount {
			return deletedCount > 0, err
		}
		id, _, _ := strings.Cut(entries[0].Key[len(runningPrefix):], " ")
		record, err := readRecord(run, id)
		if err != nil {
			return false, err
		}
		if keys.Start = keyrange.ForPrefix(getRunningKey(id, "")).End; record.State != StateRunning {
			deleteRunningKeys(run.Transaction, id)
			deletedCount++
		}
	}
}

// readJob returns failure.ErrNotFound if no job has id.
func readJob(run *engine.Run, id string) (*Job, error) {
	record, err := readRecord(run, id)
	if err != nil {
		return nil, err
	}
	job := &Job{Record: record, Engine: run.Engine}
	if record.State.IsFinished() {
		return job, nil
	}
	entries, err := run.Source.GetEntries(run.Context, record.getDefinitionKey())
	if err == nil {
		job.Definition, err = decodeDefinition(entries[0])
	}
	return job, err
}

// LoadJob returns the current state of the job with id, or failure.ErrNotFound. A finished job has no Definition.
func LoadJob(ctx context.Context, e *engine.Engine, id string) (*Job, error) {
	if err := CheckID(id); err != nil {
		return nil, err
	}
	return runReadStep(ctx, e, func(run *engine.Run) (*Job, error) { return readJob(run, id) })
}

// ListJobs passes the unfinished jobs to visit or, with includesFinished, all jobs, until visit returns false.
func ListJobs(ctx context.Context, e *engine.Engine, includesFinished bool, visit func(*Job) bool) error {
	prefixes := []string{removalDefinitionPrefix, importDefinitionPrefix}
	if includesFinished {
		prefixes = []string{recordPrefix}
	}
	for _, prefix := range prefixes {
		var loadErr error
		hasMore := true
		err := e.GetReader().ScanEntries(ctx, read.Scan{Keys: keyrange.ForPrefix(prefix)}, read.Options{}, func(entry tree.Entry) bool {
			job := &Job{Record: Record{State: StateRunning}, Engine: e}
			if includesFinished {
				job.Record, loadErr = decodeRecord(entry)
			}
			if loadErr == nil && !job.State.IsFinished() {
				job, loadErr = LoadJob(ctx, e, entry.Key[len(prefix):])
			}
			hasMore = loadErr == nil && (job.State.IsFinished() && !includesFinished || visit(job))
			return hasMore
		})
		if err != nil {
			return err
		}
		if !hasMore {
			return loadErr
		}
	}
	return nil
}
