package scenario_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/scenario"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// filteredStore fails the PUTs for which checkPut returns an error.
type filteredStore struct {
	objectstore.Store
	checkPut func(expectedETag objectstore.ETag) error
}

func (s filteredStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if err := s.checkPut(expectedETag); err != nil {
		return objectstore.NoETag, err
	}
	return s.Store.PutObject(ctx, name, body, expectedETag)
}

// requireKnownFailure checks that run fails with expected, long before its deadline and with a known outcome.
func (c *cluster) requireKnownFailure(writer *instance, run closure, expected error) {
	c.t.Helper()
	startedAt := time.Now()
	_, err := writer.RunTransaction(c.t.Context(), run)
	if elapsed := time.Since(startedAt); !errors.Is(err, expected) || errors.Is(err, ledger.ErrUnknownOutcome) || elapsed > 10*scenario.RoundTrip {
		c.t.Fatalf("err=%v after %v, expected %q with a known outcome within 10 round trips", err, elapsed, expected)
	}
}

func TestStoreIsProbedWhenWritePermissionArrives(t *testing.T) {
	for _, isUnsafe := range []bool{false, true} {
		runScenario(t, nil, func(c *cluster) {
			c.operator.commitValues("a=1")
			var mayWrite atomic.Bool
			store := filteredStore{laxStore{Store: c.store, ignoresIfMatch: isUnsafe}, func(objectstore.ETag) error {
				if !mayWrite.Load() {
					return objectstore.ErrRejected
				}
				return nil
			}}
			writer, err := (&cluster{t: c.t, store: store}).tryOpenInstance()
			requireNoError(c.t, err)
			writer.requireValues("a=1")
			c.requireKnownFailure(writer, putValues("a=2"), objectstore.ErrRejected)
			mayWrite.Store(true)
			if isUnsafe {
				c.requireKnownFailure(writer, putValues("a=3"), ledger.ErrUnsafeStore)
				c.requireValues("a=1")
			} else {
				writer.commitValues("a=3")
				c.requireHistory("a", "1", "3")
			}
		})
	}
}

func TestStoreThatRefusesTrueConditionIsReported(t *testing.T) {
	for refusal, expected := range map[error]error{
		objectstore.ErrPreconditionFailed: ledger.ErrUnsafeStore,
		objectstore.ErrRejected:           objectstore.ErrRejected,
	} {
		runScenario(t, nil, func(c *cluster) {
			refuseIfMatch := func(expectedETag objectstore.ETag) error {
				if expectedETag != objectstore.NoETag {
					return refusal
				}
				return nil
			}
			empty := memstore.NewStore()
			requireErrorIs(c.t, getError(ledger.OpenDatabase(c.t.Context(), filteredStore{empty, refuseIfMatch})), expected)
			requireErrorIs(c.t, getError(ledger.OpenDatabase(c.t.Context(), empty, ledger.WithoutCreate())), ledger.ErrDatabaseNotFound)

			// A database that was copied into such a store can still be read.
			c.operator.commitValues("a=1")
			writer, err := (&cluster{t: c.t, store: filteredStore{c.store, refuseIfMatch}}).tryOpenInstance()
			requireNoError(c.t, err)
			c.requireKnownFailure(writer, putValues("a=2"), expected)
			writer.requireValues("a=1")
		})
	}
}

func TestRejectedPutHasKnownOutcome(t *testing.T) {
	openDirectWriter := func(c *cluster) *instance { return c.openInstance() }
	openPostingWriter := func(c *cluster) *instance {
		writer, _ := c.openEarlyWriter()
		return writer
	}
	for name, test := range map[string]struct {
		openWriter func(*cluster) *instance
		keys       []string
	}{
		"one partition":  {openDirectWriter, []string{"a"}},
		"two partitions": {openDirectWriter, []string{"a", "b"}},
		"outbox":         {openPostingWriter, []string{"a"}},
		"early commit":   {openPostingWriter, []string{"a", "b"}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, threePartitions, func(c *cluster) {
				writer := test.openWriter(c)
				rejections := writer.FailRequests(matchPut, objectstore.ErrRejected)
				c.requireKnownFailure(writer, incrementValues(test.keys...), objectstore.ErrRejected)
				rejections.StopMatching()
				time.Sleep(time.Second)
				writer.commitTransaction(incrementValues(test.keys...))
				c.requireHistory("a", "1")
			})
		})
	}
}

// The permission is revoked while the first copy of the PUT is still in the network.
func TestRejectionAfterUnansweredPutHasUnknownOutcome(t *testing.T) {
	for _, firstError := range []error{nil, errors.New("connection reset")} {
		runScenario(t, nil, func(c *cluster) {
			writer := c.openInstance()
			first := writer.FailRequests(scenario.MatchFirst(matchPut), firstError)
			writer.FailRequests(matchPut, objectstore.ErrRejected)
			err := getError(writer.RunTransaction(c.t.Context(), putValues("a=1")))
			requireErrorIs(c.t, err, ledger.ErrUnknownOutcome)
			requireErrorIs(c.t, err, objectstore.ErrRejected)
			first.ReleaseRequests()
			c.requireValues("a=1")
		})
	}
}

func TestRejectionAfterStoredPostingHasUnknownOutcome(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		writer, combiner := c.openEarlyWriter()
		combined := combiner.SuspendRequests(c.matchHead(scenario.MethodPut, "a"))
		first := writer.startTransaction(putValues("a=1"))
		c.waitForMatch(combined)
		writer.FailRequests(matchPut, objectstore.ErrRejected)
		c.requireKnownFailure(writer, putValues("a2=1"), objectstore.ErrRejected)
		requireErrorIs(c.t, getError(first.waitForResult()), ledger.ErrUnknownOutcome)
		combined.ReleaseRequests()
		c.requireValues("a=1", "a2="+absent)
	})
}

func TestTimeoutNamesLastStoreError(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		member := c.openInstance()
		member.commitValues("a=1")
		requireCause := func(call func(context.Context) error) {
			ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
			defer cancel()
			if err := call(ctx); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "bad gateway") {
				c.t.Errorf("err=%v, expected a timeout that names the store error", err)
			}
		}
		member.FailRequests(matchPut, errors.New("bad gateway"))
		requireCause(func(ctx context.Context) error { return getError(member.RunTransaction(ctx, putValues("a=2"))) })
		member.FailRequests(matchGet, errors.New("bad gateway"))
		var readers sync.WaitGroup
		for range 20 { // Most of them wait for a shared GET.
			readers.Go(func() { requireCause(func(ctx context.Context) error { return getError(member.GetValue(ctx, "a")) }) })
		}
		readers.Wait()
	})
}

func TestCombinerLogsFailedListings(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		var log bytes.Buffer
		combiner := c.openInstance(withCombining, ledger.WithLogger(slog.New(slog.NewTextHandler(&log, nil))))
		combiner.FailRequests(func(request scenario.Request) bool { return request.Method == scenario.MethodList }, objectstore.ErrRejected)
		c.markHot("a")
		combiner.commitValues("a=1")
		time.Sleep(time.Second)
		requireNoError(c.t, combiner.Close(c.t.Context()))
		requireEqual(c.t, "recordCount", strings.Count(log.String(), `task="list outboxes"`), 1)
		requireEqual(c.t, "hasCause", strings.Contains(log.String(), objectstore.ErrRejected.Error()), true)
		requireEqual(c.t, "countsEveryFailure", combiner.getCounter("background:failed") > 10, true)
	})
}

func TestFailedReclaimIsNotCountedAsDone(t *testing.T) {
	runScenario(t, nil, func(c *cluster) {
		c.operator.commitValues("a=1")
		writer := c.openInstance()
		writer.FailRequests(func(request scenario.Request) bool {
			return matchObjectPut(request) && request.ETag != objectstore.NoETag
		}, objectstore.ErrRejected)
		requireErrorIs(c.t, getError(writer.RunTransaction(c.t.Context(), insertValue("a", strings.Repeat("v", 200_000)))), ledger.ErrKeyExists)
		time.Sleep(time.Second)
		requireEqual(c.t, "reclaimedCount", writer.getCounter("maintenance:reclaimed"), 0)
		writer.requireEvent("background:failed")
	})
}
