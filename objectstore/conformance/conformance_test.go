package conformance_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/conformance"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/objectstore/filestore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

func requireConformance(t *testing.T, store objectstore.Store) {
	t.Helper()
	report, err := conformance.RunChecks(t.Context(), store, nil)
	if err != nil || len(report.Results) == 0 {
		t.Fatalf("resultCount=%d error=%v", len(report.Results), err)
	}
	for _, result := range report.Results {
		if result.Err != nil {
			t.Errorf("%s: %v", result.Name, result.Err)
		}
	}
}

func TestMemoryStoreConforms(t *testing.T) {
	requireConformance(t, memstore.NewStore())
}

func TestFileStoreConforms(t *testing.T) {
	store, err := filestore.OpenStore(t.TempDir() + "/new/directory")
	if err != nil {
		t.Fatal(err)
	}
	requireConformance(t, store)
}

// Transient faults must not be reported as violations.
func TestFaultStoreConforms(t *testing.T) {
	profile := faultstore.GetStandardProfile()
	profile.LostReplyRate, profile.LostRequestRate, profile.LateRequestRate = 0.03, 0.02, 0.03
	profile.ConflictRate, profile.ThrottleRate, profile.MaxLateDelay = 0.02, 0.02, 30*time.Second
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			t.Logf("seed=%d", seed)
			store := faultstore.NewStore(memstore.NewStore(), profile, seed)
			defer store.Close()
			requireConformance(t, store)
		})
	}
}

// defect is one way in which defectiveStore violates the Store contract.
type defect string

const (
	ignoresIfNoneMatch   defect = "ignores If-None-Match"
	ignoresIfMatch       defect = "ignores If-Match"
	createsOnIfMatch     defect = "creates a missing object on If-Match"
	appliesFailedPut     defect = "applies a PUT that it reports as failed"
	nonAtomicCondition   defect = "evaluates the condition before the write"
	emptyForMissing      defect = "returns an empty body for a missing object"
	truncatesLargeBodies defect = "truncates large bodies"
	foldsCase            defect = "ignores case in names"
	alwaysNotModified    defect = "answers 304 to every conditional GET"
	cachesReads          defect = "serves reads from a cache"
	readsETagAfterBody   defect = "reads the ETag after the body"
	readsETagBeforeBody  defect = "reads the ETag before the body"
	listsDescending      defect = "lists in descending order"
	listsWithoutETags    defect = "lists without ETags"
	listsOnlyFirstPage   defect = "lists only the first page"
	repeatsFirstPage     defect = "ignores the continuation token"
	expiresObjects       defect = "announces lifecycle expiry"
)

// raceWindow is the virtual time between the two steps of a non-atomic request.
const raceWindow = 30 * time.Millisecond

type defectiveStore struct {
	*memstore.Store
	defect defect
	cache  sync.Map // From name to objectstore.Object.
}

func (s *defectiveStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	if s.defect == foldsCase {
		name = strings.ToLower(name)
	}
	object, err := s.Store.GetObject(ctx, name, cachedETag)
	switch {
	case s.defect == emptyForMissing && errors.Is(err, objectstore.ErrNotFound):
		return object, nil
	case err != nil:
	case s.defect == alwaysNotModified && cachedETag != objectstore.NoETag:
		return objectstore.Object{}, objectstore.ErrNotModified
	case s.defect == truncatesLargeBodies:
		object.Body = object.Body[:min(len(object.Body), 1<<20)]
	case s.defect == cachesReads:
		cached, _ := s.cache.LoadOrStore(name, object)
		object = cached.(objectstore.Object)
	case s.defect == readsETagAfterBody, s.defect == readsETagBeforeBody:
		time.Sleep(raceWindow)
		later, err := s.Store.GetObject(ctx, name, objectstore.NoETag)
		if s.defect == readsETagBeforeBody {
			object, later = later, object
		}
		return objectstore.Object{Body: object.Body, ETag: later.ETag}, err
	}
	return object, err
}

func (s *defectiveStore) PutObject(ctx context.Context, name string, body []byte, expectedETag objectstore.ETag) (objectstore.ETag, error) {
	if s.defect == foldsCase {
		name = strings.ToLower(name)
	}
	current, _ := s.Store.GetObject(ctx, name, objectstore.NoETag)
	switch {
	case s.defect == nonAtomicCondition && expectedETag == current.ETag:
		time.Sleep(raceWindow)
		return s.overwriteObject(ctx, name, body)
	case s.defect == ignoresIfNoneMatch && expectedETag == objectstore.NoETag,
		s.defect == ignoresIfMatch && expectedETag != objectstore.NoETag,
		s.defect == createsOnIfMatch && current.ETag == objectstore.NoETag && expectedETag != objectstore.NoETag:
		return s.overwriteObject(ctx, name, body)
	}
	etag, err := s.Store.PutObject(ctx, name, body, expectedETag)
	if s.defect == appliesFailedPut && err != nil {
		_, _ = s.overwriteObject(ctx, name, body)
	}
	return etag, err
}

func (s *defectiveStore) overwriteObject(ctx context.Context, name string, body []byte) (objectstore.ETag, error) {
	for {
		current, _ := s.Store.GetObject(ctx, name, objectstore.NoETag)
		if etag, err := s.Store.PutObject(ctx, name, body, current.ETag); !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return etag, err
		}
	}
}

func (s *defectiveStore) ListObjects(ctx context.Context, prefix, token string) (objectstore.ListPage, error) {
	if s.defect == repeatsFirstPage {
		token = ""
	}
	page, err := s.Store.ListObjects(ctx, prefix, token)
	switch s.defect {
	case listsDescending:
		slices.Reverse(page.Objects)
	case listsOnlyFirstPage:
		page.NextToken = ""
	case listsWithoutETags:
		for index := range page.Objects {
			page.Objects[index].ETag = objectstore.NoETag
		}
	default:
	}
	return page, err
}

// Every defect is detected, and every check detects some defect.
func TestChecksDetectDefectiveStores(t *testing.T) {
	expectedFailures := map[defect][]string{
		ignoresIfNoneMatch:   {"create-existing", "racing-creates"},
		ignoresIfMatch:       {"if-match", "racing-updates", "read-modify-write"},
		createsOnIfMatch:     {"if-match-missing"},
		appliesFailedPut:     {"create-existing", "if-match", "if-match-missing"},
		nonAtomicCondition:   {"racing-creates", "racing-updates", "read-modify-write"},
		emptyForMissing:      {"get-missing"},
		truncatesLargeBodies: {"round-trip"},
		foldsCase:            {"distinct-names"},
		alwaysNotModified:    {"conditional-get"},
		cachesReads:          {"round-trip", "atomic-reads"},
		readsETagAfterBody:   {"atomic-reads"},
		readsETagBeforeBody:  {"atomic-reads"},
		listsDescending:      {"list-prefix", "list-paging"},
		listsWithoutETags:    {"list-prefix"},
		listsOnlyFirstPage:   {"list-paging"},
		repeatsFirstPage:     {"list-paging"},
		expiresObjects:       {"no-expiration"},
	}
	coveredChecks := slices.Concat(slices.Collect(maps.Values(expectedFailures))...)
	for defect, expectedNames := range expectedFailures {
		t.Run(string(defect), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				// Latency makes concurrent requests interleave in virtual time.
				latency := faultstore.Profile{MinLatency: 20 * time.Millisecond, MaxLatency: 80 * time.Millisecond}
				store := faultstore.NewStore(&defectiveStore{Store: memstore.NewStore(), defect: defect}, latency, 1)
				defer store.Close()
				report, err := conformance.RunChecks(t.Context(), store, nil)
				if err != nil {
					t.Fatal(err)
				}
				for _, result := range report.Results {
					if result.Err == nil && slices.Contains(expectedNames, result.Name) {
						t.Errorf("check %s passed, expected a failure", result.Name)
					}
					if !slices.Contains(coveredChecks, result.Name) {
						t.Errorf("no defect exercises the check %s", result.Name)
					}
				}
			})
		})
	}
}

func TestRunChecksReportsInaccessibleStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := faultstore.NewStore(memstore.NewStore(), faultstore.Profile{ThrottleRate: 1}, 1)
		defer store.Close()
		report, err := conformance.RunChecks(t.Context(), store, nil)
		if !errors.Is(err, objectstore.ErrThrottled) || len(report.Results) != 0 {
			t.Fatalf("resultCount=%d error=%v, expected 0 and ErrThrottled", len(report.Results), err)
		}
	})
}

func (s *defectiveStore) GetBucketSettings() (settings objectstore.BucketSettings) {
	if s.defect == expiresObjects {
		settings.Expiration = `rule-id="cleanup"`
	}
	return settings
}
