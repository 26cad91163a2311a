package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/format/tree"
	"github.com/nuvola-fleet/ledger/internal/jobs/inherit"
	"github.com/nuvola-fleet/ledger/internal/jobs/load"
	"github.com/nuvola-fleet/ledger/internal/partition/bulk"
)

// loadDatabase builds one partition per namespace. They split under load.
func (j *importJob) loadDatabase(ctx context.Context, job *load.Job) (starts []string, result json.RawMessage, err error) {
	if !j.options.SkipTables {
		job.Origin, job.Ancestors = j.bounds.onlyHeader.getOrigin(), j.bounds.lineage
		job.Origin.Timestamp = j.bounds.timestamp // An export without a database ID has one too.
	}
	state := inherit.State{ClockLags: j.bounds.state.ClockLags} // They describe the timestamps, which every load keeps.
	if j.isWholeDatabase() {
		state = j.bounds.state
	}
	if err := state.PrepareLoad(ctx, &job.Load); err != nil {
		return nil, nil, err
	}
	starts = []string{keyrange.IdempotencyNamespace, keyrange.UserNamespace, keyrange.TableNamespace}
	result, err = json.Marshal(importResult{RecordCount: j.recordCount})
	return starts, result, cmp.Or(err, job.WritePartitions(ctx, starts, func(writers []*bulk.Writer) error {
		for _, writer := range writers {
			writer.SetHistoryBounds(j.bounds.floors, j.bounds.timestamp)
			writer.RaisePurgedTimestamp(getMaxErasureTimestamp(j.bounds.floors))
		}
		progress := newProgressCounter(j.options.OnProgress, "records imported", j.recordCount)
		var previous tree.Entry
		addVersion := func(entry tree.Entry) error {
			return writers[max(slices.Index(starts, entry.Key[:1]), 0)].AddVersion(entry) // Jobs share the first partition.
		}
		if j.isWholeDatabase() {
			addVersion = j.addLegacyTimestamp(j.bounds.timestamp, addVersion)
		}
		loadRecord := j.selectLoadedVersions(func(entry tree.Entry) error {
			if isJobKey(entry.Key) && !j.isWholeDatabase() {
				return nil
			}
			if entry.Key != previous.Key {
				previous.Timestamp = 0
			}
			entry.Timestamp = selectTimestamp(entry.Timestamp, previous.Timestamp, job.Record.LoadTime)
			previous = entry
			return addVersion(entry)
		})
		err := j.rereadInput(ctx, func(entry tree.Entry) error {
			if isCounted(entry) {
				progress.addCount(1)
			}
			return loadRecord(entry)
		})
		return cmp.Or(err, loadRecord(tree.Entry{}))
	}))
}

// isWholeDatabase reports whether a load continues the exported database. Only then does it take over
// the jobs of that: beside other records, an unfinished erasure would destroy values that it never covered.
func (j *importJob) isWholeDatabase() bool {
	return j.bounds.onlyHeader != nil && len(j.bounds.onlyHeader.Prefix) == 0 && !j.options.SkipTables
}

func isJobKey(key string) bool { return strings.HasPrefix(key, keyrange.JobNamespace) }
