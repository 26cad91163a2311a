package load

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const recordPrefix = bulk.RecordPrefix + "job-"

func getRecordName(id string) string {
	return fmt.Sprintf("%s%x", recordPrefix, sha256.Sum256([]byte(id)))
}

// record is the JSON in bulk.Record.Job. It changes once: it gets either Result or IsCanceled.
type record struct {
	ID            string          `json:"id"`
	Kind          jobs.Kind       `json:"kind"`
	InputDigest   string          `json:"input_digest"`
	ContentDigest string          `json:"content_digest,omitempty"`
	Parameters    json.RawMessage `json:"parameters,omitempty"`
	Result        json.RawMessage `json:"result,omitempty"`
	IsCanceled    bool            `json:"is_canceled,omitempty"`
}

// Job is one process's view of a stored job.
type Job struct {
	bulk.Load
	record
	// State is jobs.StateSuperseded if the location has another database.
	State jobs.State
}

func (j *Job) decodeRecord() error {
	if j.record = (record{}); json.Unmarshal(j.Record.Job, &j.record) != nil {
		return &failure.ObjectError{Name: j.Record.Name, Err: fmt.Errorf("%w: the record of the job is not valid JSON", failure.ErrCorrupt)}
	}
	return nil
}

// readJob leaves State unset.
func readJob(ctx context.Context, client *storeio.Client, name string) (job *Job, err error) {
	job = &Job{Load: bulk.Load{Client: client}}
	if job.Record, err = bulk.ReadRecord(ctx, client, name); err != nil {
		return nil, err
	}
	return job, job.decodeRecord()
}

// updateRecord stores change, unless the record has had its one change, or a restart has replaced it. Either way, j then has the stored record.
func (j *Job) updateRecord(ctx context.Context, change func(*record)) error {
	if j.Result != nil || j.IsCanceled {
		return nil
	}
	changed := j.record
	change(&changed)
	encoded, err := json.Marshal(changed)
	if err == nil {
		err = j.Record.ReplaceJob(ctx, j.Client, encoded)
	}
	if err != nil {
		return err
	}
	return j.decodeRecord()
}

// findDatabaseID returns the zero ID for a location without a database.
func findDatabaseID(ctx context.Context, client *storeio.Client) (id storeio.DatabaseID, err error) {
	if exists, err := directory.CheckDatabaseExists(ctx, client); err != nil || !exists {
		return id, err
	}
	return directory.ReadDatabaseID(ctx, client)
}

// setState needs a currentID that was read before the record. A completed job then has its result.
func (j *Job) setState(currentID storeio.DatabaseID) {
	switch {
	case j.IsCanceled:
		j.State = jobs.StateCanceled
	case currentID == j.Record.DatabaseID:
		j.State = jobs.StateCompleted
	case currentID == storeio.DatabaseID{}:
		j.State = jobs.StateRunning
	default:
		j.State = jobs.StateSuperseded
	}
}

// GetJob returns the current state of the job with id, or failure.ErrNotFound.
func GetJob(ctx context.Context, client *storeio.Client, id string) (*Job, error) {
	if err := jobs.CheckID(id); err != nil {
		return nil, err
	}
	currentID, err := findDatabaseID(ctx, client)
	if err != nil {
		return nil, err
	}
	var listed []*Job
	if job, err := readJob(ctx, client, getRecordName(id)); err == nil {
		job.setState(currentID)
		listed = append(listed, job)
	} else if !errors.Is(err, objectstore.ErrNotFound) {
		return nil, err
	}
	if listed, err = addInheritedJobs(ctx, client, currentID, listed); err != nil {
		return nil, err
	}
	index := slices.IndexFunc(listed, func(job *Job) bool { return job.ID == id })
	if index < 0 {
		return nil, fmt.Errorf("%w: no job has the ID %q", failure.ErrNotFound, id)
	}
	return listed[index], nil
}

// ListJobs returns all jobs of the location, and those that its database has inherited.
func ListJobs(ctx context.Context, client *storeio.Client) ([]*Job, error) {
	currentID, err := findDatabaseID(ctx, client)
	if err != nil {
		return nil, err
	}
	return listJobs(ctx, client, currentID)
}

func listJobs(ctx context.Context, client *storeio.Client, currentID storeio.DatabaseID) (listed []*Job, err error) {
	objects, err := client.ListObjects(ctx, recordPrefix)
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		job, err := readJob(ctx, client, object.Name)
		if err != nil {
			return nil, err
		}
		job.setState(currentID)
		listed = append(listed, job)
	}
	return addInheritedJobs(ctx, client, currentID, listed)
}
