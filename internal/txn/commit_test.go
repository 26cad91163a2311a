package txn

import (
	"context"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/conflict"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/partitiontest"
	_ "github.com/nuvola-fleet/ledger/internal/lab/racetest"
)

// writeKeys returns a closure that adds 1 to each key that ends in "+", and puts the others.
func writeKeys(keys ...string) func(*Transaction) error {
	return func(t *Transaction) error {
		for _, key := range keys {
			write := head.Write{Key: keyrange.UserNamespace + key, Value: "1"}
			if strings.HasSuffix(key, "+") {
				write = head.Write{Operation: head.OperationAdd, Key: write.Key, Delta: 1, Maximum: 1 << 40}
			}
			t.AddWrite(write)
		}
		return nil
	}
}

func getWrittenKeys(parts ...*part) (keys []string) {
	for _, p := range parts {
		for _, write := range p.writes {
			keys = append(keys, strings.TrimPrefix(write.Key, keyrange.UserNamespace))
		}
	}
	return keys
}

func TestPlanAssignsEachWriteToOneRequest(t *testing.T) {
	for name, test := range map[string]struct {
		isDedicated                           bool
		earlierKeys                           []string
		expectedCommitted, expectedPrewritten []string
	}{
		"one partition":    {expectedCommitted: []string{"a1", "a2"}},
		"most writes":      {expectedCommitted: []string{"b1", "b2"}, expectedPrewritten: []string{"a", "c"}},
		"add":              {expectedCommitted: []string{"a+"}, expectedPrewritten: []string{"b1", "b2"}},
		"contended add":    {earlierKeys: []string{"a+"}, expectedCommitted: []string{"a+"}, expectedPrewritten: []string{"b+", "b1"}},
		"dedicated status": {isDedicated: true, expectedPrewritten: []string{"a", "b1", "b2"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				manager := partitiontest.OpenManager(t, partitiontest.CreateStore(t, "b", "c"), func(c *config.Config) { c.DedicatedStatus = test.isDedicated })
				runner := NewRunner(conflict.NewResolver(manager))
				if _, err := runner.RunTransaction(t.Context(), nil, writeKeys(test.earlierKeys...)); err != nil {
					t.Fatal(err)
				}
				c := runner.newCall(nil)
				transaction := &Transaction{call: c, writes: map[string][]head.Write{}}
				_ = writeKeys(slices.Concat(test.expectedCommitted, test.expectedPrewritten)...)(transaction)
				a := c.newAttempt()
				if err := a.choosePlan(t.Context(), transaction, items{writes: transaction.getWrites()}); err != nil {
					t.Fatal(err)
				}
				committed, prewritten := getWrittenKeys(a.plan.commit), getWrittenKeys(a.plan.prewrites...)
				if !slices.Equal(committed, test.expectedCommitted) || !slices.Equal(prewritten, test.expectedPrewritten) {
					t.Errorf("committed=%q prewritten=%q, expected %q and %q", committed, prewritten, test.expectedCommitted, test.expectedPrewritten)
				}
			})
		})
	}
}

func TestIntentsExistFromPrewriteUntilResolve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := partitiontest.CreateStore(t, "b", "c")
		observer := partitiontest.OpenManager(t, store)
		var intentCounts []int
		countIntents := func(context.Context) error {
			for _, key := range []string{"a", "b", "c"} {
				intentCounts = append(intentCounts, len(partitiontest.LoadHead(t, observer, key).Intents))
			}
			return nil
		}
		manager := partitiontest.OpenManager(t, store, func(c *config.Config) { c.BeforeFlip = countIntents })
		if _, err := NewRunner(conflict.NewResolver(manager)).RunTransaction(t.Context(), nil, writeKeys("a", "b1", "b2", "c")); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		_ = countIntents(t.Context())
		if expected := []int{1, 0, 1, 0, 0, 0}; !slices.Equal(intentCounts, expected) {
			t.Errorf("intentCounts=%v before and after the commit, expected %v", intentCounts, expected)
		}
	})
}
