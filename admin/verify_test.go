package admin_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/objectstore/memstore"
)

// damagedStore serves other content for some objects. nil means missing.
type damagedStore struct {
	objectstore.Store
	bodies map[string][]byte
}

func (s damagedStore) GetObject(ctx context.Context, name string, cachedETag objectstore.ETag) (objectstore.Object, error) {
	body, isDamaged := s.bodies[name]
	switch {
	case !isDamaged:
		return s.Store.GetObject(ctx, name, cachedETag)
	case body == nil:
		return objectstore.Object{}, objectstore.ErrNotFound
	}
	return objectstore.Object{Body: body, ETag: objectstore.ComputeETag(body)}, nil
}

func checkFaults(t *testing.T, store damagedStore, expected ...string) {
	t.Helper()
	report, err := admin.VerifyDatabase(t.Context(), store, admin.VerifyOptions{})
	if err != nil || !slices.EqualFunc(report.Faults, expected, func(fault admin.Fault, name string) bool { return fault.Object == name }) {
		t.Fatalf("faults=%v err=%v, expected faults in %q", report.Faults, err, expected)
	}
}

func loadVersionedRecords(t *testing.T) objectstore.Store {
	return loadPartition(t, generateRecords(8, func(index int) admin.Record {
		record := newRecord(index)
		record.Versions = append(record.Versions, admin.Version{Value: largeValue[:100+index]}, admin.Version{Value: largeValue[:index*20]})
		return record
	}), useSmallThresholds)
}

func TestVerifyNamesEveryDamagedObject(t *testing.T) {
	store := loadVersionedRecords(t)
	verifyDatabase(t, store)
	var previousBody []byte
	var values []string
	for _, info := range listObjects(t, store) {
		if info.Name == "probe" || info.Name == "descriptor-created" || strings.HasPrefix(info.Name, "imports/") {
			continue
		}
		object, err := store.GetObject(t.Context(), info.Name, objectstore.NoETag)
		mustSucceed(t, err)
		flipped := slices.Clone(object.Body)
		flipped[len(flipped)/2] ^= 1
		for _, body := range [][]byte{nil, flipped, object.Body[:len(flipped)-1], reclaimedMarker, previousBody} {
			if body == nil && strings.HasSuffix(info.Name, "/last-loaded-timestamp") {
				continue // The object is optional.
			}
			checkFaults(t, damagedStore{store, map[string][]byte{info.Name: body}}, info.Name)
		}
		// Two versions may have equal values, so only other kinds are misplaced.
		if object.Body[3] == 'V' {
			values = append(values, info.Name)
		} else {
			previousBody = object.Body
		}
	}
	checkFaults(t, damagedStore{store, map[string][]byte{values[0]: nil, values[1]: nil}}, values[0], values[1])
}

func TestVerifyChecksHeadsWithValidChecksums(t *testing.T) {
	store := loadVersionedRecords(t)
	name := findPartition(t, openDatabase(t, store), "key/").Object
	object, err := store.GetObject(t.Context(), name, objectstore.NoETag)
	mustSucceed(t, err)
	for description, damageHead := range map[string]func(*head.Head){
		"overlap":         func(h *head.Head) { h.Keys.End, h.OriginalEnd = "", "" },
		"gap":             func(h *head.Head) { h.Keys.End = "kz" },
		"missing link":    func(h *head.Head) { h.OriginalEnd = "u" },
		"clock":           func(h *head.Head) { h.Clock = 0 },
		"foreign key":     func(h *head.Head) { h.Live[0].Key = "a" },
		"future version":  func(h *head.Head) { h.Live[0].Timestamp = h.Clock + 1 },
		"invalid history": func(h *head.Head) { h.History = append(h.History, head.MakeHistoryEntry(h.Live[0])) },
	} {
		decoded, _, err := head.DecodeHead(keyrange.UserNamespace, object.Body)
		mustSucceed(t, err)
		damageHead(decoded)
		report, err := admin.VerifyDatabase(t.Context(), damagedStore{store, map[string][]byte{name: head.EncodeHead(decoded)}}, admin.VerifyOptions{})
		if err != nil || !slices.ContainsFunc(report.Faults, func(fault admin.Fault) bool { return fault.Object == name }) {
			t.Errorf("%s: faults=%v err=%v, expected a fault in %q", description, report.Faults, err, name)
		}
	}
}

func TestVerifyCreatesNoDatabase(t *testing.T) {
	store := memstore.NewStore()
	if _, err := admin.VerifyDatabase(t.Context(), store, admin.VerifyOptions{}); !errors.Is(err, ledger.ErrDatabaseNotFound) || len(listObjects(t, store)) > 0 {
		t.Fatalf("err=%v, expected ErrDatabaseNotFound and an empty store", err)
	}
}

func findPartition(t *testing.T, db *ledger.DB, key string) admin.PartitionInfo {
	t.Helper()
	inspection, err := admin.InspectDatabase(t.Context(), db)
	mustSucceed(t, err)
	return inspection.Partitions[slices.IndexFunc(inspection.Partitions, func(info admin.PartitionInfo) bool {
		return info.Namespace == admin.NamespaceUser && keyrange.Range{Start: info.Start, End: info.End}.ContainsKey(key)
	})]
}

// withBeforeFlip runs hook between the prewrites and the commit of attempts that do not expire.
func withBeforeFlip(hook func() error) ledger.Option {
	return func(c *config.Config) {
		c.BeforeFlip, c.IntentExpiry = func(context.Context) error { return hook() }, time.Minute
	}
}

func TestInspectReportsLoadAndAbandonedIntent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const writeCount, writeRate, intentAge = 40, 2, 2 * time.Minute
		store := memstore.NewStore()
		db := openDatabase(t, store, ledger.WithStatusPlacement(ledger.ColocatedStatus))
		for range writeCount {
			mustPutValue(t, db, "hot", nil)
			time.Sleep(time.Second / writeRate)
		}
		inspection, err := admin.InspectDatabase(t.Context(), db)
		mustSucceed(t, err)
		hottest := inspection.GetHottestPartitions(1)[0]
		if hottest.Namespace != admin.NamespaceUser || hottest.WriteRate < writeRate*0.8 || hottest.WriteRate > writeRate*1.2 || hottest.LiveEntryCount != 1 {
			t.Errorf("hottest partition is %+v, expected one entry and %d writes/s", hottest, writeRate)
		}
		writer := openDatabase(t, store, ledger.WithStatusPlacement(ledger.DedicatedStatus), withBeforeFlip(func() error { return errDisconnected }))
		if _, err := putValue(t.Context(), writer, "abandoned", nil); !errors.Is(err, errDisconnected) {
			t.Fatalf("err=%v, expected the writer to stop before its commit", err)
		}
		killInstance(writer)
		for round := range 2 { // The first inspection leaves the intent in place.
			time.Sleep(intentAge)
			inspection, err = admin.InspectDatabase(t.Context(), db)
			mustSucceed(t, err)
			intents := inspection.Intents
			if len(intents) != 1 || intents[0].Key != "abandoned" || !intents[0].IsExpired || intents[0].Age != time.Duration(round+1)*intentAge || !strings.Contains(intents[0].Object, "heads/") {
				t.Fatalf("round=%d: intents=%+v", round, intents)
			}
		}
		if rate := inspection.GetHottestPartitions(1)[0].WriteRate; rate > 0.1 {
			t.Errorf("an idle partition has WriteRate=%v", rate)
		}
	})
}
