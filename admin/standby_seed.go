package admin

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs/load"
	"github.com/nuvola-fleet/ledger/internal/jobs/removal"
	"github.com/nuvola-fleet/ledger/internal/jobs/standby"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// seedStandby creates the standby of source in store, unless that has a database. It takes a backup with history into store, and restores that.
func seedStandby(ctx context.Context, store objectstore.Store, client *storeio.Client, source *engine.Engine, options ReplicateOptions) error {
	if exists, err := directory.CheckDatabaseExists(ctx, client); err != nil || exists {
		return err
	}
	reader := source.GetReader()
	primaryID := reader.Partitions.Directory.Names.ID
	lastCommit, err := reader.FindLastCommit(ctx, keyrange.Set{allExportedKeys})
	if err != nil {
		return err
	}
	protection, err := removal.NewRemover(source).ProtectTimestamp(ctx, keyrange.Set{allExportedKeys}, lastCommit)
	if err != nil {
		return err
	}
	defer protection.Release(ctx)
	request := load.Request{ID: "standby-of-" + hex.EncodeToString(primaryID[:]), Kind: load.KindReplicate, InputDigest: primaryID[:], FormatVersion: reader.Partitions.Directory.Format.GetVersion()}
	_, err = request.RunJob(ctx, client, func(ctx context.Context, job *load.Job) (starts []string, result json.RawMessage, err error) {
		err = storeio.UseClient(ctx, prefixedStore{store, standby.GetSeedPrefix(job.GetNames())}, options.DatabaseOptions, func(seedClient *storeio.Client) error {
			restore := &restoreJob{source: backupStore{seedClient}, options: RestoreOptions{OnProgress: options.OnProgress}, isSeed: true}
			backup := &backupJob{backupStore: restore.source, exportSource: exportSource{engine: source, databaseID: hex.EncodeToString(primaryID[:])}}
			backup.options = BackupOptions{History: true, OnProgress: options.OnProgress}
			if err := backup.loadPlan(ctx); err != nil {
				return err
			}
			if err := backup.runPasses(ctx); err != nil {
				return err
			}
			own, err := restore.newRequest(ctx)
			if err != nil {
				return err
			}
			// Processes that joined at different times have seen different passes.
			job.Parameters, err = newTasks[json.RawMessage](client, 1, job.GetNames().GetLoadPrefix()+"parameters/").agreeOnResult(ctx, func(context.Context) (json.RawMessage, error) {
				return own.Parameters, nil
			})
			if err != nil {
				return err
			}
			if starts, result, err = restore.buildDatabase(ctx, job); err != nil {
				return err
			}
			job.Origin = directory.Origin{} // The promotion stores it.
			// The backup may have values that were erased meanwhile.
			first := directory.Checkpoint{HasPurges: true, Primary: primaryID, Location: options.PrimaryLocation, Timestamp: restore.header.Timestamp, CurrentAt: job.Record.LoadTime}
			return standby.PrepareDatabase(ctx, job.Load, source, first, restore.passes[0].Header.Timestamp)
		})
		return starts, result, err
	})
	// A faster process may have created the database, and destroyed the seed.
	exists, checkErr := directory.CheckDatabaseExists(ctx, client)
	if err != nil && exists {
		return nil
	} else if checkErr != nil && errors.Is(err, failure.ErrCorrupt) {
		return checkErr
	}
	return err
}

// prefixedStore is the objects of a store whose names start with prefix.
type prefixedStore struct {
	store  objectstore.Store
	prefix string
}

func (s prefixedStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	return s.store.GetObject(ctx, s.prefix+name, cachedETag)
}

func (s prefixedStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	return s.store.PutObject(ctx, s.prefix+name, body, expectedETag)
}

func (s prefixedStore) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	page, err := s.store.ListObjects(ctx, s.prefix+prefix, token)
	for index := range page.Objects {
		page.Objects[index].Name = strings.TrimPrefix(page.Objects[index].Name, s.prefix)
	}
	return page, err
}
