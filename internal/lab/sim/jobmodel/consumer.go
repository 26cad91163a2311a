package jobmodel

import (
	"errors"
	"slices"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/table"
	"github.com/nuvola-fleet/ledger/tuple"
)

type keySet map[string]bool

// consumer pages the tenant's stream with Query.After. It may miss only an event that was deleted
// when it passed, and only if no later event was written while that one had no value.
type consumer struct {
	position table.Position
	// allKeys has the events of both databases.
	allKeys []string
	// passedKeys had no value at a poll. overtakenKeys had none when a later event was written.
	seenKeys, passedKeys, overtakenKeys keySet
}

func (c *consumer) addKey(key string) {
	if !slices.Contains(c.allKeys, key) {
		c.allKeys = append(c.allKeys, key)
	}
}

func (c *consumer) noteChanges(previous, current state) {
	for _, written := range current.listKeys(kindEvent) {
		for _, key := range c.allKeys {
			c.overtakenKeys[key] = c.overtakenKeys[key] || previous[written] == "" && key < written && previous[key]+current[key] == ""
		}
	}
}

func (m *model) pollEvents() {
	c := &m.consumer
	err := m.consumeEvents()
	if m.logStep("poll", "%v", err); errors.Is(err, ledger.ErrHistoryUnavailable) {
		m.Counters["refused_consumer"]++
		c.position, c.seenKeys, c.passedKeys = "", keySet{}, keySet{}
		err = m.consumeEvents()
	}
	m.requireSuccess("listing of events", err)
	for _, key := range c.allKeys {
		if m.current[key] == "" {
			c.passedKeys[key] = true
		} else if !c.seenKeys[key] && (!c.passedKeys[key] || c.overtakenKeys[key]) {
			m.addViolation("the consumer has missed %s without an error", key)
		}
	}
}

func (m *model) consumeEvents() error {
	for c := &m.consumer; ; {
		page, err := events.LoadRange(m.ctx, m.db, table.Query{Prefix: tuple.Tuple{tenant}, After: c.position, Limit: 3})
		if err != nil || len(page) == 0 {
			return err
		}
		for _, event := range page {
			c.seenKeys[getEventKey(event.Value)], c.position = true, event.Position
		}
	}
}
