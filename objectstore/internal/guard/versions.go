package guard

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-fleet/ledger/internal/base/failure"
	"github.com/nuvola-fleet/ledger/objectstore"
)

// pageTimeout bounds the request for one page of versions.
const pageTimeout = time.Minute

// VersionPage is one page of the listing of a store's object versions.
type VersionPage struct {
	HasVersions bool
	// NextToken is empty on the last page.
	NextToken string
}

// VersionDetector knows whether a store keeps overwritten content, from replies and from a listing.
type VersionDetector struct {
	isVersioned atomic.Bool
	listPage    func(ctx context.Context, token string) (VersionPage, error)

	// lock guards the fields below. It is a mutex whose wait a context ends.
	lock *semaphore.Weighted
	// startedAt and token describe the listing in progress. token is empty if there is none.
	startedAt time.Time
	token     string
	// verifiedAt is the start of the last complete listing.
	verifiedAt time.Time
}

// NewVersionDetector returns a VersionDetector that lists with listPage, whose token is empty for the first page.
func NewVersionDetector(listPage func(ctx context.Context, token string) (VersionPage, error)) *VersionDetector {
	return &VersionDetector{listPage: listPage, lock: semaphore.NewWeighted(1)}
}

// RecordVersion records that a reply has shown a version.
func (d *VersionDetector) RecordVersion() { d.isVersioned.Store(true) }

// IsVersioned reports whether a reply or a listing has shown a version.
func (d *VersionDetector) IsVersioned() bool { return d.isVersioned.Load() }

// ScanVersions returns when IsVersioned is true, or a listing that started at minStartTime or later has found no version.
// Concurrent calls share a listing, and a call that follows a timeout continues it. A refused listing
// gives ErrVersionedBucket, because it does not show that there is no version.
func (d *VersionDetector) ScanVersions(ctx context.Context, minStartTime time.Time) error {
	for {
		if err := d.lock.Acquire(ctx, 1); err != nil {
			return err
		}
		if d.IsVersioned() || !d.verifiedAt.IsZero() && !d.verifiedAt.Before(minStartTime) {
			d.lock.Release(1)
			return nil
		}
		// A page outlives its caller, whose wait for the lock may have left too little time for any page.
		result := make(chan error, 1)
		go func() {
			defer d.lock.Release(1)
			pageContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), pageTimeout)
			defer cancel()
			result <- d.scanPage(pageContext)
		}()
		select {
		case err := <-result:
			if err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// scanPage needs the lock.
func (d *VersionDetector) scanPage(ctx context.Context) error {
	if d.token == "" {
		d.startedAt = time.Now()
	}
	page, err := d.listPage(ctx, d.token)
	if errors.Is(err, objectstore.ErrRejected) {
		d.token = "" // The server may have refused that token.
		return fmt.Errorf("the database no longer has the erased values, but cannot check whether %w: %w", failure.ErrVersionedBucket, err)
	}
	if err != nil {
		return err
	}
	if d.token = page.NextToken; page.HasVersions {
		d.RecordVersion()
	} else if d.token == "" {
		d.verifiedAt = d.startedAt
	}
	return nil
}
