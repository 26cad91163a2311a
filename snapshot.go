package ledger

import (
	"context"
	"fmt"

	"github.com/nuvola-fleet/ledger/internal/format/head"
)

// Snapshot is the state of the database after all commits at or below one timestamp. Every read returns that
// state, once and without validation, or ErrHistoryUnavailable if an erasure or a retention policy has removed it.
//
// It is a Reader, also for package table. Its reads use the context that opened it, and a failed one can be
// repeated. It is safe for concurrent use. It holds no lock and no data, so it needs no closing.
type Snapshot struct {
	ctx       context.Context
	db        *DB
	timestamp Timestamp
}

// OpenSnapshot returns the snapshot of one instant during the call, at any clock offset: it has every commit that was
// visible before that instant, and none that began after it. It takes up to one PUT per partition, or three while
// the database is being written. OpenSnapshotAt with DB.GetTimestamp takes no request.
func (db *DB) OpenSnapshot(ctx context.Context) (*Snapshot, error) {
	timestamp, err := db.getEngine().SelectPresent(ctx)
	if err != nil {
		return nil, err
	}
	return db.OpenSnapshotAt(ctx, Timestamp(max(timestamp, 1)))
}

// OpenSnapshotAt returns the snapshot at timestamp, which any instance may have chosen. It sends no request. As with
// AsOf, its reads fail if timestamp is in the future or below the available history.
func (db *DB) OpenSnapshotAt(ctx context.Context, timestamp Timestamp) (*Snapshot, error) {
	if timestamp == 0 || timestamp > head.MaxTimestamp {
		return nil, fmt.Errorf("%w: the timestamp of the snapshot is %d, expected 1 to %d", ErrInvalidArgument, timestamp, uint64(head.MaxTimestamp))
	}
	return &Snapshot{ctx, db, timestamp}, nil
}

// GetTimestamp returns the present in timestamp order: acknowledged commits are at or below it, and commits that begin
// later are above it. That holds in this instance, and across instances whose clocks agree. It waits for no request.
// An instance that has replaced its clock by the store's waits up to 2 s, as its commits do.
// In peer mode, it waits until a new instance has measured the other members' clocks. In an outage that wait
// ends after the operation timeout, and the result holds if this instance's clock is within half of that timeout of theirs.
func (db *DB) GetTimestamp() Timestamp { return Timestamp(db.getEngine().GetRunner().GetTimestamp()) }

// GetTimestamp returns the timestamp of the snapshot. It selects the same state in OpenSnapshotAt, and in AsOf for
// pages, scans and exports. As FeedOptions.After, it selects exactly the changes that the snapshot lacks.
func (s *Snapshot) GetTimestamp() Timestamp { return s.timestamp }

// RunReadTransaction calls run with the state of the snapshot. Its reads share the heads that they load.
func (s *Snapshot) RunReadTransaction(run func(tx *ReadTx) error) error {
	return s.db.RunReadTransaction(s.ctx, run, AsOf(s.timestamp))
}

// GetValue returns the value of key, or ErrNotFound.
func (s *Snapshot) GetValue(key string) ([]byte, error) { return getValue(s.GetEntry(key)) }

// GetEntry returns the version of key, or ErrNotFound.
func (s *Snapshot) GetEntry(key string) (Entry, error) {
	return s.db.GetEntry(s.ctx, key, AsOf(s.timestamp))
}

// GetEntries reads keys in parallel and returns one Entry for each.
func (s *Snapshot) GetEntries(keys ...string) (entries []Entry, err error) {
	err = s.RunReadTransaction(func(tx *ReadTx) (err error) {
		entries, err = tx.GetEntries(keys...)
		return err
	})
	return entries, err
}

// GetRange returns the first query.Limit entries of query or, if that is 0, all of them, or ErrTooLarge above MaxPageSize.
func (s *Snapshot) GetRange(query Query) ([]Entry, error) {
	return s.db.GetRange(s.ctx, query, AsOf(s.timestamp))
}
