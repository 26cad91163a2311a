package removal

import (
	"context"
	"encoding/json"

	"github.com/nuvola-fleet/ledger/internal/engine"
	"github.com/nuvola-fleet/ledger/internal/format/head"
	"github.com/nuvola-fleet/ledger/internal/format/keyrange"
	"github.com/nuvola-fleet/ledger/internal/jobs"
	"github.com/nuvola-fleet/ledger/internal/read"
	"github.com/nuvola-fleet/ledger/internal/txn"
)

func init() { RegisterPlanner(jobs.KindEraseIdempotencyRecord, planIdempotencyErasure) }

// EraseIdempotencyRecord erases the record of key in either format. It keeps an ordinary value at key.LegacyKey.
func EraseIdempotencyRecord(ctx context.Context, e *engine.Engine, jobID string, key txn.IdempotencyKey) (err error) {
	request := jobs.Request{ID: jobID, Kind: jobs.KindEraseIdempotencyRecord, Scope: keyrange.NewKeySet(key.RecordKey)}
	if key.LegacyKey != "" {
		request.Scope = keyrange.NewKeySet(key.RecordKey, key.LegacyKey, read.GetDeletedLegacyKey(key.LegacyKey))
		if request.Parameters, err = json.Marshal([]byte(key.LegacyKey)); err != nil {
			return err
		}
	}
	return RunRemoval(ctx, e, request)
}

func planIdempotencyErasure(e *engine.Engine, job jobs.Definition) Plan {
	if job.Parameters == nil {
		return planKeyErasure(e, job)
	}
	selectRecords := func(ctx context.Context) (keyrange.Set, error) {
		var legacyKey []byte
		if err := json.Unmarshal(job.Parameters, &legacyKey); err != nil {
			return nil, err
		}
		newest, isRecord, err := e.GetReader().FindLegacyRecord(ctx, string(legacyKey), e.GetReader().Partitions.RequireFresh())
		// After an interrupted erasure, the version is a stub and replaced nodes still hold its value.
		if isRecord || newest.Flags == head.FlagErased {
			return job.Scope, err
		}
		return job.Scope.SubtractSet(keyrange.NewKeySet(string(legacyKey))), err
	}
	deleteRecords := func(batch *Batch) (err error) {
		if batch.Keys, err = selectRecords(batch.Context); err != nil {
			return err
		}
		return deleteKeys(batch)
	}
	return Plan{job.Scope, withoutPreparation(deleteRecords), func(ctx context.Context, cutoff, endTimestamp uint64) error {
		keys, err := selectRecords(ctx)
		if err != nil {
			return err
		}
		return planKeyErasure(e, jobs.Definition{Scope: keys}).EraseVersions(ctx, cutoff, endTimestamp)
	}}
}
