package admin

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// importRecord fixes the random choices of a bulk load. Every attempt therefore
// writes the same objects, and an interrupted one leaves no garbage.
type importRecord struct {
	databaseID storeio.DatabaseID
	// loadTime is the timestamp of the records that have none.
	loadTime uint64
}

func (j *importJob) getRecordName() string { return "imports/" + hex.EncodeToString(j.digest[:]) }

func (j *importJob) readImportRecord(ctx context.Context, client *storeio.Client) (record importRecord, err error) {
	object, err := client.GetObject(ctx, j.getRecordName(), objectstore.NoETag)
	if err != nil {
		return record, err
	}
	d, err := codec.OpenEnvelope(codec.KindImport, object.Body)
	if err == nil {
		d.GetFixed(record.databaseID[:])
		record.loadTime = d.GetUint()
		err = d.FinishDecoding()
	}
	if err != nil {
		return record, &failure.ObjectError{Name: j.getRecordName(), Err: err}
	}
	return record, nil
}

// createImportRecord returns the record of the first attempt.
func (j *importJob) createImportRecord(ctx context.Context, client *storeio.Client) (importRecord, error) {
	var databaseID storeio.DatabaseID
	client.Settings.FillRandom(databaseID[:])
	var e codec.Encoder
	e.PutFixed(databaseID[:])
	e.PutUint(client.Settings.GetWallMicros())
	if err := client.CreateObject(ctx, j.getRecordName(), codec.SealEnvelope(codec.KindImport, e.Bytes)); err != nil {
		return importRecord{}, err
	}
	return j.readImportRecord(ctx, client)
}

// hasCreatedDatabase reports whether the existing database is the result of this import.
func (j *importJob) hasCreatedDatabase(ctx context.Context, client *storeio.Client) (bool, error) {
	record, err := j.readImportRecord(ctx, client)
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	dir, err := directory.OpenDirectory(ctx, client)
	return err == nil && dir.Names.ID == record.databaseID, err
}

// loadDatabase builds one partition per namespace. They split under load.
func (j *importJob) loadDatabase(ctx context.Context, client *storeio.Client) error {
	if err := directory.ProbeStore(ctx, client); err != nil {
		return err
	}
	record, err := j.createImportRecord(ctx, client)
	if err != nil {
		return err
	}
	names := storeio.NewNames(record.databaseID)
	starts, isStored := getStatusStarts(defaultStatusPartitionCount), map[string]bool{}
	writers := map[string]*bulk.Writer{}
	for _, keys := range []keyrange.Range{
		{Start: keyrange.IdempotencyNamespace, End: keyrange.UserNamespace}, {Start: keyrange.UserNamespace, End: keyrange.TableNamespace}, {Start: keyrange.TableNamespace},
	} {
		writer := bulk.NewWriter(ctx, client, names, keys)
		defer writer.Close()
		writer.SetHistoryBounds(j.bounds.floors, j.bounds.timestamp)
		if err := writer.EnableResume(); err != nil {
			return err
		}
		writers[keys.Start], starts, isStored[names.GetHeadName(head.GetID(keys.Start))] = writer, append(starts, keys.Start), true
	}
	progress := newProgressCounter(j.options.OnProgress, "records imported", j.recordCount)
	var previous tree.Entry
	err = j.rereadInput(ctx, func(entry tree.Entry) error {
		if j.isRemovedKey(entry) {
			return nil
		}
		if entry.Key != previous.Key {
			previous.Timestamp = 0
		}
		entry.Timestamp = selectTimestamp(entry.Timestamp, previous.Timestamp, record.loadTime)
		previous = entry
		progress.addCount(1)
		return writers[entry.Key[:1]].AddVersion(entry)
	})
	// No head is stored before the input is known to be the one that the record names.
	for _, start := range starts[len(starts)-len(writers):] {
		if err == nil {
			err = writers[start].FinishPartition()
		}
	}
	if err != nil {
		return err
	}
	if err = directory.CreateDatabase(ctx, client, names.ID, starts, isStored); errors.Is(err, ledger.ErrKeyExists) {
		err = fmt.Errorf("%w: a database was created during the import; repeat it to import into that database", ledger.ErrRetryable)
	}
	return err
}
