package scenario_test

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/nuvola-fleet/ledger"
)

func mergeOperand(value []byte, _ bool, operand []byte) ([]byte, error) {
	switch string(operand) {
	case "error":
		return nil, errors.New("refused")
	case "panic":
		panic("application bug")
	case "oversized":
		return make([]byte, ledger.MaxMergeSize+1), nil
	}
	return append(value, operand...), nil
}

// Each case runs on a key in a tree, in a transaction that also writes another partition.
func TestConditionalOperations(t *testing.T) {
	compareAndSet := func(expected string) func(*ledger.Tx) {
		return func(tx *ledger.Tx) { tx.CompareAndSetValue("a", []byte(expected), []byte("set")) }
	}
	add := func(delta, minimum, maximum int64) func(*ledger.Tx) {
		return func(tx *ledger.Tx) { tx.AddBoundedValue("a", delta, minimum, maximum) }
	}
	merge := func(operand string) func(*ledger.Tx) {
		return func(tx *ledger.Tx) { tx.MergeValue("a", "operand", 1, []byte(operand)) }
	}
	const failed = "<failed>"
	cases := []struct {
		initial  string
		write    func(*ledger.Tx)
		expected string
	}{
		{"x", compareAndSet("x"), "set"},
		{"x", compareAndSet("y"), failed},
		{"", compareAndSet(""), "set"},
		{absent, compareAndSet(""), failed},
		{largeValue, compareAndSet(largeValue), "set"},
		{largeValue, compareAndSet(largeValue[1:]), failed},
		{absent, add(-3, -3, 0), "-3"},
		{"5", add(0, 5, 5), "5"},
		{"5", add(1, 0, 5), failed},
		{"5", add(-6, 0, 5), failed},
		{"1", add(math.MaxInt64, math.MinInt64, math.MaxInt64), failed},
		{"-1", add(math.MinInt64, math.MinInt64, math.MaxInt64), failed},
		{"five", add(1, 0, 9), failed},
		{"x", merge("y"), "xy"},
		{"x", merge("error"), failed},
		{"x", merge("panic"), failed},
		{"x", merge("oversized"), failed},
		{largeValue, merge("y"), failed},
	}
	runInBothPlacements(t, threePartitions, func(c *cluster) {
		for index, test := range cases {
			c.operator.commitValues("a="+test.initial, "b=before")
			c.flushHead("a")
			_, err := c.openInstance().RunTransaction(c.t.Context(), func(tx *ledger.Tx) error {
				test.write(tx)
				return putValues("b=after")(tx)
			})
			var condition *ledger.ConditionError
			switch {
			case test.expected != failed && err == nil:
				c.requireValues("a="+test.expected, "b=after")
			case test.expected == failed && errors.Is(err, ledger.ErrConditionFailed) && errors.As(err, &condition) && condition.Key == "a":
				c.requireValues("a="+test.initial, "b=before")
			default:
				c.t.Errorf("case %d: err=%v, expected %q", index, err, test.expected)
			}
		}
	}, ledger.WithMergeFunction("operand", 1, mergeOperand))
}

func formatModel(model map[string]int, query ledger.Query) string {
	var pairs []string
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if strings.HasPrefix(key, query.Prefix) {
			pairs = append(pairs, key+"="+strconv.Itoa(model[key]))
		}
	}
	if query.Reverse {
		slices.Reverse(pairs)
	}
	return joinPairs(pairs[:min(query.Limit, len(pairs))])
}

// Pages merge the stored keys of three partitions with the transaction's puts, deletes and adds.
func TestRangeReadSeesOwnWrites(t *testing.T) {
	runScenario(t, threePartitions, func(c *cluster) {
		keys := slices.Concat(formatKeys("a%d", 4), formatKeys("b%d", 4), formatKeys("c%d", 4))
		committed := map[string]int{}
		for seed := range uint64(50) {
			var model map[string]int
			c.operator.commitTransaction(func(tx *ledger.Tx) error {
				random := rand.New(rand.NewPCG(seed, 0))
				model = maps.Clone(committed)
				for range 8 {
					switch key := keys[random.IntN(len(keys))]; random.IntN(3) {
					case 0:
						model[key] = random.IntN(10)
						tx.PutValue(key, []byte(strconv.Itoa(model[key])))
					case 1:
						delete(model, key)
						tx.DeleteValue(key)
					default:
						model[key]++
						tx.AddValue(key, 1)
					}
					query := ledger.Query{Prefix: []string{"", "b"}[random.IntN(2)], Reverse: random.IntN(2) == 0, Limit: 1 + random.IntN(6)}
					entries, err := tx.GetRange(query)
					requireNoError(c.t, err)
					requireEqual(c.t, "page", formatEntries(entries), formatModel(model, query))
				}
				return nil
			})
			committed = model
		}
		requireEqual(c.t, "state", c.operator.scanDatabase(), formatModel(committed, ledger.Query{Limit: len(keys)}))
	})
}
