package head

import (
	"fmt"
	"testing"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
)

func getNumberedKey(number int) string { return fmt.Sprintf("org/acme/%06d", number) }

// newEvenReads returns reads of the first count even keys, in descending order.
func newEvenReads(count int) (reads []Read) {
	for index := range count {
		reads = append(reads, Read{Keys: keyrange.ForKey(getNumberedKey(2 * (count - 1 - index)))})
	}
	return reads
}

func TestReadKeysAgreeBeforeAndAfterSort(t *testing.T) {
	for _, readCount := range []int{0, maxLinearLookupCount, maxLinearLookupCount + 1, 1000} {
		keys := readKeys{reads: newEvenReads(readCount)}
		for number := range 3000 {
			if isFound, expected := keys.containsKey(getNumberedKey(number)), number%2 == 0 && number < 2*readCount; isFound != expected {
				t.Fatalf("readCount=%d number=%d: isFound=%v, expected %v", readCount, number, isFound, expected)
			}
		}
		if isSorted, expected := keys.sorted != nil, readCount > maxLinearLookupCount; isSorted != expected {
			t.Errorf("readCount=%d: isSorted=%v, expected %v", readCount, isSorted, expected)
		}
	}
}

func BenchmarkReadKeysOfWideTransaction(b *testing.B) {
	reads := newEvenReads(32768)
	for b.Loop() {
		keys := readKeys{reads: reads}
		for number := range 4096 {
			keys.containsKey(getNumberedKey(2*number + 1))
		}
	}
}
