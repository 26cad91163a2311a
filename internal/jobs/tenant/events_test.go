package tenant_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/table"
)

// eventCount events take many batches.
const eventCount = 100

func (f *fixture) appendEvents(count int) ledger.Timestamp {
	return f.commitWrites(func(tx *ledger.Tx) {
		for number := range count {
			audit.AppendRecord(tx, "acme", fmt.Sprint(number, strings.Repeat(".", 500)))
		}
	}).Timestamp
}

func (f *fixture) countEvents() int {
	count, err := audit.CountRange(f.t.Context(), f.db, acmeQuery)
	if err != nil {
		f.t.Errorf("count of events: %v", err)
	}
	return int(count)
}

// consumer pages the stream of acme with Query.After.
type consumer struct {
	*fixture
	position      table.Position
	consumedCount int
}

func (c *consumer) consumeEvents() error {
	for {
		events, err := audit.LoadRange(c.t.Context(), c.db, table.Query{Prefix: acmeQuery.Prefix, Limit: 7, After: c.position})
		if err != nil || len(events) == 0 {
			return err
		}
		c.consumedCount, c.position = c.consumedCount+len(events), events[len(events)-1].Position
	}
}

// requireRefusal requires an error, and that a new listing then gets all events and the next append.
func (c *consumer) requireRefusal() {
	c.t.Helper()
	if err := c.consumeEvents(); !errors.Is(err, ledger.ErrHistoryUnavailable) {
		c.t.Fatalf("consumedCount=%d of %d, err=%v, expected ErrHistoryUnavailable", c.consumedCount, c.countEvents(), err)
	}
	(&consumer{fixture: c.fixture}).requireAllEvents()
}

func (c *consumer) requireAllEvents() {
	c.t.Helper()
	c.requireError(c.consumeEvents(), nil)
	c.appendEvents(1)
	if err := c.consumeEvents(); err != nil || c.consumedCount != c.countEvents() {
		c.t.Fatalf("consumedCount=%d err=%v, expected %d", c.consumedCount, err, c.countEvents())
	}
}

// runForEachJobOfEvents calls script with the unfinished job "job", which writes eventCount events to an empty stream.
func runForEachJobOfEvents(t *testing.T, script func(f *fixture, call jobCall)) {
	for name, newCall := range map[string]func(*fixture) jobCall{
		"import": func(f *fixture) jobCall {
			source := newFixture(f.t)
			source.appendEvents(eventCount)
			return f.newImport(source.exportParent())
		},
		"restore": func(f *fixture) jobCall {
			timestamp := f.appendEvents(eventCount)
			f.commitWrites(func(tx *ledger.Tx) { audit.DeleteStream(tx, "acme") })
			return f.newRestore(timestamp)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInDatabase(t, func(f *fixture) {
				call := newCall(f)
				f.interruptJob("job", call, func() bool { return f.countEvents() > 0 })
				script(f, call)
			})
		})
	}
}

func TestConsumerIsRefusedAfterJobWritesBehindItsPosition(t *testing.T) {
	runForEachJobOfEvents(t, func(f *fixture, call jobCall) {
		f.appendEvents(1)
		c := &consumer{fixture: f}
		f.requireError(c.consumeEvents(), nil)
		f.requireError(call(f.db, "job"), nil)
		c.requireRefusal()
	})
}

func TestConsumerFollowsJobWithoutAppend(t *testing.T) {
	runForEachJobOfEvents(t, func(f *fixture, call jobCall) {
		c := &consumer{fixture: f}
		f.requireError(c.consumeEvents(), nil)
		f.requireError(call(f.db, "job"), nil)
		c.requireAllEvents()
	})
}

func TestConsumerIsRefusedAfterCancellationWritesBehindItsPosition(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		call := f.newRestore(f.putMembers(0, 1, "owner"))
		f.appendEvents(eventCount)
		f.interruptJob("restore", call, func() bool { return f.countEvents() == 0 })
		f.appendEvents(1)
		c := &consumer{fixture: f}
		f.requireError(c.consumeEvents(), nil)
		f.cancelJob("restore")
		c.requireRefusal()
	})
}

func TestConsumerIsRefusedAfterSecondImportWritesBehindItsPosition(t *testing.T) {
	runForEachJobOfEvents(t, func(f *fixture, call jobCall) {
		f.cancelJob("job")
		f.appendEvents(1)
		c := &consumer{fixture: f}
		f.requireError(c.consumeEvents(), nil)
		f.requireError(call(f.db, "second"), nil)
		c.requireRefusal()
	})
}

func TestConsumerIsRefusedBeforeFlushOfReturnMarker(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		call := f.newRestore(f.appendEvents(1))
		f.commitWrites(func(tx *ledger.Tx) { audit.DeleteStream(tx, "acme") })
		f.interruptJob("restore", call, func() bool { return getError(admin.GetJob(f.t.Context(), f.db, "restore")) == nil })
		f.appendEvents(1)
		c := &consumer{fixture: f}
		f.requireError(c.consumeEvents(), nil)
		f.requireError(call(f.db, "restore"), nil)
		c.requireRefusal()
	})
}

func TestConsumerIsRefusedAfterImportWritesBehindTrimmedEvent(t *testing.T) {
	runInDatabase(t, func(f *fixture) {
		source := newFixture(f.t)
		source.appendEvents(1)
		call := f.newImport(source.exportParent())
		time.Sleep(time.Second)
		f.appendEvents(1)
		c := &consumer{fixture: f}
		f.requireError(c.consumeEvents(), nil)
		f.commitWrites(func(tx *ledger.Tx) { audit.DeleteStream(tx, "acme") })
		f.requireError(audit.DeclareRetention(f.db, ledger.Retention{HistoryAge: time.Hour}), nil)
		f.applyRetention(time.Hour)
		f.requireError(call(f.db, "import"), nil)
		c.requireRefusal()
	})
}
