package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"strings"

	"github.com/nuvola-fleet/ledger/internal/base/background"
	"github.com/nuvola-fleet/ledger/internal/jobs/tasks"
	"github.com/nuvola-fleet/ledger/internal/storeio"
	"github.com/nuvola-fleet/ledger/internal/transfer"
	"github.com/nuvola-fleet/ledger/objectstore"
)

const backupVersion = 1

// backupStore is the location of a backup. It has a plan, which divides the keys into parts, and a
// sequence of passes. A pass has one export of each part: a full one in pass 0, and an increment in the others.
type backupStore struct{ client *storeio.Client }

// passStart is what all parts of a pass share.
type passStart struct {
	Header     exportHeader      `json:"header"`
	ErasedKeys []exportErasedKey `json:"erased_keys,omitempty"`
	// HasEarlierErasedKeys means that this pass and the earlier ones list all erased keys since pass 0. Without history, version 0.5 lists none.
	HasEarlierErasedKeys bool `json:"has_earlier_erased_keys,omitempty"`
	// ErasedParts is the result of backupPlan.listErasedParts.
	ErasedParts []int `json:"erased_parts,omitempty"`
	// ErasedKeyPages has further ErasedKeys. Version 0.4 would ignore it, so the start then has envelope version 3.
	ErasedKeyPages erasedKeyPages `json:"erased_key_pages,omitzero"`
	// IsContinuation is exportPass.isContinuation. A call that joins such a pass may need another.
	IsContinuation bool `json:"is_continuation,omitempty"`
	// Lineage is the encoded directory.Lineage of the database.
	Lineage []byte `json:"lineage_base64,omitempty"`
	// State is the encoded inherit.State of the database. Version 0.5 stores none.
	State []byte `json:"state_base64,omitempty"`
}

// exportedPart is the export of one part in one pass.
type exportedPart struct {
	Stream  transfer.Stream  `json:"stream"`
	Trailer transfer.Trailer `json:"trailer"`
	// MaxPurgedTimestamp is that of the heads with the floor of an erasure. Version 0.5 stores none.
	MaxPurgedTimestamp *uint64 `json:"max_purged_timestamp,omitempty"`
}

func (b backupStore) getPlanTask() typedTasks[backupPlan] {
	return newTasks[backupPlan](b.client, 1, "plan/")
}

func (b backupStore) getStartTask(passIndex int) typedTasks[passStart] {
	return newTasks[passStart](b.client, 1, fmt.Sprintf("%s%06d/", passStartPrefix, passIndex))
}

func (b backupStore) getPartTasks(plan backupPlan, passIndex int) typedTasks[exportedPart] {
	return newTasks[exportedPart](b.client, len(plan.Parts), fmt.Sprintf("parts/%06d/", passIndex))
}

const (
	passStartPrefix = "starts/"
	passEndPrefix   = "ends/"
)

// getEndTask returns the task whose result sums up the trailers of a complete pass.
func (b backupStore) getEndTask(passIndex int) typedTasks[transfer.Trailer] {
	return newTasks[transfer.Trailer](b.client, 1, fmt.Sprintf("%s%06d/", passEndPrefix, passIndex))
}

func (b backupStore) countCompletePasses(ctx context.Context) (int, error) {
	return b.countResults(ctx, passEndPrefix)
}

// loadEndedPasses returns their starts. A pass is complete unless the next one continues it.
func (b backupStore) loadEndedPasses(ctx context.Context) (starts []passStart, isComplete []bool, err error) {
	passCount, err := b.countCompletePasses(ctx)
	if err != nil {
		return nil, nil, err
	}
	isComplete = make([]bool, passCount)
	starts, err = background.MapParallel(ctx, passCount, func(ctx context.Context, index int) (passStart, error) {
		end, err := b.getEndTask(index).loadResult(ctx, 0)
		if isComplete[index] = !end.Continues; err != nil {
			return passStart{}, err
		}
		return b.getStartTask(index).loadResult(ctx, 0)
	})
	return starts, isComplete, err
}

func (b backupStore) countResults(ctx context.Context, prefix string) (resultCount int, err error) {
	err = b.client.VisitObjects(ctx, prefix, func(object objectstore.ObjectInfo) {
		if strings.Contains(object.Name, "/results/") {
			resultCount++
		}
	})
	return resultCount, err
}

// typedTasks are tasks whose results are stored as JSON.
type typedTasks[Result any] struct{ tasks.Tasks }

func newTasks[Result any](client *storeio.Client, count int, prefix string) typedTasks[Result] {
	return typedTasks[Result]{tasks.Tasks{Client: client, Prefix: prefix, Count: count}}
}

// finishTasks returns when this process and the others have finished all tasks.
func (t typedTasks[Result]) finishTasks(ctx context.Context, onProgress ProgressFunc, unit string, run func(context.Context, int) (Result, error)) error {
	// A task waits for the store for most of its time. Each takes tens of MiB.
	const tasksPerCore, maxParallelism = 4, 16
	return t.RunTasks(ctx, min(tasksPerCore*runtime.GOMAXPROCS(0), maxParallelism), func(ctx context.Context, index int) ([]byte, error) {
		result, err := run(ctx, index)
		if err != nil {
			return nil, err
		}
		return json.Marshal(result)
	}, func(finishedCount int) {
		if onProgress != nil {
			onProgress(Progress{unit, int64(finishedCount), int64(t.Count)})
		}
	})
}

// agreeOnResult returns the result of the only task, which one of the processes computes.
func (t typedTasks[Result]) agreeOnResult(ctx context.Context, compute func(context.Context) (Result, error)) (result Result, err error) {
	if err := t.finishTasks(ctx, nil, "", func(ctx context.Context, _ int) (Result, error) { return compute(ctx) }); err != nil {
		return result, err
	}
	return t.loadResult(ctx, 0)
}

func (t typedTasks[Result]) storeResult(ctx context.Context, index int, result Result) error {
	encoded, err := json.Marshal(result)
	if err != nil {
		return err
	}
	return t.StoreResult(ctx, index, encoded)
}

func (t typedTasks[Result]) loadResult(ctx context.Context, index int) (Result, error) {
	result, _, err := t.loadResultAndETag(ctx, index)
	return result, err
}

func (t typedTasks[Result]) loadResultAndETag(ctx context.Context, index int) (result Result, eTag objectstore.ETag, err error) {
	eTag, err = t.LoadResult(ctx, index, func(content []byte) error { return json.Unmarshal(content, &result) })
	return result, eTag, err
}

func (t typedTasks[Result]) loadResults(ctx context.Context) ([]Result, error) {
	return background.MapParallel(ctx, t.Count, t.loadResult)
}
