// Package cache has what an instance remembers of stored objects, and the GETs that its readers share.
package cache

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// evictedKeyCount is how many keys a Cache remembers after it has evicted their values.
const evictedKeyCount = 4096

// Sized is a value that counts against the budget of a Cache.
type Sized interface{ GetMemorySize() int }

// Cache is a 2Q cache with a byte budget. A value enters the recent segment, and
// moves to the frequent one only if it is needed again after its eviction. The
// many values that are read once therefore do not displace the upper nodes of an index.
// Half of the budget is protected in that way. In the rest, the least recently used value is evicted.
type Cache[K comparable, V Sized] struct {
	mutex            sync.Mutex
	recent, frequent *segment[K, V]
	evicted          *simplelru.LRU[K, struct{}]
	// Another cache has lent it borrowedSize bytes. lendSpace, if set, is told how much of budget is unused.
	budget, borrowedSize int
	lendSpace            func(size int)
	useCount             uint64
}

type item[V Sized] struct {
	value V
	size  int
	// usedAt is Cache.useCount at the last use.
	usedAt uint64
}

type segment[K comparable, V Sized] struct {
	*simplelru.LRU[K, *item[V]]
	size int
}

// NewLRU fails only for a size below 1.
func newSegment[K comparable, V Sized]() *segment[K, V] {
	s := &segment[K, V]{}
	s.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ K, evicted *item[V]) { s.size -= evicted.size })
	return s
}

// NewCache returns an empty Cache of at most budget bytes.
func NewCache[K comparable, V Sized](budget int) *Cache[K, V] {
	evicted, _ := simplelru.NewLRU[K, struct{}](evictedKeyCount, nil)
	return &Cache[K, V]{recent: newSegment[K, V](), frequent: newSegment[K, V](), evicted: evicted, budget: budget}
}

// GetSize returns the bytes of all values.
func (c *Cache[K, V]) GetSize() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.recent.size + c.frequent.size
}

// GetValue returns the value of key, and marks it as used.
func (c *Cache[K, V]) GetValue(key K) (value V, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getValueLocked(key)
}

func (c *Cache[K, V]) getValueLocked(key K) (value V, found bool) {
	used, found := c.recent.Get(key)
	if !found {
		if used, found = c.frequent.Get(key); !found {
			return value, false
		}
	}
	c.useCount++
	used.usedAt = c.useCount
	return used.value, true
}

// HasValue reports whether key has a value, and does not mark that as used.
func (c *Cache[K, V]) HasValue(key K) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.recent.Contains(key) || c.frequent.Contains(key)
}

// RemoveValue removes the value of key, if there is one.
func (c *Cache[K, V]) RemoveValue(key K) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recent.Remove(key)
	c.frequent.Remove(key)
}

// SetValue stores value, and evicts values until the budget holds.
func (c *Cache[K, V]) SetValue(key K, value V) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.setValueLocked(key, value)
}

// UpdateValue stores the result of update, unless that reports no change. update must not use c.
func (c *Cache[K, V]) UpdateValue(key K, update func(previous V, found bool) (next V, isChanged bool)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if next, isChanged := update(c.getValueLocked(key)); isChanged {
		c.setValueLocked(key, next)
	}
}

func (c *Cache[K, V]) setValueLocked(key K, value V) {
	target := c.recent
	stored, found := target.Get(key)
	if !found {
		if stored, found = c.frequent.Get(key); found || c.evicted.Remove(key) {
			target = c.frequent
		}
	}
	if !found {
		stored = new(item[V])
		target.Add(key, stored)
	}
	c.useCount++
	size := value.GetMemorySize()
	target.size, *stored = target.size+size-stored.size, item[V]{value, size, c.useCount}
	c.evictValuesLocked()
}

// SetBudget replaces the budget of c.
func (c *Cache[K, V]) SetBudget(budget int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.budget = budget
	c.evictValuesLocked()
}

// BorrowSpace sets the bytes that c may use beyond its budget.
func (c *Cache[K, V]) BorrowSpace(size int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.borrowedSize = size
	c.evictValuesLocked()
}

func (c *Cache[K, V]) evictValuesLocked() {
	for budget := c.budget + c.borrowedSize; c.recent.size+c.frequent.size > budget; {
		recentKey, recent, hasRecent := c.recent.GetOldest()
		if _, frequent, _ := c.frequent.GetOldest(); !hasRecent || c.frequent.size > budget/2 && frequent.usedAt < recent.usedAt {
			c.frequent.RemoveOldest()
		} else {
			c.recent.RemoveOldest()
			c.evicted.Add(recentKey, struct{}{})
		}
	}
	if c.lendSpace != nil {
		c.lendSpace(c.budget - c.recent.size - c.frequent.size)
	}
}
