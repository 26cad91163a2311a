package bench

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/bench/dataset"
)

type operationFunc func(context.Context, *server, *Response) error

func (f operationFunc) executeOperation(ctx context.Context, s *server, response *Response) error {
	return f(ctx, s, response)
}

// replaceOperation returns a wrapper that runs replacement for each Original.
func replaceOperation[Original operation](replacement func(context.Context, *server, *Response, Original) error) func(operation) operation {
	return func(o operation) operation {
		original, matches := o.(Original)
		if !matches {
			return o
		}
		return operationFunc(func(ctx context.Context, s *server, response *Response) error {
			return replacement(ctx, s, response, original)
		})
	}
}

// changeResponse returns a wrapper that falsifies the response of each Original.
func changeResponse[Original operation](change func(*Response)) func(operation) operation {
	return replaceOperation(func(ctx context.Context, s *server, response *Response, o Original) error {
		defer change(response)
		return o.executeOperation(ctx, s, response)
	})
}

// replaceWrites returns a wrapper that commits write instead of each Original.
func replaceWrites[Original operation](write func(*ledger.Tx, *dataset.Dataset, Original)) func(operation) operation {
	return replaceOperation(func(ctx context.Context, s *server, response *Response, o Original) error {
		return s.commitTransaction(ctx, response, func(tx *ledger.Tx) error {
			write(tx, s.data, o)
			return nil
		})
	})
}

// replacePublish writes each part of a publish as often as counts says: the
// slug, which it does not require to be free, the config, the pointer and the event.
func replacePublish(counts [publishPartCount]int) func(operation) operation {
	return replaceWrites(func(tx *ledger.Tx, data *dataset.Dataset, o publishOperation) {
		configKey, version := dataset.GetConfigPrefix(o.Org)+o.ID.String(), []byte(o.ID.String())
		for index, write := range []func(){
			func() { tx.PutValue(dataset.GetSlugKey(o.Slug), version) },
			func() { tx.PutValue(configKey, data.GenerateValue(configKey, dataset.ConfigSize)) },
			func() { tx.PutValue(dataset.GetPointerKey(o.Org, o.Channel), version) },
			func() { tx.AppendValue(dataset.GetEventPrefix(o.Org), data.GenerateEvent(o.ID, o.Channel)) },
		} {
			for range counts[index] {
				write()
			}
		}
	})
}

// Each mutation makes the instances break a promise, which the checks must report.
func TestChecksReportMutations(t *testing.T) {
	dropTimestamps := func(response *Response) { response.Timestamps = nil }
	for _, test := range []struct {
		name, workload  string
		needsReads      bool
		mutation        func(operation) operation
		expectedMessage string
	}{
		{"lost publish", "fleet", false, replacePublish([4]int{}), "is absent"},
		{"lost slug", "fleet", false, replacePublish([4]int{0, 1, 1, 1}), "3 of 4 parts"},
		{"lost config", "fleet", false, replacePublish([4]int{1, 0, 1, 1}), "3 of 4 parts"},
		{"lost pointer", "fleet", false, replacePublish([4]int{1, 1, 0, 1}), "3 of 4 parts"},
		{"lost event", "fleet", false, replacePublish([4]int{1, 1, 1, 0}), "3 of 4 parts"},
		{"doubled event", "fleet", false, replacePublish([4]int{1, 1, 1, 2}), "more than once"},
		{"overwritten slug", "fleet", false, replacePublish([4]int{1, 1, 1, 1}), "owner"},
		{"applied after a definite error", "fleet", false,
			replaceOperation(func(ctx context.Context, s *server, response *Response, o publishOperation) error {
				_ = o.executeOperation(ctx, s, response)
				return ledger.ErrTooLarge
			}), "reported as not applied"},
		{"stale poll", "fleet", true, changeResponse[pollOperation](func(r *Response) { r.ReadTimestamp = 1 }), "already knew"},
		{"incomplete listing", "fleet", true, changeResponse[eventPageOperation](dropTimestamps), "omits"},
		{"incomplete history", "fleet", true, changeResponse[historyOperation](dropTimestamps), "omits"},
		{"unvalidated read", "publish-checked", false, changeResponse[publishOperation](func(r *Response) { r.ReadTimestamp++ }), "follows the version"},
		{"doubled addition", "hot-counter", false, replaceWrites(func(tx *ledger.Tx, data *dataset.Dataset, o usageOperation) {
			tx.InsertValue(o.UsagePrefix+o.ID.String(), data.GenerateValue(o.UsagePrefix+o.ID.String(), dataset.RecordSize))
			tx.AddValue(o.BillingKey, 2*getUsageAmount(o.ID))
		}), "to a total of"},
		{"lost update", "hot-closure", false, replaceWrites(func(tx *ledger.Tx, _ *dataset.Dataset, o incrementOperation) {
			tx.PutValue(o.Keys[0], fmt.Appendf(nil, "1 %s", o.ID))
		}), "after count 1"},
		{"visible abandoned write", "listing", false, replaceWrites(func(tx *ledger.Tx, _ *dataset.Dataset, o abandonOperation) {
			tx.PutValue(o.Keys[0], []byte(abandonedValue))
		}), "abandoned"},
		{"ignored delete", "churn", false, replaceOperation(func(ctx context.Context, s *server, response *Response, o churnOperation) error {
			if o.Change == changeDelete {
				return nil
			}
			return o.executeOperation(ctx, s, response)
		}), "was deleted"},
		{"no progress", "fleet", false,
			replaceOperation(func(context.Context, *server, *Response, publishOperation) error { return ledger.ErrRetryable }), "no publish succeeded"},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			options := newTestOptions(test.workload)
			switch {
			case test.needsReads:
				options.Zipf, options.LoadFactor, options.ReadFactor = 2, 3, 2
			case test.name == "overwritten slug":
				options.LoadFactor, options.ReadFactor = 30, 0
			case test.workload == "listing":
				options.LoadFactor = 1
			case test.workload == "churn":
				options.ReadFactor = 1
			default:
				options.ReadFactor = 0
			}
			result := runVirtual(t, options, silentReporter{}, func(c *virtualCluster) { c.wrapOperation = test.mutation })
			if !slices.ContainsFunc(result.ViolationSamples, func(sample string) bool { return strings.Contains(sample, test.expectedMessage) }) {
				t.Errorf("expected a violation that contains %q, got %s", test.expectedMessage, result.FormatViolations())
			}
		})
	}
}
