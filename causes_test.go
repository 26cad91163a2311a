package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/ledgertest"
	"github.com/nuvola-fleet/ledger/objectstore/faultstore"
	"github.com/nuvola-fleet/ledger/table"
)

var quotas = table.NewTable[string, int]("quotas", table.InGroup(table.NewGroup[string]("tenants")))

func getFixedProfile(latency time.Duration) faultstore.Profile {
	return faultstore.Profile{MinLatency: latency, MaxLatency: latency}
}

// raiseQuota calls afterRead between its read and its write.
func raiseQuota(ctx context.Context, db *ledger.DB, tenant string, timeout time.Duration, afterRead func()) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		quota, err := quotas.GetRecord(tx, tenant)
		if err != nil && !errors.Is(err, ledger.ErrNotFound) {
			return err
		}
		afterRead()
		quotas.PutRecord(tx, tenant, quota.Value+1)
		return nil
	})
	return err
}

func putWithTimeout(ctx context.Context, db *ledger.DB, key string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
		tx.PutValue(key, nil)
		return nil
	})
	return err
}

func requireCause(t *testing.T, err error, expected ledger.DelayCause, expectedPattern string) {
	t.Helper()
	hasClass := errors.Is(err, ledger.ErrRetryable) != errors.Is(err, ledger.ErrUnknownOutcome)
	if cause := ledger.GetDelayCause(err); !hasClass || cause != expected || !regexp.MustCompile(expectedPattern).MatchString(err.Error()) {
		t.Errorf("cause=%q err=%v, expected %q, a match of %q, and either ErrRetryable or ErrUnknownOutcome", cause, err, expected, expectedPattern)
	}
}

func TestTimeoutOnHotRecordNamesItsKey(t *testing.T) {
	for _, usesPeers := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const instanceCount, writerCount = 3, 24
			database := ledgertest.NewDatabase(t)
			var instances []*ledgertest.Instance
			for range instanceCount {
				if usesPeers {
					instances = append(instances, database.OpenPeers(1)[0].Instance)
				} else {
					instances = append(instances, database.OpenInstance())
				}
			}
			for _, instance := range instances {
				instance.SetProfile(getFixedProfile(20 * time.Millisecond))
				if err := raiseQuota(t.Context(), instance.DB, "acme", time.Minute, func() {}); err != nil {
					t.Fatal(err)
				}
			}
			errs := make([]error, writerCount)
			var writers sync.WaitGroup
			for index := range errs {
				writers.Go(func() {
					errs[index] = raiseQuota(t.Context(), instances[index%instanceCount].DB, "acme", 3*time.Second, func() { time.Sleep(200 * time.Millisecond) })
				})
			}
			writers.Wait()
			if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) == 0 {
				t.Fatalf("usesPeers=%v: no call has failed", usesPeers)
			}
			for _, err := range errs {
				requireCause(t, err, ledger.CauseContention, `conflicts over tenants/quotas \("acme"\), with attempt count [1-9]`)
			}
		})
	}
}

func TestTimeoutOnSlowStoreNamesItsLatency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		instance := ledgertest.NewDatabase(t).OpenInstance()
		instance.SetProfile(getFixedProfile(2 * time.Second))
		requireCause(t, putWithTimeout(t.Context(), instance.DB, "key", 3*time.Second), ledger.CauseSlowStore, `waiting for the store.*store latency 2s$`)
	})
}

func TestTimeoutAtOwnerNamesTheMemberUnlessTheStoreIsSlowForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := ledgertest.NewDatabase(t)
		owner, client := database.OpenPeers(1)[0], database.OpenPeers(1, ledger.WithoutPeerWork())[0]
		location, err := admin.LocateKey(t.Context(), client.DB, admin.NamespaceUser, "key")
		if err = errors.Join(err, putWithTimeout(t.Context(), client.DB, "key", time.Minute)); err != nil {
			t.Fatal(err)
		}
		getValue := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			_, err := client.GetValue(ctx, "key")
			return err
		}
		owner.SetProfile(getFixedProfile(220 * time.Millisecond))
		requireCause(t, getValue(), ledger.CauseSlowMember, "waiting for member "+regexp.QuoteMeta(location.Owner)+` \(step read_head, partition [0-9a-f]{16}\)`)

		client.SetProfile(getFixedProfile(220 * time.Millisecond))
		time.Sleep(10 * time.Second) // The client reads the roster.
		requireCause(t, getValue(), ledger.CauseSlowStore, "store latency 220ms$")
	})
}

func TestTimeoutInThrottledInstanceNamesItsCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lag = 400 * time.Millisecond
		instance := ledgertest.NewDatabase(t).OpenPeers(1, func(settings *config.Config) {
			settings.MeasureLag = func(ctx context.Context, interval time.Duration) time.Duration {
				return lag + background.MeasureSchedulingDelay(ctx, interval+lag)
			}
		})[0]
		instance.SetProfile(getFixedProfile(lag)) // A throttled process receives its replies late.
		time.Sleep(30 * time.Second)
		requireCause(t, putWithTimeout(t.Context(), instance.DB, "key", lag/2), ledger.CauseOverloadedInstance, "wait 400ms for a CPU")
	})
}

func TestTimeoutInClosureBlamesNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		db := ledgertest.OpenDatabase(t)
		requireCause(t, raiseQuota(t.Context(), db, "acme", time.Second, func() { time.Sleep(2 * time.Second) }), ledger.CauseOther, "spent 2s of 2s outside requests")
		if _, err := db.GetValue(t.Context(), "absent"); ledger.GetDelayCause(err) != "" {
			t.Errorf("err=%v, expected no cause", err)
		}
	})
}

func TestSpanHasConflictKeyOnlyWithOption(t *testing.T) {
	for expectedKey, options := range map[string][]ledger.Option{"": nil, `tenants/quotas ("acme")`: {ledger.WithKeysInTraces()}} {
		synctest.Test(t, func(t *testing.T) {
			sink, database := newTelemetrySink(), ledgertest.NewDatabase(t)
			observed, rival := database.OpenInstance(append(sink.options, options...)...), database.OpenInstance()
			raise := func(db *ledger.DB, afterRead func()) {
				if err := raiseQuota(t.Context(), db, "acme", time.Minute, afterRead); err != nil {
					t.Error(err)
				}
			}
			raise(observed.DB, func() {}) // It registers the table.
			observed.SetProfile(getFixedProfile(20 * time.Millisecond))
			sink.spans.Reset()
			raise(observed.DB, sync.OnceFunc(func() { raise(rival.DB, func() {}) }))

			attributes := map[string]string{}
			for _, attribute := range sink.spans.GetSpans()[0].Attributes {
				attributes[string(attribute.Key)] = fmt.Sprint(attribute.Value.AsInterface())
			}
			location, err := admin.LocateKey(t.Context(), rival.DB, admin.NamespaceTable, "")
			if err != nil {
				t.Fatal(err)
			}
			for name, expected := range map[string]string{
				"ledger.partition": location.ID, "ledger.tables": "[tenants/quotas]", "ledger.attempt_count": "2",
				"ledger.conflict.table": "tenants/quotas", "ledger.conflict.key": expectedKey,
			} {
				if attributes[name] != expected {
					t.Errorf("%s=%q, expected %q", name, attributes[name], expected)
				}
			}
			if text := fmt.Sprintf("%+v", sink.spans.GetSpans()); expectedKey == "" && strings.Contains(text, "acme") {
				t.Errorf("the spans contain a key:\n%s", text)
			}
		})
	}
}
