package bulk

import (
	"context"
	"encoding/hex"
	"errors"

	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// RecordPrefix starts the name of the record of each load.
const RecordPrefix = "imports/"

// Record fixes the random choices of a load. Every attempt therefore writes the
// same objects, and ReclaimAbandonedLoads finds them. It must precede their PUTs.
type Record struct {
	Name       string
	DatabaseID storeio.DatabaseID
	LoadTime   uint64
	// Job is the state of the load's job. It is empty for a load plan, and up to version 0.4.
	Job []byte
	// Version is the storage format of the envelope and, if there is a Job, of the loaded database.
	Version int

	eTag objectstore.ETag
}

func (r Record) encodeRecord() []byte {
	var e codec.Encoder
	e.PutFixed(r.DatabaseID[:])
	if e.PutUint(r.LoadTime); len(r.Job) == 0 {
		return codec.SealEnvelope(codec.KindImport, e.Bytes)
	}
	e.PutString(string(r.Job))
	return codec.Envelope{Kind: codec.KindImport, Version: r.Version}.SealPayload(e.Bytes)
}

func (r *Record) decodeRecord(object objectstore.Object) error {
	return codec.DecodeObject(r.Name, codec.KindImport, object.Body, func(d *codec.Decoder) {
		d.GetFixed(r.DatabaseID[:])
		if r.LoadTime, r.Version, r.eTag = d.GetUint(), d.GetVersion(), object.ETag; r.Version > codec.BaseVersion {
			r.Job = []byte(d.GetString())
		}
	})
}

// ReadRecord returns objectstore.ErrNotFound if no record has name.
func ReadRecord(ctx context.Context, client *storeio.Client, name string) (Record, error) {
	record := Record{Name: name}
	object, err := client.GetObject(ctx, name, objectstore.NoETag)
	if err == nil {
		err = record.decodeRecord(object)
	}
	return record, err
}

// CreateRecord stores a record with a new database ID, unless one has name.
func CreateRecord(ctx context.Context, client *storeio.Client, name string, job []byte, formatVersion int) error {
	if err := directory.ProbeStore(ctx, client); err != nil {
		return err
	}
	record := Record{Name: name, Job: job, Version: formatVersion}
	client.Settings.FillRandom(record.DatabaseID[:])
	return record.createAtPresent(ctx, client)
}

// createAtPresent stores r with the present as its LoadTime, which becomes the timestamp of the records that have none.
// It must follow a reply of the store, without which the client does not know the store's time.
func (r Record) createAtPresent(ctx context.Context, client *storeio.Client) (err error) {
	if r.LoadTime, err = client.ReadReportedMicros(ctx, storeio.NewNames(r.DatabaseID)); err != nil {
		return err
	}
	return client.CreateObject(ctx, r.Name, r.encodeRecord())
}

// ReplaceJob stores job, unless the record has changed since r was read. Either way, r becomes the stored record.
func (r *Record) ReplaceJob(ctx context.Context, client *storeio.Client, job []byte) error {
	changed := Record{DatabaseID: r.DatabaseID, LoadTime: r.LoadTime, Job: job, Version: r.Version}
	object, _, err := client.SwapObject(ctx, storeio.Swap{Name: r.Name, Body: changed.encodeRecord(), ExpectedETag: r.eTag})
	if err != nil {
		return err
	}
	return r.decodeRecord(object)
}

// RestartLoad stores job with a new database ID and load time, unless the record has changed since it was read.
// A copy of the record lets ReclaimAbandonedLoads find the objects of l, including those that a paused process stores later.
func (l Load) RestartLoad(ctx context.Context, job []byte) (err error) {
	if err := l.Client.CreateObject(ctx, RecordPrefix+"replaced-"+hex.EncodeToString(l.Record.DatabaseID[:]), l.Record.encodeRecord()); err != nil {
		return err
	}
	next := l.Record
	l.Client.Settings.FillRandom(next.DatabaseID[:])
	if next.LoadTime, err = l.Client.ReadReportedMicros(ctx, storeio.NewNames(next.DatabaseID)); err != nil {
		return err
	}
	if err := next.ReplaceJob(ctx, l.Client, job); err != nil || next.DatabaseID == l.Record.DatabaseID {
		return err
	}
	return l.ReclaimObjects(ctx)
}

func getRegisteredName(id storeio.DatabaseID) string { return RecordPrefix + hex.EncodeToString(id[:]) }

// RegisterAbandonedLoad makes ReclaimAbandonedLoads empty all objects under id. Unlike RegisterLoad, it reads and writes none of them.
func RegisterAbandonedLoad(ctx context.Context, client *storeio.Client, id storeio.DatabaseID) error {
	return client.CreateObject(ctx, getRegisteredName(id), Record{DatabaseID: id}.encodeRecord())
}

// RegisterLoad stores the record of a load whose caller has chosen id. Every call for id returns the wall time of the first.
func RegisterLoad(ctx context.Context, client *storeio.Client, id storeio.DatabaseID) (loadTime uint64, err error) {
	name := getRegisteredName(id)
	record, err := ReadRecord(ctx, client, name)
	if errors.Is(err, objectstore.ErrNotFound) {
		if err = (Record{Name: name, DatabaseID: id}).createAtPresent(ctx, client); err == nil {
			record, err = ReadRecord(ctx, client, name)
		}
	}
	return record.LoadTime, err
}

// FindRecord returns the record of the load that created the database id, or the zero value.
func FindRecord(ctx context.Context, client *storeio.Client, id storeio.DatabaseID) (Record, error) {
	objects, err := client.ListObjects(ctx, RecordPrefix)
	for _, object := range objects {
		if record, err := ReadRecord(ctx, client, object.Name); err != nil || record.DatabaseID == id {
			return record, err
		}
	}
	return Record{}, err
}
