package cache

import "testing"

type oneByte struct{}

func (oneByte) GetMemorySize() int { return 1 }

// readKeys loads the keys in [start, end) through c.
func readKeys(c *Cache[int, oneByte], start, end int) (missCount int) {
	for key := start; key < end; key++ {
		if _, found := c.GetValue(key); !found {
			c.SetValue(key, oneByte{})
			missCount++
		}
	}
	return missCount
}

func TestWorkingSetDisplacesValuesThatWereReadOnce(t *testing.T) {
	c := NewCache[int, oneByte](100)
	readKeys(c, 0, 90)
	readKeys(c, 1000, 1100)
	readKeys(c, 0, 90)
	if missCount := readKeys(c, 0, 90); missCount != 0 {
		t.Errorf("missCount=%d, expected 0", missCount)
	}
	readKeys(c, 2000, 3000)
	if missCount := readKeys(c, 40, 90); missCount != 0 {
		t.Errorf("missCount=%d in the protected half after a scan, expected 0", missCount)
	}
}

func TestBorrowerReturnsSpaceThatLenderNeeds(t *testing.T) {
	lender, borrower := NewCache[int, oneByte](30), NewCache[int, oneByte](70)
	lender.lendSpace = borrower.BorrowSpace
	readKeys(lender, 0, 10)
	if readKeys(borrower, 0, 200); borrower.GetSize() != 90 {
		t.Errorf("size=%d, expected 90", borrower.GetSize())
	}
	if readKeys(lender, 0, 200); borrower.GetSize() != 70 {
		t.Errorf("size=%d, expected 70", borrower.GetSize())
	}
}
