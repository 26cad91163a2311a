package guard_test

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/objectstore/internal/guard"
)

const pageCount = 50

// newDetector returns a detector whose listing has pageCount pages of one second each, and no version.
func newDetector(listedCount *int) *guard.VersionDetector {
	return guard.NewVersionDetector(func(ctx context.Context, token string) (page guard.VersionPage, err error) {
		if err := background.SleepFor(ctx, time.Second); err != nil {
			return page, err
		}
		*listedCount++
		if index, _ := strconv.Atoi(token); index+1 < pageCount {
			page.NextToken = strconv.Itoa(index + 1)
		}
		return page, nil
	})
}

func TestScanContinuesAfterTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var listedCount int
		detector, endedAt, err := newDetector(&listedCount), time.Now(), context.DeadlineExceeded
		for attemptCount := 0; attemptCount < 3 && errors.Is(err, context.DeadlineExceeded); attemptCount++ {
			ctx, cancel := context.WithTimeout(t.Context(), 20500*time.Millisecond)
			err = detector.ScanVersions(ctx, endedAt)
			cancel()
		}
		if err != nil || listedCount != pageCount {
			t.Errorf("err=%v listedCount=%d, expected nil and %d", err, listedCount, pageCount)
		}
	})
}

func TestLaterScansShareOneNewListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var listedCount int
		var scans sync.WaitGroup
		detector := newDetector(&listedCount)
		for range 20 {
			scans.Go(func() {
				if err := detector.ScanVersions(t.Context(), time.Now()); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Second)
		}
		if scans.Wait(); listedCount != 2*pageCount {
			t.Errorf("listedCount=%d, expected %d", listedCount, 2*pageCount)
		}
	})
}

// No caller has the time for a whole page, as after a long wait for the lock.
func TestScanProgressesThroughCallsThatAreShorterThanPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var listedCount int
		detector, endedAt, err := newDetector(&listedCount), time.Now(), context.DeadlineExceeded
		for attemptCount := 0; attemptCount < 4*pageCount && errors.Is(err, context.DeadlineExceeded); attemptCount++ {
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			err = detector.ScanVersions(ctx, endedAt)
			cancel()
		}
		if err != nil {
			t.Errorf("err=%v, expected nil", err)
		}
	})
}
