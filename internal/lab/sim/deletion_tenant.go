package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/catalog"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/lab/checker"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

// accountState is the data of one tenant.
type accountState struct {
	tokens    map[int]expiringToken
	itemCount int
	// timestamp is that of the commit that has led to the state.
	timestamp ledger.Timestamp
}

func (a accountState) cloneState() accountState {
	a.tokens = maps.Clone(a.tokens)
	return a
}

// loadAccount fails unless the collections of tenant agree with each other.
func loadAccount(ctx context.Context, db *ledger.DB, tenant string) (state accountState, err error) {
	query := table.Query{Prefix: tuple.Tuple{tenant}}
	err = db.RunReadTransaction(ctx, func(tx *ledger.ReadTx) error {
		tokens, tokensErr := accountTokens.GetRange(tx, query)
		tokenCount, countErr := tokenCounts.GetTotal(tx, tenant)
		items, itemsErr := accountItems.GetRange(tx, query)
		events, eventsErr := accountEvents.GetRange(tx, query)
		usage, usageErr := accountUsage.GetRecords(tx, tenant)
		if err := cmp.Or(tokensErr, countErr, itemsErr, eventsErr, usageErr); err != nil {
			return err
		}
		if int(tokenCount) != len(tokens) || len(events) != len(items) || int(usage[0].Value) != len(items) || usage[0].Exists != (len(items) > 0) {
			return fmt.Errorf("tenant %s has %d tokens with the count %d, %d items, %d events and the usage %+v", tenant, len(tokens), tokenCount, len(items), len(events), usage[0])
		}
		state = accountState{tokens: map[int]expiringToken{}, itemCount: len(items)}
		for _, record := range tokens {
			state.tokens[record.Key.Number] = record.Value
		}
		return compareSizes(tx, query, tokenSizes, tenant)
	})
	return state, err
}

// deletionTenant is the only writer of one tenant, apart from the expiry. It repeats each call until that has a result.
type deletionTenant struct {
	deletionClient
	isRemovable bool
	// state has the tokens that may exist. Each must exist until its time.
	state accountState
	// snapshots has the states since the last erasure.
	snapshots []accountState
	// lastNumber makes secrets, items, idempotency keys and job IDs unique.
	lastNumber int
}

func (c *deletionTenant) getNextID() string {
	c.lastNumber++
	return fmt.Sprint(c.name, "-", c.lastNumber)
}

// drawSize returns sizes that often cancel each other.
func (c *deletionTenant) drawSize() int64 { return int64(c.random.DrawInt(-2, 2)) << 40 }

func (c *deletionTenant) runCalls() {
	steps := []func() bool{c.putTokens, c.putTokens, c.renewDueToken, c.renewDueToken, c.deleteTokens, c.deleteItems}
	if c.isRemovable {
		steps = append(steps, c.restoreParent, c.restoreParent, c.eraseParent, c.eraseToken)
	}
	for index, isRunning := 0, c.putTokens(); index < deletionCallCount && isRunning; index++ {
		// The boundary lies inside the ranges that the tenant deletes, or between its collections.
		collection := workload.DrawElement(c.random, "items", "tokens")
		key, _ := tuple.EncodeTuple(tuple.Tuple{collection, c.random.IntN(max(c.lastNumber, deletionRecordCount))}) // Both types are supported.
		prefix, _ := accounts.GetKeyPrefix(c.name)                                                                  // Every string is a parent.
		splitKey := "t" + prefix + "r" + key
		if c.random.DrawBool(0.3) { // Or between two totals.
			const indexCount = 5
			splitKey = catalog.GetEntryPrefix(uint64(c.random.DrawInt(1, indexCount)))
		}
		kind := workload.DrawElement(c.random, checker.KindSplit, checker.KindSplit, checker.KindMerge)
		request := &checker.Request{Kind: kind, SplitKey: splitKey, IsExactSplit: kind == checker.KindSplit, ID: c.random.IntN(1000), Timeout: layoutTimeout}
		if response := c.run.ExecuteRequest(c.random.IntN(c.run.instanceCount), request); response.Status == checker.StatusUnexpectedError {
			c.reportViolation("%s: %s", kind, response.Error)
		}
		isRunning = workload.DrawElement(c.random, steps...)() && c.checkState()
	}
}

// commitWrites commits write once, after which the tenant has the state next.
func (c *deletionTenant) commitWrites(name string, next accountState, write func(*ledger.Tx)) bool {
	key := ledger.WithIdempotencyKey(c.getNextID())
	isCommitted := c.repeatCall(name, func(ctx context.Context, db *ledger.DB) error {
		commit, err := db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			write(tx)
			return nil
		}, key)
		next.timestamp = commit.Timestamp
		return err
	})
	c.state, c.snapshots = next, append(c.snapshots, next.cloneState())
	return isCommitted
}

// putTokens also adds an item.
func (c *deletionTenant) putTokens() bool {
	next, written := c.state.cloneState(), map[int]expiringToken{}
	for range c.random.DrawInt(1, deletionRecordCount) {
		lifetime := workload.DrawElement(c.random, c.random.DrawDuration(time.Second, 20*time.Second), 20*time.Minute)
		written[c.random.IntN(deletionRecordCount)] = expiringToken{c.getNextID(), time.Now().Add(lifetime).UTC(), c.drawSize()}
	}
	maps.Copy(next.tokens, written)
	next.itemCount++
	item := c.lastNumber
	return c.commitWrites("write", next, func(tx *ledger.Tx) {
		for _, number := range slices.Sorted(maps.Keys(written)) {
			accountTokens.PutRecord(tx, tenantKey{c.name, number}, written[number])
		}
		accountItems.InsertRecord(tx, tenantKey{c.name, item}, item)
		accountEvents.AppendRecord(tx, c.name, item)
		accountUsage.AddValue(tx, c.name, 1)
	})
}

// renewDueToken commits the renewal of the next token at about the time at which a pass deletes that.
func (c *deletionTenant) renewDueToken() bool {
	next := c.state.cloneState()
	numbers := slices.Sorted(maps.Keys(next.tokens))
	slices.SortStableFunc(numbers, func(first, second int) int {
		return next.tokens[first].ExpiresAt.Compare(next.tokens[second].ExpiresAt)
	})
	if len(numbers) == 0 || time.Until(next.tokens[numbers[0]].ExpiresAt) > time.Minute {
		return c.putTokens()
	}
	number := numbers[0]
	time.Sleep(time.Until(next.tokens[number].ExpiresAt) + c.random.DrawDuration(time.Millisecond, 1500*time.Millisecond) - 300*time.Millisecond)
	next.tokens[number] = expiringToken{c.getNextID(), time.Now().Add(20 * time.Minute).UTC(), c.drawSize()}
	return c.commitWrites("renew", next, func(tx *ledger.Tx) { accountTokens.PutRecord(tx, tenantKey{c.name, number}, next.tokens[number]) })
}

func (c *deletionTenant) deleteTokens() bool {
	start, next := c.random.IntN(deletionRecordCount), c.state.cloneState()
	end := c.random.DrawInt(start+1, deletionRecordCount)
	query := table.Query{Start: tuple.Tuple{c.name, start}, End: tuple.Tuple{c.name, end}}
	maps.DeleteFunc(next.tokens, func(number int, _ expiringToken) bool { return number >= start && number < end })
	if c.random.DrawBool(0.5) {
		return c.commitWrites("delete_indexed_range", next, func(tx *ledger.Tx) { accountTokens.DeleteRange(tx, query) })
	}
	c.state = next
	return c.repeatCall("delete_in_batches", func(ctx context.Context, db *ledger.DB) error {
		return accountTokens.DeleteRangeInBatches(ctx, db, query)
	})
}

func (c *deletionTenant) deleteItems() bool {
	next := c.state.cloneState()
	next.itemCount = 0
	return c.commitWrites("delete_unread_range", next, func(tx *ledger.Tx) {
		accountItems.DeleteRange(tx, table.Query{Prefix: tuple.Tuple{c.name}})
		accountEvents.DeleteStream(tx, c.name)
		accountUsage.DeleteRecord(tx, c.name)
	})
}

// runJob starts a new job whenever the expiry or a holder of the tenant's lease has written a key of the last one.
func (c *deletionTenant) runJob(name string, run func(ctx context.Context, db *ledger.DB, jobID string) error) bool {
	const maxJobCount = 5
	for range maxJobCount {
		jobID, isComplete := c.getNextID(), false
		if !c.repeatCall(name, func(ctx context.Context, db *ledger.DB) error {
			err := run(ctx, db, jobID)
			if isComplete = err == nil; errors.Is(err, table.ErrParentChanged) || errors.Is(err, ledger.ErrConcurrentWrite) {
				c.countEvent(name + "_overtaken")
				return nil
			}
			return err
		}) || isComplete {
			return isComplete
		}
	}
	c.reportViolation("%d jobs of kind %s were overtaken", maxJobCount, name)
	return false
}

func (c *deletionTenant) restoreParent() bool {
	// A restore refuses a state without a value.
	snapshots := slices.DeleteFunc(slices.Clone(c.snapshots), func(state accountState) bool { return state.itemCount == 0 })
	if len(snapshots) == 0 {
		return c.putTokens()
	}
	c.state = workload.DrawElement(c.random, snapshots...).cloneState()
	firstJobID, isRefused := "", false
	isComplete := c.runJob("restore_parent", func(ctx context.Context, db *ledger.DB, jobID string) error {
		// The holders of the lease never stop, so they may overtake every job that includes it.
		options := table.RestoreOptions{JobID: jobID}
		if firstJobID = cmp.Or(firstJobID, jobID); jobID != firstJobID {
			options.Exclude = []string{accountLeases.GetName()}
		}
		_, err := accounts.RestoreParent(ctx, db, c.name, c.state.timestamp, options)
		keys := keyrange.ForPrefix(getParentPrefix("a", c.name))
		if isRefused = errors.Is(err, ledger.ErrHistoryUnavailable) && c.run.hasJoinedFloor(keys, uint64(c.state.timestamp)); isRefused {
			return nil
		}
		return err
	})
	if isRefused { // The tenant may be partly restored. An erasure leads back to a known state.
		return c.eraseParent()
	}
	return isComplete
}

func (c *deletionTenant) eraseParent() bool {
	c.state, c.snapshots = accountState{tokens: map[int]expiringToken{}}, nil
	return c.runJob("erase_parent", func(ctx context.Context, db *ledger.DB, jobID string) error {
		return accounts.EraseParent(ctx, db, c.name, ledger.WithJobID(jobID))
	})
}

func (c *deletionTenant) eraseToken() bool {
	number := c.random.IntN(deletionRecordCount)
	c.state, c.snapshots = c.state.cloneState(), nil
	delete(c.state.tokens, number)
	return c.runJob("erase_record", func(ctx context.Context, db *ledger.DB, jobID string) error {
		return accountTokens.EraseRecord(ctx, db, tenantKey{c.name, number}, ledger.WithJobID(jobID))
	})
}

// checkState requires the tenant's state, except for tokens whose time has passed in real time. It removes those from c.state.
func (c *deletionTenant) checkState() bool {
	var stored accountState
	if !c.repeatCall("read", func(ctx context.Context, db *ledger.DB) (err error) {
		stored, err = loadAccount(ctx, db, c.name)
		return err
	}) {
		return false
	}
	maps.DeleteFunc(c.state.tokens, func(number int, token expiringToken) bool {
		_, exists := stored.tokens[number]
		isExpired := !exists && token.ExpiresAt.Before(time.Now())
		if isExpired {
			c.countEvent("expired")
		}
		return isExpired
	})
	if !maps.Equal(stored.tokens, c.state.tokens) || stored.itemCount != c.state.itemCount {
		c.reportViolation("at %v the state is %+v, expected %+v", time.Now().UTC(), stored, c.state)
		return false
	}
	return true
}

// requireExpiry waits until the tokens with a short lifetime are deleted.
func (c *deletionTenant) requireExpiry() {
	dueTime := time.Now().Add(20 * time.Second)
	hasDueToken := func() bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(c.state.tokens)), func(token expiringToken) bool { return token.ExpiresAt.Before(dueTime) })
	}
	for ; c.checkState() && hasDueToken(); time.Sleep(5 * time.Second) {
		if time.Since(dueTime) > maxExpiryDelay {
			c.reportViolation("at %v the tokens %+v have not expired", time.Now().UTC(), c.state.tokens)
			return
		}
	}
	c.countEvent("complete_expiry")
}
