package admin

import (
	"context"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/jobs/load"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

func convertLoadJob(job *load.Job) Job {
	if job == nil {
		return Job{}
	}
	loadTime := ledger.Timestamp(job.Record.LoadTime)
	return Job{ID: job.ID, Kind: string(job.Kind), State: JobState(job.State), Result: job.Result, Cutoff: loadTime, UpdateTimestamp: loadTime}
}

// ListLoads returns all jobs that build a database in store: loads, restores, and imports into an empty location.
// Unlike [ListJobs], it needs no database. A job is JobSuperseded if store has got another database.
func ListLoads(ctx context.Context, store objectstore.Store, options ...ledger.Option) (listed []Job, err error) {
	err = storeio.UseClient(ctx, store, options, func(client *storeio.Client) error {
		loads, err := load.ListJobs(ctx, client)
		for _, job := range loads {
			listed = append(listed, convertLoadJob(job))
		}
		return err
	})
	return listed, err
}

// CancelLoad stops a job of [ListLoads] for good, and destroys the data that it has stored. A job that has stored
// all its data gets ledger.ErrInvalidArgument, because a paused process may still create its database.
func CancelLoad(ctx context.Context, store objectstore.Store, id string, options ...ledger.Option) (job Job, err error) {
	err = storeio.UseClient(ctx, store, options, func(client *storeio.Client) error {
		canceled, err := load.CancelJob(ctx, client, id)
		job = convertLoadJob(canceled)
		return err
	})
	return job, err
}
