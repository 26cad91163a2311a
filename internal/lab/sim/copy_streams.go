package sim

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/lab/sim/workload"
	"github.com/nuvola-fleet/ledger/objectstore"
	"github.com/nuvola-fleet/ledger/table"
)

const streamCount, streamCallCount = 5, 14

var streamNotes = table.NewTable[int, string]("notes")

func getStreamPrefix(index int) string { return fmt.Sprintf("stream/%d/", index) }
func getTokenKey(index int) string     { return fmt.Sprintf("token/%d", index) }

// streamClient is the only writer of raw streams, raw tokens and streamNotes, which it also erases and drops.
type streamClient struct {
	*tenantClient
	run *copyRun
	// events has the key of every append to each stream, erased or not.
	events [streamCount][]string
	// secrets has the values that each stream, each token and the notes have had since their last erasure.
	secrets map[string][]string
	// droppedValues are those of erasedValues that were notes.
	droppedValues []string
	// timestamps are those of its commits, and repeatedCalls must change nothing when they are made again.
	timestamps    []ledger.Timestamp
	repeatedCalls []func(context.Context, *ledger.DB) error
}

func newStreamClient(run *copyRun) *streamClient {
	client := &tenantClient{simulation: run.simulation, name: "streams", random: run.drawRandom(), values: map[int][]string{}}
	return &streamClient{tenantClient: client, run: run, secrets: map[string][]string{}}
}

func (c *streamClient) runCalls() {
	if c.random.DrawBool(0.3) && c.storedClockOffset == 0 {
		c.repeatCall("set_clock_offset", func(ctx context.Context, db *ledger.DB) error {
			return admin.SetMaxClockOffset(ctx, db, time.Millisecond)
		})
	}
	for index := 0; index < streamCallCount && !c.hasFailed; index++ {
		stream := c.random.IntN(streamCount)
		switch prefix, token := getStreamPrefix(stream), getTokenKey(stream); c.random.IntN(10) {
		case 0, 1:
			c.eraseSecrets(prefix, func(ctx context.Context, db *ledger.DB, id ledger.JobOption) error {
				return db.EraseRange(ctx, ledger.KeyRange{Prefix: prefix}, id)
			})
		case 2:
			c.eraseSecrets(token, func(ctx context.Context, db *ledger.DB, id ledger.JobOption) error {
				return db.EraseKey(ctx, token, id)
			})
		case 3:
			c.droppedValues = append(c.droppedValues, c.secrets["notes"]...)
			c.eraseSecrets("notes", func(ctx context.Context, db *ledger.DB, id ledger.JobOption) error {
				return streamNotes.DropTable(ctx, db, id)
			})
		default:
			c.writeStream(stream)
		}
		time.Sleep(c.random.DrawDuration(time.Millisecond, 3*time.Second))
	}
}

func (c *streamClient) writeStream(stream int) {
	prefix, token, key := getStreamPrefix(stream), getTokenKey(stream), ledger.WithIdempotencyKey(fmt.Sprint(c.random.Uint64()))
	values := map[string]string{}
	for _, owner := range []string{prefix, token, "notes"} {
		values[owner] = c.drawSecret(0)
		c.secrets[owner] = append(c.secrets[owner], values[owner])
	}
	write := func(ctx context.Context, db *ledger.DB) (ledger.Commit, error) {
		return db.RunTransaction(ctx, func(tx *ledger.Tx) error {
			tx.AppendValue(prefix, []byte(values[prefix]))
			tx.PutValue(token, []byte(values[token]))
			streamNotes.PutRecord(tx, stream, values["notes"])
			return nil
		}, key)
	}
	var commit ledger.Commit
	if c.repeatCall("write_stream", func(ctx context.Context, db *ledger.DB) (err error) {
		commit, err = write(ctx, db)
		return err
	}) {
		c.events[stream], c.timestamps = append(c.events[stream], commit.GetAppendKey(prefix, 0)), append(c.timestamps, commit.Timestamp)
		c.repeatedCalls = append(c.repeatedCalls, func(ctx context.Context, db *ledger.DB) error {
			_, err := write(ctx, db)
			return err
		})
	}
}

func (c *streamClient) eraseSecrets(owner string, erase func(context.Context, *ledger.DB, ledger.JobOption) error) {
	values, id := c.secrets[owner], c.drawJobID()
	if len(values) == 0 {
		return
	}
	// A paused process can store an object at any later time, which only a later sweep finds.
	isOld := map[objectstore.ObjectInfo]bool{}
	for _, standby := range c.run.standbys {
		for _, info := range listObjects(standby.store) {
			isOld[info] = true
		}
	}
	call := func(ctx context.Context, db *ledger.DB) error { return erase(ctx, db, ledger.WithJobID(id)) }
	if !c.repeatCall("erase_secrets", call) {
		return
	}
	c.secrets[owner], c.erasedValues, c.repeatedCalls = nil, append(c.erasedValues, values...), append(c.repeatedCalls, call)
	for _, standby := range c.run.standbys {
		r := workload.NewRandom(c.random.Uint64(), 0)
		c.run.observers.Go(func() {
			c.run.observeErasure(r, standby, id, values, func(info objectstore.ObjectInfo) bool {
				return isOld[info] || strings.Contains(info.Name, "/heads/") || strings.Contains(info.Name, "/standby/")
			})
		})
	}
}

// observeErasure waits until standby shows the job with id as completed. No export may have values then, and no object once no removal is pending.
func (s *copyRun) observeErasure(r workload.Random, standby *location, id string, values []string, include func(objectstore.ObjectInfo) bool) {
	isExported := false
	for isDone := false; !isDone && !background.IsClosed(s.replicated); {
		_ = background.SleepUnless(context.Background(), r.DrawDuration(300*time.Millisecond, 2*time.Second)+time.Since(s.startTime)/32, s.replicated) // That context never ends.
		s.useDatabase(standby.store, func(ctx context.Context, db *ledger.DB) {
			if job, _ := admin.GetJob(ctx, db, id); job.State != admin.JobCompleted {
				return
			}
			if status, err := admin.GetStandbyStatus(ctx, db); err == nil && !status.HasPendingRemovals {
				s.requireErasedIn(standby, values, include)
				s.countEvent("erasure_in_standby")
				isDone = true
			}
			var export strings.Builder
			if !isExported {
				_, _ = admin.ExportRecords(ctx, db, &export, admin.ExportOptions{History: true}) // Even a part of it must lack them.
			}
			if isExported = true; slices.ContainsFunc(values, func(value string) bool { return strings.Contains(export.String(), strings.Trim(value, "<>")) }) {
				s.addViolation(ruleErasedInCopy, "%s shows job %s as completed, and exports one of %v", standby.name, id, values)
			}
		})
	}
}
