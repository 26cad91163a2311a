package removal_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-fleet/ledger"
	"github.com/nuvola-fleet/ledger/admin"
	"github.com/nuvola-fleet/ledger/internal/base/config"
	"github.com/nuvola-fleet/ledger/internal/lab/jobtest"
	"github.com/nuvola-fleet/ledger/table"
)

func (d *database) waitForUnfinishedJob() admin.Job {
	for observer := d.OpenInstance().DB; ; time.Sleep(10 * time.Millisecond) { // Its requests take no time.
		for job, err := range admin.ListJobs(d.t.Context(), observer, admin.ListJobsOptions{}) {
			d.requireError(err, nil)
			return job
		}
	}
}

// pauseAfterStart disconnects the instance of call as soon as its job has started.
func (d *database) pauseAfterStart(call removalCall) (resume func() error) {
	paused, result := d.openInstance(), make(chan error, 1)
	go func() { result <- call(d.t.Context(), paused.DB) }()
	d.waitForUnfinishedJob()
	paused.DisconnectStore()
	time.Sleep(100 * time.Millisecond)
	return func() error {
		paused.ReconnectStore()
		return <-result
	}
}

// changeWideMembers writes the differences between two selections of the IDs below profileCount, and returns the count of the added ones.
func (d *database) changeWideMembers(isCurrent, isTarget func(id int) bool) (addedCount int) {
	for id := range profileCount {
		if key := (memberKey{"acme", id}); isTarget(id) && !isCurrent(id) {
			addedCount++
			d.putMember(key, member{Email: fmt.Sprint("old", id), Team: strings.Repeat(".", 900)})
		} else if isCurrent(id) && !isTarget(id) {
			d.commitWrites(func(tx *ledger.Tx) { members.DeleteRecord(tx, key) })
		}
	}
	return addedCount
}

func TestResumedRemovalKeepsExactlyTheRecordsAboveItsCutoff(t *testing.T) {
	selectAll := func(int) bool { return true }
	for layout, selections := range map[string][2]func(id int) bool{
		"sparse":   {func(id int) bool { return id == 2 || id == 12 || id == 24 }, selectAll},
		"prefix":   {func(id int) bool { return id < 30 }, selectAll},
		"suffix":   {func(id int) bool { return id >= 30 }, selectAll},
		"ends":     {func(id int) bool { return id < 20 || id >= 50 }, selectAll},
		"even":     {func(id int) bool { return id%2 == 0 }, selectAll},
		"replaced": {func(id int) bool { return id < 30 }, func(id int) bool { return id < 5 || id >= 55 }},
	} {
		for _, name := range []string{"DeleteParent", "EraseParent"} {
			t.Run(layout+"/"+name, func(t *testing.T) {
				t.Parallel()
				runInDatabase(t, func(_ *testing.T, d *database) {
					d.db = d.OpenInstance().DB // Its requests take no time, so no step of the removal times out.
					d.changeWideMembers(func(int) bool { return false }, selections[0])
					resume := d.pauseAfterStart(recordRemovals[name])
					addedCount := d.changeWideMembers(selections[0], selections[1])
					d.requireError(resume(), nil)
					d.requireIntact(addedCount)
				}, withSmallBatches)
			})
		}
	}
}

// The later records divide those of one batch into more ranges than a transaction can delete.
func TestDeletionKeepsManyInterleavedLaterRecords(t *testing.T) {
	const idCount = 1200
	runInDatabase(t, func(_ *testing.T, d *database) {
		putMembers := func(firstID int) {
			d.commitWrites(func(tx *ledger.Tx) {
				for id := firstID; id < idCount; id += 2 {
					members.PutRecord(tx, memberKey{"acme", id}, member{Email: fmt.Sprint(id)})
				}
			})
		}
		putMembers(0)
		resume := d.pauseAfterStart(recordRemovals["DeleteParent"])
		putMembers(1)
		d.requireError(resume(), nil)
		d.requireIntact(idCount / 2)
	}, func(settings *config.Config) { settings.MaxHeadSize = 128 << 10 })
}

func TestErasureKeepsAndReportsRecordThatWasRewrittenAboveItsCutoff(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putWideMembers()
		d.putMember(lastProfileKey, member{Email: "secret@test"})
		resume := d.pauseAfterStart(recordRemovals["EraseParent"])
		d.putMember(lastProfileKey, member{Email: "later"})
		d.putMember(lastProfileKey, member{Email: "latest"})
		d.requireError(resume(), ledger.ErrConcurrentWrite)
		d.requireError(recordRemovals["EraseParent"](t.Context(), d.db), ledger.ErrConcurrentWrite)
		d.requireSecretCount(0)
		var emails []string
		for record, err := range members.ScanHistory(t.Context(), d.db, lastProfileKey, ledger.HistoryQuery{}) {
			if d.requireError(err, nil); record.Exists {
				emails = append(emails, record.Value.Email)
			}
		}
		if expected := []string{"later", "latest"}; !slices.Equal(emails, expected) {
			t.Errorf("emails=%q, expected %q", emails, expected)
		}
		d.requireIntact(1)
		d.requireError(orgs.EraseParent(t.Context(), d.db, "acme", jobtest.WithNewID()), nil)
		d.requireIntact(0)
	}, withSmallBatches)
}

// The backfill writes manifests and entries above the cutoff, for records below it.
func TestErasureCoversIndexThatIsBuiltAboveItsCutoff(t *testing.T) {
	plain, indexed := table.NewTable[memberKey, string]("notes", table.InGroup(orgs)), table.NewTable[memberKey, string]("notes", table.InGroup(orgs))
	byText := table.NewIndex(indexed, "text", func(_ memberKey, text string) string { return text })
	runInDatabase(t, func(t *testing.T, d *database) {
		d.putWideMembers()
		d.commitWrites(func(tx *ledger.Tx) { plain.PutRecord(tx, stalledMember, "secret@test") })
		resume := d.pauseAfterStart(recordRemovals["EraseParent"])
		d.requireError(byText.BuildIndex(t.Context(), d.db, table.BuildOptions{RefuseOlderWriters: true}), nil)
		d.requireError(resume(), nil)
		d.requireSecretCount(0)
	}, withSmallBatches)
}

// The writer's clock is ahead of the eraser's, and only the last batch has its record.
func TestCutoffCoversEarlierCommitOfClockAhead(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		keys := d.splitIntoManyPartitions()
		eraser := d.openInstanceWithClockOffset(-1900 * time.Millisecond)
		d.db = d.openInstanceWithClockOffset(1900 * time.Millisecond)
		d.putValue(keys[len(keys)-1], "secret@test")
		d.requireError(keyRemovals["EraseRange"](t.Context(), eraser), nil)
		d.requireSecretCount(0)
	})
}

// splitIntoManyPartitions stores a secret in each of more partitions than one batch deletes, and returns their keys.
func (d *database) splitIntoManyPartitions() (keys []string) {
	d.options = append(d.options, func(settings *config.Config) { settings.MergeDelay = 0 })
	d.db = d.OpenInstance(d.options...).DB
	for index := range 70 {
		key := fmt.Sprintf("user/%02d", index)
		d.putValue(key, fmt.Sprintf("secret%d@test", index))
		d.splitAt(key)
		keys = append(keys, key)
	}
	return keys
}

func TestErasureOfWideRangeKeepsValuesAboveItsCutoff(t *testing.T) {
	runInDatabase(t, func(t *testing.T, d *database) {
		keys := d.splitIntoManyPartitions()
		d.pauseAfterStart(keyRemovals["EraseRange"])
		d.requireError(d.getReadError(keys[len(keys)-1]), nil)
		laterKeys := []string{keys[0], keys[len(keys)-2] + "/later"}
		for _, key := range laterKeys {
			d.putValue(key, "later")
		}
		d.requireError(keyRemovals["EraseRange"](t.Context(), d.db), nil)
		d.requireError(errors.Join(d.getReadError(laterKeys[0]), d.getReadError(laterKeys[1])), nil)
		d.requireSecretCount(0)
	})
}

// A deletion keeps idempotency records, so they neither fill a batch nor begin one.
func TestDeletionIgnoresSizeOfIdempotencyRecords(t *testing.T) {
	const callCount, resultSize = 300, 60 << 10
	runInDatabase(t, func(_ *testing.T, d *database) {
		d.db = d.OpenInstance().DB
		d.putMember(stalledMember, member{Email: "earlier"})
		d.commitWrites(func(tx *ledger.Tx) { seats.AddValue(tx, "acme", 1) }) // Counters precede the idempotency records.
		for index := range callCount {
			d.commitWrites(func(tx *ledger.Tx) { tx.SetResult(make([]byte, resultSize)) }, ledger.WithIdempotencyKey(fmt.Sprint(index)), orgs.WithIdempotencyParent("acme"))
		}
		resume := d.pauseAfterStart(recordRemovals["DeleteParent"])
		d.requireIntact(0)
		d.requireError(resume(), nil)
	})
}

// Each value takes one GET, so the requests show how far the scan is at the first commit.
func TestDeletionCommitsBeforeEndOfScan(t *testing.T) {
	const memberCount = 400
	runInDatabase(t, func(t *testing.T, d *database) {
		d.db = d.OpenInstance().DB
		for id := range memberCount {
			d.putMember(memberKey{"acme", id}, member{Email: fmt.Sprint(id), Team: strings.Repeat(".", 900), Profile: strings.Repeat(".", 20<<10)})
		}
		deleter, result := d.openInstance(), make(chan error, 1)
		go func() { result <- recordRemovals["DeleteParent"](t.Context(), deleter.DB) }()
		d.waitForUnfinishedJob()
		if getCount := deleter.GetRequestCounts().GetCount; getCount >= memberCount {
			t.Errorf("getCount=%d at the first commit, expected less than %d", getCount, memberCount)
		}
		d.requireError(<-result, nil)
		d.requireIntact(0)
	}, withSmallBatches, func(settings *config.Config) { settings.MaxInlineValueSize = 512 })
}
