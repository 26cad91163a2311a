package bulk

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/internal/format/codec"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/partition/directory"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// DefaultStatusPartitionCount is the count of dedicated status objects in a loaded database.
const DefaultStatusPartitionCount = 16

// GetStatusStarts returns the start keys of the partitions below the idempotency namespace.
func GetStatusStarts(count int) []string {
	starts := []string{"", keyrange.StatusNamespace}
	for index := 1; index < count; index++ {
		position := uint32(uint64(index) << 32 / uint64(count))
		starts = append(starts, string(binary.BigEndian.AppendUint32([]byte(keyrange.StatusNamespace), position)[:4]))
	}
	return slices.DeleteFunc(starts, func(start string) bool { return !head.IsValidSeparator(start) })
}

// Load is a resumable load of a whole database from the input that has Digest.
type Load struct {
	Client *storeio.Client
	Digest [sha256.Size]byte
	// Origin is set if the input is an export. Ancestors is the lineage of the exported database.
	Origin    directory.Origin
	Ancestors directory.Lineage
}

// loadRecord fixes the random choices of a Load. Every attempt therefore
// writes the same objects, and an interrupted one leaves no garbage.
type loadRecord struct {
	databaseID storeio.DatabaseID
	loadTime   uint64
}

// RecordPrefix starts the name of the record of each load.
const RecordPrefix = "imports/"

func (l Load) getRecordName() string { return RecordPrefix + hex.EncodeToString(l.Digest[:]) }

func readRecord(ctx context.Context, client *storeio.Client, name string) (record loadRecord, err error) {
	object, err := client.GetObject(ctx, name, objectstore.NoETag)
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
		return record, &failure.ObjectError{Name: name, Err: err}
	}
	return record, nil
}

func storeRecord(ctx context.Context, client *storeio.Client, name string, databaseID storeio.DatabaseID) error {
	var e codec.Encoder
	e.PutFixed(databaseID[:])
	e.PutUint(client.Settings.GetWallMicros())
	return client.CreateObject(ctx, name, codec.SealEnvelope(codec.KindImport, e.Bytes))
}

// createRecord returns the record of the first attempt.
func (l Load) createRecord(ctx context.Context) (loadRecord, error) {
	if err := directory.ProbeStore(ctx, l.Client); err != nil {
		return loadRecord{}, err
	}
	var databaseID storeio.DatabaseID
	l.Client.Settings.FillRandom(databaseID[:])
	if err := storeRecord(ctx, l.Client, l.getRecordName(), databaseID); err != nil {
		return loadRecord{}, err
	}
	return readRecord(ctx, l.Client, l.getRecordName())
}

// HasCreatedDatabase reports whether the existing database is the result of l.
func (l Load) HasCreatedDatabase(ctx context.Context) (bool, error) {
	record, err := readRecord(ctx, l.Client, l.getRecordName())
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	dir, err := directory.OpenDirectory(ctx, l.Client)
	return err == nil && dir.Names.ID == record.databaseID, err
}

// CreateDatabase passes a Writer for each of starts, which ascend from the idempotency namespace, to addVersions.
// It stores no head unless that succeeds. It returns ErrKeyExists if the store holds another database by then.
func (l Load) CreateDatabase(ctx context.Context, starts []string, addVersions func(writers []*Writer, loadTime uint64) error) error {
	record, err := l.createRecord(ctx)
	if err != nil {
		return err
	}
	names, writers := storeio.NewNames(record.databaseID), make([]*Writer, len(starts))
	for index, end := range slices.Concat(starts[1:], []string{""}) {
		writers[index] = NewWriter(ctx, l.Client, names, keyrange.Range{Start: starts[index], End: end})
		defer writers[index].Close()
	}
	callWriters := func(method func(*Writer) error) error {
		return background.RunParallel(ctx, len(writers), func(_ context.Context, index int) error { return method(writers[index]) })
	}
	if err := callWriters((*Writer).enableResume); err != nil {
		return err
	}
	if err := addVersions(writers, record.loadTime); err != nil {
		return err
	}
	if err := callWriters((*Writer).FinishPartition); err != nil {
		return err
	}
	return l.FinishLoad(ctx, names, starts)
}

// BeginLoad returns the names under which all processes of l store their partitions.
func (l Load) BeginLoad(ctx context.Context) (storeio.Names, error) {
	record, err := l.createRecord(ctx)
	return storeio.NewNames(record.databaseID), err
}

// FinishLoad makes the database visible, once the partitions at starts are stored.
func (l Load) FinishLoad(ctx context.Context, names storeio.Names, starts []string) error {
	if err := directory.StoreOrigin(ctx, l.Client, names, l.Origin); err != nil {
		return err
	}
	if err := directory.StoreAncestors(ctx, l.Client, names, l.Ancestors); err != nil {
		return err
	}
	if err := StoreLastTimestamp(ctx, l.Client, names, starts); err != nil {
		return err
	}
	isStored := map[string]bool{}
	for _, start := range starts {
		isStored[names.GetHeadName(head.GetID(start))] = true
	}
	return directory.CreateDatabase(ctx, l.Client, names.ID, append(GetStatusStarts(DefaultStatusPartitionCount), starts...), isStored)
}
