package disk

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes a damaged MANIFEST record for the end of that file, and a missing marker file for
// a new database. It then forgets table files, and still replays the latest write-ahead log.
//
// Every batch therefore has a sequence number. It sets the key of that number, and deletes the key
// of its predecessor, except that of batch 1. After a loss of batches that are not the last ones,
// either the key of batch 1 is missing, or that of the batch before the loss is still there.

func encodeSequenceKey(sequenceNumber uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{kindSequenceNumber}, sequenceNumber)
}

// commitBatch numbers batch, and commits it without a sync.
func (d *Disk) commitBatch(batch *pebble.Batch) error {
	d.sequenceMutex.Lock()
	defer d.sequenceMutex.Unlock()
	err := batch.Set(encodeSequenceKey(d.sequenceNumber+1), nil, nil)
	if d.sequenceNumber > 1 {
		err = errors.Join(err, batch.SingleDelete(encodeSequenceKey(d.sequenceNumber), nil))
	}
	if err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	d.sequenceNumber++
	return nil
}

// syncBatches makes every committed batch durable.
func (d *Disk) syncBatches() error { return d.database.LogData(nil, pebble.Sync) }

// loadSequenceNumber returns an error unless the database holds a prefix of its batches.
func (d *Disk) loadSequenceNumber() error {
	iterator, err := d.database.NewIter(&pebble.IterOptions{LowerBound: []byte{kindSequenceNumber}, UpperBound: []byte{kindSequenceNumber + 1}})
	if err != nil {
		return err
	}
	var numbers []uint64
	for iterator.First(); iterator.Valid(); iterator.Next() {
		numbers = append(numbers, binary.BigEndian.Uint64(iterator.Key()[1:]))
	}
	switch err := iterator.Close(); {
	case err != nil:
		return err
	case len(numbers) == 0:
		return d.verifyUsage() // The directory is new, or from a release that numbered no batches.
	case numbers[0] != 1 || len(numbers) > 2:
		return fmt.Errorf("it has lost writes: the stored sequence numbers are %v, expected 1 and at most one other", numbers)
	}
	d.sequenceNumber = numbers[len(numbers)-1]
	return nil
}

// verifyEmpty applies to a database without an Identity, which is a node's first write.
func (d *Disk) verifyEmpty() error {
	iterator, err := d.database.NewIter(nil)
	if err != nil {
		return err
	}
	if iterator.First() {
		err = errors.New("it has lost writes: it holds records but no identity")
	}
	return errors.Join(err, iterator.Close())
}

// verifyUsage compares the objects of each shard with the count and size in its applied state.
func (d *Disk) verifyUsage() error {
	identity, err := d.LoadIdentity()
	if err != nil {
		return err
	}
	if identity.NodeCount == 0 {
		return d.verifyEmpty()
	}
	for number := range identity.NodeCount {
		shard, _, err := d.OpenShard(number, nil)
		if err != nil {
			return err
		}
		var counted Shard
		if err := shard.scanVersions("", "", func(name []byte, version Version) bool {
			counted.countVersion(string(name), version, 1)
			return true
		}); err != nil {
			return err
		}
		if counted.usage != shard.usage {
			return fmt.Errorf("it has lost writes: shard %d holds %+v, expected %+v", number, counted.usage, shard.usage)
		}
	}
	return nil
}
