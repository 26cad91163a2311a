package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/table"
)

// feedConsumer keeps a copy of the tenants from one feed, which it resumes on random instances.
type feedConsumer struct {
	lifecycleReader
	options ledger.FeedOptions
	replica observation
	// lastTimestamps has that of the last change of each key.
	lastTimestamps map[string]ledger.Timestamp
	checkpoint     ledger.Timestamp
	isDelivered    map[string]bool
}

func newFeedConsumer(reader lifecycleReader) *feedConsumer {
	r := reader.random
	return &feedConsumer{
		lifecycleReader: reader, lastTimestamps: map[string]ledger.Timestamp{}, isDelivered: map[string]bool{},
		options: ledger.FeedOptions{AcceptsRemovals: true, IsOrdered: r.DrawBool(0.5), CheckpointInterval: workload.DrawElement(r, 0, 10*time.Second)},
		replica: observation{source: "the feed's copy", members: map[string]memberState{}, sessionTokens: map[string]string{}},
	}
}

// runFeeds requires that the feed has every value that was not erased, whatever the retention policy has trimmed since.
func (c *feedConsumer) runFeeds() {
	c.repeatUntilFinished("feed", func(ctx context.Context, db *ledger.DB) error {
		return c.followChanges(ctx, db, 0, c.random.DrawDuration(5*time.Second, time.Minute))
	})
	c.replica.startTime = time.Now()
	if c.hasFailed || !c.repeatCall("feed", func(ctx context.Context, db *ledger.DB) error {
		return c.followChanges(ctx, db, db.GetTimestamp(), maxWakeDelay)
	}) {
		return
	}
	c.replica.endTime = time.Now()
	c.run.addObservation(&c.replica)
	for _, client := range c.run.clients {
		for _, step := range client.steps {
			values := []string{step.after.sessionToken}
			for _, member := range step.after.members {
				values = append(values, member.Team)
			}
			for _, value := range values {
				if _, isErased := c.erasureTimes[value]; value != "" && !c.isDelivered[value] && !isErased && !client.hasFailed {
					c.addViolation("the feed lacks %q of tenant %s, which was not erased", value, client.name)
					return
				}
			}
		}
	}
}

// followChanges consumes the feed up to until or, if that is 0, for duration.
func (c *feedConsumer) followChanges(ctx context.Context, db *ledger.DB, until ledger.Timestamp, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	requestedAt := time.Now()
	c.options.Until = until
	for batch, err := range table.FollowDatabase(ctx, db, c.options) {
		if err == nil {
			err = c.applyBatch(ctx, db, batch, requestedAt)
		}
		if until == 0 && ctx.Err() != nil && errors.Is(err, context.DeadlineExceeded) {
			break
		} else if err != nil {
			return err
		}
		if until == 0 && len(batch.Changes) > 0 && c.random.DrawBool(0.3) {
			time.Sleep(c.random.DrawDuration(time.Second, 2*sessionMaxAge))
		}
		requestedAt = time.Now()
	}
	return nil
}

// applyBatch changes nothing if it fails. After a gap, it reads only the records that the gap names again.
func (c *feedConsumer) applyBatch(ctx context.Context, db *ledger.DB, batch ledger.FeedBatch[table.Change], requestedAt time.Time) error {
	var current observation
	if len(batch.Gaps) > 0 {
		if err := current.readRecords(ctx, db); err != nil {
			return err
		}
	}
	for _, change := range batch.Changes {
		if value := c.applyChange(change); value != "" {
			c.isDelivered[value] = true
			c.requireNotErased(value, requestedAt)
		}
	}
	for _, gap := range batch.Gaps {
		c.countEvent("feed_gap")
		for _, client := range c.run.clients {
			if name := client.name; len(gap.Prefix) == 0 || gap.Prefix[0] == name {
				c.replica.members[name], c.replica.sessionTokens[name] = current.members[name], current.sessionTokens[name]
			}
		}
	}
	c.options.Cursor, c.checkpoint = batch.Cursor, batch.Checkpoint
	return nil
}

// applyChange returns the secret that identifies the value of change, if it has one.
func (c *feedConsumer) applyChange(change table.Change) string {
	c.countEvent("feed_change")
	key, timestamp := fmt.Sprint(change.Collection, change.Record.Key), change.Record.Timestamp
	if previous := max(c.lastTimestamps[key], c.checkpoint); timestamp <= previous {
		c.addViolation("the change of %s at %d follows a change or a checkpoint at %d", key, timestamp, previous)
	}
	c.lastTimestamps[key] = timestamp
	session, isSession, sessionErr := tenantSessions.DecodeChange(change)
	member, _, memberErr := tenantMembers.DecodeChange(change)
	switch c.reportError("decoding of a change", errors.Join(sessionErr, memberErr)); {
	case isSession:
		c.replica.sessionTokens[session.Key] = session.Value
		return session.Value
	case member.Exists:
		c.replica.setMember(member.Key, member.Value)
	default:
		delete(c.replica.members[member.Key.Tenant], member.Key.Number)
	}
	return member.Value.Team
}
