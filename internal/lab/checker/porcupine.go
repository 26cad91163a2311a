package checker

import (
	"slices"

	"github.com/anishathalye/porcupine"
)

const (
	// maxPorcupineTransactionCount is the length of the longest history that Porcupine gets.
	maxPorcupineTransactionCount = 1000
	// maxPorcupineStepCount bounds the search, which is exponential in the
	// concurrency. Unlike a timeout, it gives the same verdict on every machine.
	maxPorcupineStepCount = 100_000
)

// checkWithPorcupine checks that the transactions are linearizable as operations
// on the whole database, which is strict serializability. Unlike the dependency
// graph, it tries every candidate of an observation. A state is the current
// version index of each key.
func (c *checker) checkWithPorcupine(transactions []*transaction) {
	if len(transactions) > maxPorcupineTransactionCount {
		return
	}
	keyIndexes := make(map[string]int, len(c.keys))
	for index, key := range c.keys {
		keyIndexes[key] = index
	}
	stepCount := 0
	model := porcupine.Model{
		Init:  func() any { return make([]int, len(c.keys)) },
		Equal: func(a, b any) bool { return slices.Equal(a.([]int), b.([]int)) },
		Step: func(state, input, _ any) (bool, any) {
			if stepCount++; stepCount > maxPorcupineStepCount {
				return false, nil
			}
			return applyTransaction(state.([]int), input.(*transaction), keyIndexes)
		},
	}
	history := make([]porcupine.Operation, len(transactions))
	for index, t := range transactions {
		history[index] = porcupine.Operation{Input: t, Call: int64(t.start), Return: int64(t.getEnd())}
	}
	switch {
	case porcupine.CheckOperations(model, history):
		c.report.Counters[CounterPorcupineVerified]++
	case stepCount > maxPorcupineStepCount:
		c.report.Counters[CounterPorcupineUndecided]++
	default:
		c.addViolation(RuleSerializability, nil, "Porcupine found no serial order of %d transactions that respects real time", len(history))
	}
}

func applyTransaction(state []int, t *transaction, keyIndexes map[string]int) (isValid bool, next []int) {
	for _, o := range t.observations {
		if !slices.Contains(o.candidates, state[keyIndexes[o.key]]) {
			return false, nil
		}
	}
	if t.commit == nil {
		return true, state
	}
	for _, write := range t.commit.writes {
		if state[keyIndexes[write.key]] != write.index-1 {
			return false, nil
		}
	}
	next = slices.Clone(state)
	for _, write := range t.commit.writes {
		next[keyIndexes[write.key]] = write.index
	}
	return true, next
}
