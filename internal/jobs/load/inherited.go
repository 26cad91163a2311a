package load

import (
	"context"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/storeio"
)

// FinishedJob is a completed or canceled job of the location from which a database was copied. Its ID stays in use in the copy.
type FinishedJob struct {
	loadTime uint64
	// encoded is the JSON of its record.
	encoded string
}

// PutFinishedJob appends job.
func PutFinishedJob(e *codec.Encoder, job FinishedJob) {
	e.PutUint(job.loadTime)
	e.PutString(job.encoded)
}

// GetFinishedJob reads what PutFinishedJob wrote.
func GetFinishedJob(d *codec.Decoder) FinishedJob { return FinishedJob{d.GetUint(), d.GetString()} }

// getInheritedObject is under the database's ID, so that the jobs count only once that database exists.
func getInheritedObject(client *storeio.Client, names storeio.Names) storeio.ListObject[FinishedJob] {
	return storeio.ListObject[FinishedJob]{Client: client, Name: names.GetInheritedLoadsName(), Kind: codec.KindImport, PutItem: PutFinishedJob, GetItem: GetFinishedJob}
}

// ListFinishedJobs returns those that a copy of the database with names inherits. The result never changes.
func ListFinishedJobs(ctx context.Context, client *storeio.Client, names storeio.Names) (finished []FinishedJob, err error) {
	listed, err := listJobs(ctx, client, names.ID)
	for _, job := range listed {
		// The ID of a standby's first copy is not the caller's choice.
		if job.isFinal() && job.Kind != KindReplicate {
			finished = append(finished, FinishedJob{job.Record.LoadTime, string(job.Record.Job)})
		}
	}
	return finished, err
}

func (j *Job) isFinal() bool { return j.State == jobs.StateCompleted || j.State == jobs.StateCanceled }

// InheritJobs adds finished to the jobs of the database with names.
func InheritJobs(ctx context.Context, client *storeio.Client, names storeio.Names, finished []FinishedJob) error {
	_, err := getInheritedObject(client, names).UpdateItems(ctx, func(stored []FinishedJob) []FinishedJob {
		for _, job := range finished {
			if !slices.Contains(stored, job) {
				stored = append(stored, job)
			}
		}
		return stored
	})
	return err
}

// addInheritedJobs returns own with the jobs that the database currentID has inherited. Of two with one ID, a completed own job prevails.
func addInheritedJobs(ctx context.Context, client *storeio.Client, currentID storeio.DatabaseID, own []*Job) ([]*Job, error) {
	if currentID == (storeio.DatabaseID{}) {
		return own, nil
	}
	object := getInheritedObject(client, storeio.NewNames(currentID))
	inherited, err := object.ReadItems(ctx)
	if err != nil {
		return nil, err
	}
	for _, finished := range inherited {
		job := &Job{Load: bulk.Load{Client: client, Record: bulk.Record{Name: object.Name, LoadTime: finished.loadTime, Job: []byte(finished.encoded)}}}
		if err := job.decodeRecord(); err != nil {
			return nil, err
		}
		job.setState(job.Record.DatabaseID)
		if index := slices.IndexFunc(own, func(other *Job) bool { return other.ID == job.ID }); index < 0 {
			own = append(own, job)
		} else if own[index].State != jobs.StateCompleted && job.State == jobs.StateCompleted {
			own[index] = job
		}
	}
	return own, nil
}
